package market_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// A shard caches the encoded escrow of a player with many leading bids. Every query also compares that with an uncached read.
func TestEscrowOfManyBidsFollowsEveryChange(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, bidder string) {
		rival, expected := w.AddPlayer(2, 1000), map[uint64]int64{}
		requireEscrow := func() {
			t.Helper()
			for _, pageSize := range []int{0, 0, 7} {
				actual := map[uint64]int64{}
				for pageToken := ""; ; {
					page := w.SendQuery("get_player {player: %q page_size: %d page_token: %q}", bidder, pageSize, pageToken).GetPlayer()
					for _, entry := range page.GetEscrow() {
						actual[entry.GetObjectId()] += entry.GetAmounts()[0].GetQuantity()
					}
					if pageToken = page.GetNextPageToken(); pageToken == "" {
						break
					}
				}
				economytest.RequireEqual(t, "escrow", fmt.Sprint(actual), fmt.Sprint(expected))
			}
		}
		var ids []uint64
		for range 15 {
			id := w.ListOre(seller, 1, "auction {starting_bid: 1}")
			w.RequireWrite("ok", bidder, economytest.BidFormat, id, 2)
			ids, expected[id] = append(ids, id), 2
			requireEscrow()
		}
		for index, id := range slices.Backward(ids) {
			if index%2 == 0 {
				w.RequireWrite("ok", bidder, economytest.BidFormat, id, 5)
				expected[id] = 5
			} else {
				w.RequireWrite("ok", rival, economytest.BidFormat, id, 5)
				delete(expected, id)
			}
			requireEscrow()
		}
	})
}
