package receipt_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	redeemFormat  = "redeem_receipt {receipt_id: %q reason: 'store' amounts {asset: 'gems' quantity: 1000} %s}"
	reverseFormat = "reverse_receipt {receipt_id: %q reason: 'chargeback' shortfall_policy: SHORTFALL_POLICY_%s}"
)

// findReceiptID returns an ID that shard owns.
func findReceiptID(w *economytest.World, shard topology.ShardID) string {
	for index := 0; ; index++ {
		if id := fmt.Sprint("store:", index); w.Layout.GetShardMap().GetReceiptShard(topology.NewReceiptKey(id)) == shard {
			return id
		}
	}
}

func requireLedger(w *economytest.World, player string, expected ...string) {
	w.T.Helper()
	var described []string
	for _, entry := range slices.Backward(w.SendQuery("list_ledger_entries {player: %q page_size: %d}", player, len(expected)).GetLedgerEntryPage().GetEntries()) {
		described = append(described, fmt.Sprintf("%s %s %d=>%d %s", entry.GetKind(), entry.GetHolding(), entry.GetQuantity(), entry.GetBalance(), entry.GetReason()))
	}
	economytest.RequireEqual(w.T, "ledger of "+player, strings.Join(described, "; "), strings.Join(expected, "; "))
}

func TestOneOfConcurrentClaimantsRedeems(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		id := findReceiptID(w, 0)
		keys := []command.KeyID{w.QueueWrite(ana, "k", redeemFormat, id, ""), w.QueueWrite(kai, "k", redeemFormat, id, "")}
		w.RunUntilIdle()
		economytest.RequireEqual(t, "codes", w.CountCodes(keys), "ok:1 receipt_redeemed:1")
		w.RequireReload()
		w.RequireKeyedWrite("ok", ana, "k", redeemFormat, id, "")
		for _, player := range []string{ana, kai} {
			rejection := w.RequireWrite("receipt_redeemed", player, redeemFormat, id, "")
			redeemer, isOwn := rejection.GetNamedPlayer()
			economytest.RequireEqual(t, "redeemer", fmt.Sprint(w.Layout.FormatPlayer(redeemer), isOwn), fmt.Sprint(ana, player == ana))
		}
		w.RequireWrite("receipt_redeemed", kai, reverseFormat, id, "DEBT")
		w.RequireAssets(ana, "gold=1000 gems=1000")
		w.RequireAssets(kai, "gold=1000")
	})
}

func TestChargebackLeavesADebtThatCreditsRepay(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		id := findReceiptID(w, economytest.SouthShard)
		w.RequireWrite("ok", ana, redeemFormat, id, "")
		w.RequireWrite("ok", ana, "transfer {recipient: %q amounts {asset: 'gems' quantity: 700}}", kai)
		w.SetFrozen(ana, true)
		reversal := w.RequireWrite("ok", ana, reverseFormat, id, "DEBT")
		economytest.RequireEqual(t, "shortfall", reversal.GetShortfall(), 700)
		w.RequireWrite("receipt_reversed", ana, reverseFormat, id, "DEBT")
		w.RequireReload()
		w.CheckInvariants()
		w.RequireWrite("ok", kai, "transfer {recipient: %q amounts {asset: 'gems' quantity: 200}}", ana)
		w.RequireAssets(ana, "gold=1000 debt:gems=500")
		requireLedger(w, ana, "sink available -300=>0 chargeback", "sink debt -700=>700 chargeback", "received available 200=>200 ", "repaid available -200=>0 ", "repaid debt 200=>500 ")
		w.SetFrozen(ana, false)
		w.MintAsset(ana, "gems", 600)
		w.RequireReload()
		w.RequireAssets(ana, "gold=1000 gems=100")
	})
}

func TestReversalTakesClaimableValueAndForgivesMissingItems(t *testing.T) {
	for policy, expected := range map[string]string{"PARTIAL": "gold=1", "DEBT": "gold=1 debt:gems=10"} {
		w := economytest.NewCheckedWorld(t)
		player, id := w.AddPlayer(1, 1), findReceiptID(w, economytest.WestShard)
		serial := w.RequireWrite("ok", player, redeemFormat, id, "amounts {asset: 'sword' quantity: 3 attributes: 'a'} amounts {asset: 'relic' quantity: 2}").Reference
		w.RequireAssets(player, "gold=1 gems=1000 sword=1(a) sword=1(a) sword=1(a) relic=1 claimable:relic=1")
		w.RequireReload()
		granted := w.SendQuery("get_receipt {receipt_id: %q}", id).GetReceipt().GetAmounts()
		economytest.RequireEqual(t, "last serial of the receipt", granted[len(granted)-1].GetSerial(), serial+4)
		w.RequireWrite("ok", player, "sink {reason: 'shop' amounts {asset: 'gems' quantity: 10} amounts {asset: 'sword' serial: %d}}", serial+1)
		reversal := w.RequireWrite("ok", player, reverseFormat, id, policy)
		economytest.RequireEqual(t, "shortfall", reversal.GetShortfall(), 11)
		w.RequireAssets(player, expected)
	}
}

func TestReversalThatOvertakesTheRedemptionPreventsIt(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	player, id := w.AddPlayer(0, 1), findReceiptID(w, economytest.SouthShard)
	economytest.RequireEqual(t, "code", w.SendQuery("get_receipt {receipt_id: %q}", id).GetError().GetCode(), "receipt_not_found")
	reversal := w.RequireWrite("ok", player, reverseFormat, id, "DEBT")
	economytest.RequireEqual(t, "unredeemed", reversal.IsUnredeemed(), true)
	w.RequireReload()
	w.RequireWrite("receipt_reversed", player, redeemFormat, id, "")
	view := w.SendQuery("get_receipt {receipt_id: %q}", id).GetReceipt()
	economytest.RequireEqual(t, "state and player", view.GetState()+view.GetPlayer(), "reversed")
	w.RequireAssets(player, "gold=1")
}

func TestGrantIsMintedWhateverHappensWhileItIsPending(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	player, id := w.AddPlayer(0, 1), findReceiptID(w, economytest.SouthShard)
	w.IsolateRegion(2, true)
	w.RequireWrite("region_unreachable", player, redeemFormat, id, "")
	w.IsolateRegion(2, false)
	key := w.QueueWrite(player, "k", redeemFormat, id, "amounts {asset: 'gold' quantity: 999999}")
	reversalKey := w.QueueWrite(w.AddPlayer(1, 1), "k", reverseFormat, "other", "DEBT")
	w.RunUntilIdle()
	w.RequireCode(key, "pending")
	w.MintAsset(player, "gold", 1)
	w.QueueWrite(player, w.NewKey(), "freeze_player {frozen: true}")
	w.RunUntilIdle()
	w.RequireReload()
	w.HealNetwork()
	w.RequireCode(key, "ok")
	w.RequireCode(reversalKey, "ok")
	w.RequireAssets(player, "gold=2 gems=1000 claimable:gold=999999")
}

func TestRestrictionKeepsThePermanentKeyOfARedemption(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(0, 1)
	w.SetFrozen(player, true)
	w.RequireKeyedWrite("player_frozen", player, "store:1", redeemFormat, "store:1", "")
	w.SetFrozen(player, false)
	w.RequireKeyedWrite("ok", player, "store:1", redeemFormat, "store:1", "")
}

func TestOperatorsTakeWhatIsThere(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(0, 100)
	entryID := w.SendQuery("list_ledger_entries {player: %q}", player).GetLedgerEntryPage().GetEntries()[0].GetId()
	w.RequireWrite("ok", player, "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_PARTIAL amounts {asset: 'gold' quantity: 60} amounts {asset: 'ore' quantity: 5}}")
	w.RequireAssets(player, "gold=40")
	const compensateFormat = "compensate {corrected_entry_id: %d reason: 'exploit' sink {asset: 'gold' quantity: 100} mint {asset: 'gold' quantity: 10} %s}"
	w.RequireWrite("insufficient_funds", player, compensateFormat, entryID, "")
	compensation := w.RequireWrite("ok", player, compensateFormat, entryID, "shortfall_policy: SHORTFALL_POLICY_DEBT")
	economytest.RequireEqual(t, "shortfall", compensation.GetShortfall(), 60)
	w.RequireAssets(player, "debt:gold=50")
	for range 2 {
		w.RequireWrite("ok", player, "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: 'gems' quantity: %d}}", math.MaxInt64)
	}
	w.RequireReload()
	w.MintAsset(player, "gems", math.MaxInt64)
	w.RequireAssets(player, fmt.Sprintf("debt:gold=50 debt:gems=%d", math.MaxInt64))
}

func TestReceiptOwnersNeverChange(t *testing.T) {
	var owners []string
	for _, id := range []string{"apple:1000000123456789", "google:GPA.1", "steam:7"} {
		owners = append(owners, economytest.FiveRegionLayout.GetShardMap().GetReceiptShard(topology.NewReceiptKey(id)).String())
	}
	economytest.RequireEqual(t, "owners", fmt.Sprint(owners), "[0.2 0.0 0.2]")
}

func TestReceiptThatPrecedesItsPlayerKeepsItsKey(t *testing.T) {
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.RequireKeyedWrite("player_not_found", "east:404", "receipt:1", redeemFormat, "store:1", "")
	w.RequireWrite("ok", "east:404", "create_player {}")
	w.RequireKeyedWrite("ok", "east:404", "receipt:1", redeemFormat, "store:1", "")
	w.RequireAssets("east:404", "gems=1000")
}

func TestPrunedTotalsHaveTheDebts(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Latest} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		player := w.AddPlayer(1, 1)
		getPrunedDebt := func() (debt uint64) {
			w.AdvanceTime(ledger.DefaultRetention + time.Hour)
			w.MintAsset(player, "sword", 1)
			w.RequireReload()
			w.RestartLeaders()
			for _, totals := range w.Shards[1].Leader.State.Ledger().GetPrunedTotals() {
				debt += totals.Debt
			}
			return debt
		}
		w.RequireWrite("ok", player, "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: 'gold' quantity: 501}}")
		if version == format.Version4 {
			var failure error
			if debt := getPrunedDebt(); debt != 500 {
				failure = fmt.Errorf("debt=%d, expected 500", debt)
			}
			expectedfailure.Require(t, "clients6-3", failure)
			w.FinalizeVersion(format.Latest)
		}
		for _, expected := range []int64{500, 250, 0} {
			if debt := getPrunedDebt(); debt != uint64(expected) {
				t.Errorf("version=%d: debt=%d, expected %d", version, debt, expected)
			}
			w.MintAsset(player, "gold", 250)
		}
	}
}

func TestSplitMintRepaysADebtLikeItsSum(t *testing.T) {
	const mintFormat = "mint {reason: 'pardon' amounts {asset: 'gold' quantity: %d} amounts {asset: 'gold' quantity: %d}}"
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(1, 1)
	w.RequireWrite("ok", player, "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: 'gold' quantity: 3000001}}")
	w.RequireWrite("balance_limit", player, mintFormat, 2_000_000, 2_000_001)
	w.RequireWrite("balance_limit", player, mintFormat, 2_000_000, math.MaxInt64)
	w.RequireWrite("ok", player, mintFormat, 2_000_000, 2_000_000)
	w.RequireAssets(player, "gold=1000000")
}

func TestRepaymentNeedsNoRoomInTheInventory(t *testing.T) {
	const clawBackFormat = "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: %q quantity: %d}}"
	const swords = "sword=1 sword=1 sword=1 sword=1"
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(1, 1)
	w.MintAsset(player, "sword", 4)
	w.MintAsset(player, "ore", 3)
	w.RequireWrite("ok", player, clawBackFormat, "ore", 13)
	w.MintAsset(player, "ore", 6)
	w.RequireAssets(player, "gold=1 "+swords+" debt:ore=4")
	w.MintAsset(player, "ore", 6)
	w.RequireAssets(player, "gold=1 "+swords+" claimable:ore=2")

	w.RequireWrite("ok", player, clawBackFormat, "gold", 1_500_001)
	w.RequireWrite("balance_limit", player, "mint {reason: 'pardon' amounts {asset: 'gold' quantity: 2500001}}")
	w.MintAsset(player, "gold", 1_500_007)
	w.RequireAssets(player, "gold=7 "+swords+" claimable:ore=2")
}
