package holds

import "github.com/sulvane/sunreach/internal/base/hlc"

// LimitBroadcast makes the broadcast of holdID, which has just begun, end by deadline.
// Its result has deadline, and names the regions whose acknowledgements arrive later.
func (t *Table) LimitBroadcast(holdID uint64, deadline hlc.Timestamp) {
	target := t.broadcasts.Find(holdID)
	if t.broadcasts.Edit(target).confirmationDeadline = deadline; deadline < target.Value.deadline {
		t.context.Timers.Remove(target.Value.timer)
		t.broadcasts.Edit(target).deadline = deadline
		t.startBroadcastTimer(target)
	}
}
