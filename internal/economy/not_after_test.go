package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestDelayedSwitchDoesNotExecuteAfterItsDeadline(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(0, 10), w.addPlayer(0, 10)
	const switchFormat = "not_after: %d set_switch {feature: FEATURE_TRANSFERS enabled: %t}"
	key, deadline := w.newKey(), w.now.Add(time.Second)
	w.requireKeyedWrite("ok", operator, key, switchFormat, deadline, false)
	w.advanceTime(2 * time.Second)
	w.requireWrite("unavailable", "west:0", switchFormat, deadline, true)
	w.requireWrite("feature_disabled", ana, transferFormat, kai, 1)
	w.requireKeyedWrite("ok", operator, key, switchFormat, deadline+1, false)

	_, failure := w.translateWrite(ana, w.newKey(), "not_after: 1 "+fmt.Sprintf(transferFormat, kai, 1))
	requireEqual(t, "not_after of a transfer is an error", failure != nil, true)
}

func TestPauseWithADeadlineDoesNotWaitForTheDropsCreator(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.isolateRegion(westShard.Region(), false)
	createKey := w.queueWrite(operator, w.newKey(), createDropFormat, "stock_count: 2")
	w.runUntilIdle()
	w.advanceTime(10 * time.Second) // The broadcast ends without the isolated region.
	id := w.results[createKey].Reference
	pauseText := fmt.Sprintf("not_after: %d "+controlDropFormat, w.now.Add(time.Second), id, "PAUSE")
	pauseKey := w.queueWrite("west:0", w.newKey(), "%s", pauseText)
	w.runUntilIdle()
	result := w.results[pauseKey]
	requireEqual(t, "outcome of the pause", result.GetOutcome(), command.OutcomeRefused)
	w.advanceTime(10 * time.Second)
	w.healNetwork()
	requireEqual(t, "state after the deadline", w.getDrop(id).GetState(), "open")
	w.requireWrite("drop_not_found", "west:0", "not_after: %d "+controlDropFormat, w.now.Add(time.Second), id+1, "PAUSE")
}
