package account_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const (
	moveFormat = "move_player {new_player: %q}"
	erase      = "erase_player {}"
	mintGems   = "mint {reason: 'store' amounts {asset: 'gems' quantity: 100}}"
	mailFormat = "send_mail {recipient: %q duration_ms: 60000 attachments {asset: 'gold' quantity: 10}}"
)

// newIDs has an unused ID in each region, and one of them on the first shard.
var newIDs = []string{"east:1", "east:2", "east:3", "west:1", "south:1"}

func getReadCode(w *economytest.World, query, player string) string {
	return w.SendQuery("%s {player: %q}", query, player).GetError().GetCode()
}

// drain lets the timers of large inventories fire.
func drain(w *economytest.World) {
	for range 20 {
		w.AdvanceTime(time.Millisecond)
		w.RequireReload()
		w.CheckInvariants()
	}
}

func listScores(w *economytest.World) (scores []string) {
	for _, shard := range w.Shards {
		shard.Leader.State.ScanScores(0, math.MaxInt, func(score economy.ScoreChange) {
			scores = append(scores, fmt.Sprint(w.Layout.FormatPlayer(topology.PlayerID{Region: shard.ID.Region(), Account: score.Account}), "/", score.Kind, "=", score.Value))
		})
	}
	return scores
}

func TestMoveTakesEverythingAlong(t *testing.T) {
	for _, newID := range newIDs {
		w := economytest.NewCheckedWorld(t)
		ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 100)
		w.RequireWrite("ok", kai, economytest.BuyFormat, w.ListOre(ana, 1, "unit_price: 20"), 1, 20)
		dropID := w.CreateDrop("stock_count: 30")
		w.RequireWrite("ok", ana, economytest.BuyDropFormat, dropID)
		w.RequireWrite("ok", ana, "mint {reason: 'quest' amounts {asset: 'relic' quantity: 300 attributes: 'old'}}")
		mailID := w.RequireWrite("ok", kai, mailFormat, ana).Reference
		epoch, before := w.RequireWrite("ok", ana, "acquire_lease {}").Reference, w.GetPlayer(ana)
		w.RequireWrite("ok", ana, moveFormat, newID)
		economytest.RequireEqual(t, "code of a read before the arrival", getReadCode(w, "get_player", newID), "player_moving")
		w.RequireWrite("player_moved", ana, erase)
		drain(w)

		after := w.GetPlayer(newID)
		economytest.RequireEqual(t, "inventory", fmt.Sprint(after.GetAvailable(), after.GetClaimable()), fmt.Sprint(before.GetAvailable(), before.GetClaimable()))
		economytest.RequireEqual(t, "version has risen", after.GetVersion() > before.GetVersion(), true)
		economytest.RequireEqual(t, "lease and previous IDs", fmt.Sprint(after.GetLeaseEpoch(), after.GetPreviousPlayers()), fmt.Sprint(epoch, []string{ana}))
		economytest.RequireEqual(t, "new ID in the error", w.SendQuery("get_player {player: %q}", ana).GetError().GetPlayer(), newID)
		economytest.RequireEqual(t, "code of the old ledger", getReadCode(w, "list_ledger_entries", ana), "")
		economytest.RequireEqual(t, "the sales have moved", slices.Contains(listScores(w), newID+"/1=20") && !slices.Contains(listScores(w), ana+"/1=20"), true)
		w.RequireWrite("player_moved", ana, mintGems)
		w.RequireProbedWrite("player_limit", newID, w.NewKey(), economytest.BuyDropFormat, dropID)
		w.RequireProbedWrite("ok", newID, w.NewKey(), "accept_mail {mail_id: %d}", mailID)
		w.RequireWrite("ok", kai, economytest.TransferFormat, ana, 5)
		w.RequireWrite("ok", kai, mailFormat, ana)
		w.RequireEvents(newID, "received gold=10 mail_accepted", "received gold=5", "notified mail")
	}
}

func TestKeysAndReceiptsFollowEveryMove(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	const redeem = "redeem_receipt {receipt_id: 'store:1' reason: 'store' amounts {asset: 'gems' quantity: 7}}"
	ana, timedKey := w.AddPlayer(0, 1), w.NewKey()
	w.RequireWrite("ok", ana, redeem)
	results := map[string]command.Result{timedKey: w.RequireKeyedWrite("ok", ana, timedKey, mintGems), "first": w.RequireKeyedWrite("ok", ana, "first", mintGems)}
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	results["second"] = w.RequireProbedWrite("ok", "west:1", "second", mintGems)
	w.RequireProbedWrite("ok", "west:1", w.NewKey(), moveFormat, "south:1")
	w.RequireReload()
	for key, expected := range results {
		economytest.RequireEqual(t, "result of key "+key, w.RequireProbedWrite("ok", "south:1", key, mintGems), expected)
		w.RequireProbedWrite("key_conflict", "south:1", key, "acquire_lease {}")
	}
	// A write that has only reached an old ID after the move has not executed, so the new ID executes it.
	w.RequireProbedWrite("player_moved", ana, "late", mintGems)
	w.RequireProbedWrite("ok", "south:1", "late", mintGems)
	w.RequireAssets("south:1", "gold=1 gems=407")

	w.AdvanceTime(time.Hour) // A new key now needs no other region.
	rejection := w.RequireWrite("receipt_redeemed", "south:1", redeem)
	_, isOwn := rejection.GetNamedPlayer()
	economytest.RequireEqual(t, "the receipt is the player's own", isOwn, true)
	w.RequireWrite("ok", "south:1", "reverse_receipt {receipt_id: 'store:1' reason: 'refund' shortfall_policy: SHORTFALL_POLICY_DEBT}")
	w.RequireAssets("south:1", "gold=1 gems=400")
}

func TestServiceWriteAfterAMoveHidesNoPlayerWrite(t *testing.T) {
	for serviceWrite, serviceCode := range map[string]string{"abandon_key {}": "key_abandoned", mintGems: "ok"} {
		w := economytest.NewCheckedWorld(t)
		ana, kai := w.AddPlayer(0, 100), w.AddPlayer(1, 0)
		buildTransfer := func(player, key string) economytest.KeyedWrite {
			return economytest.KeyedWrite{Player: player, Key: key, Text: fmt.Sprintf(economytest.TransferFormat, kai, 10), IsByPlayer: true}
		}
		expected := w.RequireRedirectedWrite("ok", buildTransfer(ana, "shared"))
		previous := ana
		for _, player := range []string{"west:1", "south:1"} {
			w.RequireProbedWrite("ok", previous, w.NewKey(), moveFormat, player)
			w.RequireProbedWrite(serviceCode, player, "shared", "%s", serviceWrite)
			economytest.RequireEqual(t, "the player's repetition", w.RequireRedirectedWrite("ok", buildTransfer(player, "shared")), expected)
			economytest.RequireEqual(t, "the abandonment", w.RequireProbedWrite("ok", player, "shared", "abandon_key {include_player_writes: true}"), expected)
			economytest.RequireEqual(t, "a service's repetition", w.RequireProbedWrite("ok", player, "shared", economytest.TransferFormat, kai, 10), expected)
			// The service's record also holds, under an ID that is neither the first nor the last.
			w.RequireProbedWrite("key_abandoned", player, "unused", "abandon_key {}")
			w.RequireRedirectedWrite("key_abandoned", buildTransfer(player, "unused"))
			previous = player
		}
		w.RequireAssets(kai, "gold=10")
	}
}

func TestAbandonmentPrefersAServiceWriteToAPlayerRejectionBeforeAMove(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1)
	transfer := economytest.KeyedWrite{Player: ana, Key: "shared", Text: fmt.Sprintf(economytest.TransferFormat, w.AddPlayer(1, 0), 10), IsByPlayer: true}
	w.RequireRedirectedWrite("insufficient_funds", transfer)
	for _, player := range []string{"west:1", "south:1"} {
		w.RequireProbedWrite("ok", transfer.Player, w.NewKey(), moveFormat, player)
		transfer.Player = player
		w.RequireProbedWrite("ok", player, "shared", mintGems)
		w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: player, Key: "shared", Text: "abandon_key {}", IsByPlayer: true})
		w.RequireRedirectedWrite("insufficient_funds", transfer)
	}
	w.RequireAssets("south:1", "gold=1 gems=100")
}

func TestAbandonmentUnderAClosedIDCausesNoConflict(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 1), w.AddPlayer(1, 1)
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	for _, key := range []string{"repeated", "abandoned"} {
		w.RequireKeyedWrite("player_moved", ana, key, "abandon_key {}")
		w.RequireKeyedWrite("player_moved", ana, key, mintGems)
	}
	w.RequireProbedWrite("ok", "west:1", "repeated", mintGems)
	w.RequireProbedWrite("key_abandoned", "west:1", "abandoned", "abandon_key {}")
	w.RequireProbedWrite("key_abandoned", "west:1", "abandoned", mintGems)
	w.RequireAssets("west:1", "gold=1 gems=100")

	w.RequireWrite("ok", kai, erase)
	w.RequireKeyedWrite("player_erased", kai, "late", "abandon_key {}")
	w.RequireKeyedWrite("player_erased", kai, "late", mintGems)
}

func TestErasureOfTheLatestIDErasesTheEarlierOnes(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 10), w.AddPlayer(1, 10)
	mailID := w.RequireWrite("ok", ana, mailFormat, kai).Reference
	w.RequireKeyedWrite("player_busy", ana, "rejected", erase)
	w.RequireWrite("ok", kai, "return_mail {mail_id: %d}", mailID)
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	w.RequireProbedWrite("ok", "west:1", w.NewKey(), moveFormat, "south:1")
	w.RequireProbedWrite("player_busy", "south:1", "rejected", erase)
	w.RequireProbedWrite("player_moved", ana, "erasure", erase)
	w.RequireAssets("south:1", "gold=10")
	w.RequireProbedWrite("ok", "south:1", "erasure", erase)
	w.RequireReload()
	for _, player := range []string{ana, "west:1", "south:1"} {
		w.RequireProbedWrite("player_erased", player, "mint", mintGems)
		economytest.RequireEqual(t, "code of a read of "+player, getReadCode(w, "list_ledger_entries", player), "player_erased")
		w.RequireWrite("ok", kai, economytest.TransferFormat, player, 10) // It returns each time.
	}
}

func TestMailboxArrivesBeforeTheMoveEndsDespiteACut(t *testing.T) {
	const mailCount = 300 // The drain takes three steps, of which the last two meet the cut.
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 1), w.AddPlayer(0, 10*mailCount)
	for range mailCount {
		w.RequireWrite("ok", kai, mailFormat, ana)
	}
	w.RequireWrite("ok", ana, "mint {reason: 'quest' amounts {asset: 'relic' quantity: 300}}")
	w.RequireWrite("ok", ana, moveFormat, "south:1")
	w.IsolateRegion(2, true)
	drain(w)
	w.HealNetwork()
	newest := w.SendQuery("list_ledger_entries {player: 'south:1' page_size: 1}").GetLedgerEntryPage().GetEntries()[0]
	economytest.RequireEqual(t, "reason of the newest entry", newest.GetReason(), "moved")
}

func TestNeitherIDSpendsDuringACutMove(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 100), w.AddPlayer(1, 100)
	w.IsolateRegion(2, true)
	w.RequireWrite("region_unreachable", ana, moveFormat, "south:1")
	w.HealNetwork()
	w.DelayLinks(2, 0)
	key := w.QueueWrite(ana, w.NewKey(), moveFormat, "south:1")
	w.RunUntilIdle()
	w.AdvanceTime(10 * time.Minute)
	for _, player := range []string{ana, "south:1"} {
		w.RequireWrite("player_moving", player, economytest.TransferFormat, kai, 100)
		w.RequireWrite("ok", kai, economytest.TransferFormat, player, 1)
	}
	w.RequireCode(key, "pending")
	w.RequireReload()
	w.EndDelays()
	w.RequireCode(key, "ok")
	w.RequireAssets("south:1", "gold=102")
}

func TestRejectedMoveLeavesThePlayerActive(t *testing.T) {
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		w.RequireWrite("player_exists", ana, moveFormat, kai)
		w.RequireWrite("player_exists", ana, moveFormat, ana)
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 1)
		w.SetFrozen(ana, true)
		w.RequireWrite("player_frozen", ana, moveFormat, "south:1")
	})
}

func TestEachObligationKeepsAnIDOpen(t *testing.T) {
	for name, prepare := range map[string]func(w *economytest.World, ana, kai string){
		"open_listings": func(w *economytest.World, ana, _ string) { w.ListOre(ana, 1, "unit_price: 5") },
		"leading_bids": func(w *economytest.World, ana, kai string) {
			w.RequireWrite("ok", ana, economytest.BidFormat, w.ListOre(kai, 1, "auction {starting_bid: 5}"), 5)
		},
		"open_orders": func(w *economytest.World, ana, _ string) {
			w.RequireWrite("ok", ana, "create_order {side: ORDER_SIDE_BUY asset: 'ore' currency: 'gold' quantity: 1 limit_unit_price: 1 duration_ms: 1000}")
		},
		"draw_entries": func(w *economytest.World, ana, _ string) {
			w.RequireWrite("ok", ana, economytest.EnterDrawFormat, w.CreateDrop("stock_count: 1 "+economytest.DrawTerms))
		},
		"trade_offers": func(w *economytest.World, ana, kai string) {
			w.RequireWrite("ok", ana, "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 1}}", w.RequireWrite("ok", kai, economytest.OpenTradeFormat, ana, "").Reference)
		},
		"open_trades": func(w *economytest.World, ana, kai string) {
			w.RequireWrite("ok", ana, economytest.OpenTradeFormat, kai, "")
		},
		"open_mail": func(w *economytest.World, ana, kai string) { w.RequireWrite("ok", ana, mailFormat, kai) },
		"pending_requests": func(w *economytest.World, ana, kai string) {
			listingID := w.ListOre(kai, 1, "unit_price: 5")
			w.IsolateRegion(1, false)
			w.RequireWrite("pending", ana, economytest.BuyFormat, listingID, 1, 5)
		},
	} {
		w := economytest.NewCheckedWorld(t)
		ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
		prepare(w, ana, kai)
		for _, write := range []string{erase, fmt.Sprintf(moveFormat, "south:1")} {
			rejection := w.RequireWrite("player_busy", ana, "%s", write)
			economytest.RequireEqual(t, "obligation", rejection.GetObligationName(), name)
		}
	}
}

func TestErasureSinksEverythingAndClosesTheID(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		w.MintAsset(ana, "sword", 300)
		w.RequireWrite("ok", ana, "claw_back {reason: 'refund' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: 'gems' quantity: 5}}")
		w.RequireWrite("player_busy", ana, moveFormat, "south:1")
		w.RequireWrite("ok", kai, mailFormat, ana)
		tradeID := w.RequireWrite("ok", kai, economytest.OpenTradeFormat, ana, "amounts {asset: 'gold' quantity: 100}").Reference
		w.RequireWrite("ok", ana, "confirm_trade {trade_id: %d offer_version: 1}", tradeID)
		w.SetFrozen(ana, true)
		w.RequireWrite("ok", ana, erase)
		drain(w)
		w.RequireWrite("trade_closed", kai, "confirm_trade {trade_id: %d offer_version: 1}", tradeID)
		w.RequireWrite("ok", kai, economytest.TransferFormat, ana, 5)
		w.RequireWrite("ok", kai, mailFormat, ana)
		w.RequireAssets(kai, "gold=1000")
		for _, write := range []string{mintGems, "create_player {}", erase} {
			w.RequireWrite("player_erased", ana, "%s", write)
		}
		w.RequireWrite("player_exists", kai, moveFormat, ana)
		for _, query := range []string{"get_player", "list_ledger_entries", "list_player_mail"} {
			economytest.RequireEqual(t, "code of "+query, getReadCode(w, query, ana), "player_erased")
		}
		remaining := map[catalog.AssetID]int64{}
		for _, shard := range w.Shards {
			for _, totals := range shard.Leader.State.GetTotals() {
				remaining[totals.Asset] += int64(totals.Minted.Low - totals.Sunk.Low + totals.Debts.Low)
			}
		}
		economytest.RequireEqual(t, "supply by asset ID", fmt.Sprint(remaining), "map[1:1000 2:0 20:0]")
	})
}

func TestEveryRegionLearnsOfAnErasure(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Latest} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		for _, player := range []string{"east:7", "south:7", "south:8"} {
			w.MintAsset(player, "gold", 1)
		}
		w.RequireWrite("ok", "south:7", erase)
		w.FinalizeVersion(format.Latest)
		w.RunUntilIdle()
		w.RequireReload()
		for player, expected := range map[string]string{"east:7": "invalid_argument", "south:7": "player_erased", "south:8": "invalid_argument"} {
			id, err := w.Layout.ParsePlayer(player)
			economytest.RequireNoError(t, err)
			id.Region = 1
			query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerBids{ListPlayerBids: &sunreachv1.ListPlayerBidsRequest{Player: player}}}
			response, _ := queries.NewReader(w.ByID[w.Layout.GetShardMap().GetPlayerShard(id)].Leader.State).Query(query)
			economytest.RequireEqual(t, "code of "+player+" in west", response.GetError().GetCode(), expected)
		}
	}
}

func TestSystemAccountHasNoScore(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	bank := w.AddPlayer(0, 1000)
	var changes []string
	w.ObserveEntry = func(shard *economytest.Shard) {
		for _, change := range shard.Leader.Output.ScoreChanges {
			changes = append(changes, fmt.Sprint(change.Previous, "=>", change.Value))
		}
	}
	w.RequireWrite("ok", bank, "set_system_account {enabled: true}")
	w.MintAsset(bank, "gold", 1)
	w.RequireReload()
	economytest.RequireEqual(t, "score count and flag", fmt.Sprint(len(listScores(w)), w.GetPlayer(bank).GetSystemAccount()), "0 true")
	w.RequireWrite("ok", bank, "set_system_account {enabled: false}")
	economytest.RequireEqual(t, "score changes", fmt.Sprint(changes), "[1000=>0 0=>1001]")
}

func TestOperatorsAccountCannotBeClosed(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	for player, write := range map[string]string{"west:0": erase, "south:0": fmt.Sprintf(moveFormat, "west:1"), "west:1": fmt.Sprintf(moveFormat, "west:0")} {
		if _, failure := w.TranslateWrite(player, "key", write); failure == nil || !strings.Contains(failure.Message, "is account 0") {
			t.Errorf("%s of %s has the error %v, expected one about account 0", write, player, failure)
		}
	}
}
