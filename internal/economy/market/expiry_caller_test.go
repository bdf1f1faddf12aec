package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// An entry fires a bounded number of timers, so a write can reach a listing that is due before its timer does.
func TestExpiryIsNotAttributedToTheWriteThatFindsItDue(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(0, 100_000)
	var listingID uint64
	for range 300 {
		w.AdvanceTime(time.Millisecond)
		listingID = w.ListOre(seller, 1, "unit_price: 2")
	}
	w.Now = w.Now.Add(2 * time.Minute)
	request, failure := w.TranslateWrite(seller, w.NewKey(), fmt.Sprintf(economytest.CancelFormat, listingID))
	if failure != nil {
		t.Fatal(failure)
	}
	request.Caller = []byte("lobby-7")
	w.CommitEntry(w.QueueCommand(request))
	w.RequireCode(request.Key, "listing_closed")
	entry := w.SendQuery("list_ledger_entries {player: %q page_size: 1}", seller).GetLedgerEntryPage().GetEntries()[0]
	economytest.RequireEqual(t, "listing of the last entry", entry.GetReferenceId(), listingID)
	economytest.RequireEqual(t, "service of the expiry", entry.GetService(), "")
}
