package account_test

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestCompensationFollowsMoves(t *testing.T) {
	const compensateFormat = "compensate {corrected_entry_id: %d additional: %t reason: 'exploit' sink {asset: 'gold' quantity: 1}}"
	for _, newID := range newIDs {
		w := economytest.NewCheckedWorld(t)
		ana, kai := w.AddPlayer(0, 100), w.AddPlayer(0, 100)
		getLastEntry := func(player string) *sunreachv1.LedgerEntry {
			return w.SendQuery("list_ledger_entries {player: %q}", player).GetLedgerEntryPage().GetEntries()[0]
		}
		firstID, otherID := getLastEntry(ana).GetId(), getLastEntry(kai).GetId()
		w.MintAsset(ana, "gold", 1)
		secondID := getLastEntry(ana).GetId()
		w.RequireWrite("ok", ana, compensateFormat, firstID, false)
		w.RequireWrite("ok", ana, moveFormat, newID)
		w.AdvanceTime(time.Hour) // A new key alone needs no earlier ID.

		w.RequireProbedWrite("already_compensated", newID, w.NewKey(), compensateFormat, firstID, false)
		w.RequireProbedWrite("entry_not_found", newID, w.NewKey(), compensateFormat, otherID, false)
		w.RequireProbedWrite("ok", newID, w.NewKey(), compensateFormat, secondID, false)
		economytest.RequireEqual(t, "corrected_entry_id", getLastEntry(newID).GetCorrectedEntryId(), secondID)
		w.RequireReload()
		w.RequireProbedWrite("already_compensated", newID, w.NewKey(), compensateFormat, secondID, false)
		w.RequireProbedWrite("ok", newID, w.NewKey(), moveFormat, "west:99")
		w.RequireProbedWrite("already_compensated", "west:99", w.NewKey(), compensateFormat, secondID, false)
		w.RequireProbedWrite("ok", "west:99", w.NewKey(), compensateFormat, secondID, true)
		w.RequireAssets("west:99", "gold=98")
	}
}

func TestReversalOfADropSaleFollowsMoves(t *testing.T) {
	const reverseFormat = "reverse_drop_sale {drop_id: %d serial: %d}"
	for _, newID := range newIDs {
		w := economytest.NewCheckedWorld(t)
		ana, kai, dropID := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000), w.CreateDrop("stock_count: 30")
		own, other := w.RequireWrite("ok", ana, economytest.BuyDropFormat, dropID), w.RequireWrite("ok", kai, economytest.BuyDropFormat, dropID)
		w.RequireWrite("ok", ana, moveFormat, newID)
		w.RequireProbedWrite("ok", newID, w.NewKey(), moveFormat, "west:99")
		w.RequireProbedWrite("sale_not_found", "west:99", w.NewKey(), reverseFormat, dropID, other.GetSerial())
		w.RequireProbedWrite("ok", "west:99", w.NewKey(), reverseFormat, dropID, own.GetSerial())
		w.RequireReload()
		w.RequireProbedWrite("sale_not_found", "west:99", w.NewKey(), reverseFormat, dropID, own.GetSerial())
		w.RequireAssets("west:99", "gold=1000")
		w.RequireProbedWrite("ok", "west:99", w.NewKey(), economytest.BuyDropFormat, dropID) // The limit is free again.
	}
}

func TestReceiptNamesTheCurrentID(t *testing.T) {
	const redeem = "redeem_receipt {receipt_id: 'store:1' reason: 'store' amounts {asset: 'gems' quantity: 7}}"
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 1), w.AddPlayer(1, 1)
	w.RequireWrite("ok", ana, redeem)
	w.RequireWrite("ok", ana, moveFormat, "west:1")
	w.RequireProbedWrite("ok", "west:1", w.NewKey(), moveFormat, "south:1")
	economytest.RequireEqual(t, "player of get_receipt", w.SendProbedQuery("get_receipt {receipt_id: 'store:1'}").GetReceipt().GetPlayer(), "south:1")
	for _, player := range []string{kai, "south:1"} {
		rejection := w.RequireProbedWrite("receipt_redeemed", player, "again", redeem)
		named, isOwn := rejection.GetNamedPlayer()
		economytest.RequireEqual(t, "player of the rejection", w.Layout.FormatPlayer(named), "south:1")
		economytest.RequireEqual(t, "the receipt is the player's own", isOwn, player != kai)
		economytest.RequireEqual(t, "player of the status", w.SendProbedQuery(statusFormat, player, "again", false).GetRequestStatus().GetError().GetPlayer(), "south:1")
	}
}
