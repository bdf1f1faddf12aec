package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

// maxClockStep is the step beyond which a machine's suspension would hide from the timings.
const maxClockStep = 50 * time.Millisecond

// findLastSteadyTime polls getStep until end, and returns the last time before it exceeded maxClockStep, or zero.
func findLastSteadyTime(ctx context.Context, clock measure.Clock, end time.Duration, getStep func() time.Duration) (steadyAt hlc.Timestamp) {
	const pollInterval = 100 * time.Millisecond
	for at := clock.Now(); at < end && getStep().Abs() <= maxClockStep; at = clock.Now() {
		if steadyAt = clock.GetTimestamp(at); !clock.SleepUntil(ctx, min(at+pollInterval, end)) {
			break
		}
	}
	return steadyAt
}

// partResult is what each part contributes to the report.
type partResult struct {
	Measurements *measure.Measurements
	// Undecided describes the requests that have no final result, if there are any.
	Undecided string
	Cores     float64
	// ClockStep is how far the part's wall clock had stepped by the end of the load, if that is beyond maxClockStep.
	ClockStep time.Duration
}

// finish merges the parts, and checks their history against the final state.
func (r *run) finish(ctx context.Context) (*Report, error) {
	var clockStep time.Duration
	if step := r.clock.GetWallClockStep(); step.Abs() > maxClockStep {
		clockStep = step
		r.recorder.RecordClockStep(step, r.clockStepAfter)
	}
	r.printf("Waiting for the last deliveries")
	if r.Part.Index == 0 {
		if err := r.settleWorld(ctx); err != nil {
			return nil, err
		}
	}
	r.generator.Close()
	results, err := collectValues(ctx, r.parts, partResult{r.generator.GetMeasurements(), r.undecided, r.cores, clockStep})
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(r.recorder.Err(), r.parts.mergeHistories(ctx, r.history)); err != nil {
		return nil, fmt.Errorf("history: %w", err)
	}
	if r.Part.Index != 0 {
		return nil, r.recordFinalState(ctx)
	}
	measurements := r.scraper.measurements
	for _, result := range results {
		measurements.Merge(result.Measurements)
	}
	report := r.newReport(measurements)
	for index, result := range results {
		report.addPart(index, result)
	}
	r.recordTimings(report)
	report.IsCheckDeferred = r.DefersCheck || r.SkipsCheck
	if err = r.recordFinalState(ctx); err == nil && !report.IsCheckDeferred {
		err = r.checkHistory(report)
	}
	if err != nil {
		// The timings are still worth having, but nothing vouches for the answers.
		report.invalidate(err.Error())
	}
	return report, err
}

func (r *Report) addPart(index int, result partResult) {
	r.GeneratorCores = append(r.GeneratorCores, result.Cores)
	if r.WritesPerSecond > 0 {
		r.GeneratorCPUMicrosecondsPerWrite = roundTo(r.GeneratorCPUMicrosecondsPerWrite+1e6*result.Cores/r.WritesPerSecond, 1)
	}
	if result.Undecided != "" {
		r.ViolationCount, r.Violations = r.ViolationCount+1, append(r.Violations, result.Undecided)
	}
	if result.ClockStep != 0 {
		r.invalidate(fmt.Sprintf("the wall clock of generator %d stepped by %v: its machine was suspended, or its clock was set", index, result.ClockStep.Round(time.Millisecond)))
	}
}

func (r *Report) invalidate(reason string) {
	r.Valid, r.InvalidReasons = false, append(r.InvalidReasons, reason)
}

// settleWorld waits until no message is in transit.
func (r *run) settleWorld(ctx context.Context) error {
	if err := r.target.waitUntilHealthy(ctx); err != nil {
		return err
	}
	return r.target.waitForStatus(ctx, func(status *admin.WorldStatus) error {
		if count := countQueuedMessages(status); count > 0 {
			return fmt.Errorf("%d messages are still undelivered", count)
		}
		if err := status.CheckHealth(); err != nil {
			return err
		}
		// Only the full status has each replica's asset totals.
		return r.target.admin.GetStatus(ctx, status.World).CheckHealth()
	})
}

// recordTimings adds the figures that a guarantee limits to the history.
func (r *run) recordTimings(report *Report) {
	record := func(guarantee checker.Guarantee, name string, value *float64, limit float64) {
		if value != nil {
			r.recorder.RecordMeasurement(history.Measurement{Guarantee: string(guarantee), Name: name, Value: *value, Limit: limit})
		}
	}
	// An invalid run's timings measure the generator.
	if !report.Valid {
		return
	}
	record(checker.SteadyLatency, "bystander_p99_ms", report.BystanderP99, 150)
	record(checker.Delivery, "leaderboard_lag_max_ms", report.LeaderboardLagMax, 60_000)
	if report.BacklogReport != nil {
		record(checker.Delivery, "drain_seconds", &report.DrainSeconds, 30)
	}
}

// recordFinalState completes the history, unless a later run does.
func (r *run) recordFinalState(ctx context.Context) error {
	if !r.DefersCheck {
		r.printf("Exporting and auditing the final state")
		if err := r.recordState(ctx, history.PhaseFinal); err != nil {
			return fmt.Errorf("export the final state: %w", err)
		}
		if err := r.parts.mergeHistories(ctx, r.history); err != nil {
			return fmt.Errorf("history: %w", err)
		}
	}
	if err := cmp.Or(r.recorder.Err(), r.history.flush()); err != nil {
		return fmt.Errorf("history: %w", err)
	}
	return nil
}

func (r *run) checkHistory(report *Report) error {
	r.printf("Checking every answer")
	verdict, err := checker.CheckFile(r.history.file.Name())
	if err != nil {
		return fmt.Errorf("check the history: %w", err)
	}
	report.ViolationCount, report.Coverage = report.ViolationCount+verdict.ViolationCount, verdict.Coverage
	for _, violation := range verdict.Violations {
		report.Violations = append(report.Violations, violation.String())
	}
	return nil
}
