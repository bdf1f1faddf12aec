package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestDelayedSwitchDoesNotExecuteAfterItsDeadline(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 10), w.AddPlayer(0, 10)
	const switchFormat = "not_after: %d set_switch {feature: FEATURE_TRANSFERS enabled: %t}"
	key, deadline := w.NewKey(), w.Now.Add(time.Second)
	w.RequireKeyedWrite("ok", economytest.Operator, key, switchFormat, deadline, false)
	w.AdvanceTime(2 * time.Second)
	w.RequireWrite("unavailable", "west:0", switchFormat, deadline, true)
	w.RequireWrite("feature_disabled", ana, economytest.TransferFormat, kai, 1)
	w.RequireKeyedWrite("ok", economytest.Operator, key, switchFormat, deadline+1, false)

	_, failure := w.TranslateWrite(ana, w.NewKey(), "not_after: 1 "+fmt.Sprintf(economytest.TransferFormat, kai, 1))
	economytest.RequireEqual(t, "not_after of a transfer is an error", failure != nil, true)
}

func TestPauseWithADeadlineDoesNotWaitForTheDropsCreator(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.IsolateRegion(economytest.WestShard.Region(), false)
	createKey := w.QueueWrite(economytest.Operator, w.NewKey(), economytest.CreateDropFormat, "stock_count: 2")
	w.RunUntilIdle()
	w.AdvanceTime(10 * time.Second) // The broadcast ends without the isolated region.
	id := w.Results[createKey].Reference
	pauseText := fmt.Sprintf("not_after: %d "+economytest.ControlDropFormat, w.Now.Add(time.Second), id, "PAUSE")
	pauseKey := w.QueueWrite("west:0", w.NewKey(), "%s", pauseText)
	w.RunUntilIdle()
	result := w.Results[pauseKey]
	economytest.RequireEqual(t, "outcome of the pause", result.GetOutcome(), command.OutcomeRefused)
	w.AdvanceTime(10 * time.Second)
	w.HealNetwork()
	economytest.RequireEqual(t, "state after the deadline", w.GetDrop(id).GetState(), "open")
	w.RequireWrite("drop_not_found", "west:0", "not_after: %d "+economytest.ControlDropFormat, w.Now.Add(time.Second), id+1, "PAUSE")
}
