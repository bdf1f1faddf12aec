package drop

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// A draw of format.Version3 is sealed: its definition has the seed's hash, and only the
// creator has the seed, in a record of its own. Each shard says when it has closed its entries.
// Once all have done so in one round, the creator sends them the seed and they report their tickets.
//
// A shard may have closed too early, because it had missed a pause, a postponement or the trading switch. The
// creator then starts another round, in which every shard reopens and closes again when it is due.
// Only the creator starts one, and never after it has sent the seed, so no entry follows the seed.

// closeRetracted is the Arguments.Signed of a message.KindDrawClosed that takes back the shard's close.
const closeRetracted = 1

// repeatRound discards the closes that the creator of target has counted.
func (v *version3Rules) repeatRound(target *Drop) {
	definition := target.Definition
	definition.round++
	v.draws.startRound(&definition)
}

// reopenEntries follows a new round.
func (v *version3Rules) reopenEntries(target *Drop) {
	state := target.Draw
	if state.resetTally(); state.stage == stageReported {
		state.stage, state.ClosesAt, state.closedBlockedDuration = stageOpen, state.ClosesAt+state.closedBlockedDuration, 0
	}
}

// requestReopening asks the creator for another round if the shard has closed its entries with time left.
func (v *version3Rules) requestReopening(target *Drop) {
	switch v.updateEntryWindow(target); {
	case !v.hasClosedEarly(target):
	case v.draws.hasSecretSeed(target):
		v.repeatRound(target) // A message would arrive after finishRound.
	default:
		v.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{
			Kind: message.KindDrawClosed, Target: target.ID, Arguments: message.Arguments{Signed: closeRetracted}, Payload: target.append(nil),
		})
	}
}

// hasClosedEarly reports whether another round would reopen the shard's entries. It follows updateEntryWindow.
func (v *version3Rules) hasClosedEarly(target *Drop) bool {
	state := target.Draw
	return target.isSealed() && v.mayReopen(target) && target.Phase < PhaseClosed && v.Clock.Now < state.ClosesAt+state.closedBlockedDuration+v.getPendingBlockedDuration(target)
}

// mayHaveClosedEarly reports whether the shard has closed its entries after downtime, and has yet to learn of blocked time meanwhile.
func (v *version3Rules) mayHaveClosedEarly(target *Drop) bool {
	return target.isSealed() && v.mayReopen(target) && target.Phase < PhaseClosed && target.sync.IsDeferred(target.Draw.ClosesAt)
}

func (v *version3Rules) countClose(target *Drop, closed *Definition, notice *message.Notice) {
	if notice.Arguments.Signed == closeRetracted ||
		target.Phase < PhaseClosed && (closed.phaseChangedAt != target.phaseChangedAt || closed.actions.lacksPauseOf(target.actions)) {
		v.repeatRound(target)
		return
	}
	v.draws.addClose(target, notice)
	v.finishRound(target)
}

// finishRound sends the seed once every shard has closed its entries, unless the creator may have to start another round.
func (v *version3Rules) finishRound(target *Drop) {
	if v.draws.hasSecretSeed(target) && len(target.ListAwaitedRegions()) == 0 && !v.mayHaveClosedEarly(target) {
		v.releaseSeed(target)
	}
}

// releaseSeed sends the secret as the seed.
func (v *version3Rules) releaseSeed(target *Drop) {
	if v.draws.renewSerials(target, &target.Definition) {
		v.draws.sendSeed(target, v.draws.secretSeeds.Find(target.ID).Value)
	}
}

// announceWinners is needed because a shard that closed the draw may not have known that another had announced it.
func (v *version3Rules) announceWinners(target *Drop) Definition {
	definition := target.Definition
	if definition.wasAnnounced = definition.wasAnnounced || target.Draw.Tally.EntryCount > 0; definition.wasAnnounced && definition.announcementVersion > 0 {
		definition.announcementVersion++
		v.sendDefinition(&definition) // The regions that take no part get no outcome.
	}
	return definition
}
