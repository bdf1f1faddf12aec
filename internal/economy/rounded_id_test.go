package economy_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// requireNoRoundingNamesAnother checks both forms in which a client prints an ID that it holds as a double.
func requireNoRoundingNamesAnother(t *testing.T, ids []uint64) {
	t.Helper()
	for _, id := range ids {
		shortest, err := strconv.ParseUint(strconv.FormatFloat(float64(id), 'f', -1, 64), 10, 64)
		requireNoError(t, err)
		for _, rounded := range []uint64{uint64(float64(id)), shortest} {
			if rounded != id && slices.Contains(ids, rounded) {
				t.Fatalf("id=%d is rounded to %d, which names another object", id, rounded)
			}
		}
	}
}

func TestRoundedIDNamesNoOtherObject(t *testing.T) {
	t.Parallel()
	for name, create := range map[string]func(w *world, player string) []uint64{
		"listing": func(w *world, player string) []uint64 { return []uint64{w.listOre(player, 1, "unit_price: 5")} },
		"trade": func(w *world, player string) []uint64 {
			id := w.requireWrite("ok", player, "open_trade {counterparty: 'west:1' duration_ms: 60000}").Reference
			w.requireWrite("ok", player, "cancel_trade {trade_id: %d}", id)
			return []uint64{id}
		},
		"serial": func(w *world, player string) []uint64 {
			first := w.mintAsset(player, "sword", 3)
			return []uint64{first, first + 1, first + 2}
		},
		"drop_and_auctions": func(w *world, _ string) []uint64 {
			id := w.requireWrite("ok", "west:0", "create_drop {item: 'sword' currency: 'gold' auction_count: 3 auction {starting_bid: 5} auction_duration_ms: 60000}").Reference
			return append(w.getDrop(id).GetAuctionListingIds(), id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, testLayout, 1)
			w.hasFollowers = false
			player := w.addPlayer(westShard, 1000)
			w.requireWrite("ok", "west:1", "create_player {}")
			var ids []uint64
			for range 300 {
				ids = append(ids, create(w, player)...)
			}
			requireNoRoundingNamesAnother(t, ids)
			w.checkInvariants()
		})
	}
}

func TestSkippedListingIDIsNoLossAndNoListing(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer, shard := w.addPlayer(westShard, 1000), w.addPlayer(0, 1000), w.byID[westShard]
	previousID := w.listOre(seller, 1, "unit_price: 5")
	for ; w.listOre(seller, 1, "unit_price: 5") == previousID+1; previousID++ {
		requireEqual(t, "an ID is skipped within 100", previousID%256 < 100, true)
	}
	skippedID := previousID + 1
	for range 2 {
		requireEqual(t, "code of get_listing", w.sendQuery("get_listing {listing_id: %d}", skippedID).GetError().GetCode(), "listing_not_found")
		w.restartLeaders()
	}
	w.requireWrite("listing_closed", buyer, buyFormat, skippedID, 1, 5)
	w.requireAssets(buyer, "gold=1000")

	var stored economy.ArchiveSummary
	requireNoError(t, kv.ScanPrefix(shard.leader.store, records.ArchivePrefix, func(id, _ []byte) error {
		stored.AddKey(slices.Concat(records.ArchivePrefix, id))
		return nil
	}))
	requireEqual(t, "losses", fmt.Sprint(shard.leader.state.ListArchiveLosses(&stored)), "[]")
}
