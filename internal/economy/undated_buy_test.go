package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestBuyWithExpiredNotAfterOnlyReturnsItsRecord(t *testing.T) {
	const recordedKey = "9f1c2d3e-4a5b-4c6d-8e7f-a0b1c2d3e4f5"
	w := newCheckedWorld(t)
	buyer, id := w.addPlayer(0, 1000), w.createDrop("stock_count: 30")
	w.queuePurchase(buyer, recordedKey, id, w.now)
	w.runUntilIdle()
	w.advanceTime(time.Second)
	for _, test := range []struct{ key, expectedCode string }{{recordedKey, "ok"}, {"unused", "unavailable"}, {strings.ToUpper(recordedKey), "key_redirect"}} {
		request, _ := w.translateWrite(buyer, test.key, fmt.Sprintf(buyDropFormat, id))
		request.NotAfter, request.CanonicalKey = 1, command.NewCanonicalKeyID(request.Player, test.key)
		w.queueCommand(request)
		w.runUntilIdle()
		w.requireCode(request.Key, test.expectedCode)
	}
}
