package drop

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// EntryBook has the entries of this shard's players in draws, and settles them.
type EntryBook struct {
	*admission
	sales  *SaleBook
	chunks records.Table[entryChunk]
}

func newEntryBook(players *admission, sales *SaleBook) *EntryBook {
	e := &EntryBook{admission: players, sales: sales}
	e.chunks.Register(&e.Records, recordEntries, records.Codec[entryChunk]{Append: appendEntryChunk, Load: e.loadEntryChunk})
	return e
}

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

func (e *EntryBook) allocateDrawNumber() uint32 {
	e.lastDrawNumber++
	return e.lastDrawNumber
}

// ReadEntry returns the account of one of this shard's entries, and the copy that it won or zero.
func (e *EntryBook) ReadEntry(target *Drop, index uint32) (account, serial uint64) {
	account = e.chunks.Find(target.Draw.getChunkKey(index)).Value.accounts[index%chunkEntryCount]
	return account, target.Draw.serials[account]
}

// IsPruned reports whether the shard no longer has the draw's entries.
func (d *Draw) IsPruned() bool { return d.stage == stagePruned }

func (e *EntryBook) getEntryPosition(target *Drop, account uint64) holdings.Position {
	return holdings.InEscrow(holdings.LocationDraw, e.GetPlayerID(account), target.ID)
}

func (e *EntryBook) getEntryPayment(target *Drop, account uint64) holdings.Holding {
	return holdings.NewHolding(e.getEntryPosition(target, account), command.Amount{Asset: target.Currency, Quantity: target.Price})
}

// executeEntry needs no other shard, so no key is hot.
func (e *EntryBook) executeEntry(request *command.Command, entrant *holdings.Player) command.Result {
	target, result := e.findOpenDrop(request.Target, true)
	if result.Code != 0 {
		return result
	}
	state := target.Draw
	if result := e.deadlines.checkEntryWindow(target); result.Code != 0 {
		return result
	}
	for id := range e.Holdings.IndexedIDs(entrant, holdings.IndexDrawEntries, target.ID) {
		if id == target.ID {
			return command.Result{Code: command.CodePlayerLimit, Value: 1}
		}
		break
	}
	if result := e.checkBuyer(target, request, entrant); result.Code != 0 {
		return result
	}

	cause := holdings.Cause{Kind: ledger.KindHeld, Reference: target.ID}
	e.Holdings.MoveAll(holdings.InInventory(e.Holdings.ChangePlayer(entrant)), e.getEntryPosition(target, entrant.Key), request.Debits, &cause)
	e.ChangeClaimCount(entrant, target.ID, 1)
	e.countRequest(target)
	e.indexEntry(target, entrant)
	chunk := e.chunks.Find(state.getChunkKey(state.EntryCount))
	if chunk == nil {
		chunk = e.chunks.Insert(state.getChunkKey(state.EntryCount))
	}
	value := e.chunks.Edit(chunk)
	value.dropID, value.accounts[value.count] = target.ID, entrant.Key
	value.count++
	state.EntryCount++
	return command.NewGoodsResult(0, target.Price)
}

// indexEntry adds an unsettled entry to the views that are not stored.
func (e *EntryBook) indexEntry(target *Drop, entrant *holdings.Player) {
	e.Holdings.ChangeHeldFunds(entrant, target.Currency, target.Price)
	e.Holdings.AddToIndex(entrant, holdings.IndexDrawEntries, target.ID)
	if state := target.Draw; state.IsOpen() && !target.isSealed() {
		added := e.computeTicket(target, e.GetPlayerID(entrant.Key))
		if index, _ := slices.BinarySearchFunc(state.lowest, added, compareTickets); index < int(target.Terms.StockCount) {
			state.lowest = slices.Insert(state.lowest[:min(len(state.lowest), int(target.Terms.StockCount)-1)], index, added)
		}
	}
}

func (e *EntryBook) beginSettlement(target *Drop) {
	state := target.Draw
	state.stage, state.settledFrom, state.lowest = stageSettling, e.Clock.Now, nil
	e.markDirty(target)
	e.settleEntries(target)
}

// settleEntries gives the entries that are due their copies or refunds.
func (e *EntryBook) settleEntries(target *Drop) {
	state := target.Draw
	dueCount := int64(e.Clock.Now.Sub(state.settledFrom)/settlementInterval) - int64(state.settledCount)
	for range min(uint32(min(max(dueCount, minStepEntryCount), maxStepEntryCount)), state.EntryCount-state.settledCount) {
		account, serial := e.ReadEntry(target, state.settledCount)
		e.settleEntry(target, e.Holdings.ChangePlayer(e.Holdings.FindPlayer(account)), serial)
		state.settledCount++
	}
	if state.settledCount < state.EntryCount {
		e.setDrawTimer(target, max(e.Clock.Now+1, state.settledFrom.Add(time.Duration(state.settledCount)*settlementInterval)))
		return
	}
	state.stage = stageSettled
	e.setDrawTimer(target, e.Clock.Now.Add(entryRetention))
	e.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{Kind: message.KindDrawSettled, Target: target.ID})
}

// settleEntry takes a zero serial for an entry that has lost.
func (e *EntryBook) settleEntry(target *Drop, entrant *holdings.Player, serial uint64) {
	e.Holdings.ChangeHeldFunds(entrant, target.Currency, -target.Price)
	e.Holdings.RemoveFromIndex(entrant, holdings.IndexDrawEntries, target.ID)
	payment := e.getEntryPosition(target, entrant.Key)
	if serial != 0 {
		e.sales.sellCopy(entrant, target.ID, payment, serial, target.Price)
		return
	}
	refund := command.Amount{Asset: target.Currency, Quantity: target.Price}
	e.Holdings.Move(payment, holdings.InInventory(entrant), &refund, &holdings.Cause{Kind: ledger.KindRefunded, Reference: target.ID})
	e.ChangeClaimCount(entrant, target.ID, -1)
}

// pruneEntries waits while the shard's retention time is held back by a clock step.
func (e *EntryBook) pruneEntries(target *Drop) {
	state := target.Draw
	if remaining := state.settledFrom.Add(entryRetention).Sub(e.Clock.GetRetentionTime()); remaining > 0 {
		e.setDrawTimer(target, e.Clock.Now.Add(remaining))
		return
	}
	for index := uint32(0); index < state.EntryCount; index += chunkEntryCount {
		e.chunks.Remove(e.chunks.Find(state.getChunkKey(index)))
	}
	state.stage, state.serials = stagePruned, nil
	e.setDrawTimer(target, 0)
}

func (e *EntryBook) visitUnsettledEntries(chunk *records.Row[entryChunk], visit func(parent *Drop, account uint64)) {
	parent, firstIndex := e.Find(chunk.Value.dropID), uint32(chunk.Key)*chunkEntryCount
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

func (e *EntryBook) loadEntryChunk(decoder *wire.Decoder, target *records.Row[entryChunk]) {
	value := &target.Value
	value.dropID, value.count = decoder.ReadUvarint(), uint32(decoder.ReadCount())
	if parent := e.Find(value.dropID); parent == nil || parent.Draw == nil || value.count > chunkEntryCount {
		decoder.Fail()
		return
	}
	for index := range value.count {
		value.accounts[index] = decoder.ReadUvarint()
	}
	e.visitUnsettledEntries(target, func(parent *Drop, account uint64) {
		e.Holdings.LoadEscrow(e.getEntryPayment(parent, account))
		e.indexEntry(parent, e.Holdings.FindLoadedPlayer(decoder, account))
	})
}
