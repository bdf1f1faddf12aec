package economy_test

import (
	"fmt"
	"testing"
	"time"
)

func TestDelayedSwitchDoesNotExecuteAfterItsDeadline(t *testing.T) {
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
