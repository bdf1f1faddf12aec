package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

// readDuration is about the CPU time of one read.
const readDuration = 3 * time.Microsecond

// Set has the workers of one node. The zero value is empty.
type Set struct {
	// workers is sorted by shard.
	workers []*Worker
}

// Add adds a Worker whose shard is not in the Set.
func (s *Set) Add(added *Worker) {
	s.workers = append(s.workers, added)
	slices.SortFunc(s.workers, func(left, right *Worker) int { return cmp.Compare(left.shard, right.shard) })
}

// Remove undoes Add.
func (s *Set) Remove(removed *Worker) {
	s.workers = slices.DeleteFunc(s.workers, func(candidate *Worker) bool { return candidate == removed })
}

// GetLatestCellTime returns the latest cell time that a replica has applied, or zero.
func (s *Set) GetLatestCellTime() (latest hlc.Timestamp) {
	for _, w := range s.workers {
		latest = max(latest, w.progress.GetCellTime())
	}
	return latest
}

// CountDrainingShards returns the number of replicas that share the backlog's
// budget with own, own included. The channels of a healed link resume at slightly
// different times, so a drain presumes at first that every shard has one.
func (s *Set) CountDrainingShards(own *Worker, now hlc.Timestamp) (count int) {
	if !own.progress.isDraining(now) || now < hlc.Timestamp(own.progress.drainStartedAt.Load()).Add(drainTimeout) {
		return len(s.workers)
	}
	for _, w := range s.workers {
		if w.progress.isDraining(now) {
			count++
		}
	}
	return count
}

// HasUnservedReads reports whether SubmitReads would submit any.
func (s *Set) HasUnservedReads() bool {
	return slices.ContainsFunc(s.workers, func(w *Worker) bool { return w.reads != nil && w.IsIdle() && w.reads.countWaitingReads() > 0 })
}

// SubmitReads adds the reads of each idle leader to its next turn. That must begin before any other use of the Set.
func (s *Set) SubmitReads() {
	for _, w := range s.workers {
		if !w.IsIdle() {
			continue
		}
		w.maintainLedgerIndex()
		if w.turns.idleAt = w.config.Node.Now; w.reads == nil {
			continue
		}
		if count := w.reads.prepareTurn(); count > 0 {
			w.turns.queue.Submit(executor.Task{Cost: time.Duration(count) * readDuration, Work: w.reads.executeReads})
		}
	}
}

// GetTurnDelay returns for how long the longest running turn of a leader has kept its requests waiting.
func (s *Set) GetTurnDelay() (delay time.Duration) {
	for _, w := range s.workers {
		if w.reads != nil && !w.IsIdle() {
			delay = max(delay, w.config.Node.Now-w.turns.idleAt)
		}
	}
	return delay
}
