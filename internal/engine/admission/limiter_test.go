package admission

import (
	"testing"
	"time"
)

const (
	testShardCount = 6
	testRound      = 5 * time.Millisecond
	// Keys below firstColdKey can repeat. Odd ones are shared by the region's shards.
	firstColdKey = 100
)

// limiterRun offers a shard's traffic to a Limiter in rounds.
type limiterRun struct {
	*testing.T
	limiter *Limiter[uint64]
	now     time.Duration
	// capacity is the admitted requests per second above which the shard is congested.
	capacity float64
	// slowLatency is the commit latency above capacity.
	slowLatency time.Duration
	meter       CongestionMeter
	lastColdKey uint64
}

func newLimiterRun(t *testing.T, capacity float64) *limiterRun {
	run := &limiterRun{T: t, capacity: capacity, slowLatency: 8 * time.Millisecond, lastColdKey: firstColdKey}
	run.limiter = NewLimiter(testShardCount, func(key uint64) KeyStatus {
		return KeyStatus{IsShared: key%2 == 1, Congestion: run.meter.GetCongestion()}
	})
	return run
}

// offerLoad returns the admitted rate of each key of hotRates. Each request also has a cold key.
func (r *limiterRun) offerLoad(duration time.Duration, coldRate int, hotRates ...int) []float64 {
	const roundsPerSecond = int(time.Second / testRound)
	admittedRates := make([]float64, len(hotRates))
	for range duration / testRound {
		r.now += testRound
		admittedCount := coldRate / roundsPerSecond
		for key, rate := range hotRates {
			for range rate / roundsPerSecond {
				r.lastColdKey++
				if isAdmitted, _ := r.limiter.Admit(r.now, r.lastColdKey, uint64(key)); isAdmitted {
					admittedCount++
					admittedRates[key] += 1 / duration.Seconds()
				}
			}
		}
		for range coldRate / roundsPerSecond {
			r.lastColdKey++
			if isAdmitted, hasHotKey := r.limiter.Admit(r.now, r.lastColdKey); !isAdmitted || hasHotKey {
				r.Fatalf("cold key=%d was shed", r.lastColdKey)
			}
		}
		latency := 3 * time.Millisecond
		if float64(admittedCount*roundsPerSecond) > r.capacity {
			latency = r.slowLatency
		}
		r.meter.ObserveCommit(r.now, latency, admittedCount)
	}
	return admittedRates
}

func (r *limiterRun) requireRate(name string, actual, lower, upper float64) {
	r.Helper()
	if actual < lower || actual > upper {
		r.Errorf("%s has admitted_rate=%.0f, expected %.0f to %.0f", name, actual, lower, upper)
	}
}

func TestCongestionLimitsEachHotKeyToItsGuaranteedRate(t *testing.T) {
	run := newLimiterRun(t, 0)
	hotRates := []int{300_000, 50_000, 200_000, 30_000, 40_000}
	run.offerLoad(time.Second, 2000, hotRates...)
	admittedRates := run.offerLoad(time.Second, 2000, hotRates...)
	for key, expected := range []float64{guaranteedRate, guaranteedRate / testShardCount, guaranteedRate, guaranteedRate / testShardCount, 40_000} {
		run.requireRate("a hot key", admittedRates[key], expected*0.99, expected*1.01)
	}
}

func TestLimitFollowsTheCapacity(t *testing.T) {
	run := newLimiterRun(t, 200_000)
	run.requireRate("a sudden hot key", run.offerLoad(200*time.Millisecond, 2000, 640_000)[0], guaranteedRate, 300_000)
	run.offerLoad(time.Second, 2000, 640_000)
	run.requireRate("a key beyond the capacity", run.offerLoad(2*time.Second, 2000, 640_000)[0], 150_000, 200_000)
	run.requireRate("a key whose rate has fallen", run.offerLoad(time.Second, 2000, 40_000)[0], 39_999, 40_001)
	if run.offerLoad(time.Second, 2000); len(run.limiter.keys) != 0 {
		t.Errorf("limited keys=%v without hot traffic, expected none", run.limiter.keys)
	}
}

func TestSmallPartOfTheRegionsLoadIsNotShed(t *testing.T) {
	run := newLimiterRun(t, 0)
	admittedRates := run.offerLoad(2*time.Second, 80_000, 120_000, 20_000)
	run.requireRate("the busiest sender", admittedRates[0], 119_999, 120_001)
	run.requireRate("the busiest recipient", admittedRates[1], 19_999, 20_001)
}

func TestSaturatedShardShedsOnlyItsLargestKeys(t *testing.T) {
	run := newLimiterRun(t, 0)
	run.slowLatency = 20 * time.Millisecond
	hotRates := []int{300_000, 0, 200_000, 0, 100_000, 0, 100_000, 0, 20_000}
	run.offerLoad(2*time.Second, 2000, hotRates...)
	admittedRates := run.offerLoad(time.Second, 2000, hotRates...)
	const expected = (guaranteedWorkRate - 22_000) / 4
	for key := 0; key < 8; key += 2 {
		run.requireRate("a large key", admittedRates[key], expected*0.95, expected*1.05)
	}
	run.requireRate("the small key", admittedRates[8], 19_999, 20_001)
	run.offerLoad(500*time.Millisecond, 2000, 55_000)
	run.requireRate("the only remaining key", run.offerLoad(time.Second, 2000, 55_000)[0], 54_999, 55_001)
}
