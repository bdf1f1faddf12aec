package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func parseToken(t *testing.T, text string) token.Token {
	t.Helper()
	parsed, err := token.Parse(text)
	requireNoError(t, err)
	return parsed
}

// requirePlayerTokens checks that each read of player covers the latest change of a listing, without being the current time.
func (w *world) requirePlayerTokens(t *testing.T, player string, listingID uint64) {
	t.Helper()
	changedAt := w.getListing(listingID).GetHistory()[0].GetTimestamp()
	w.advanceTime(time.Second)
	w.mintAsset(player, "gold", 1)
	for _, query := range []string{"get_player", "list_player_bids", "list_ledger_entries"} {
		covered := parseToken(t, w.sendQuery("%s {player: %q}", query, player).GetConsistencyToken())[topology.GetObjectRegion(listingID)]
		if covered < changedAt || hlc.Timestamp(covered) >= w.now {
			t.Errorf("%s of %s covers timestamp=%d; the listing changed at %d, and the time is %d", query, player, covered, changedAt, w.now)
		}
	}
}

func TestReadsOfAPlayerCoverTheListingsThatTheyShow(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
		auction := w.listOre(ana, 1, "auction {starting_bid: 10}")
		w.requirePlayerTokens(t, ana, auction)
		w.requireWrite("ok", kai, bidFormat, auction, 10)
		w.requirePlayerTokens(t, kai, auction)
		rival := w.addPlayer(2, 1000)
		w.requireWrite("ok", rival, bidFormat, auction, 20)
		w.requirePlayerTokens(t, kai, auction) // The refund shows the higher bid.
		w.advanceTime(time.Minute)
		w.requirePlayerTokens(t, rival, auction)
		w.requirePlayerTokens(t, ana, auction)

		offer := w.listOre(ana, 1, "unit_price: 5")
		w.requireWrite("ok", kai, buyFormat, offer, 1, 5)
		w.restartLeaders()
		w.requirePlayerTokens(t, kai, offer)
	})
}

func TestTokenOfTradingSwitchCoversEveryExtendedAuction(t *testing.T) {
	t.Parallel()
	for _, shard := range []topology.ShardID{0, westShard} {
		w := newCheckedWorld(t)
		seller := w.addPlayer(shard, 10_000)
		var lastID uint64
		for range 3000 {
			lastID = w.listOre(seller, 1, "auction {starting_bid: 10}")
		}
		closesAt := w.getListing(lastID).GetClosesAt()
		w.requireWrite("ok", operator, tradingSwitchFormat, false)
		w.advanceTime(time.Second)
		key := w.queueWrite(operator, w.newKey(), tradingSwitchFormat, true)
		for w.results[key].Code != command.CodeOK && w.runCycle() {
			w.requireReload()
		}
		w.requireCode(key, "ok")
		requireEqual(t, "closes_at when set_switch is confirmed", w.getListing(lastID).GetClosesAt(), closesAt+time.Second.Microseconds())
		w.runUntilIdle()
	}
}

func TestSwitchThatInterruptsSweepConfirmsThePreviousOne(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.createDrop("regions: 'south' auction_count: 300 auction {starting_bid: 10} auction_duration_ms: 60000")
	w.requireWrite("ok", operator, tradingSwitchFormat, false)
	w.advanceWithEntries(time.Second)
	keys := []command.KeyID{w.queueWrite(operator, w.newKey(), tradingSwitchFormat, true)}
	for range 3 {
		w.runCycle()
	}
	keys = append(keys, w.queueWrite(operator, w.newKey(), tradingSwitchFormat, false))
	w.runUntilIdle()
	requireEqual(t, "codes", w.countCodes(keys), "ok:2")
}

func TestWinnersOfADropCoverTheirAuctions(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	dropID := w.createDrop(fmt.Sprintf("auction_count: %d auction {starting_bid: 10 buyout_price: 20} auction_duration_ms: 60000", len(w.shards)))
	buyerShard := topology.GetObjectCreator(dropID)
	for _, id := range w.getDrop(dropID).GetAuctionListingIds() {
		w.advanceTime(time.Second)
		w.requireWrite("ok", w.addPlayer(buyerShard, 100), bidFormat, id, 20)
		response := w.sendQuery("list_drop_winners {drop_id: %d}", dropID)
		covered, soldAt := parseToken(t, response.GetConsistencyToken())[topology.GetObjectRegion(id)], w.getListing(id).GetHistory()[0].GetTimestamp()
		if len(response.GetDropWinnerPage().GetWinners()) == 0 || covered < soldAt {
			t.Errorf("the page %v covers timestamp=%d, but listing_id=%d was sold at %d", response, covered, id, soldAt)
		}
	}
}

func TestDropWritesAndReadsCoverTheirAuctions(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	requireCoverage := func(name, text string, dropID uint64) {
		t.Helper()
		for _, id := range w.getDrop(dropID).GetAuctionListingIds() {
			covered, changedAt := parseToken(t, text)[topology.GetObjectRegion(id)], w.getListing(id).GetHistory()[0].GetTimestamp()
			if covered < changedAt {
				t.Errorf("%s covers timestamp=%d, but listing_id=%d changed at %d", name, covered, id, changedAt)
			}
		}
	}
	// The acknowledgement of the shard that applies a setting last is not the last to arrive.
	slowShard := topology.NewShardID(1, 0)
	w.getDelay = func(source, destination topology.ShardID) time.Duration {
		switch {
		case destination == slowShard:
			return 100 * time.Millisecond
		case source != slowShard && source.Region() == 1:
			return 200 * time.Millisecond
		}
		return 0
	}
	write := func(format string, arguments ...any) (text string, createdID uint64) {
		key := w.queueWrite(operator, w.newKey(), format, arguments...)
		for range 20 {
			w.advanceTime(50 * time.Millisecond)
		}
		w.requireCode(key, "ok")
		result := w.results[key]
		response := protocol.BuildWriteResponse(&result, w.layout, nil)
		return response.GetConsistencyToken(), response.GetId()
	}
	text, id := write(createDropFormat, fmt.Sprintf("auction_count: %d auction {starting_bid: 10} auction_duration_ms: 60000", 2*len(w.shards)))
	requireCoverage("create_drop", text, id)
	text, _ = write("control_drop {drop_id: %d action: DROP_ACTION_CANCEL}", id)
	requireCoverage("control_drop", text, id)
	text = w.sendQuery("get_drop {drop_id: %d}", id).GetConsistencyToken()
	requireCoverage("get_drop", text, id)
	w.getDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
	w.advanceTime(time.Second)
	w.addPlayer(topology.GetObjectCreator(id), 1)
	requireEqual(t, "the token of an unchanged drop", w.sendQuery("get_drop {drop_id: %d}", id).GetConsistencyToken(), text)
}
