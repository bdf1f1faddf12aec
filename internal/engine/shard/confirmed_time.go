package shard

import "github.com/sulvane/sunreach/internal/base/hlc"

// timeConfirmation is what a started node knows about the true time before its cell has confirmed one.
type timeConfirmation struct {
	// isFinal is set once the time has been confirmed against a log. From then on the steady clocks hold any step.
	isFinal bool
	// earliestBase is the greatest applied cell time minus the monotonic time at which the node had it.
	earliestBase hlc.Timestamp
	// confirmedBase is the last confirmed time minus the monotonic time at which the node had it.
	confirmedBase hlc.Timestamp
}

// EstimateCellTime returns the time for decisions outside the log, such as a token's expiry. Call it in each cycle.
// Until isConfirmed, now may be that of one wrong clock, but is not before the log's time, or the last confirmed one, plus the time since.
func (e *Engine) EstimateCellTime() (now hlc.Timestamp, isConfirmed bool) {
	confirmation, logTime := &e.timeConfirmation, e.date.logTime
	if e.host.HasMajorityTime() && (confirmation.isFinal || !e.date.isUnchecked) {
		confirmation.isFinal = confirmation.isFinal || logTime != 0
		confirmation.confirmedBase = e.GetCellTime().Add(-e.now)
		return e.GetCellTime(), true
	}
	confirmation.earliestBase = max(confirmation.earliestBase, logTime.Add(-e.now))
	return max(e.GetCellTime(), max(confirmation.earliestBase, confirmation.confirmedBase).Add(e.now)), false
}
