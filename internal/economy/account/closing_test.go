package account_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

const (
	openTradeFormat    = "open_trade {counterparty: %q duration_ms: 600000 amounts {asset: 'gold' quantity: 1}}"
	confirmTradeFormat = "confirm_trade {trade_id: %d offer_version: 1}"
)

func TestClosingAnIDCancelsItsTrades(t *testing.T) {
	const tradeCount = 300 // The drain takes three steps.
	for _, closing := range []string{erase, fmt.Sprintf(moveFormat, "south:1")} {
		w := economytest.NewCheckedWorld(t)
		opener, invited := w.AddPlayer(0, tradeCount), w.AddPlayer(economytest.WestShard, 1)
		var tradeID uint64
		for range tradeCount {
			tradeID = w.RequireWrite("ok", opener, openTradeFormat, invited).Reference
		}
		w.RequireWrite("ok", invited, confirmTradeFormat, tradeID)
		w.RequireWrite("ok", invited, "%s", closing)
		drain(w)
		w.RequireWrite("trade_closed", opener, confirmTradeFormat, tradeID)

		tradeID = w.RequireWrite("ok", opener, openTradeFormat, invited).Reference
		economytest.RequireEqual(t, "state of a later trade", w.SendQuery("get_trade {trade_id: %d}", tradeID).GetTrade().GetState(), "cancelled")
		w.RequireAssets(opener, fmt.Sprint("gold=", tradeCount))
	}
}

func TestMovedCounterpartyLearnsOfEachTradeAndOfItsEnd(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	opener, invited := w.AddPlayer(0, 2), w.AddPlayer(economytest.WestShard, 1)
	w.RequireWrite("ok", opener, openTradeFormat, invited)
	w.RequireWrite("ok", invited, moveFormat, "south:1")
	drain(w)
	w.RequireWrite("ok", opener, openTradeFormat, invited)
	w.RequireEvents(invited, "notified trade_cancelled", "notified trade_opened", "notified trade_cancelled")

	// The trade expires before its shard hears that the counterparty has moved.
	w.DelayLinks(economytest.WestShard.Region(), 0)
	w.RequireWrite("ok", opener, "open_trade {counterparty: %q duration_ms: 1000}", invited)
	w.AdvanceWithEntries(2 * time.Second)
	w.EndDelays()
	w.RequireEvents(invited, "notified trade_opened", "notified trade_expired")
}

func TestClosingAnIDCancelsATradeThatPrecedesItsCreation(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Latest} {
		for _, closing := range []string{erase, fmt.Sprintf(moveFormat, "south:1")} {
			w := economytest.NewCheckedWorldAt(t, version)
			opener, invited := w.AddPlayer(0, 2), "west:1"
			tradeID := w.RequireWrite("ok", opener, openTradeFormat, invited).Reference
			w.FinalizeVersion(format.Latest)
			w.RequireWrite("ok", opener, "cancel_trade {trade_id: %d}", w.RequireWrite("ok", opener, openTradeFormat, invited).Reference)
			w.RequireReload()
			economytest.RequireEqual(t, "code of a read before the creation", getReadCode(w, "get_player", invited), "player_not_found")
			w.MintAsset(invited, "gold", 1)
			economytest.RequireEqual(t, "invitation count", len(w.SendQuery("list_trade_invitations {player: %q}", invited).GetTradeInvitationPage().GetInvitations()), 1)
			w.RequireWrite("ok", invited, "%s", closing)
			w.RequireTradeState(tradeID, "cancelled")
			w.RequireAssets(opener, "gold=2")
		}
	}
}

func TestTradeThatCommitsDuringAnErasureReturnsTheOffer(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	opener, invited := w.AddPlayer(0, 1), w.AddPlayer(economytest.WestShard, 1)
	tradeID := w.RequireWrite("ok", opener, openTradeFormat, invited).Reference
	w.RequireWrite("ok", invited, confirmTradeFormat, tradeID)
	// Each shard applies its write before any message of the other arrives.
	erasure, confirmation := w.QueueWrite(invited, w.NewKey(), erase), w.QueueWrite(opener, w.NewKey(), confirmTradeFormat, tradeID)
	w.CommitEntry(w.ByID[economytest.WestShard])
	w.CommitEntry(w.ByID[0])
	w.RunUntilIdle()
	w.RequireCode(erasure, "ok")
	w.RequireCode(confirmation, "ok")
	w.RequireAssets(opener, "gold=1")
	w.CheckInvariants()
}

func TestFullMailboxFollowsAMoveDespiteNewMail(t *testing.T) {
	const mailboxSize = 1000
	w := economytest.NewWorldAt(t, 1, format.Latest)
	ana, kai := w.AddPlayer(0, 1), w.AddPlayer(1, 10)
	for range mailboxSize / 20 {
		sender := w.AddPlayer(0, 200)
		for range 20 {
			w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: sender, Key: w.NewKey(), Text: fmt.Sprintf(mailFormat, ana), IsByPlayer: true})
		}
	}
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	w.RequireWrite("ok", kai, mailFormat, "west:1")
	economytest.RequireEqual(t, "code of a read after the new mail", getReadCode(w, "get_player", "west:1"), "player_moving")
	drain(w)
	view := w.ByID[w.Layout.GetShardMap().GetPlayerShard(topology.PlayerID{Region: economytest.WestShard.Region(), Account: 1})].Leader.State.GetView()
	economytest.RequireEqual(t, "mail count", view.Holdings.CountIndexedIDs(view.Holdings.FindPlayer(1), holdings.IndexReceivedMail), mailboxSize+1)
}

func TestUpgradeRepeatsInvitationsAndCancelsTradesOfClosedIDs(t *testing.T) {
	w := economytest.NewVersion3World(t)
	opener, invited, erased := w.AddPlayer(0, 3), w.AddPlayer(economytest.WestShard, 1), w.AddPlayer(economytest.WestShard, 1)
	w.RequireWrite("ok", opener, openTradeFormat, invited)
	w.FinalizeVersion(format.Version4)
	w.RequireWrite("ok", opener, openTradeFormat, invited)
	w.RequireWrite("ok", opener, openTradeFormat, erased)
	w.RequireWrite("ok", erased, erase)
	w.FinalizeVersion(format.Latest)
	w.RunUntilIdle()
	economytest.RequireEqual(t, "invitation count", len(w.SendQuery("list_trade_invitations {player: %q}", invited).GetTradeInvitationPage().GetInvitations()), 2)
	economytest.RequireEqual(t, "available gold", w.ReadOwnership(opener, "gold").Available, 1)
}
