package worker

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// parallelReadCount is the number of reads from which waking other threads pays off.
const parallelReadCount = 96

// Set has the workers of one node. The zero value is empty.
type Set struct {
	// workers is sorted by shard.
	workers []*Worker
	// readers is the buffer of ServeReads.
	readers []*Worker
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

// HasUnservedReads reports whether ServeReads has left reads for its next call.
func (s *Set) HasUnservedReads() bool {
	return slices.ContainsFunc(s.workers, func(w *Worker) bool { return w.reads != nil && w.reads.confirmed.Len() > 0 })
}

// ServeReads gives a turn to each leader that has reads, and returns once those have ended.
func (s *Set) ServeReads(workers executor.Executor) {
	readers, readCount := s.readers, 0
	for _, w := range s.workers {
		if w.reads == nil {
			continue
		}
		if count := w.reads.prepareTurn(); count > 0 {
			readers, readCount = append(readers, w), readCount+count
		}
	}
	if len(readers) > 1 && readCount >= parallelReadCount {
		workers.RunParallel(len(readers), func(index int) { readers[index].reads.executeReads() })
	} else {
		for _, w := range readers {
			w.reads.executeReads()
		}
	}
	for _, w := range readers {
		w.reads.finishReads()
	}
	s.readers = rpc.Truncate(readers)
}
