package economy_test

import (
	"testing"
	"time"
)

func TestRetryFindsItsResultAfterTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, trueTime := w.addPlayer(0, 1000), w.now
	w.advanceTime(time.Hour)
	executedKey, unusedKey := w.newKey(), w.newKey()
	original := w.requireKeyedWrite("ok", ana, executedKey, chargeText)
	w.acceptClocks(trueTime)
	for range 2 {
		requireEqual(t, "result of the retry", w.requireKeyedWrite("ok", ana, executedKey, chargeText), original)
		requireEqual(t, "error of the status read", w.getKeyStatus(ana, executedKey, ""), "")
		w.requireKeyedWrite("key_in_future", ana, unusedKey, chargeText)
		w.restartLeaders()
	}
	w.requireAssets(ana, "gold=900")
}
