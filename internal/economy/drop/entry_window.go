package drop

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// windowRules closes a draw's entries on this shard after their whole duration of the drop's open time.
// On the creator's shard it sends the seed once every shard has done so.
type windowRules struct {
	*registry
	draws *DrawProtocol
}

func (d *Definition) getEntryDuration() opentime.Time {
	return opentime.FromMilliseconds(d.Options.EntryDurationMilliseconds)
}

// getRemainingDuration returns the open time that the entries of target have left. It is negative in a grace period after their deadline.
func (w *windowRules) getRemainingDuration(target *Drop) opentime.Time {
	return target.Draw.deadline - target.stopwatch.GetElapsed(w.OpenClock.Now)
}

// mayReopen reports whether another round would reopen the entries, which this shard has closed.
func (w *windowRules) mayReopen(target *Drop) bool {
	return target.Draw.stage == stageReported && !target.Draw.hasSeed && target.Phase < PhaseClosed && w.getRemainingDuration(target) > 0
}

func (w *windowRules) checkEntryWindow(target *Drop) command.Result {
	switch w.closeEntriesIfDue(target); {
	case target.Draw.IsOpen():
		return command.Passed
	case !target.IncludesRegion(w.Layout, w.Shard.Region()):
		return command.NewResult(command.CodeNotEligible)
	case w.mayReopen(target):
		return command.NewResult(command.CodeUnavailable) // The shard awaits the round of the upgrade.
	}
	return command.NewResult(command.CodeDropClosed)
}

func (w *windowRules) closeEntriesIfDue(target *Drop) {
	state := target.Draw
	if !state.IsOpen() || target.Phase != PhaseClosed && !target.stopwatch.IsDue(w.OpenClock.LimitGracePeriods(), state.deadline) {
		return
	}
	state.ClosesAt = min(cmp.Or(state.dueAt, w.Clock.Now), w.Clock.Now)
	target.stopwatch.Stop(w.OpenClock.Now)
	w.draws.closeEntries(target, w.draws.sendClose)
	w.markDirty(target)
}

// advanceEntryWindow sets no timer while the time is stopped. Whatever starts it calls this again.
func (w *windowRules) advanceEntryWindow(target *Drop) {
	switch w.closeEntriesIfDue(target); {
	case !target.Draw.IsOpen():
	case target.stopwatch.IsRunning() && w.OpenClock.IsRunning():
		w.setDrawTimer(target, w.getClosingTime(target))
	default:
		w.setDrawTimer(target, 0)
	}
}

func (w *windowRules) getClosingTime(target *Drop) hlc.Timestamp {
	if !target.Draw.IsOpen() {
		return target.Draw.ClosesAt
	}
	closesAt := target.stopwatch.GetEarliestClose(w.OpenClock.LimitGracePeriods(), target.Draw.deadline)
	if w.Clock.Now < target.Terms.OpensAt {
		return max(closesAt, target.Terms.OpensAt+hlc.Timestamp(w.getRemainingDuration(target)))
	}
	return closesAt
}

func (w *windowRules) reportOutageEnd() { w.countWindowChanges() }

// countWindowChanges follows a period for which the shard's time has stopped, which has moved the close of each running draw.
func (w *windowRules) countWindowChanges() {
	for _, id := range w.ListActiveIDs() {
		if target := w.Find(id); target.Draw != nil && target.Draw.IsOpen() && target.stopwatch.IsRunning() {
			w.advanceEntryWindow(target)
			w.countDrawChange(target)
			w.markDirty(target)
		}
	}
}

// startRound follows a new round, in which the creator counts each shard's close again. It starts one with a
// postponement, a restore and the upgrade, and never after it has sent the seed. So no entry follows the seed.
func (w *windowRules) startRound(target *Drop) {
	state := target.Draw
	state.resetTally()
	state.awaitsEntropy = false
	switch {
	case w.mayReopen(target):
		state.stage = stageOpen
	case state.stage == stageReported && !state.hasSeed:
		w.setDrawTimer(target, 0)
		w.draws.sendClose(target)
	}
}

func (w *windowRules) countClose(target *Drop, _ *Definition, notice *message.Notice) {
	if w.draws.addClose(target, notice); len(target.ListAwaitedRegions()) == 0 {
		w.releaseSeed(target)
	}
}

// releaseSeed asks the leader for entropy. An entry that has it was built after every entry of the draw.
func (w *windowRules) releaseSeed(target *Drop) {
	if definition := target.Definition; w.draws.renewSerials(target, &definition) {
		w.deadlines.learnDrop(&definition)
		target.Draw.awaitsEntropy = true
	}
}

// sendSeeds decides the tickets of the draws that await entropy, if the entry has any.
func (w *windowRules) sendSeeds(entryEntropy []byte) {
	if len(entryEntropy) == 0 {
		return
	}
	for _, id := range slices.Sorted(w.draws.iterateAwaitingEntropy) {
		target := w.Find(id)
		// Each draw publishes other bytes, and none those from which a restore derives secrets.
		entropy := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("entropy"), entryEntropy...), id))
		state := target.Draw
		state.awaitsEntropy, state.seedInputs = false, slices.Concat(w.draws.secretSeeds.Find(id).Value[:], entropy[:])
		w.draws.sendSeed(target, draw.ComputeSeed(target.GetSeedInputs()))
		w.markDirty(target)
	}
}
