package orderbook_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

func TestDepthOmitsDueOrdersDuringAMassExpiry(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	book := w.ByID[w.getBookShard("ore")]
	w.addUnitOrders(book.ID, 3000, "duration_ms: 5000")
	w.Now = w.Now.Add(5500 * time.Millisecond)
	w.CommitEntry(book)
	var failure error
	if depth := w.describeDepth(); depth != "[] []" {
		failure = fmt.Errorf("depth=%s after the deadline of every order, expected no level", depth)
	}
	expectedfailure.Require(t, "U37", failure)
}
