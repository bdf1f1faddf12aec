package drop

import (
	"cmp"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const maxActionCount = 128

// action is an operator's change of the phase, even if another has superseded it.
type action struct {
	// timestamp is the action's phaseChangedAt. With phase it identifies and orders the action.
	timestamp hlc.Timestamp
	phase     Phase
	// isFinal says that each shard adds the time from this pause to the next action to its deadlines. An extension
	// cannot be undone, so it is unset while an action in between may still be queued; see syncPendingPauses.
	isFinal bool
}

func compareActions(a, b action) int {
	return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.phase, b.phase))
}

// actionHistory has the latest actions, in order. Copies of a definition share it, so it is immutable.
type actionHistory []action

// merge returns the actions of both. Up to maxActionCount, the result does not depend on the order of merges.
func (h actionHistory) merge(other ...action) actionHistory {
	if slices.Equal(h, other) {
		return h
	}
	merged := slices.Clone(h)
	for _, added := range other {
		if index, isKnown := slices.BinarySearchFunc(merged, added, compareActions); isKnown {
			merged[index].isFinal = merged[index].isFinal || added.isFinal
		} else {
			merged = slices.Insert(merged, index, added)
		}
	}
	for len(merged) > maxActionCount {
		index := merged.findEvictionIndex()
		merged = slices.Delete(merged, index, index+1)
	}
	return merged
}

// findEvictionIndex returns the index of a repeated resumption, or else of a repeated pause, or else of the oldest action.
// A recent resumption may end a pause that has yet to arrive, and a repeated pause may follow such a resumption.
// The two kinds therefore keep up to half of the history.
func (h actionHistory) findEvictionIndex() int {
	const recentActionCount = 16
	if index, count := h[:len(h)-recentActionCount+1].findShortestRepetition(func(previous, current action) bool {
		return current.phase == PhaseActive && previous.phase != PhasePaused
	}); count > 0 {
		return index
	}
	if index, count := h.findShortestRepetition(func(previous, current action) bool {
		return previous.isFinal && current.isFinal // The period of previous then includes that of current.
	}); count > maxActionCount/2-recentActionCount {
		return index
	}
	return 0
}

// findShortestRepetition counts the actions for which isRepeated is true, and selects the one that the next action
// follows soonest. That interval bounds the error if a concurrent action arrives after its eviction.
func (h actionHistory) findShortestRepetition(isRepeated func(previous, current action) bool) (selected, count int) {
	for index := 1; index+1 < len(h); index++ {
		if !isRepeated(h[index-1], h[index]) {
			continue
		}
		if count++; selected == 0 || h[index+1].timestamp-h[index].timestamp < h[selected+1].timestamp-h[selected].timestamp {
			selected = index
		}
	}
	return selected, count
}

// findAction returns the history's copy of target, or the zero action.
func (h actionHistory) findAction(target action) action {
	if index, isKnown := slices.BinarySearchFunc(h, target, compareActions); isKnown {
		return h[index]
	}
	return action{}
}

// lacksPauseOf reports whether other has a pause that h does not have.
func (h actionHistory) lacksPauseOf(other actionHistory) bool {
	return slices.ContainsFunc(other, func(candidate action) bool {
		return candidate.phase == PhasePaused && h.findAction(candidate) == action{}
	})
}

// iterateEndedPauses yields each pause with the period until the next action. A close or a cancellation prevails over every later pause.
func (h actionHistory) iterateEndedPauses() iter.Seq2[action, market.Period] {
	return func(yield func(action, market.Period) bool) {
		for index := 0; index+1 < len(h) && h[index].phase < PhaseClosed; index++ {
			if h[index].phase == PhasePaused && !yield(h[index], market.Period{Start: h[index].timestamp, End: h[index+1].timestamp}) {
				return
			}
		}
	}
}

// markFinal returns the history with isFinal set in the ended pauses for which isIncluded is true.
func (h actionHistory) markFinal(isIncluded func(pause action) bool) actionHistory {
	var marked []action
	for pause := range h.iterateEndedPauses() {
		if !pause.isFinal && isIncluded(pause) {
			pause.isFinal = true
			marked = append(marked, pause)
		}
	}
	return h.merge(marked...)
}

// listFinalPauses returns the periods of the final pauses, without those of previous. It compares
// periods and not actions, because the eviction of a repeated pause lengthens the period before it.
func (h actionHistory) listFinalPauses(previous actionHistory) market.Periods {
	periods := h.joinFinalPauses()
	for _, known := range previous.joinFinalPauses() {
		periods = periods.Subtract(known)
	}
	return periods
}

// joinFinalPauses returns one period for each run of consecutive final pauses.
func (h actionHistory) joinFinalPauses() (periods market.Periods) {
	for pause, period := range h.iterateEndedPauses() {
		switch last := len(periods) - 1; {
		case !pause.isFinal:
		case last >= 0 && periods[last].End == period.Start:
			periods[last].End = period.End
		default:
			periods = append(periods, period)
		}
	}
	return periods
}

// listPendingPauses returns the periods of the ended pauses that are not final.
func (h actionHistory) listPendingPauses() (periods market.Periods) {
	for pause, period := range h.iterateEndedPauses() {
		if !pause.isFinal {
			periods = append(periods, period)
		}
	}
	return periods
}

func (h actionHistory) append(buffer []byte) []byte {
	for _, current := range h {
		buffer = records.AppendIntegers(wire.AppendBool(append(buffer, definitionTagAction), current.isFinal), uint64(current.timestamp), uint64(current.phase))
	}
	return buffer
}

func readActionHistory(decoder *wire.Decoder) (history actionHistory) {
	for decoder.SkipTag(definitionTagAction) {
		current := action{isFinal: decoder.ReadBool()}
		records.ReadInteger(decoder, &current.timestamp)
		records.ReadInteger(decoder, &current.phase)
		history = append(history, current)
	}
	return history
}
