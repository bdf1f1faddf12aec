package parallelism

import (
	"runtime"
	"testing"
	"time"
)

func TestSleepMeterReturnsTheCPUTimePerProcessorSinceARecentReading(t *testing.T) {
	process := newSimulatedProcess()
	meter := process.NewSleepMeter()
	for _, step := range []struct{ elapsed, expected time.Duration }{
		{time.Second, 10 * time.Millisecond}, {maxSleepReadingAge / 2, 20 * time.Millisecond}, {maxSleepReadingAge / 2, 10 * time.Millisecond},
	} {
		process.now = process.now.Add(step.elapsed)
		meter.BeginSleep(process.now)
		process.cpuTime += 10 * time.Millisecond * time.Duration(runtime.GOMAXPROCS(0))
		if duration := meter.MeasureBusyDuration(); duration != step.expected {
			t.Errorf("busy_duration=%v after elapsed=%v; expected %v", duration, step.elapsed, step.expected)
		}
	}
}
