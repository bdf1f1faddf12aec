package reactor

import (
	"testing"
	"time"
)

func TestScheduleRepeatsItsLastRoundBriefly(t *testing.T) {
	t.Parallel()
	const interval = 10 * time.Millisecond
	var schedule RoundSchedule
	startsAt := time.Now()
	schedule.Publish(startsAt, interval)
	for offset, expected := range map[time.Duration][2]time.Duration{
		-3 * time.Millisecond: {3 * time.Millisecond, interval},
		14 * time.Millisecond: {6 * time.Millisecond, interval},
		time.Second:           {},
	} {
		if delay, actualInterval := schedule.GetDelay(startsAt.Add(offset)); [2]time.Duration{delay, actualInterval} != expected {
			t.Errorf("offset=%v: delay=%v interval=%v, expected %v", offset, delay, actualInterval, expected)
		}
	}
}
