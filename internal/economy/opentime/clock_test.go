package opentime

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

const (
	origin hlc.Timestamp = 1e15
	second               = Time(time.Second / time.Microsecond)
)

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func newRunningClock() *Clock {
	clock := new(Clock)
	clock.Start(0)
	clock.Advance(origin, true)
	return clock
}

func (c *Clock) advanceSeconds(count int) {
	for range count {
		c.Advance(c.cellTime.Add(time.Second), false)
	}
}

func TestFirstEntryOfShardIsNoGap(t *testing.T) {
	t.Parallel()
	clock := newRunningClock()
	clock.advanceSeconds(1)
	requireEqual(t, "a deadline of 1 s is due", clock.IsDue(Time(origin)+second), true)
	requireEqual(t, "HasHadGracePeriod", clock.HasHadGracePeriod(), false)
}

func TestTimeAtIsWithinTheLastInterval(t *testing.T) {
	t.Parallel()
	clock := newRunningClock()
	clock.advanceSeconds(2)
	for offset, expected := range map[Time]Time{0: second, second + 5: second + 5, 9 * second: 2 * second} {
		requireEqual(t, "GetTimeAt", clock.GetTimeAt(origin+hlc.Timestamp(offset))-Time(origin), expected)
	}
	clock.Advance(origin.Add(time.Hour), true)
	requireEqual(t, "GetTimeAt within a gap", clock.GetTimeAt(origin.Add(time.Minute)), clock.Now)
}

func TestStopwatchCountsOnlyWhileItAndTheClockRun(t *testing.T) {
	t.Parallel()
	clock, stopwatch := newRunningClock(), Stopwatch{}
	for _, isRunning := range [][2]bool{{false, true}, {true, true}, {true, false}, {false, false}, {true, true}} {
		if isRunning[0] {
			stopwatch.Start(clock.Now)
		} else {
			stopwatch.Stop(clock.Now)
		}
		clock.SetTradingEnabled(isRunning[1])
		clock.advanceSeconds(3)
	}
	requireEqual(t, "elapsed", stopwatch.GetElapsed(clock.Now), 6*second)
	requireEqual(t, "due deadlines", [2]bool{stopwatch.IsDue(clock, 6*second), stopwatch.IsDue(clock, 6*second+1)}, [2]bool{true, false})
	requireEqual(t, "earliest close", stopwatch.GetEarliestClose(clock, 8*second), origin.Add(17*time.Second))
}

func TestDeadlineThatPassedInGracePeriodWaitsForTheEndOfAPause(t *testing.T) {
	t.Parallel()
	clock, stopwatch := newRunningClock(), Stopwatch{}
	stopwatch.Start(clock.Now)
	clock.Advance(origin.Add(time.Minute), true)
	clock.advanceSeconds(5)
	stopwatch.Stop(clock.Now)
	clock.advanceSeconds(60)
	stopwatch.Start(clock.Now)
	requireEqual(t, "is due at the start", stopwatch.IsDue(clock, second), false)
	clock.Advance(clock.cellTime+1, false)
	requireEqual(t, "is due in the next entry", stopwatch.IsDue(clock, second), true)
}

func TestDecodedClockContinuesItsGracePeriod(t *testing.T) {
	t.Parallel()
	clock := newRunningClock()
	clock.Advance(origin.Add(time.Minute), true)
	clock.advanceSeconds(3)
	decoder := wire.NewDecoder(clock.Append(nil, 1))
	decoded := ReadClock(&decoder, 1)
	for range 8 {
		clock.advanceSeconds(1)
		decoded.advanceSeconds(1)
		requireEqual(t, "decoded clock", decoded, *clock)
	}
}

func TestRefusalStopsTheClockAndEndsWithGracePeriod(t *testing.T) {
	t.Parallel()
	clock := newRunningClock()
	requireEqual(t, "has ended at its start", clock.SetRefusing(true), false)
	clock.advanceSeconds(20)
	requireEqual(t, "has ended", clock.SetRefusing(false), true)
	requireEqual(t, "open time", clock.Now, Time(origin))
	requireEqual(t, "earliest close", clock.GetEarliestClose(Time(origin)+second), origin.Add(30*time.Second))
}

func TestRenewalsOfAGracePeriodAreLimitedOnlyForDrawsAndByEarlierRules(t *testing.T) {
	t.Parallel()
	for _, isLimited := range []bool{false, true} {
		clock, rules := newRunningClock(), superseded.Rules{}
		rules.LimitsGracePeriods = isLimited
		clock.SetRules(&rules)
		for range 8 {
			clock.Advance(clock.cellTime.Add(2*time.Second), true)
			clock.advanceSeconds(8)
		}
		requireEqual(t, "is due 8 s after the eighth gap", clock.IsDue(Time(origin)+second), isLimited)
		requireEqual(t, "is due for a draw", clock.LimitGracePeriods().IsDue(Time(origin)+second), true)
		clock.Advance(clock.cellTime, false)
		decoder := wire.NewDecoder(clock.Append(nil, 1))
		decoded := ReadClock(&decoder, 1)
		decoded.SetRules(&rules)
		requireEqual(t, "decoded clock", decoded, *clock)
	}
}
