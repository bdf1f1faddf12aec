package load

import (
	"fmt"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// hotOpenShare of a hot listing's requests arrive before it closes or sells out.
	hotOpenShare = 0.9
	// hotBidInterval is the time in which a hot auction's bids rise by 1.
	hotBidInterval = 5 * time.Microsecond
	hotBalance     = 1_000_000_000_000
)

// hotKeyPlan is one hot key while its traffic is planned.
type hotKeyPlan struct {
	scenario.HotKey
	index    int
	home     *regionPlan
	shard    topology.ShardID
	arrivals schedule
}

func (p *plan) planHotKey(settings scenario.HotKey) error {
	key := &hotKeyPlan{
		HotKey: settings, index: len(p.hotShards), home: p.findRegion(settings.Region),
		arrivals: newCurveSchedule(settings.At.Duration, settings.Curve, settings.RequestsPerSecond),
	}
	if shardCount := p.layout[key.home.id].ShardCount; key.ShardIndex >= shardCount {
		return fmt.Errorf("shard_index=%d must be below the region's shard count, %d", key.ShardIndex, shardCount)
	}
	if len(p.regions) == 1 {
		key.CrossRegionShare = 0
	}
	key.shard = topology.NewShardID(key.home.id, key.ShardIndex)
	p.hotShards = append(p.hotShards, key.shard)
	switch key.Kind {
	case scenario.HotOrderBook:
		return p.planHotOrderBook(key)
	case scenario.HotPlayer:
		p.planHotPlayer(key)
	default:
		p.planHotListing(key)
	}
	return nil
}

func (p *plan) planHotPlayer(key *hotKeyPlan) {
	account := p.addShardPlayers(key.shard, 1, func() *sunreachv1.WriteRequest {
		return newMint("import", newAmounts(currency, hotBalance))
	})[0]
	accountName, arrivals := p.layout.FormatPlayer(account), key.arrivals.multiply(0.5)
	p.addHotLoad(key, key.home, arrivals, func(w *worker, r *request) {
		recipient := w.drawRegion(key.home, key.CrossRegionShare).drawAnyPlayer(w.random)
		r.operation, r.player = "hot_transfer_out", account
		r.write = newTransfer(w.layout.FormatPlayer(recipient), currency, w.drawGoldAmount())
	})
	p.addHotLoadFromAllRegions(key, arrivals, func(w *worker, r *request) {
		r.operation, r.write = "hot_transfer_in", newTransfer(accountName, currency, w.drawGoldAmount())
	})
}

func (p *plan) planHotListing(key *hotKeyPlan) {
	openCount := hotOpenShare * key.arrivals.getIntegral()
	terms := listingTerms{item: p.itemNames[0], quantity: 1, price: minListingPrice, isAuction: key.Kind == scenario.HotAuction}
	if !terms.isAuction {
		terms.quantity += int64(openCount)
	}
	seller := p.addShardPlayers(key.shard, 1, func() *sunreachv1.WriteRequest {
		return newMint("import", append(newAmounts(currency, hotBalance), newAmounts(terms.item, terms.quantity)...))
	})[0]
	p.addHotObject(key.index, seller, func(w *worker) *sunreachv1.WriteRequest {
		timed := terms
		if timed.duration = w.drawLongDuration(); timed.isAuction {
			timed.duration = key.arrivals.getTime(openCount) - w.clock.Now()
		}
		return newCreateListing(timed)
	})
	p.addHotLoadFromAllRegions(key, key.arrivals, func(w *worker, r *request) {
		if r.target = w.fixtures.HotObjects[key.index]; terms.isAuction {
			r.operation, r.write = "hot_bid", newBid(r.target, terms.price+int64((r.scheduled-key.At.Duration)/hotBidInterval))
		} else {
			r.operation, r.write = "hot_buy", newBuy(r.target, 1, maxListingPrice)
		}
	})
}

// addHotLoadFromAllRegions divides arrivals between the key's region and the others.
func (p *plan) addHotLoadFromAllRegions(key *hotKeyPlan, arrivals schedule, build operationBuilder) {
	for _, region := range p.regions {
		share := 1 - key.CrossRegionShare
		if region != key.home {
			share = key.CrossRegionShare * key.home.otherWeights[region.id] / key.home.otherWeights.getSum()
		}
		p.addHotLoad(key, region, arrivals.multiply(share), build)
	}
}

// addHotLoad adds requests by uniformly drawn players of region, unless build sets another player.
func (p *plan) addHotLoad(key *hotKeyPlan, region *regionPlan, arrivals schedule, build operationBuilder) {
	p.addLoad(region.id, arrivals, func(w *worker, _ int, scheduled time.Duration) {
		r := &request{
			class: classHot, hotKeyIndex: key.index, scheduled: scheduled,
			player: region.drawAnyPlayer(w.random), maxAttemptCount: key.MaxAttemptCount,
		}
		r.onDecided = func(response *sunreachv1.WriteResponse) {
			now := w.lastCompleted
			w.measurements.AddCount(measure.HotAnswers, key.index, now, 1)
			if !response.GetRejectedByFact() {
				w.measurements.AddCount(measure.HotOwnerAnswers, key.index, now, 1)
			}
		}
		build(w, r)
		w.sendWrite(r)
	})
}
