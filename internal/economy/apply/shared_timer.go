package apply

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// SharedTimer is one of the shard's timers that stands for many objects. The zero value is not set.
type SharedTimer struct {
	// FiresAt is zero if the timer is not set. Only SetTime changes it.
	FiresAt hlc.Timestamp
	handle  flat.Handle
}

// SetTime replaces the timer in timers, or removes it if firesAt is zero.
func (t *SharedTimer) SetTime(timers *Timers, kind uint8, firesAt hlc.Timestamp) {
	if firesAt == t.FiresAt {
		return
	}
	timers.Remove(t.handle)
	if *t = (SharedTimer{FiresAt: firesAt}); firesAt != 0 {
		t.handle = timers.Add(flat.Timer{Deadline: firesAt, Kind: kind})
	}
}

// ScheduleEarliest sets timer to when the earliest of deadlines, which are in open time, can become due.
func (c *Context) ScheduleEarliest(timer *SharedTimer, kind uint8, deadlines *flat.TimerHeap) {
	var firesAt hlc.Timestamp
	earliest, handle := deadlines.Peek()
	if deadline := opentime.Time(earliest.Deadline); handle != 0 && (c.OpenClock.IsRunning() || c.OpenClock.IsDue(deadline)) {
		firesAt = c.OpenClock.GetEarliestClose(deadline)
	}
	timer.SetTime(&c.Timers, kind, firesAt)
}
