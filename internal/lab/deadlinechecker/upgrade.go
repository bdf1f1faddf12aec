package deadlinechecker

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/economy/drop"
)

// lifetime is the entries from the creation of a listing or a draw to its close, or to the end of the log.
type lifetime struct {
	name                  string
	firstIndex, lastIndex int
	isClosedByTime        bool
}

// findEntryWindow returns the lifetime of a draw's entries, to their last close.
func (t *timeline) findEntryWindow(id uint64, firstIndex int) lifetime {
	life := lifetime{name: fmt.Sprint("draw=", id), firstIndex: firstIndex, lastIndex: len(t.entries) - 1}
	for !t.entries[life.lastIndex].drops[id].takesEntries && !t.entries[life.lastIndex-1].drops[id].takesEntries {
		life.lastIndex--
	}
	last := t.entries[life.lastIndex].drops[id]
	life.isClosedByTime = !last.takesEntries && last.phase < drop.PhaseClosed
	return life
}

// checkUpgradedDeadline bounds a deadline that an upgrade has converted. The earlier rules may have counted all the time
// before it or none, and the conversion may add as much again for what the shard had yet to hear.
func (o *Observer) checkUpgradedDeadline(log *timeline, life lifetime, timer *countdown, maxExtension time.Duration) {
	if !log.entries[life.lastIndex].hasOpenTime {
		return
	}
	start := log.entries[life.firstIndex].cellTime
	if timer.dropID != 0 {
		start = log.entries[life.firstIndex].drops[timer.dropID].opensAt
	}
	var earlierTime time.Duration
	for index := life.firstIndex; index <= life.lastIndex; index++ {
		previous, current := &log.entries[index-1], &log.entries[index]
		if timer.dropID != 0 {
			start = min(start, current.drops[timer.dropID].opensAt)
		}
		if !current.hasOpenTime {
			earlierTime = max(0, current.cellTime.Sub(start))
		} else if index > life.firstIndex {
			isDue, maxDelay := timer.advance(previous, current), maxExtension+earlierTime
			if !timer.isDraw && timer.changes[0].IsAuction() && current.openTime < current.failoverEnd {
				maxDelay += maxGraceDuration
			}
			if timer.applyReschedule(log, index); isDue && index < life.lastIndex && !current.mayDeferSettlement() && timer.accepted > timer.deadline+maxDelay {
				o.addViolation("long-auction", log, "%s is open after %v, with accepted_time=%v since the upgrade and duration=%v", life.name, current, timer.accepted, timer.duration)
				return
			}
		}
	}
	if !life.isClosedByTime {
		return
	}
	if o.countCase("close_after_upgrade"); earlierTime+timer.accepted < timer.duration {
		o.addViolation("short-auction", log, "%s closes in %v after %v before the upgrade and accepted_time=%v since, with duration=%v",
			life.name, &log.entries[life.lastIndex], earlierTime, timer.accepted, timer.duration)
	}
}
