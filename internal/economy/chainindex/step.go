package chainindex

import (
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	// The newest urgentRangeCount ranges are indexed before any merge continues, and older ones after all merges.
	urgentRangeCount = 32
	// Runs of level 0 accumulate if reads are too rare to pay for the ranges between them.
	maxMemoryRunCount = 48
)

// NeedsStep reports whether RunStep may have work. It never blocks.
func (x *Index) NeedsStep() bool {
	return x.credit.Load() >= int64(x.getBaseLength()) || x.mayMerge.Load() || x.isDamaged.Load()
}

// RunStep indexes one range of view, or continues one merge. It takes about 2 ms, and
// blocks on the disk. An error is the reader's, and leaves the index valid.
func (x *Index) RunStep(view *ledger.View, reader kv.Reader) error {
	x.stepMutex.Lock()
	defer x.stepMutex.Unlock()
	if x.isDamaged.Swap(false) {
		x.dropRuns(0, len(x.runs))
	}
	x.dropRuns(0, x.findRun(view.FirstSequence))
	length, end := x.getBaseLength(), x.alignDown(view.NextSequence)
	first, isMissing := x.findMissingRange(view, 0, end)
	if !isMissing {
		x.credit.Store(0)
	}
	mayBuild := isMissing && x.credit.Load() >= int64(length)
	if !mayBuild || end-first > urgentRangeCount*length {
		if x.mayMerge.Store(x.continueMerge(view)); x.mayMerge.Load() || !mayBuild {
			return nil
		}
	}
	built, err := x.builder.buildRun(view, reader, first, first+length)
	if err != nil {
		x.credit.Store(0)
		return err
	}
	x.credit.Add(-int64(length))
	x.mayMerge.Store(true)
	index := x.findRun(first)
	x.replaceRuns(index, index, built)
	x.limitMemoryRuns()
	return nil
}

// Clear frees the index's memory and scratch space. It waits for the running step and reads.
func (x *Index) Clear() {
	x.stepMutex.Lock()
	defer x.stepMutex.Unlock()
	x.dropRuns(0, len(x.runs))
	x.credit.Store(0)
	x.floor.Store(0)
	x.builder = builder{}
}

// findMissingRange returns the start of the newest range of level 0 in [lower, upper) that should have a run and has none.
func (x *Index) findMissingRange(view *ledger.View, lower, upper uint64) (first uint64, isMissing bool) {
	lower = max(lower, view.FirstSequence, x.floor.Load())
	for upper > lower {
		if index := x.findRun(upper - 1); index < len(x.runs) && x.runs[index].first < upper {
			upper = x.runs[index].first
			continue
		}
		// A restore can skip billions of sequence numbers.
		last := view.FindLastAssigned(upper - 1)
		if last >= x.alignDown(upper-1) {
			return x.alignDown(last), last >= lower
		}
		upper = x.alignDown(last) + x.getBaseLength()
	}
	return 0, false
}

// continueMerge runs a step of the merge into the lowest level, and reports whether there is one.
func (x *Index) continueMerge(view *ledger.View) bool {
	for level := 1; level < len(x.levelBits); level++ {
		if x.merges[level] == nil {
			x.merges[level] = x.startMerge(view, level)
		}
		current := x.merges[level]
		if current == nil {
			continue
		}
		switch isComplete, err := current.runStep(); {
		case errors.Is(err, errNoSpace):
			x.floor.Store(max(x.floor.Load(), x.runs[0].end))
			x.cancelMerge(level)
			x.dropRuns(0, 1)
		case err != nil:
			x.dropRuns(0, len(x.runs))
		case isComplete:
			x.merges[level] = nil
			index := x.findRun(current.writer.first)
			x.replaceRuns(index, index+len(current.inputs), current.writer.run)
		}
		return true
	}
	return false
}

// startMerge returns nil unless a range of level has only runs of lower levels, and lacks none.
func (x *Index) startMerge(view *ledger.View, level int) *merge {
	length := uint64(1) << x.levelBits[level]
	for index := 0; index < len(x.runs); index++ {
		if x.runs[index].level >= level {
			continue
		}
		first := x.runs[index].first &^ (length - 1)
		if first+length > view.NextSequence {
			break
		}
		endIndex := x.findRun(first + length)
		if _, isMissing := x.findMissingRange(view, first, first+length); !isMissing {
			return newMerge(x.runs[index:endIndex], &run{first: first, end: first + length, level: level, scratch: x.scratch})
		}
		index = endIndex - 1
	}
	return nil
}

func (x *Index) cancelMerge(level int) {
	x.merges[level].writer.freeExtents()
	x.merges[level] = nil
}

func (x *Index) limitMemoryRuns() {
	count := 0
	for index, candidate := range slices.Backward(x.runs) {
		if candidate.level == 0 {
			if count++; count > maxMemoryRunCount {
				x.dropRuns(index, index+1)
				return
			}
		}
	}
}

func (x *Index) dropRuns(startIndex, endIndex int) {
	if startIndex < endIndex {
		x.replaceRuns(startIndex, endIndex)
	}
}

// replaceRuns also cancels the merges whose ranges overlap a removed or an added run.
func (x *Index) replaceRuns(startIndex, endIndex int, added ...*run) {
	removed := slices.Clone(x.runs[startIndex:endIndex])
	x.runsMutex.Lock()
	x.runs = slices.Replace(x.runs, startIndex, endIndex, added...)
	x.runsMutex.Unlock()
	for _, changed := range slices.Concat(removed, added) {
		for level, running := range x.merges {
			if running != nil && running.writer.first < changed.end && changed.first < running.writer.end {
				x.cancelMerge(level)
			}
		}
	}
	for _, source := range removed {
		source.freeExtents()
	}
}
