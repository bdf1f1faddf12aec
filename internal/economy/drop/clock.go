package drop

import "time"

// RestartDelays follows a correction that has set the shard's time back. The short
// delays that began under the wrong date would otherwise last until that date.
func (s *Set) RestartDelays() {
	now := s.Clock.Now
	for _, id := range s.ListIDs() {
		target := s.byID[id]
		for index := range target.queue.requests {
			queued := &target.queue.requests[index]
			queued.receivedAt, queued.servedFrom = min(queued.receivedAt, now), min(queued.servedFrom, now)
		}
		if state := target.Draw; state != nil && state.stage == stageSettling {
			state.settledFrom = now.Add(-time.Duration(state.settledCount) * settlementInterval)
			s.setDrawTimer(target, now)
		}
		target.activeSince = min(target.activeSince, now)
		s.markDirty(target)
		s.serveWaitlist(target)
	}
}
