package parallelism

import (
	"runtime"
	"time"
)

// maxSleepReadingAge bounds the rate at which a SleepMeter reads the CPU time, which takes a system call.
const maxSleepReadingAge = 2 * time.Millisecond

// SleepMeter measures how long the process's other goroutines occupy its processors while one goroutine sleeps.
type SleepMeter struct {
	getCPUTime func() time.Duration
	start      reading
}

// NewSleepMeter returns a SleepMeter for the process of g. One goroutine may call its methods.
func (g *Governor) NewSleepMeter() *SleepMeter { return &SleepMeter{getCPUTime: g.getCPUTime} }

// BeginSleep records that a sleep begins at now.
func (m *SleepMeter) BeginSleep(now time.Time) {
	if now.Sub(m.start.takenAt) >= maxSleepReadingAge {
		m.start = reading{now, m.getCPUTime()}
	}
}

// MeasureBusyDuration returns the process's CPU time per processor since BeginSleep, which is an upper bound
// on the time in which all processors were running. It may include up to maxSleepReadingAge before the sleep.
func (m *SleepMeter) MeasureBusyDuration() time.Duration {
	return (m.getCPUTime() - m.start.cpuTime) / time.Duration(runtime.GOMAXPROCS(0))
}
