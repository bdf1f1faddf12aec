package parallelism

import (
	"math"
	"testing"
	"time"
)

func TestLoadIsTheGreaterOfTheProcessShareAndTheMachineShare(t *testing.T) {
	const machineCPUCount, unmeasured = 8, -1
	now, cpuTime, machine := time.Unix(1, 0), time.Duration(0), machineTimes{busy: 1, total: 1, cpuCount: machineCPUCount}
	meter := &LoadMeter{getCPUTime: func() time.Duration { return cpuTime }, readMachineTimes: func() machineTimes { return machine }, coreCount: 2}
	if _, isMeasured := meter.MeasureLoad(now); isMeasured {
		t.Error("the first call has a result")
	}
	for index, sample := range []struct {
		duration                              time.Duration
		cores, userCores, busyCores, expected float64
	}{
		{LoadSampleInterval, 1.8, 1.5, 2, 0.9},
		{LoadSampleInterval, 0.2, 0.1, 6, 0.75},
		{LoadSampleInterval, 0.2, 4.2, 5, 0.875},
		{LoadSampleInterval, 0.05, 0, 4, unmeasured},
		{idleSampleInterval, 0.05, 0, 4, 0.5},
		{time.Millisecond, 2, 2, 8, unmeasured},
	} {
		now, cpuTime = now.Add(sample.duration), cpuTime+time.Duration(sample.cores*float64(sample.duration))
		machine.user += sample.userCores * sample.duration.Seconds()
		machine.busy += sample.busyCores * sample.duration.Seconds()
		machine.steal += 2 * sample.duration.Seconds()
		machine.total += machineCPUCount * sample.duration.Seconds()
		load, isMeasured := meter.MeasureLoad(now)
		if isMeasured != (sample.expected != unmeasured) || isMeasured && math.Abs(load-sample.expected) > 0.001 {
			t.Errorf("sample %d: load=%v and is_measured=%t, expected %v", index, load, isMeasured, sample.expected)
		}
		if share := meter.GetStealShare(); math.Abs(share-0.25) > 0.001 {
			t.Errorf("sample %d: steal_share=%v, expected 0.25", index, share)
		}
	}
}
