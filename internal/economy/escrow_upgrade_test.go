package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const offerGoldFormat = "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: %d}}"

func TestOfferOfVersion1IsShownAndCounts(t *testing.T) {
	t.Parallel()
	for _, versions := range [][]format.Version{{format.Version3}, {format.Version2, format.Version3}} {
		t.Run(fmt.Sprint("first_version=", versions[0]), func(t *testing.T) {
			for _, isPending := range []bool{false, true} {
				w := economytest.NewCheckedWorld(t)
				w.SetVersion(format.Version1)
				opener, party := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
				id := w.RequireWrite("ok", opener, economytest.OpenTradeFormat, party, "amounts {asset: 'gold' quantity: 700}").Reference
				w.RequireWrite("ok", party, offerGoldFormat, id, 600)
				if isPending {
					w.IsolateRegion(1, false)
					w.RequireWrite("pending", party, offerGoldFormat, id, 300)
				}
				for _, version := range versions {
					w.FinalizeVersion(version)
				}
				w.HealNetwork()
				w.RestartLeaders()
				w.CheckVisibility(opener, party)
				w.RequireWrite("ok", opener, offerGoldFormat, id, 900)
				w.RequireWrite("ok", party, offerGoldFormat, id, 900)
				w.CheckVisibility(opener, party)
				w.AdvanceTime(time.Minute)
				w.CheckVisibility(opener, party)
				w.RequireAssets(party, "gold=1000")
			}
		})
	}
}

func TestUpgradeSendsFreezesOnlyToShardsWithEscrow(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	seller, bidder, party := w.AddPlayer(economytest.WestShard, 1000), w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
	auctionID, tradeID := w.ListOre(seller, 1, "auction {starting_bid: 10}"), w.RequireWrite("ok", seller, economytest.OpenTradeFormat, party, "").Reference
	w.RequireWrite("ok", bidder, economytest.BidFormat, auctionID, 50)
	w.RequireWrite("ok", party, offerGoldFormat, tradeID, 100)
	w.RequireWrite("ok", party, economytest.ConfirmFormat, tradeID, 2)
	w.SetFrozen(bidder, true)
	w.SetFrozen(party, true)
	for range 50 {
		w.SetFrozen(w.AddPlayer(0, 0), true)
	}
	w.RemoteMessageCount = 0
	w.FinalizeVersion(format.Version3)
	w.RunUntilIdle()
	economytest.RequireEqual(t, "messages between regions: one offer and two freezes", w.RemoteMessageCount, 3)
	w.RequireWrite("party_frozen", seller, economytest.ConfirmFormat, tradeID, 2)
	w.AdvanceTime(time.Minute)
	w.RequireAssets(bidder, "gold=1000")
}

// The order decides that of the messages, and so must not depend on how a replica has loaded its players.
func TestFrozenAccountsAreListedInAscendingOrder(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	for account := 60; account > 0; account-- {
		player := fmt.Sprint("south:", account)
		w.RequireWrite("ok", player, "create_player {}")
		w.SetFrozen(player, true)
	}
	accounts := w.Shards[len(w.Shards)-1].Leader.State.GetView().Holdings.ListFrozenAccounts()
	if len(accounts) != 60 || !slices.IsSorted(accounts) {
		t.Errorf("accounts=%v, expected 1 to 60", accounts)
	}
}
