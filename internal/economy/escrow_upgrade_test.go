package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
)

// finalizeVersion makes every shard log an entry of version.
func (w *world) finalizeVersion(version format.Version) {
	w.setVersion(version)
	for _, shard := range w.shards {
		w.commitEntry(shard)
	}
}

const offerGoldFormat = "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: %d}}"

func TestOfferOfVersion1IsShownAndCounts(t *testing.T) {
	t.Parallel()
	for _, versions := range [][]format.Version{{format.Version3}, {format.Version2, format.Version3}} {
		t.Run(fmt.Sprint("first_version=", versions[0]), func(t *testing.T) {
			for _, isPending := range []bool{false, true} {
				w := newCheckedWorld(t)
				w.setVersion(format.Version1)
				opener, party := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
				id := w.requireWrite("ok", opener, openTradeFormat, party, "amounts {asset: 'gold' quantity: 700}").Reference
				w.requireWrite("ok", party, offerGoldFormat, id, 600)
				if isPending {
					w.isolateRegion(1, false)
					w.requireWrite("pending", party, offerGoldFormat, id, 300)
				}
				for _, version := range versions {
					w.finalizeVersion(version)
				}
				w.healNetwork()
				w.restartLeaders()
				w.checkVisibility(opener, party)
				w.requireWrite("ok", opener, offerGoldFormat, id, 900)
				w.requireWrite("ok", party, offerGoldFormat, id, 900)
				w.checkVisibility(opener, party)
				w.advanceTime(time.Minute)
				w.checkVisibility(opener, party)
				w.requireAssets(party, "gold=1000")
			}
		})
	}
}

func TestUpgradeSendsFreezesOnlyToShardsWithEscrow(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	seller, bidder, party := w.addPlayer(westShard, 1000), w.addPlayer(0, 1000), w.addPlayer(0, 1000)
	auctionID, tradeID := w.listOre(seller, 1, "auction {starting_bid: 10}"), w.requireWrite("ok", seller, openTradeFormat, party, "").Reference
	w.requireWrite("ok", bidder, bidFormat, auctionID, 50)
	w.requireWrite("ok", party, offerGoldFormat, tradeID, 100)
	w.requireWrite("ok", party, confirmFormat, tradeID, 2)
	w.setFrozen(bidder, true)
	w.setFrozen(party, true)
	for range 50 {
		w.setFrozen(w.addPlayer(0, 0), true)
	}
	w.remoteMessageCount = 0
	w.finalizeVersion(format.Version3)
	w.runUntilIdle()
	requireEqual(t, "messages between regions: one offer and two freezes", w.remoteMessageCount, 3)
	w.requireWrite("party_frozen", seller, confirmFormat, tradeID, 2)
	w.advanceTime(time.Minute)
	w.requireAssets(bidder, "gold=1000")
}

// The order decides that of the messages, and so must not depend on how a replica has loaded its players.
func TestFrozenAccountsAreListedInAscendingOrder(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	for account := 60; account > 0; account-- {
		player := fmt.Sprint("south:", account)
		w.requireWrite("ok", player, "create_player {}")
		w.setFrozen(player, true)
	}
	accounts := w.shards[len(w.shards)-1].leader.state.GetView().Holdings.ListFrozenAccounts()
	if len(accounts) != 60 || !slices.IsSorted(accounts) {
		t.Errorf("accounts=%v, expected 1 to 60", accounts)
	}
}
