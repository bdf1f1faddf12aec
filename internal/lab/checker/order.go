package checker

import (
	"cmp"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/lab/history"
)

const unbounded = math.MaxInt64

// isBefore reports whether first completed before second was invoked, whichever
// machines recorded them.
func (c *checker) isBefore(first, second history.Call) bool {
	return first.Completed+hlc.Timestamp(c.history.Setup.ClockErrorMicroseconds) < second.Invoked
}

// observation places a call in the sequence of states of one key. Its answer
// shows that the key had reached state lower when it completed, and that it had
// not passed state upper when it was invoked. A read of state n has both equal
// to n; the write that makes state n has lower n and upper n-1.
type observation struct {
	history.Call
	lower, upper int64
}

// findStaleObservation returns a pair of observations that no linearization
// allows: earlier completed before stale was invoked, yet saw a later state.
// Because a key's states are totally ordered, this takes O(n log n) time for
// any number of concurrent calls, which hot keys need.
func (c *checker) findStaleObservation(observations []observation) (earlier, stale observation, isFound bool) {
	if len(observations) < 2 {
		return earlier, stale, false
	}
	byCompletion := slices.Clone(observations)
	slices.SortFunc(byCompletion, func(a, b observation) int { return cmp.Compare(a.Completed, b.Completed) })
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.Invoked, b.Invoked) })
	earlier.lower = math.MinInt64
	for _, stale = range observations {
		for ; len(byCompletion) > 0 && c.isBefore(byCompletion[0].Call, stale.Call); byCompletion = byCompletion[1:] {
			if byCompletion[0].lower > earlier.lower {
				earlier = byCompletion[0]
			}
		}
		if earlier.lower > stale.upper {
			return earlier, stale, true
		}
	}
	return earlier, stale, false
}

// checkOrder reports whether observations are linearizable. kind and id name their key.
func (c *checker) checkOrder(kind string, id any, observations []observation) bool {
	earlier, stale, isFound := c.findStaleObservation(observations)
	if isFound {
		c.addViolation(MonotonicReads, "%s=%v: a call (invoked=%d completed=%d) saw state %d, then a call (invoked=%d completed=%d) saw at most state %d",
			kind, id, earlier.Invoked, earlier.Completed, earlier.lower, stale.Invoked, stale.Completed, stale.upper)
	}
	return !isFound
}

// getCellTime returns the time of a decision on the scale of its shard's deadlines.
func getCellTime(response *sunreachv1.WriteResponse) hlc.Timestamp {
	return hlc.Timestamp(response.GetTimestamp() - response.GetTimestampLead())
}
