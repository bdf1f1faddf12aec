package market_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const removalFormat = "remove_listing {listing_id: %d}"

// beginRemoval returns the key of a removal that the auction's shard has deferred.
func beginRemoval(w *economytest.World, id uint64) command.KeyID {
	key := w.QueueWrite(economytest.Operator, w.NewKey(), "external_reference: 'ticket-7' "+removalFormat, id)
	w.RunUntilIdle()
	w.RequireCode(key, "pending")
	return key
}

func TestRemoveListingRefundsEveryone(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, bidder, seller string) {
		id := w.ListOre(seller, 2, "auction {starting_bid: 500}")
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 500)
		firstKey, secondKey := beginRemoval(w, id), beginRemoval(w, id)
		w.RequireReload()
		w.AdvanceWithEntries(2 * time.Second)
		w.RequireCode(firstKey, "ok")
		w.RequireCode(secondKey, "listing_closed")
		w.RequireWrite("listing_closed", economytest.Operator, removalFormat, id)
		w.RequireReload()
		w.RequireAssets(bidder, "gold=1000")
		w.RequireAssets(seller, "gold=1000 ore=2")
	})
}

func TestRecentFloorOfARemovedAuctionRejectsNoBid(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, _, id := learnFloor(w, "")
	key := beginRemoval(w, id)
	w.AdvanceWithEntries(1900 * time.Millisecond)
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50) // It must not renew the floor.
	economytest.RequireEqual(t, "state during the removal", w.GetListing(id).GetState().String(), "LISTING_STATE_OPEN")
	w.IsolateRegion(1, true)
	w.AdvanceWithEntries(100 * time.Millisecond)
	w.RequireCode(key, "ok")
	w.RequireWrite("region_unreachable", bidder, economytest.BidFormat, id, 50)
	w.HealNetwork()
	w.RequireWrite("listing_closed", bidder, economytest.BidFormat, id, 50)
}

func TestAuctionThatClosesDuringItsRemovalIsNotSold(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, leader, id := learnFloor(w, "")
	laterID := w.ListOre(leader, 1, "auction {starting_bid: 100 extension_ms: 5000 max_extension_ms: 5000}")
	w.AdvanceWithEntries(hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(w.Now) - 300*time.Millisecond)
	w.RequireWrite("ok", bidder, economytest.BidFormat, laterID, 100)
	laterKey, key := beginRemoval(w, laterID), beginRemoval(w, id)
	w.RequireWrite("ok", bidder, economytest.BidFormat, id, 500)
	w.AdvanceWithEntries(400 * time.Millisecond)
	w.RequireCode(key, "ok")
	w.RequireCode(laterKey, "pending")
	w.RequireReload()
	w.AdvanceWithEntries(1600 * time.Millisecond)
	w.RequireCode(laterKey, "ok")
	w.RequireAssets(bidder, "gold=10000")
}

func TestDeferredRemovalNeedsNoOpenTime(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, _, id := learnFloor(w, "")
	w.RequireWrite("ok", bidder, economytest.BidFormat, id, 500)
	w.RequireWrite("ok", economytest.Operator, "set_switch {feature: FEATURE_TRADING}")
	key := beginRemoval(w, id)
	w.RestartLeaders()
	w.AdvanceWithEntries(2 * time.Second)
	w.RequireCode(key, "ok")
	last := w.GetLastLedgerEntry()
	economytest.RequireEqual(t, "the seller's last ledger entry", last.Kind.String()+" "+string(last.ExternalReference), "refunded ticket-7")
}

func TestClockStepsNeitherSkipNorPreventTheDelayOfARemoval(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Minute, -time.Hour} {
		w := economytest.NewCheckedWorld(t)
		_, _, id := learnFloor(w, "")
		key := beginRemoval(w, id)
		w.Shards[0].WasDown = true // It logs no entries for the time that the step skips.
		w.AcceptClocks(w.Now.Add(step))
		w.AdvanceWithEntries(1900 * time.Millisecond)
		w.RequireCode(key, "pending")
		w.AdvanceWithEntries(100 * time.Millisecond)
		w.RequireCode(key, "ok")
	}
}

func TestRemovalIsImmediateIfNoShardRejectsOnAFloor(t *testing.T) {
	t.Parallel()
	for version, terms := range map[format.Version]string{format.Version4: "", format.Latest: "buyout_price: 200"} {
		w := economytest.NewCheckedWorldAt(t, version)
		_, leader, id := learnFloor(w, terms)
		for _, id := range []uint64{id, w.ListOre(leader, 1, "auction {starting_bid: 100}"), w.ListOre(leader, 1, "unit_price: 5")} {
			w.RequireWrite("ok", economytest.Operator, removalFormat, id)
		}
	}
}
