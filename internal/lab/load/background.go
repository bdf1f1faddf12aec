package load

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	unfundedPlayerCount = 1000
	// recentListingShare of buys and bids go to new listings, where they race
	// with each other, with cancellation and with expiry.
	recentListingShare = 0.15
	recentListingCount = 1024
	// New listings are short-lived, so that their number levels off in a long run.
	minListingDuration = 5 * time.Second
	maxListingDuration = 60 * time.Second
	// itemTransferShare of transfers carry an item instead of gold.
	itemTransferShare = 0.3
	maxGoldAmount     = 100
)

// operationBuilder completes r, whose player is set.
type operationBuilder func(w *worker, r *request)

// writeBuilders and readBuilders are in the order of the mixes' weights.
var (
	writeBuilders = []operationBuilder{
		buildLoot, buildVendor, buildTransfer, buildList, buildBuy, buildBid, buildCancel,
		buildTrade, buildUniqueItem, buildLease, buildFreeze, buildRemoval,
		buildClaim, buildCompensation, buildSwitch, buildCatalogUpdate, buildDropControl, buildItemUpdate, buildOrder, buildReceipt, buildMail, buildMove,
	}
	readBuilders = []operationBuilder{
		buildWalletRead, buildInventoryRead, buildListingRead, buildSearch, buildPriceHistoryRead, buildLeaderboardRead,
		buildOwnListingsRead, buildOwnBidsRead, buildLedgerRead, buildLogin,
	}
)

// listingReadIndex is that of buildListingRead in readBuilders.
const listingReadIndex = 2

// recentListings are the latest listings that this process created in one region.
type recentListings struct{ fixed, auctions listingRing }

type listingRing struct {
	addedCount atomic.Uint64
	ids        [recentListingCount]atomic.Uint64
}

func (r *listingRing) add(listingID uint64) {
	r.ids[(r.addedCount.Add(1)-1)%recentListingCount].Store(listingID)
}

// draw returns one of the listings, or zero.
func (r *listingRing) draw(random *rand.Rand) uint64 {
	return r.ids[random.Uint64N(min(max(r.addedCount.Load(), 1), recentListingCount))].Load()
}

// ownListing is a listing that its seller may cancel.
type ownListing struct {
	seller topology.PlayerID
	id     uint64
}

func (p *plan) planBackground() {
	settings := p.scenario.Background
	rest := p.scenario.Duration.Duration - scenario.GetCurveDuration(settings.Curve)
	arrivals := newCurveSchedule(-p.scenario.Warmup.Duration, slices.Concat(
		[]scenario.Step{{Duration: p.scenario.Warmup, RelativeRate: 1}},
		settings.Curve,
		[]scenario.Step{{Duration: scenario.Duration{Duration: rest}, RelativeRate: 1}},
	), settings.WritesPerSecond)
	for _, region := range p.regions {
		if settings.UnfundedShare > 0 {
			region.unfunded = p.addAccountRange(region.id, unfundedPlayerCount, newCreatePlayer)
		}
		writes, reads := arrivals.multiply(region.share), arrivals.multiply(region.share*settings.ReadsPerWrite)
		if p.hasPlayerState() {
			p.addOnlineTraffic(region, writes, reads)
		} else {
			p.addBackgroundWrites(region, writes)
			p.addBackgroundReads(region, reads)
		}
	}
}

func (p *plan) addBackgroundWrites(region *regionPlan, arrivals schedule) {
	settings, seed := &p.scenario.Background, p.seeds.Uint64()
	mix := weights(settings.Writes.ListWeights())
	getPlayer := func(w *worker, index int) topology.PlayerID {
		random := w.getIndexedRandom(seed, index)
		home := p.drawRegionWith(random, region, settings.RoamingShare)
		if drawChance(random, settings.UnfundedShare) {
			return home.unfunded.getPlayer(random.IntN(home.unfunded.count))
		}
		return home.drawActivePlayer(random)
	}
	p.addLoad(region.id, arrivals, func(w *worker, index int, scheduled time.Duration) {
		w.sendBackground(writeBuilders[mix.draw(w.random)], getPlayer(w, index), scheduled)
	}).routeByPlayer(getPlayer)
}

func (p *plan) addBackgroundReads(region *regionPlan, arrivals schedule) {
	settings, seed := &p.scenario.Background, p.seeds.Uint64()
	mix := weights(settings.Reads.ListWeights())
	drawRead := func(w *worker, index int) (player topology.PlayerID, builderIndex int) {
		random := w.getIndexedRandom(seed, index)
		return p.drawRegionWith(random, region, settings.RoamingShare).drawActivePlayer(random), mix.draw(random)
	}
	p.addLoad(region.id, arrivals, func(w *worker, index int, scheduled time.Duration) {
		player, builderIndex := drawRead(w, index)
		w.sendBackground(readBuilders[builderIndex], player, scheduled)
	}).findShard = func(w *worker, index int) topology.ShardID {
		player, builderIndex := drawRead(w, index)
		if builderIndex == listingReadIndex {
			// Listings are spread evenly, and buildListingRead draws one of this part's.
			return topology.NewShardID(region.id, w.indexedRandom.IntN(p.layout[region.id].ShardCount))
		}
		return p.layout.GetShardMap().GetPlayerShard(player)
	}
}

// sendBackground sends the request that build makes. A write can start with a read.
func (w *worker) sendBackground(build operationBuilder, player topology.PlayerID, scheduled time.Duration) {
	r := &request{scheduled: scheduled, player: player}
	if build(w, r); r.write != nil {
		w.sendWrite(r)
	} else {
		w.sendFirstCall(r)
	}
}

func (w *worker) drawGoldAmount() int64 { return 1 + w.random.Int64N(maxGoldAmount) }

func buildLoot(w *worker, r *request) {
	r.operation, r.write = "loot", newExchange("loot", nil, []*sunreachv1.Amount{
		{Asset: w.drawOwnedItem(r.player), Quantity: 1 + w.random.Int64N(3)},
		{Asset: currency, Quantity: w.drawGoldAmount()},
	})
}

func buildVendor(w *worker, r *request) {
	r.operation = "vendor"
	r.write = newExchange("vendor", newAmounts(w.drawOwnedItem(r.player), 1), newAmounts(currency, w.drawGoldAmount()))
}

func buildClaim(_ *worker, r *request) {
	r.operation = "claim_deliveries"
	r.write = &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{}}}
}

// drawCounterparty returns an active player other than player.
func (w *worker) drawCounterparty(player topology.PlayerID) topology.PlayerID {
	region := w.drawRegion(w.regions[player.Region], w.scenario.Background.TransferCrossRegionShare)
	return drawOtherPlayer(player, func() topology.PlayerID { return region.drawActivePlayer(w.random) })
}

func drawOtherPlayer(player topology.PlayerID, draw func() topology.PlayerID) topology.PlayerID {
	for {
		if other := draw(); other != player {
			return other
		}
	}
}

func buildTransfer(w *worker, r *request) {
	asset, quantity := currency, w.drawGoldAmount()
	if w.drawChance(itemTransferShare) {
		asset, quantity = w.drawOwnedItem(r.player), 1
	}
	r.operation, r.write = "transfer", newTransfer(w.layout.FormatPlayer(w.drawCounterparty(r.player)), asset, quantity)
}

// drawShortDuration returns the duration of a listing or trade that starts at scheduled.
func (w *worker) drawShortDuration(scheduled time.Duration) time.Duration {
	duration := minListingDuration + time.Duration(w.random.Int64N(int64(maxListingDuration-minListingDuration)))
	// Little should settle while the final state is exported.
	if scheduled+duration > w.scheduleEnd {
		return w.drawLongDuration()
	}
	return duration
}

func buildList(w *worker, r *request) {
	terms := w.drawListingTerms(r.player, 1+w.random.Int64N(5), w.drawShortDuration(r.scheduled))
	if !terms.isAuction && w.drawChance(w.scenario.Background.LongListingShare) {
		terms.duration = w.drawLongDuration()
	}
	w.setListing(r, terms)
}

// setListing makes r create a listing, which other requests then buy, bid on and cancel.
func (w *worker) setListing(r *request, terms listingTerms) {
	r.operation, r.write = "list", newCreateListing(terms)
	r.onDecided = func(response *sunreachv1.WriteResponse) {
		if !isOK(response) {
			return
		}
		if w.drawChance(w.scenario.Background.OwnSearchShare) {
			w.sendOwnSearch(r.player, terms, response.GetConsistencyToken())
		}
		w.regions[r.player.Region].recent.getRing(terms.isAuction).add(response.GetId())
		if created := (ownListing{r.player, response.GetId()}); len(w.ownListings) < recentListingCount {
			w.ownListings = append(w.ownListings, created)
		} else {
			w.ownListings[w.random.IntN(len(w.ownListings))] = created
		}
	}
}

func (r *recentListings) getRing(isAuction bool) *listingRing {
	if isAuction {
		return &r.auctions
	}
	return &r.fixed
}

// drawListing returns a listing of region, or zero if none is known.
func (w *worker) drawListing(region *regionPlan, isAuction bool) uint64 {
	seeded := w.fixtures.FixedListings[region.id]
	if isAuction {
		seeded = w.fixtures.Auctions[region.id]
	}
	if len(seeded) == 0 || w.drawChance(recentListingShare) {
		if recent := region.recent.getRing(isAuction).draw(w.random); recent != 0 || len(seeded) == 0 {
			return recent
		}
	}
	return seeded[w.random.IntN(len(seeded))]
}

// setMarketTarget selects the listing of a buy or bid. Without one, r creates a listing instead.
func (w *worker) setMarketTarget(r *request, isAuction bool) (hasTarget bool) {
	region := w.drawRegion(w.regions[r.player.Region], w.scenario.Background.MarketCrossRegionShare)
	if r.target = w.drawListing(region, isAuction); r.target == 0 {
		buildList(w, r)
	}
	return r.target != 0
}

func buildBuy(w *worker, r *request) { w.buildPurchase(r, false) }

func buildBid(w *worker, r *request) { w.buildPurchase(r, true) }

func buildKnownBuy(w *worker, r *request) {
	if w.setMarketTarget(r, false) {
		r.operation, r.write = "buy", newBuy(r.target, 1, maxListingPrice)
	}
}

// buildKnownBid bids an amount that rises with time, so that most bids displace the leader.
func buildKnownBid(w *worker, r *request) {
	const incrementInterval = 250 * time.Millisecond
	if w.setMarketTarget(r, true) {
		r.operation = "bid"
		r.write = newBid(r.target, maxListingPrice+int64((r.scheduled+w.scenario.Warmup.Duration)/incrementInterval))
	}
}

func buildCancel(w *worker, r *request) {
	if len(w.ownListings) == 0 {
		buildList(w, r)
		return
	}
	index, lastIndex := w.random.IntN(len(w.ownListings)), len(w.ownListings)-1
	listing := w.ownListings[index]
	if listing.seller != r.player && !w.reserveWrite(listing.seller, r.scheduled) {
		buildList(w, r)
		return
	}
	w.ownListings[index] = w.ownListings[lastIndex]
	w.ownListings = w.ownListings[:lastIndex]
	r.operation, r.player, r.write = "cancel", listing.seller, newCancelListing(listing.id)
}
