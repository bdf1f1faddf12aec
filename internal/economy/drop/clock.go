package drop

import (
	"slices"
	"time"
)

// EndDelays is for an entry whose cell time is well behind the shard's time, which then stands
// still or has been set back. A reorder window or a paced settlement would otherwise not end.
func (s *Set) EndDelays() {
	now := s.Clock.Now
	var delayedIDs []uint64
	for id, known := range s.byID {
		if len(known.queue.requests) > 0 || known.isSettling() || known.activeSince > now {
			delayedIDs = append(delayedIDs, id)
		}
	}
	slices.Sort(delayedIDs)
	for _, id := range delayedIDs {
		target := s.byID[id]
		for index := range target.queue.requests {
			queued := &target.queue.requests[index]
			queued.receivedAt, queued.servedFrom = min(queued.receivedAt, now), min(queued.servedFrom, now)
		}
		if target.isSettling() {
			target.Draw.settledFrom = now.Add(-time.Duration(target.Draw.settledCount) * settlementInterval)
			s.setDrawTimer(target, now)
		}
		target.activeSince = min(target.activeSince, now)
		s.markDirty(target)
		s.serveWaitlist(target)
	}
}

func (d *Drop) isSettling() bool { return d.Draw != nil && d.Draw.stage == stageSettling }
