package reactor

import (
	"sync/atomic"
	"time"
)

// maxMissedRoundCount is the number of rounds for which a RoundSchedule outlasts a stall of its publisher.
const maxMissedRoundCount = 4

// RoundSchedule tells other goroutines when the commit rounds of a busy node start. The zero value and nil have no rounds.
type RoundSchedule struct {
	latest    atomic.Pointer[round]
	roundTrip atomic.Int64
}

type round struct {
	startsAt time.Time
	interval time.Duration
}

// Publish says that a round starts at startsAt, and another after each interval. A zero interval means that rounds start on demand.
func (s *RoundSchedule) Publish(startsAt time.Time, interval time.Duration) {
	s.latest.Store(&round{startsAt, interval})
}

// SetRoundTrip records the round trip to the other nodes that have the same rounds.
func (s *RoundSchedule) SetRoundTrip(roundTrip time.Duration) { s.roundTrip.Store(int64(roundTrip)) }

// GetRoundTrip returns the last argument of SetRoundTrip.
func (s *RoundSchedule) GetRoundTrip() time.Duration { return time.Duration(s.roundTrip.Load()) }

// GetDelay returns the time from now until the next round, which is less than interval. Both are zero while rounds start on demand.
func (s *RoundSchedule) GetDelay(now time.Time) (delay, interval time.Duration) {
	if s == nil {
		return 0, 0
	}
	next := s.latest.Load()
	if next == nil || next.interval == 0 || now.Sub(next.startsAt) > maxMissedRoundCount*next.interval {
		return 0, 0
	}
	return (next.startsAt.Sub(now)%next.interval + next.interval) % next.interval, next.interval
}
