package drop

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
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

// IsSecretKey reports whether key is the store key of a seed that no export may have. A restore replaces the seed.
func IsSecretKey(key []byte) bool {
	return len(key) > 1 && key[0] == kv.SpaceState && key[1] == recordSecretSeed
}

func (d *Definition) isSealed() bool { return d.round != 0 }

// hasSecretSeed reports whether the shard is the creator of a sealed draw, and still waits for its entries to close.
func (s *Set) hasSecretSeed(target *Drop) bool { return s.secretSeeds.Find(target.ID) != nil }

// sealDraw makes definition, of a draw that this shard created, the first or next round with seed.
func (s *Set) sealDraw(definition *Definition, seed command.DrawSeed) {
	definition.seed = draw.HashSeed(seed[:])
	definition.round++
	secret := s.secretSeeds.Find(definition.ID)
	if secret == nil {
		secret = s.secretSeeds.Insert(definition.ID)
	}
	*s.secretSeeds.Edit(secret) = seed
}

// startRound applies definition, which has the next round, and sends it to the other shards.
func (s *Set) startRound(definition *Definition) {
	definition.Version += 2 // A reopening lowers the version that reads show by one.
	s.sendDefinition(definition)
	s.learnDrop(definition)
}

// sendDefinition sends definition to every other shard.
func (s *Set) sendDefinition(definition *Definition) { s.sendSetting(definition.appendSetting(nil)) }

func (s *Set) sendSetting(setting []byte) {
	for _, shard := range s.Layout.ListShards() {
		if shard != s.Shard {
			s.Messages.SendNotice(shard, &message.Notice{Kind: message.KindSetting, Payload: setting})
		}
	}
}

// repeatRound discards the closes that the creator of target has counted.
func (s *Set) repeatRound(target *Drop) {
	definition := target.Definition
	definition.round++
	s.startRound(&definition)
}

// reopenEntries follows a new round.
func (s *Set) reopenEntries(target *Drop) {
	state := target.Draw
	state.Tally.reportCounts, state.Tally.roundEntryCount, state.Tally.lowest, state.lowest = [topology.MaxRegionCount]uint32{}, 0, nil, nil
	if state.stage == stageReported {
		state.stage, state.ClosesAt, state.closedBlockedDuration = stageOpen, state.ClosesAt+state.closedBlockedDuration, 0
	}
}

// listUndrawn returns the draws of this shard whose winners do not follow from its state yet.
func (s *Set) listUndrawn() []*Drop {
	return slices.DeleteFunc(s.ListCreated(), func(created *Drop) bool {
		return created.Draw == nil || created.Draw.Tally.hasOutcome || created.isSealed() && !s.hasSecretSeed(created)
	})
}

// sealOlderDraws takes the seeds of the draws of format.Version2 away from the other shards.
func (s *Set) sealOlderDraws() {
	for _, target := range s.listUndrawn() {
		if definition := target.Definition; !definition.isSealed() {
			s.sealDraw(&definition, definition.seed)
			s.startRound(&definition)
		}
	}
}

// renewDraws replaces the seeds that the world may have published after its backup.
func (s *Set) renewDraws(transition Transition) {
	for _, target := range s.listUndrawn() {
		if definition := target.Definition; transition.IsRestore || s.isFromBackup(target) {
			s.sealDraw(&definition, sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clone(transition.Entropy), definition.ID)))
			s.startRound(&definition)
		}
	}
}

// sendClose includes the definition, which has the round and the pauses that the shard has counted.
func (s *Set) sendClose(target *Drop) {
	s.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{
		Kind: message.KindDrawClosed, Target: target.ID, Arguments: message.Arguments{Unsigned: uint64(target.Draw.EntryCount)}, Payload: target.append(nil),
	})
	target.Draw.stage = stageReported
}

// requestReopening asks the creator for another round if the shard has closed its entries with time left.
func (s *Set) requestReopening(target *Drop) {
	switch s.updateEntryWindow(target); {
	case !s.hasClosedEarly(target):
	case s.hasSecretSeed(target):
		s.repeatRound(target) // A message would arrive after finishRound.
	default:
		s.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{
			Kind: message.KindDrawClosed, Target: target.ID, Arguments: message.Arguments{Signed: closeRetracted}, Payload: target.append(nil),
		})
	}
}

// hasClosedEarly reports whether another round would reopen the shard's entries. It follows updateEntryWindow.
func (s *Set) hasClosedEarly(target *Drop) bool {
	state := target.Draw
	return target.isSealed() && s.mayReopen(target) && target.Phase < PhaseClosed && s.Clock.Now < state.ClosesAt+state.closedBlockedDuration+s.getPendingBlockedDuration(target)
}

// mayHaveClosedEarly reports whether the shard has closed its entries after downtime, and has yet to learn of blocked time meanwhile.
func (s *Set) mayHaveClosedEarly(target *Drop) bool {
	return target.isSealed() && s.mayReopen(target) && target.Phase < PhaseClosed && target.sync.IsDeferred(target.Draw.ClosesAt)
}

func (s *Set) applyDrawClosed(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	closed := readDefinition(&decoder, s.Layout)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	target := s.learnDrop(closed)
	switch tally := &target.Draw.Tally; {
	case closed.round != target.round || !s.hasSecretSeed(target):
	case notice.Arguments.Signed == closeRetracted,
		target.Phase < PhaseClosed && (closed.phaseChangedAt != target.phaseChangedAt || closed.actions.lacksPauseOf(target.actions)):
		s.repeatRound(target)
	default:
		tally.roundEntryCount += notice.Arguments.Unsigned
		tally.EntryCount = max(tally.EntryCount, tally.roundEntryCount)
		tally.reportCounts[notice.Source.Region()]++
		s.countDrawChange(target)
		s.markDirty(target)
		s.finishRound(target)
	}
	return nil
}

// finishRound sends the seed once every shard has closed its entries, unless the creator may have to start another round.
func (s *Set) finishRound(target *Drop) {
	if s.hasSecretSeed(target) && len(target.ListAwaitedRegions()) == 0 && !s.mayHaveClosedEarly(target) {
		s.sendSeed(target)
	}
}

// sendSeed ends the last round. The world may have issued the draw's serials after
// its backup, so a restored creator first waits until it may allocate new ones.
func (s *Set) sendSeed(target *Drop) {
	if s.setDrawTimer(target, 0); s.isFromBackup(target) {
		count := uint64(target.Terms.StockCount)
		if s.CheckIDs(objectid.Serial, count).Code != 0 {
			s.setDrawTimer(target, s.Clock.Now.Add(minBlockedInterval))
			return
		}
		target.FirstSerial = s.IDs.AllocateIDs(objectid.Serial, count)
		target.Version++
	}
	state, secret := target.Draw, s.secretSeeds.Find(target.ID)
	state.seed, state.hasSeed, state.Tally.reportCounts = secret.Value, true, [topology.MaxRegionCount]uint32{}
	s.secretSeeds.Remove(secret)
	for _, shard := range target.ListDrawShards() {
		s.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDrawSeed, Target: target.ID, Payload: state.seed[:]})
	}
}

func (s *Set) applyDrawSeed(notice *message.Notice) error {
	target := s.byID[notice.Target]
	state := target.Draw
	if state.hasSeed = true; copy(state.seed[:], notice.Payload) != len(state.seed) {
		return wire.ErrMalformed
	}
	tickets := make([]ticket, state.EntryCount)
	for index := range state.EntryCount {
		account, _ := s.ReadEntry(target, index)
		tickets[index] = s.computeTicket(target, s.GetPlayerID(account))
	}
	state.lowest = selectLowest(tickets, int(target.Terms.StockCount))
	s.markDirty(target)
	s.sendReport(target)
	return nil
}

// selectLowest returns the lowest count tickets, in order. It sorts only those that can be among them.
func selectLowest(tickets []ticket, count int) (lowest []ticket) {
	isFull := false
	trim := func() {
		slices.SortFunc(lowest, compareTickets)
		lowest, isFull = lowest[:min(len(lowest), count)], len(lowest) >= count
	}
	for _, candidate := range tickets {
		if !isFull || compareTickets(candidate, lowest[count-1]) < 0 {
			if lowest = append(lowest, candidate); len(lowest) == 2*count {
				trim()
			}
		}
	}
	trim()
	return lowest
}

func appendSecretSeed(buffer []byte, source *records.Row[command.DrawSeed]) []byte {
	return append(buffer, source.Value[:]...)
}

func loadSecretSeed(decoder *wire.Decoder, target *records.Row[command.DrawSeed]) {
	copy(target.Value[:], decoder.ReadFixed(len(target.Value)))
}
