package market_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// massExpiry has more auctions than one entry settles, and after them one of each kind that a player waits for.
type massExpiry struct {
	*economytest.World
	shard                          *economytest.Shard
	massIDs                        []uint64
	soldID, refundedID, dropCopyID uint64
}

func newMassExpiry(t *testing.T, version format.Version, massHasBids bool) *massExpiry {
	const massCount, terms = 300, "auction {starting_bid: 10}"
	w := &massExpiry{World: economytest.NewCheckedWorldAt(t, version)}
	w.dropCopyID = w.GetDrop(w.CreateDrop("auction_count: 1 auction_duration_ms: 60100 " + terms)).GetAuctionListingIds()[0]
	w.shard = w.ByID[w.Layout.GetShardMap().GetObjectShard(w.dropCopyID)]
	seller, bidder := w.AddPlayer(w.shard.ID, 100_000), w.AddPlayer(w.shard.ID, 100_000)
	w.MintAsset(seller, "ore", massCount)
	for range massCount {
		w.QueueWrite(seller, w.NewKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 60000 %s}", terms)
	}
	w.CommitEntry(w.shard)
	for _, result := range w.Results {
		if w.isOpen(result.Reference) && result.Reference != w.dropCopyID {
			w.massIDs = append(w.massIDs, result.Reference)
		}
	}
	economytest.RequireEqual(t, "listing count", len(w.massIDs), massCount)
	w.AdvanceWithEntries(10 * time.Millisecond)
	w.soldID, w.refundedID = w.ListOre(seller, 1, terms), w.ListOre(seller, 1, "auction {starting_bid: 10 reserve_price: 50}")
	bidTargets := []uint64{w.soldID, w.refundedID, w.dropCopyID}
	if massHasBids {
		bidTargets = append(bidTargets, w.massIDs...)
	}
	for _, id := range bidTargets {
		w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 10)
	}
	w.RunUntilIdle()
	w.AdvanceWithEntries(time.UnixMicro(w.GetListing(w.soldID).GetClosesAt()).Sub(w.Now.Time()) - 200*time.Millisecond)
	return w
}

func (w *massExpiry) isOpen(id uint64) bool {
	return w.shard.Leader.State.GetView().Listings.IsOpen(id)
}

// commitAfterDeadlines commits one entry at which all are due, and describes what it leaves open.
func (w *massExpiry) commitAfterDeadlines() string {
	w.Now = w.Now.Add(600 * time.Millisecond)
	w.CommitEntry(w.shard)
	return fmt.Sprintf("mass=%t sold=%t refunded=%t drop=%t", slices.ContainsFunc(w.massIDs, w.isOpen), w.isOpen(w.soldID), w.isOpen(w.refundedID), w.isOpen(w.dropCopyID))
}

func TestMassExpiryOfListingsDelaysNoAuction(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		version              format.Version
		massHasBids          bool
		prepare              func(*massExpiry)
		expectedOpenListings string
	}{
		"replayed":          {format.Latest, false, func(*massExpiry) {}, "mass=true sold=false refunded=false drop=false"},
		"loaded":            {format.Latest, false, (*massExpiry).RestartLeaders, "mass=true sold=false refunded=false drop=false"},
		"upgraded":          {format.Version4, false, func(w *massExpiry) { w.SetVersion(format.Latest) }, "mass=true sold=false refunded=false drop=false"},
		"mass with bids":    {format.Latest, true, func(*massExpiry) {}, "mass=true sold=true refunded=true drop=false"},
		"order of version4": {format.Version4, false, func(*massExpiry) {}, "mass=true sold=true refunded=true drop=true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newMassExpiry(t, testCase.version, testCase.massHasBids)
			testCase.prepare(w)
			economytest.RequireEqual(t, "open listings", w.commitAfterDeadlines(), testCase.expectedOpenListings)
			w.RequireReload()
			w.AdvanceWithEntries(time.Second)
			economytest.RequireEqual(t, "open listings at the end", w.commitAfterDeadlines(), "mass=false sold=false refunded=false drop=false")
		})
	}
}
