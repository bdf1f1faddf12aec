package health

import (
	"slices"
	"time"
)

const (
	jitterWindowCount = 8
	jitterRank        = 3
)

// jitterEstimate is the jitterRank-th greatest of the maximum delays of the last jitterWindowCount
// windows. So one stall, which can span two windows, does not raise it, and an overload does.
type jitterEstimate struct {
	maxima      [jitterWindowCount]time.Duration
	windowIndex int
	value       time.Duration
}

func (j *jitterEstimate) addSample(delay time.Duration) {
	j.maxima[j.windowIndex] = max(j.maxima[j.windowIndex], delay)
}

func (j *jitterEstimate) endWindow() {
	sorted := j.maxima
	slices.Sort(sorted[:])
	j.value, j.windowIndex = sorted[jitterWindowCount-jitterRank], (j.windowIndex+1)%jitterWindowCount
	j.maxima[j.windowIndex] = 0
}

// getRecentMaximum returns the greatest delay of the current window and the previous one.
func (j *jitterEstimate) getRecentMaximum() time.Duration {
	return max(j.maxima[j.windowIndex], j.maxima[(j.windowIndex+jitterWindowCount-1)%jitterWindowCount])
}
