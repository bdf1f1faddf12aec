package load

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	defaultDropPrice = 5000
	// dropOpeningLead opens a drop just before its first participant, so that a
	// small clock difference causes no drop_not_open.
	dropOpeningLead = 50 * time.Millisecond
	// dropAuctionGrace is how long a drop's auctions, or its entries, stay open after its last participant.
	dropAuctionGrace = time.Second
	// auctionPollInterval is the time between the reads of a drop's auction that is due to close.
	auctionPollInterval = 200 * time.Millisecond
	drawPollInterval    = 50 * time.Millisecond
	// dropBidSpread is the range of a bid above a floor that rises by 1 each millisecond.
	dropBidSpread = 20_000
	// repeatInterval is the time between a participant's repeated requests.
	repeatInterval = 150 * time.Millisecond
)

// divideParticipants returns the drop's participant count in each region.
func (p *plan) divideParticipants(drop scenario.Drop) []int {
	remainingCount, flexibleWeights := drop.ParticipantCount, slices.Clone(p.regionWeights)
	for index, region := range p.layout {
		if weight, isSet := drop.ParticipantWeights[region.Name]; isSet {
			flexibleWeights[index] = float64(weight)
		}
		if count, isFixed := drop.RegionParticipantCounts[region.Name]; isFixed {
			remainingCount, flexibleWeights[index] = remainingCount-count, 0
		}
	}
	counts := flexibleWeights.divide(remainingCount)
	for index, region := range p.layout {
		counts[index] += drop.RegionParticipantCounts[region.Name]
	}
	return counts
}

// GetStockWeights returns the weights by which a drop's stock is divided, by region name.
func GetStockWeights(world scenario.World, drop scenario.Drop) map[string]uint32 {
	if len(drop.StockWeights) > 0 {
		return drop.StockWeights
	}
	const totalWeight = 1000
	var regionWeights weights
	for _, region := range world.Regions {
		regionWeights = append(regionWeights, region.Weight)
	}
	stockWeights := map[string]uint32{}
	for index, weight := range regionWeights.divide(totalWeight) {
		stockWeights[world.Regions[index].Name] = uint32(max(weight, 1))
	}
	return stockWeights
}

func (p *plan) planDrop(index int, drop scenario.Drop) error {
	drop.Price, drop.Item = cmp.Or(drop.Price, defaultDropPrice), cmp.Or(drop.Item, p.uniqueItems[index%len(p.uniqueItems)].Name)
	if item := p.catalog.FindAsset(drop.Item); item == nil || item.Kind != catalog.KindUnique {
		return fmt.Errorf("item=%q is not a unique item type of the catalog", drop.Item)
	}
	home := p.findRegion(drop.Region)
	shard := topology.NewShardID(home.id, index%p.layout[home.id].ShardCount)
	p.hotShards = append(p.hotShards, shard)
	p.addHotObject(index, p.addShardPlayers(shard, 1, newCreatePlayer)[0], func(w *worker) *sunreachv1.WriteRequest {
		return w.newCreateDrop(drop)
	})

	arrivals := newCurveSchedule(drop.At.Duration, drop.Curve, 1)
	addParticipants := func(entryRegion topology.RegionID, count int, getPlayer func(int) topology.PlayerID) {
		p.addLoad(entryRegion, arrivals.withCount(count), func(w *worker, participant int, scheduled time.Duration) {
			w.sendParticipant(index, &drop, getPlayer(participant), scheduled)
		}).routeByPlayer(func(_ *worker, participant int) topology.PlayerID { return getPlayer(participant) })
	}
	for regionIndex, count := range p.divideParticipants(drop) {
		region, seed := p.regions[regionIndex], p.seeds.Uint64()
		unfundedCount := roundShare(count, drop.UnfundedShare)
		roamingCount := min(roundShare(count, drop.RoamingShare), count-unfundedCount)
		addParticipants(region.id, unfundedCount, p.addAccountRange(region.id, unfundedCount, newCreatePlayer).getPlayer)
		addParticipants(p.regions[(regionIndex+1)%len(p.regions)].id, roamingCount, func(participant int) topology.PlayerID {
			return region.getPlayer(participant, seed)
		})
		addParticipants(region.id, count-unfundedCount-roamingCount, func(participant int) topology.PlayerID {
			return region.getPlayer(roamingCount+participant, seed)
		})
	}
	p.planViewers(index, drop)
	if drop.IsDraw {
		closesAt := drop.At.Duration + getDropAuctionDuration(drop)
		p.addLoad(home.id, newCountedSchedule(closesAt, drawPollInterval, 1), func(w *worker, _ int, _ time.Duration) {
			w.pollDraw(w.fixtures.HotObjects[index], closesAt)
		})
	}
	closes := newCountedSchedule(drop.At.Duration+getDropAuctionDuration(drop), auctionPollInterval, drop.AuctionCount)
	p.addLoad(home.id, closes, func(w *worker, copyIndex int, _ time.Duration) {
		w.pollAuctionWinner(w.fixtures.DropAuctions[index][copyIndex])
	})
	return nil
}

func getDropAuctionDuration(drop scenario.Drop) time.Duration {
	return scenario.GetCurveDuration(drop.Curve) + dropAuctionGrace
}

// pollAuctionWinner reads an auction until it has closed, and counts its copy if that was sold.
func (w *worker) pollAuctionWinner(listingID uint64) {
	w.sendFirstCall(&request{class: classPoll, read: newGetListing(listingID), onRead: func(response *sunreachv1.ReadResponse) {
		switch listing := response.GetListing(); {
		case listing == nil || listing.GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN:
			w.lastFailure = fmt.Sprintf("{%v} for auction %d of a drop, expected it to be closed", response, listingID)
			w.addTimer(w.lastCompleted+auctionPollInterval, func() { w.pollAuctionWinner(listingID) })
		case listing.GetState() == sunreachv1.ListingState_LISTING_STATE_SOLD:
			if winner, err := w.layout.ParsePlayer(listing.GetHighestBidder()); err == nil {
				w.measurements.AddCount(measure.DropAuctionWins, int(winner.Region), w.lastCompleted, 1)
			}
		}
	}})
}

// pollDraw reads a draw until every entry is settled, and then counts its winners.
func (w *worker) pollDraw(id uint64, closesAt time.Duration) {
	w.sendFirstCall(&request{class: classPoll, read: newGetDrop(id), onRead: func(response *sunreachv1.ReadResponse) {
		if state := response.GetDrop().GetState(); state != "sold_out" && state != "closed" {
			w.lastFailure = fmt.Sprintf("{%v} for draw %d, expected it to be settled", response, id)
			w.addTimer(w.lastCompleted+drawPollInterval, func() { w.pollDraw(id, closesAt) })
			return
		}
		w.measurements.RecordLatency(measure.DrawResult, 0, closesAt, w.lastCompleted-closesAt)
		w.countDrawWinners(id)
	}})
}

func (w *worker) countDrawWinners(id uint64) {
	query := &sunreachv1.ReadRequest_ListDropWinners{ListDropWinners: &sunreachv1.ListDropWinnersRequest{DropId: id}}
	w.sendFirstCall(&request{class: classPoll, read: &sunreachv1.ReadRequest{Query: query}, onRead: func(response *sunreachv1.ReadResponse) {
		page := response.GetDropWinnerPage()
		if page == nil || len(page.GetMissingRegions()) > 0 {
			w.lastFailure = fmt.Sprintf("{%v} for the winners of draw %d", response.GetError(), id)
			w.addTimer(w.lastCompleted+drawPollInterval, func() { w.countDrawWinners(id) })
			return
		}
		for region, demand := range page.GetDemand() {
			w.measurements.AddCount(measure.DropWins, region, w.lastCompleted, int(demand.GetSoldCount()))
		}
	}})
}

func (w *worker) newCreateDrop(drop scenario.Drop) *sunreachv1.WriteRequest {
	terms := &sunreachv1.CreateDrop{
		Item: drop.Item, Currency: currency, Price: drop.Price,
		StockCount: uint32(drop.StockCount), BucketsPerRegion: uint32(drop.BucketsPerRegion),
		OpensAt: int64(w.clock.GetTimestamp(drop.At.Duration - dropOpeningLead)), AnnouncesNow: true,
	}
	stockWeights := GetStockWeights(w.scenario.World, drop)
	for _, name := range slices.Sorted(maps.Keys(stockWeights)) {
		terms.RegionWeights = append(terms.RegionWeights, &sunreachv1.RegionWeight{Region: name, Weight: stockWeights[name]})
	}
	if drop.IsDraw {
		terms.Mode, terms.RegionWeights = sunreachv1.DropMode_DROP_MODE_DRAW, nil
		terms.EntryDurationMs = uint64((dropOpeningLead + getDropAuctionDuration(drop)).Milliseconds())
	}
	if drop.AuctionCount > 0 {
		terms.AuctionCount, terms.Auction = uint32(drop.AuctionCount), &sunreachv1.AuctionTerms{StartingBid: drop.Price}
		terms.AuctionDurationMs = uint64(getDropAuctionDuration(drop).Milliseconds())
	}
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: terms}}
}

// sendParticipant buys or bids, in the proportion of the drop's copies.
func (w *worker) sendParticipant(dropIndex int, drop *scenario.Drop, player topology.PlayerID, scheduled time.Duration) {
	copyIndex := w.random.IntN(drop.StockCount + drop.AuctionCount)
	send := func(at time.Duration) {
		r := &request{class: classDrop, scheduled: at, player: player}
		switch {
		case drop.IsDraw:
			entry := &sunreachv1.EnterDraw{DropId: w.fixtures.HotObjects[dropIndex]}
			r.operation, r.write = "drop_entry", &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_EnterDraw{EnterDraw: entry}}
		case copyIndex < drop.AuctionCount:
			r.operation, r.target = "drop_bid", w.fixtures.DropAuctions[dropIndex][copyIndex]
			r.write = newBid(r.target, drop.Price+(at-drop.At.Duration).Milliseconds()+w.random.Int64N(dropBidSpread))
		default:
			r.operation, r.write = "drop_buy", newBuyDrop(w.fixtures.HotObjects[dropIndex])
			r.onDecided = func(response *sunreachv1.WriteResponse) {
				if isOK(response) {
					w.measurements.AddCount(measure.DropWins, int(player.Region), max(w.lastCompleted, 0), 1)
				}
			}
		}
		w.sendWrite(r)
	}
	send(scheduled)
	if w.drawChance(drop.RepeatShare) {
		for repeat := range drop.RepeatCount {
			at := scheduled + time.Duration(repeat+1)*repeatInterval
			w.addTimer(at, func() { send(at) })
		}
	}
}

// findDropAuctions adds the auctions of the drops in fixtures, once their shards have created them.
func (g *Generator) findDropAuctions(ctx context.Context, fixtures *Fixtures) error {
	for index, drop := range g.scenario.Drops {
		dropID, isOwn := fixtures.HotObjects[index]
		if !isOwn {
			continue
		}
		err := g.pollRead(ctx, newGetDrop(dropID), func(response *sunreachv1.ReadResponse) error {
			listingIDs := response.GetDrop().GetAuctionListingIds()
			if len(listingIDs) != drop.AuctionCount || slices.Contains(listingIDs, 0) {
				return fmt.Errorf("auction_listing_ids=%v, expected %d IDs", listingIDs, drop.AuctionCount)
			}
			fixtures.DropAuctions[index] = listingIDs
			return nil
		})
		if err != nil {
			return fmt.Errorf("drop %d: %w", dropID, err)
		}
	}
	return nil
}

// pollRead repeats a read until check accepts the response, for at most stallTimeout.
func (g *Generator) pollRead(ctx context.Context, read *sunreachv1.ReadRequest, check func(*sunreachv1.ReadResponse) error) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return admin.PollUntil(ctx, func() error {
		response, err := g.workers[0].client.Read(ctx, read)
		if err != nil {
			return err
		}
		return check(response)
	})
}
