package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func parseToken(t *testing.T, text string) token.Token {
	t.Helper()
	parsed, err := token.Parse(text)
	economytest.RequireNoError(t, err)
	return parsed
}

// requirePlayerTokens checks that each read of player covers the latest change of a listing, without being the current time.
func requirePlayerTokens(t *testing.T, w *economytest.World, player string, listingID uint64) {
	t.Helper()
	changedAt := w.GetListing(listingID).GetHistory()[0].GetTimestamp()
	w.AdvanceTime(time.Second)
	w.MintAsset(player, "gold", 1)
	for _, query := range []string{"get_player", "list_player_bids", "list_ledger_entries"} {
		covered := parseToken(t, w.SendQuery("%s {player: %q}", query, player).GetConsistencyToken())[topology.GetObjectRegion(listingID)]
		if covered < changedAt || hlc.Timestamp(covered) >= w.Now {
			t.Errorf("%s of %s covers timestamp=%d; the listing changed at %d, and the time is %d", query, player, covered, changedAt, w.Now)
		}
	}
}

func TestReadsOfAPlayerCoverTheListingsThatTheyShow(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		auction := w.ListOre(ana, 1, "auction {starting_bid: 10}")
		requirePlayerTokens(t, w, ana, auction)
		w.RequireWrite("ok", kai, economytest.BidFormat, auction, 10)
		requirePlayerTokens(t, w, kai, auction)
		rival := w.AddPlayer(2, 1000)
		w.RequireWrite("ok", rival, economytest.BidFormat, auction, 20)
		requirePlayerTokens(t, w, kai, auction) // The refund shows the higher bid.
		w.AdvanceTime(time.Minute)
		requirePlayerTokens(t, w, rival, auction)
		requirePlayerTokens(t, w, ana, auction)

		offer := w.ListOre(ana, 1, "unit_price: 5")
		w.RequireWrite("ok", kai, economytest.BuyFormat, offer, 1, 5)
		w.RestartLeaders()
		requirePlayerTokens(t, w, kai, offer)
	})
}

func TestTokenOfTradingSwitchCoversEveryExtendedAuction(t *testing.T) {
	t.Parallel()
	for _, shard := range []topology.ShardID{0, economytest.WestShard} {
		t.Run("shard="+shard.String(), func(t *testing.T) {
			t.Parallel()
			w := economytest.NewCheckedWorld(t)
			seller := w.AddPlayer(shard, 10_000)
			var lastID uint64
			for range 3000 {
				lastID = w.ListOre(seller, 1, "auction {starting_bid: 10}")
			}
			closesAt := w.GetListing(lastID).GetClosesAt()
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.AdvanceTime(time.Second)
			key := w.QueueWrite(economytest.Operator, w.NewKey(), economytest.SwitchFormat, true)
			for w.Results[key].Code != command.CodeOK && w.RunCycle() {
				w.RequireReload()
			}
			w.RequireCode(key, "ok")
			economytest.RequireEqual(t, "closes_at when set_switch is confirmed", w.GetListing(lastID).GetClosesAt(), closesAt+time.Second.Microseconds())
			w.RunUntilIdle()
		})
	}
}

func TestSwitchThatInterruptsSweepConfirmsThePreviousOne(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.CreateDrop("regions: 'south' auction_count: 300 auction {starting_bid: 10} auction_duration_ms: 60000")
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceWithEntries(time.Second)
	keys := []command.KeyID{w.QueueWrite(economytest.Operator, w.NewKey(), economytest.SwitchFormat, true)}
	for range 3 {
		w.RunCycle()
	}
	keys = append(keys, w.QueueWrite(economytest.Operator, w.NewKey(), economytest.SwitchFormat, false))
	w.RunUntilIdle()
	economytest.RequireEqual(t, "codes", w.CountCodes(keys), "ok:2")
}

func TestWinnersOfADropCoverTheirAuctions(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	dropID := w.CreateDrop(fmt.Sprintf("auction_count: %d auction {starting_bid: 10 buyout_price: 20} auction_duration_ms: 60000", len(w.Shards)))
	buyerShard := topology.GetObjectCreator(dropID)
	for _, id := range w.GetDrop(dropID).GetAuctionListingIds() {
		w.AdvanceTime(time.Second)
		w.RequireWrite("ok", w.AddPlayer(buyerShard, 100), economytest.BidFormat, id, 20)
		response := w.SendQuery("list_drop_winners {drop_id: %d}", dropID)
		covered, soldAt := parseToken(t, response.GetConsistencyToken())[topology.GetObjectRegion(id)], w.GetListing(id).GetHistory()[0].GetTimestamp()
		if len(response.GetDropWinnerPage().GetWinners()) == 0 || covered < soldAt {
			t.Errorf("the page %v covers timestamp=%d, but listing_id=%d was sold at %d", response, covered, id, soldAt)
		}
	}
}

func TestDropWritesAndReadsCoverTheirAuctions(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	requireCoverage := func(name, text string, dropID uint64) {
		t.Helper()
		for _, id := range w.GetDrop(dropID).GetAuctionListingIds() {
			covered, changedAt := parseToken(t, text)[topology.GetObjectRegion(id)], w.GetListing(id).GetHistory()[0].GetTimestamp()
			if covered < changedAt {
				t.Errorf("%s covers timestamp=%d, but listing_id=%d changed at %d", name, covered, id, changedAt)
			}
		}
	}
	// The acknowledgement of the shard that applies a setting last is not the last to arrive.
	slowShard := topology.NewShardID(1, 0)
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		switch {
		case destination == slowShard:
			return 100 * time.Millisecond
		case source != slowShard && source.Region() == 1:
			return 200 * time.Millisecond
		}
		return 0
	}
	write := func(format string, arguments ...any) (text string, createdID uint64) {
		key := w.QueueWrite(economytest.Operator, w.NewKey(), format, arguments...)
		for range 20 {
			w.AdvanceTime(50 * time.Millisecond)
		}
		w.RequireCode(key, "ok")
		result := w.Results[key]
		response := protocol.BuildWriteResponse(&result, w.Layout, nil)
		return response.GetConsistencyToken(), response.GetId()
	}
	text, id := write(economytest.CreateDropFormat, fmt.Sprintf("auction_count: %d auction {starting_bid: 10} auction_duration_ms: 60000", 2*len(w.Shards)))
	requireCoverage("create_drop", text, id)
	text, _ = write("control_drop {drop_id: %d action: DROP_ACTION_CANCEL}", id)
	requireCoverage("control_drop", text, id)
	text = w.SendQuery("get_drop {drop_id: %d}", id).GetConsistencyToken()
	requireCoverage("get_drop", text, id)
	w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
	w.AdvanceTime(time.Second)
	w.AddPlayer(topology.GetObjectCreator(id), 1)
	economytest.RequireEqual(t, "the token of an unchanged drop", w.SendQuery("get_drop {drop_id: %d}", id).GetConsistencyToken(), text)
}
