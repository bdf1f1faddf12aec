package simulator

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Summary adds up the results of many seeds.
type Summary struct {
	SeedCount       int            `json:"seed_count"`
	FailedSeeds     []uint64       `json:"failed_seeds"`
	FaultCounts     map[string]int `json:"fault_counts"`
	EventCounts     map[string]int `json:"event_counts"`
	MaxRecoveryTime time.Duration  `json:"max_recovery_time_ns"`
}

// RunSeeds runs seedCount consecutive seeds on workerCount goroutines, until ctx
// is done. It calls onFailure, one call at a time, for each seed that fails.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, workerCount int, onFailure func(*Result)) *Summary {
	summary := &Summary{FaultCounts: map[string]int{}, EventCounts: map[string]int{}}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for offset := uint64(0); offset < seedCount && ctx.Err() == nil; offset++ {
		workers.Go(func() error {
			result := Run(Options{Seed: firstSeed + offset})
			mutex.Lock()
			defer mutex.Unlock()
			if summary.AddResult(result); len(result.Failures) > 0 {
				onFailure(result)
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	slices.Sort(summary.FailedSeeds)
	return summary
}

// AddResult adds one seed.
func (s *Summary) AddResult(result *Result) {
	s.SeedCount++
	s.MaxRecoveryTime = max(s.MaxRecoveryTime, result.RecoveryTime)
	if len(result.Failures) > 0 {
		s.FailedSeeds = append(s.FailedSeeds, result.Seed)
	}
	for kind, count := range result.FaultCounts {
		s.FaultCounts[kind] += count
	}
	for kind, count := range result.EventCounts {
		s.EventCounts[kind] += count
	}
}

// WriteText writes the counts and the verdict.
func (s *Summary) WriteText(output io.Writer) {
	for _, section := range []struct {
		title  string
		counts map[string]int
	}{{"Faults", s.FaultCounts}, {"Events", s.EventCounts}} {
		fmt.Fprintln(output, section.title)
		for _, kind := range slices.Sorted(maps.Keys(section.counts)) {
			fmt.Fprintf(output, "  %-32s %d\n", kind, section.counts[kind])
		}
	}
	fmt.Fprintf(output, "%d seeds, %d failed %v; the slowest recovery took %v\n", s.SeedCount, len(s.FailedSeeds), s.FailedSeeds, s.MaxRecoveryTime)
}

// FormatFailures describes a failed run, with the command that replays it.
func (r *Result) FormatFailures() string {
	text := fmt.Sprintf("seed %d failed; replay it with: go run ./cmd/sunreach simulate --seed %d --verbose\n", r.Seed, r.Seed)
	for _, failure := range r.Failures {
		text += "  " + failure + "\n"
	}
	return text
}
