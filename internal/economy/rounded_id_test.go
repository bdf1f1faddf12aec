package economy_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// requireNoRoundingNamesAnother checks both forms in which a client prints an ID that it holds as a double.
func requireNoRoundingNamesAnother(t *testing.T, ids []uint64) {
	t.Helper()
	for _, id := range ids {
		shortest, err := strconv.ParseUint(strconv.FormatFloat(float64(id), 'f', -1, 64), 10, 64)
		economytest.RequireNoError(t, err)
		for _, rounded := range []uint64{uint64(float64(id)), shortest} {
			if rounded != id && slices.Contains(ids, rounded) {
				t.Fatalf("id=%d is rounded to %d, which names another object", id, rounded)
			}
		}
	}
}

func TestRoundedIDNamesNoOtherObject(t *testing.T) {
	t.Parallel()
	for name, create := range map[string]func(w *economytest.World, player string) []uint64{
		"listing": func(w *economytest.World, player string) []uint64 {
			return []uint64{w.ListOre(player, 1, "unit_price: 5")}
		},
		"trade": func(w *economytest.World, player string) []uint64 {
			id := w.RequireWrite("ok", player, "open_trade {counterparty: 'west:1' duration_ms: 60000}").Reference
			w.RequireWrite("ok", player, "cancel_trade {trade_id: %d}", id)
			return []uint64{id}
		},
		"serial": func(w *economytest.World, player string) []uint64 {
			first := w.MintAsset(player, "sword", 3)
			return []uint64{first, first + 1, first + 2}
		},
		"drop_and_auctions": func(w *economytest.World, _ string) []uint64 {
			id := w.RequireWrite("ok", "west:0", "create_drop {item: 'sword' currency: 'gold' auction_count: 3 auction {starting_bid: 5} auction_duration_ms: 60000}").Reference
			return append(w.GetDrop(id).GetAuctionListingIds(), id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
			w.HasFollowers = false
			player := w.AddPlayer(economytest.WestShard, 1000)
			w.RequireWrite("ok", "west:1", "create_player {}")
			var ids []uint64
			for range 300 {
				ids = append(ids, create(w, player)...)
			}
			requireNoRoundingNamesAnother(t, ids)
			w.CheckInvariants()
		})
	}
}

func TestSkippedListingIDIsNoLossAndNoListing(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer, shard := w.AddPlayer(economytest.WestShard, 1000), w.AddPlayer(0, 1000), w.ByID[economytest.WestShard]
	previousID := w.ListOre(seller, 1, "unit_price: 5")
	for ; w.ListOre(seller, 1, "unit_price: 5") == previousID+1; previousID++ {
		economytest.RequireEqual(t, "an ID is skipped within 100", previousID%256 < 100, true)
	}
	skippedID := previousID + 1
	for range 2 {
		economytest.RequireEqual(t, "code of get_listing", w.SendQuery("get_listing {listing_id: %d}", skippedID).GetError().GetCode(), "listing_not_found")
		w.RestartLeaders()
	}
	w.RequireWrite("listing_closed", buyer, economytest.BuyFormat, skippedID, 1, 5)
	w.RequireAssets(buyer, "gold=1000")

	var stored economy.ArchiveSummary
	economytest.RequireNoError(t, kv.ScanPrefix(shard.Leader.Store, records.ArchivePrefix, func(id, _ []byte) error {
		stored.AddKey(slices.Concat(records.ArchivePrefix, id))
		return nil
	}))
	economytest.RequireEqual(t, "losses", fmt.Sprint(shard.Leader.State.ListArchiveLosses(&stored)), "[]")
}

func TestLongRangeOfSerialsSurvivesADouble(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(economytest.WestShard, 1000)
	drop := w.RequireWrite("ok", "west:0", economytest.CreateDropFormat, "regions: 'west' stock_count: 500").Reference
	minted := w.MintAsset(player, "sword", 500)
	for _, first := range []uint64{minted, w.GetDrop(drop).GetFirstSerial()} {
		for serial := first; serial < first+500; serial++ {
			economytest.RequireEqual(t, "serial as a double", uint64(float64(serial)), serial)
		}
	}
	w.RequireWrite("ok", player, "sink {reason: 'craft' amounts {asset: 'sword' quantity: 1 serial: %d}}", minted+1)
	// The top bits of this serial are those of a shard that the world lacks.
	southern := w.AddPlayer(economytest.SouthShard, 0)
	w.RequireWrite("ok", southern, "exchange {reason: 'enchant' update {serial: %d attributes: 'fire'}}", w.MintAsset(southern, "sword", 500))
}
