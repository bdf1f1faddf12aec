package economy_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRetryFindsItsResultAfterTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, trueTime := w.AddPlayer(0, 1000), w.Now
	w.AdvanceTime(time.Hour)
	executedKey, unusedKey := w.NewKey(), w.NewKey()
	original := w.RequireKeyedWrite("ok", ana, executedKey, chargeText)
	w.AcceptClocks(trueTime)
	for range 2 {
		economytest.RequireEqual(t, "result of the retry", w.RequireKeyedWrite("ok", ana, executedKey, chargeText), original)
		economytest.RequireEqual(t, "error of the status read", getKeyStatus(w, ana, executedKey, ""), "")
		w.RequireKeyedWrite("key_in_future", ana, unusedKey, chargeText)
		w.RestartLeaders()
	}
	w.RequireAssets(ana, "gold=900")
}

func TestNewKeyExecutesAfterAnAcceptedWrongDateIsCorrected(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, deletedKey := w.AddPlayer(0, 1000), w.NewKey()
	w.RequireKeyedWrite("ok", ana, deletedKey, chargeText)
	trueTime := w.Now
	w.AdvanceTime(time.Hour)
	futureKey := w.NewKey()
	w.AcceptClocks(trueTime.Add(72 * time.Hour))
	w.AdvanceWithEntries(12 * time.Second)
	w.RequireKeyedWrite("key_expired", ana, futureKey, chargeText)
	w.RestartLeaders()
	w.AcceptClocks(trueTime.Add(12 * time.Second))
	w.RequireKeyedWrite("key_in_future", ana, futureKey, chargeText)
	newKey := w.NewKey()
	original := w.RequireKeyedWrite("ok", ana, newKey, chargeText)
	for _, delay := range []time.Duration{0, time.Minute, 20 * time.Hour, 80 * time.Hour} {
		w.AdvanceTime(delay)
		w.RestartLeaders()
		economytest.RequireEqual(t, "result of the retry", w.RequireKeyedWrite("ok", ana, newKey, chargeText), original)
		w.RequireKeyedWrite("key_expired", ana, deletedKey, chargeText)
	}
	w.RequireAssets(ana, "gold=800")
}
