package economy_test

import (
	"fmt"
	"testing"
	"time"
)

// An entry fires a bounded number of timers, so a write can reach a listing that is due before its timer does.
func TestExpiryIsNotAttributedToTheWriteThatFindsItDue(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller := w.addPlayer(0, 100_000)
	var listingID uint64
	for range 300 {
		w.advanceTime(time.Millisecond)
		listingID = w.listOre(seller, 1, "unit_price: 2")
	}
	w.now = w.now.Add(2 * time.Minute)
	request, failure := w.translateWrite(seller, w.newKey(), fmt.Sprintf(cancelFormat, listingID))
	if failure != nil {
		t.Fatal(failure)
	}
	request.Caller = []byte("lobby-7")
	w.commitEntry(w.queueCommand(request))
	w.requireCode(request.Key, "listing_closed")
	entry := w.sendQuery("list_ledger_entries {player: %q page_size: 1}", seller).GetLedgerEntryPage().GetEntries()[0]
	requireEqual(t, "listing of the last entry", entry.GetReferenceId(), listingID)
	requireEqual(t, "service of the expiry", entry.GetService(), "")
}
