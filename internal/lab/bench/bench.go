// Package bench runs a scenario on a world: it seeds the world, generates the
// load, injects the faults, checks every answer and reports the measurements.
package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/load"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// run is the state of one call of Run.
type run struct {
	Options
	scenario  *scenario.Scenario
	parts     *parts
	target    *target
	history   *historyFile
	recorder  *history.Recorder
	setup     history.Setup
	clock     measure.Clock
	timeline  *measure.Timeline
	generator *load.Generator
	monitor   *monitor
	faults    *faultRunner
	scraper   *scraper
	// ballast is never used; see setHeapHeadroom.
	ballast []byte
	// undecided describes the requests that had no final result at the end.
	undecided string
	// expansions has the reports of the finished ones.
	expansions []ExpansionReport
	// cores is the mean CPU use of this process over the scenario's duration.
	cores float64
	// clockStepAfter is a time by which the wall clock had not stepped.
	clockStepAfter hlc.Timestamp
}

// Run executes a scenario. A violation or an invalid run is in the report, and
// an error means that there is none. Parts other than part 0 get no report.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	if ctx, r.parts, err = joinParts(ctx, r.Part, r.CoordinatorAddress); err != nil {
		return nil, err
	}
	defer func() { r.parts.close(err) }()
	if r.history, err = openHistoryFile(r.HistoryPath, r.AppendsHistory && r.Part.Index == 0); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.history.close()) }()
	r.recorder, r.clock = history.NewRecorder(r.history), measure.NewClock(r.parts.clockOffset)
	if r.target, err = r.openTarget(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.target.close()) }()
	ctx, stopWatching := r.target.watchExits(ctx)
	defer func() {
		// The cause says more than the error of whichever call it interrupted.
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		stopWatching()
	}()
	r.scraper = newScraper(r.scenario.Monitoring, r.target.world.ListNodes())
	if err := r.connectGenerator(ctx); err != nil {
		return nil, err
	}
	defer r.generator.Close()
	for _, phase := range []func(context.Context) error{r.seedWorld, r.createEvents, r.generateLoad} {
		if err := phase(ctx); err != nil {
			return nil, err
		}
	}
	r.ballast = nil
	return r.finish(ctx)
}

func (r *run) printf(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, format+"\n", arguments...)
}

// generateLoad returns once every fault is undone and every request is decided.
func (r *run) generateLoad(ctx context.Context) error {
	if count := r.scenario.World.GeneratorCoreCount; count > 0 && r.target.isNew {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(count))
	}
	r.monitor = newMonitor(r.target, r.clock)
	if r.Part.Index == 0 {
		defer r.monitor.start(ctx)()
		defer r.scraper.start(ctx, r.clock, r.scenario.Duration.Duration)()
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		err := r.generator.Run(ctx)
		if errors.Is(err, load.ErrUndecided) {
			r.undecided, err = err.Error(), nil
		}
		return err
	})
	tasks.Go(func() error { return r.faults.runFaults(ctx) })
	tasks.Go(func() error { return r.runExpansions(ctx) })
	tasks.Go(func() error { r.printWindows(ctx); return nil })
	tasks.Go(func() error { r.cores = r.measureOwnCores(ctx); return nil })
	tasks.Go(func() error {
		r.clockStepAfter = findLastSteadyTime(ctx, r.clock, r.scenario.Duration.Duration, r.clock.GetWallClockStep)
		return nil
	})
	if r.Action != nil {
		tasks.Go(func() error {
			r.clock.SleepUntil(ctx, -r.scenario.Warmup.Duration)
			return r.Action(ctx, &Environment{Cluster: r.target.cluster, Clock: r.clock, Recorder: r.recorder})
		})
	}
	return tasks.Wait()
}

func (r *run) measureOwnCores(ctx context.Context) float64 {
	r.clock.SleepUntil(ctx, 0)
	startCPUTime := cputime.GetProcessTime()
	r.clock.SleepUntil(ctx, r.scenario.Duration.Duration)
	return roundTo((cputime.GetProcessTime()-startCPUTime).Seconds()/r.scenario.Duration.Seconds(), 2)
}

// printWindows prints each window once most of its requests have completed.
func (r *run) printWindows(ctx context.Context) {
	const completionDelay = 600 * time.Millisecond
	const warmupInterval = time.Minute
	for left := (r.scenario.Warmup.Duration - 1).Truncate(warmupInterval); left > 0 && r.clock.SleepUntil(ctx, -left); left -= warmupInterval {
		r.printf("  %v of warm-up left", left)
	}
	table := newWindowTable(r.scenario)
	for window := range measure.GetWindows(0, r.scenario.Duration.Duration).End {
		if !r.clock.SleepUntil(ctx, time.Duration(window+1)*time.Second+completionDelay) {
			return
		}
		if window == 0 {
			r.printf("%s", table.formatHeader())
		}
		row := newWindow(r.generator.GetWindow(window), 0)
		row.addStatus(window, r.monitor)
		r.printf("%s", table.formatRow(row))
	}
}

// repeatUntilStopped calls action at every interval. The returned function stops it and waits.
func repeatUntilStopped(ctx context.Context, interval time.Duration, action func()) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
				action()
			}
		}
	})
}

// startTask runs task in the background. The returned function cancels it and waits.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
