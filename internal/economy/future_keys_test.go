package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/economy/command"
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
	ana, trueTime := w.AddPlayer(0, 1000), w.Now
	w.AcceptClocks(trueTime.Add(72 * time.Hour))
	w.AdvanceWithEntries(12 * time.Second)
	w.AcceptClocks(trueTime.Add(12 * time.Second))
	key := w.QueueWrite(ana, w.NewKey(), chargeText)
	w.RunUntilIdle()
	var failure error
	if code := w.Results[key].Code; code != command.CodeOK {
		failure = fmt.Errorf("a write with a new key has code=%s, expected ok", code)
	}
	expectedfailure.Require(t, "core6-7", failure)
}

func TestExpiredKeyStaysExpiredAfterTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	w.AdvanceTime(time.Hour)
	trueTime, key := w.Now, w.NewKey()
	w.AcceptClocks(trueTime.Add(72 * time.Hour))
	w.AdvanceWithEntries(12 * time.Second)
	for range 2 {
		w.RequireKeyedWrite("key_expired", ana, key, chargeText)
		w.AcceptClocks(trueTime.Add(12 * time.Second))
	}
	w.RequireAssets(ana, "gold=1000")
}
