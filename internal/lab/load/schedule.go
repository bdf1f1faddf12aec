package load

import (
	"math"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// segment is an interval with a constant arrival rate.
type segment struct {
	duration time.Duration
	rate     float64
}

// schedule gives the time of each of an exact number of arrivals. It is a pure
// function, so that workers and machines can divide the arrivals by index.
type schedule struct {
	start    time.Duration
	segments []segment
}

func newConstantSchedule(start, duration time.Duration, rate float64) schedule {
	return schedule{start, []segment{{duration, rate}}}
}

// newCountedSchedule spreads count arrivals evenly over duration.
func newCountedSchedule(start, duration time.Duration, count int) schedule {
	return newConstantSchedule(start, duration, float64(count)/duration.Seconds())
}

func newCurveSchedule(start time.Duration, curve []scenario.Step, rate float64) schedule {
	result := schedule{start: start}
	for _, step := range curve {
		result.segments = append(result.segments, segment{step.Duration.Duration, step.RelativeRate * rate})
	}
	return result
}

// multiply returns the schedule with its rates multiplied by factor.
func (s schedule) multiply(factor float64) schedule {
	s.segments = slices.Clone(s.segments)
	for index := range s.segments {
		s.segments[index].rate *= factor
	}
	return s
}

// withCount returns the schedule with the same shape and count arrivals.
func (s schedule) withCount(count int) schedule { return s.multiply(float64(count) / s.getIntegral()) }

func (s schedule) getIntegral() float64 {
	var integral float64
	for _, segment := range s.segments {
		integral += segment.rate * segment.duration.Seconds()
	}
	return integral
}

func (s schedule) getCount() int { return int(math.Round(s.getIntegral())) }

func (s schedule) getPeakRate() float64 {
	var peak float64
	for _, segment := range s.segments {
		peak = max(peak, segment.rate)
	}
	return peak
}

// getTime returns the time by which position arrivals are due.
func (s schedule) getTime(position float64) time.Duration {
	start := s.start
	for _, segment := range s.segments {
		count := segment.rate * segment.duration.Seconds()
		if position < count {
			return start + time.Duration(position/segment.rate*float64(time.Second))
		}
		start, position = start+segment.duration, position-count
	}
	return start
}
