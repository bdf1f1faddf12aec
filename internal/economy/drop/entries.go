package drop

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	chunkEntryCount = 64
	// settlementInterval is the time per entry at which a shard settles a draw, so
	// that its refunds take a small part of each commit round. A late step catches
	// up by at most maxStepEntryCount.
	settlementInterval                   = 25 * time.Microsecond
	minStepEntryCount, maxStepEntryCount = 64, 1024
	// entryRetention is how long the entries stay readable after their settlement.
	entryRetention = 30 * 24 * time.Hour
)

// entryChunk has consecutive entries of one draw. Its key is the draw's number and the chunk's index.
type entryChunk struct {
	dropID   uint64
	count    uint32
	accounts [chunkEntryCount]uint64
}

func (d *Draw) getChunkKey(entryIndex uint32) uint64 {
	return uint64(d.number)<<32 | uint64(entryIndex/chunkEntryCount)
}

func (s *Set) allocateDrawNumber() (number uint32) {
	for _, known := range s.byID {
		if known.Draw != nil {
			number = max(number, known.Draw.number)
		}
	}
	return number + 1
}

// ReadEntry returns the account of one of this shard's entries, and the copy that it won or zero.
func (s *Set) ReadEntry(target *Drop, index uint32) (account, serial uint64) {
	account = s.entries.Find(target.Draw.getChunkKey(index)).Value.accounts[index%chunkEntryCount]
	return account, target.Draw.serials[account]
}

// IsPruned reports whether the shard no longer has the draw's entries.
func (d *Draw) IsPruned() bool { return d.stage == stagePruned }

func (s *Set) getEntryPosition(target *Drop, account uint64) holdings.Position {
	return holdings.InEscrow(holdings.LocationDraw, s.GetPlayerID(account), target.ID)
}

func (s *Set) getEntryPayment(target *Drop, account uint64) holdings.Holding {
	return holdings.NewHolding(s.getEntryPosition(target, account), command.Amount{Asset: target.Currency, Quantity: target.Price})
}

// executeEntry needs no other shard, so no key is hot.
func (s *Set) executeEntry(request *command.Command, entrant *holdings.Player) command.Result {
	target, result := s.findOpenDrop(request.Target, true)
	if result.Code != 0 {
		return result
	}
	state := target.Draw
	if s.updateEntryWindow(target); !state.IsOpen() {
		if s.Version >= format.Version3 && !target.Options.IncludesRegion(s.Shard.Region()) {
			return command.NewResult(command.CodeNotEligible) // No round reopens this shard's window, so it may differ from the draw's.
		}
		if s.hasClosedEarly(target) || s.mayHaveClosedEarly(target) {
			return command.NewResult(command.CodeUnavailable) // The shard awaits the next round, or the responses that may start one.
		}
		return command.NewResult(command.CodeDropClosed)
	}
	for id := range s.Holdings.IndexedIDs(entrant, holdings.IndexDrawEntries, target.ID) {
		if id == target.ID {
			return command.Result{Code: command.CodePlayerLimit, Value: 1}
		}
		break
	}
	if result := s.checkBuyer(target, request, entrant); result.Code != 0 {
		return result
	}

	cause := holdings.Cause{Kind: ledger.KindHeld, Reference: target.ID}
	s.Holdings.MoveAll(holdings.InInventory(s.Holdings.ChangePlayer(entrant)), s.getEntryPosition(target, entrant.Key), request.Debits, &cause)
	s.ChangeClaimCount(entrant, target.ID, 1)
	s.countRequest(target)
	s.indexEntry(target, entrant)
	chunk := s.entries.Find(state.getChunkKey(state.EntryCount))
	if chunk == nil {
		chunk = s.entries.Insert(state.getChunkKey(state.EntryCount))
	}
	value := s.entries.Edit(chunk)
	value.dropID, value.accounts[value.count] = target.ID, entrant.Key
	value.count++
	state.EntryCount++
	return command.NewGoodsResult(0, target.Price)
}

// indexEntry adds an unsettled entry to the views that are not stored.
func (s *Set) indexEntry(target *Drop, entrant *holdings.Player) {
	s.Holdings.ChangeHeldFunds(entrant, target.Currency, target.Price)
	s.Holdings.AddToIndex(entrant, holdings.IndexDrawEntries, target.ID)
	if state := target.Draw; state.IsOpen() && !target.isSealed() {
		added := s.computeTicket(target, s.GetPlayerID(entrant.Key))
		if index, _ := slices.BinarySearchFunc(state.lowest, added, compareTickets); index < int(target.Terms.StockCount) {
			state.lowest = slices.Insert(state.lowest[:min(len(state.lowest), int(target.Terms.StockCount)-1)], index, added)
		}
	}
}

func (s *Set) beginSettlement(target *Drop) {
	state := target.Draw
	state.stage, state.settledFrom, state.lowest = stageSettling, s.Clock.Now, nil
	s.markDirty(target)
	s.settleEntries(target)
}

// settleEntries gives the entries that are due their copies or refunds.
func (s *Set) settleEntries(target *Drop) {
	state := target.Draw
	dueCount := int64(s.Clock.Now.Sub(state.settledFrom)/settlementInterval) - int64(state.settledCount)
	for range min(uint32(min(max(dueCount, minStepEntryCount), maxStepEntryCount)), state.EntryCount-state.settledCount) {
		account, serial := s.ReadEntry(target, state.settledCount)
		s.settleEntry(target, s.Holdings.ChangePlayer(s.Holdings.FindPlayer(account)), serial)
		state.settledCount++
	}
	if state.settledCount < state.EntryCount {
		s.setDrawTimer(target, max(s.Clock.Now+1, state.settledFrom.Add(time.Duration(state.settledCount)*settlementInterval)))
		return
	}
	state.stage = stageSettled
	s.setDrawTimer(target, s.Clock.Now.Add(entryRetention))
	s.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{Kind: message.KindDrawSettled, Target: target.ID})
}

// settleEntry takes a zero serial for an entry that has lost.
func (s *Set) settleEntry(target *Drop, entrant *holdings.Player, serial uint64) {
	s.Holdings.ChangeHeldFunds(entrant, target.Currency, -target.Price)
	s.Holdings.RemoveFromIndex(entrant, holdings.IndexDrawEntries, target.ID)
	payment := s.getEntryPosition(target, entrant.Key)
	if serial != 0 {
		s.sellCopy(entrant, target.ID, payment, serial, target.Price)
		return
	}
	refund := command.Amount{Asset: target.Currency, Quantity: target.Price}
	s.Holdings.Move(payment, holdings.InInventory(entrant), &refund, &holdings.Cause{Kind: ledger.KindRefunded, Reference: target.ID})
	s.ChangeClaimCount(entrant, target.ID, -1)
}

// pruneEntries waits while the shard's retention time is held back by a clock step.
func (s *Set) pruneEntries(target *Drop) {
	state := target.Draw
	if remaining := state.settledFrom.Add(entryRetention).Sub(s.Clock.GetRetentionTime()); remaining > 0 {
		s.setDrawTimer(target, s.Clock.Now.Add(remaining))
		return
	}
	for index := uint32(0); index < state.EntryCount; index += chunkEntryCount {
		s.entries.Remove(s.entries.Find(state.getChunkKey(index)))
	}
	state.stage, state.serials = stagePruned, nil
	s.setDrawTimer(target, 0)
}

func (s *Set) visitUnsettledEntries(chunk *records.Row[entryChunk], visit func(parent *Drop, account uint64)) {
	parent, firstIndex := s.byID[chunk.Value.dropID], uint32(chunk.Key)*chunkEntryCount
	for offset, account := range chunk.Value.accounts[:chunk.Value.count] {
		if firstIndex+uint32(offset) >= parent.Draw.settledCount {
			visit(parent, account)
		}
	}
}

func appendEntryChunk(buffer []byte, source *records.Row[entryChunk]) []byte {
	value := &source.Value
	return records.AppendIntegers(records.AppendIntegers(buffer, value.dropID, uint64(value.count)), value.accounts[:value.count]...)
}

func (s *Set) loadEntryChunk(decoder *wire.Decoder, target *records.Row[entryChunk]) {
	value := &target.Value
	value.dropID, value.count = decoder.ReadUvarint(), uint32(decoder.ReadCount())
	if parent := s.byID[value.dropID]; parent == nil || parent.Draw == nil || value.count > chunkEntryCount {
		decoder.Fail()
		return
	}
	for index := range value.count {
		value.accounts[index] = decoder.ReadUvarint()
	}
	s.visitUnsettledEntries(target, func(parent *Drop, account uint64) {
		s.Holdings.LoadEscrow(s.getEntryPayment(parent, account))
		s.indexEntry(parent, s.Holdings.FindLoadedPlayer(decoder, account))
	})
}
