// Package parallelism runs a node on no more Go processors than its load needs.
//
// While a processor is idle, the Go scheduler wakes a thread for nearly every goroutine that becomes
// runnable, on a core with cold caches. That is a third of a lightly loaded node's CPU use.
// See journal/parallelism.md.
package parallelism

import (
	"context"
	"runtime"
	"time"
)

// unlimited is the limit that leaves GOMAXPROCS to the runtime.
const unlimited = 0

const (
	// sampleInterval is the shortest time over which CPU use is measured. It spans one commit round.
	sampleInterval = 12 * time.Millisecond
	// A limit is lifted by one sample that uses more than maxUtilization of it,
	// or by one cycle that ends more than maxCycleDelay after it was due.
	maxUtilization = 0.85
	maxCycleDelay  = 10 * time.Millisecond
	// A new limit is chosen from the mean CPU use in a period without either event.
	period = 250 * time.Millisecond
	// maxIdleCores is the mean CPU use below which a node is nearly idle.
	maxIdleCores = 0.12
	// During long commit rounds, for which CPU time is scarce and whose latency hardly depends on the processors, a node has one
	// or two while its mean CPU use is below maxSteadyUtilization of them.
	maxSteadyUtilization = 0.6
	maxSteadyLimit       = 2
	// A node is busy for busyDuration after a loadPeriod in which it has used minBusyUtilization of its cores.
	// The kernel's network stack and the second threads of cores are not counted, so one saturates at about 0.6.
	minBusyUtilization = 0.35
	loadPeriod         = time.Second
	busyDuration       = 30 * time.Second
)

// Governor chooses the limit. One goroutine may call its methods.
type Governor struct {
	getCPUTime func() time.Duration
	// limits holds the latest limit until it is applied.
	limits chan int
	limit  int
	// hasSteadyRound is about the current period.
	hasSteadyRound           bool
	sampleStart, periodStart reading
	// coreCount is GOMAXPROCS at the start. loadStart begins the measurement for busyUntil, which no event interrupts.
	coreCount int
	loadStart reading
	busyUntil time.Time
}

type reading struct {
	takenAt time.Time
	cpuTime time.Duration
}

func (r reading) getCoresSince(start reading) float64 {
	return float64(r.cpuTime-start.cpuTime) / float64(r.takenAt.Sub(start.takenAt))
}

func newGovernor(now time.Time, getCPUTime func() time.Duration) *Governor {
	start := reading{now, getCPUTime()}
	return &Governor{getCPUTime: getCPUTime, limits: make(chan int, 1), sampleStart: start, periodStart: start, coreCount: runtime.GOMAXPROCS(0), loadStart: start}
}

// StartGovernor returns a Governor that sets GOMAXPROCS until ctx is done,
// never above the value at the start. getCPUTime returns that of the process.
func StartGovernor(ctx context.Context, getCPUTime func() time.Duration) *Governor {
	governor := newGovernor(time.Now(), getCPUTime)
	go applyLimits(ctx, governor.limits)
	return governor
}

// applyLimits has a goroutine of its own, because a change of GOMAXPROCS waits
// for a garbage collection to end.
func applyLimits(ctx context.Context, limits <-chan int) {
	for {
		select {
		case <-ctx.Done():
			processors.update(func() { processors.limit = unlimited })
			return
		case limit := <-limits:
			processors.update(func() { processors.limit = limit })
		}
	}
}

// ObserveCycle records that a cycle of the event loop ended at now, which is
// delay after it was due to start. isSteady says that commit rounds follow a long, fixed interval. It does not block.
func (g *Governor) ObserveCycle(now time.Time, delay time.Duration, isSteady bool) {
	isLate := delay > maxCycleDelay
	g.hasSteadyRound = g.hasSteadyRound || isSteady
	if !isLate && now.Sub(g.sampleStart.takenAt) < sampleInterval {
		return
	}
	current := reading{now, g.getCPUTime()}
	switch {
	case isLate || g.limit != unlimited && current.getCoresSince(g.sampleStart) > maxUtilization*float64(g.limit):
		g.setLimit(unlimited, current)
	case now.Sub(g.periodStart.takenAt) >= period:
		g.setLimit(g.chooseLimit(current.getCoresSince(g.periodStart)), current)
	}
	g.sampleStart = current
	if now.Sub(g.loadStart.takenAt) >= loadPeriod {
		if current.getCoresSince(g.loadStart) >= minBusyUtilization*float64(g.coreCount) {
			g.busyUntil = now.Add(busyDuration)
		}
		g.loadStart = current
	}
}

// LiftLimit is for an event loop that will not sleep for a while. On one processor nothing else runs meanwhile,
// not even the network's goroutines, and ObserveCycle would notice that only after 12 to 24 ms.
func (g *Governor) LiftLimit(now time.Time) {
	if g.limit == 1 {
		g.setLimit(unlimited, reading{now, g.getCPUTime()})
		runtime.Gosched() // applyLimits needs the processor.
	}
}

// SuspendLimit removes any limit, and none is chosen while it is called in every cycle. It precedes long tasks that allocate
// much: a garbage collection that they start would keep the limit until its end, which they delay by up to 200 ms.
func (g *Governor) SuspendLimit() { g.setLimit(unlimited, g.sampleStart) }

// IsBusy reports whether twice the load of a recent second might saturate the node.
func (g *Governor) IsBusy() bool { return g.sampleStart.takenAt.Before(g.busyUntil) }

func (g *Governor) chooseLimit(meanCores float64) int {
	limit := 1 + int(meanCores/maxSteadyUtilization)
	if meanCores < maxIdleCores || g.hasSteadyRound && limit <= maxSteadyLimit {
		return limit
	}
	return unlimited
}

func (g *Governor) setLimit(limit int, current reading) {
	g.periodStart, g.hasSteadyRound = current, false
	if limit == g.limit {
		return
	}
	g.limit = limit
	select {
	case <-g.limits:
	default:
	}
	g.limits <- limit
}
