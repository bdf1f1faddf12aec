package client

import (
	"testing"
	"time"
)

func TestCallIsAJobsIfManyOfTheAdjacentEpochsHaveWaited(t *testing.T) {
	t.Parallel()
	const waitingIndex = 2
	for _, waitingCount := range []int{maxIsolatedCount, maxIsolatedCount + 1} {
		var detector jobDetector
		var calls [5]Call
		for index := range calls {
			calls[index].epoch = detector.getEpoch(time.Duration(index) * jobEpochDuration)
		}
		for range waitingCount {
			waiting := Call{callState: callState{epoch: calls[waitingIndex].epoch}}
			waiting.markDelayed()
			waiting.markDelayed()
		}
		for index := range calls {
			expected := waitingCount > maxIsolatedCount && max(index-waitingIndex, waitingIndex-index) <= 1
			if calls[index].isJob() != expected {
				t.Errorf("waiting_count=%d, epoch %d: is_job=%t, expected %t", waitingCount, index, !expected, expected)
			}
		}
	}
}
