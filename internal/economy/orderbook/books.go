package orderbook

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// restingOrder is an order on a book.
type restingOrder struct {
	bookOrder
	remaining int64
	deadline  opentime.Time
	// previous and next are in the order's level. They are not stored, and nor is timer.
	previous, next, timer flat.Handle
	depthState
}

// restingRow is keyed by a sequence number of the shard, so loading the rows in key order restores their time priority.
type restingRow = records.Row[restingOrder]

// level is the orders of one side of a book at one price.
type level struct {
	// first is the earliest order, and last the latest.
	first, last flat.Handle
}

// side identifies the buy or the sell orders of one book.
type side struct {
	prices.Market
	isSell bool
}

// getRank converts a price to the key of its level, and back. The best price has the lowest key.
func (s side) getRank(unitPrice int64) int64 {
	if s.isSell {
		return unitPrice
	}
	return -unitPrice
}

// Books has the books that a shard owns, and the steps that run there.
type Books struct {
	module.Services
	hooks Hooks

	resting records.Table[restingOrder]
	// restingByID, sides, levels and deadlines are indexes of resting. A side without orders is absent.
	restingByID flat.Map[uint64, flat.Handle]
	sides       flat.Map[side, flat.Vector]
	levels      flat.Pool[int64, level]
	// An order's timer moves from deadlines to dueDeadlines when omitDueOrders reaches it.
	deadlines, dueDeadlines flat.TimerHeap
	expiry                  apply.SharedTimer
	depth                   depthIndex

	queue queue
	// workBudget is what the current entry may still spend on matching.
	workBudget int
	// matches and obsolete are the buffers of findMatches.
	matches, obsolete []*restingRow
}

func (b *Books) registerRecords() {
	b.resting.Register(&b.Records, recordResting, records.Codec[restingOrder]{Append: appendResting, Load: b.loadResting})
	b.queue.rows.Register(&b.Records, recordWaiting, records.Codec[waitingOrder]{Append: b.queue.appendWaiting, Load: b.loadWaiting})
}

func appendResting(buffer []byte, source *restingRow) []byte {
	return records.AppendIntegers(source.Value.append(buffer), uint64(source.Value.remaining), uint64(source.Value.deadline))
}

func (b *Books) loadResting(decoder *wire.Decoder, target *restingRow) {
	order := &target.Value
	order.decode(decoder)
	records.ReadInteger(decoder, &order.remaining)
	records.ReadInteger(decoder, &order.deadline)
	b.Holdings.LoadEscrow(order.getHolding(order.remaining))
	b.indexResting(target)
}

// allocateKey returns a key above that of every resting and waiting order. A restore skips these numbers like those of holds.
func (b *Books) allocateKey() uint64 {
	b.Holds.LastID++
	return b.Holds.LastID
}

// addResting moves the escrow of remaining units from the current message to the book.
func (b *Books) addResting(order *bookOrder, remaining int64) {
	created, escrow := b.resting.Insert(b.allocateKey()), order.GetEscrow(remaining)
	created.Value = restingOrder{bookOrder: *order, remaining: remaining, deadline: b.OpenClock.Now + opentime.FromMilliseconds(order.DurationMilliseconds)}
	b.Holdings.Move(holdings.InMessage(order.player), order.getPosition(), &escrow, nil)
	b.indexResting(created)
}

// indexResting makes target the latest order of its level.
func (b *Books) indexResting(target *restingRow) {
	order, handle := &target.Value, target.GetHandle()
	own := side{order.Market, order.IsSell}
	levels, _ := b.sides.Get(own)
	level := b.levels.Put(&levels, own.getRank(order.UnitPrice))
	b.sides.Set(own, levels)
	if order.previous = level.last; level.last == 0 {
		level.first = handle
	} else {
		b.resting.GetRow(level.last).Value.next = handle
	}
	level.last = handle
	b.addToDepth(target)
	b.restingByID.Set(order.id, handle)
	order.timer = b.deadlines.Add(flat.Timer{Deadline: hlc.Timestamp(order.deadline), ID: order.id})
}

// takeUnits moves the escrow of quantity units of target into a message for recipient, and returns it.
// It removes an order that has none left.
func (b *Books) takeUnits(target *restingRow, quantity int64, recipient topology.PlayerID) command.Amount {
	order := b.resting.Edit(target)
	own, escrow := side{order.Market, order.IsSell}, order.GetEscrow(quantity)
	b.Holdings.Move(order.getPosition(), holdings.InMessage(recipient), &escrow, nil)
	if order.remaining > quantity {
		b.depth.changeLevel(order, -quantity, 0)
		order.remaining -= quantity
		return escrow
	}
	b.removeFromDepth(order)
	order.remaining = 0
	levels, _ := b.sides.Get(own)
	level := b.levels.Get(levels, own.getRank(order.UnitPrice))
	if b.unlinkOrder(level, order); level.first == 0 {
		if b.levels.Delete(&levels, own.getRank(order.UnitPrice)); levels.Len() == 0 {
			b.sides.Delete(own)
		} else {
			b.sides.Set(own, levels)
		}
	}
	b.restingByID.Delete(order.id)
	if order.isDue {
		b.dueDeadlines.Remove(order.timer)
	} else {
		b.deadlines.Remove(order.timer)
	}
	b.resting.Remove(target)
	return escrow
}

func (b *Books) unlinkOrder(level *level, order *restingOrder) {
	forward, backward := &level.first, &level.last
	if order.previous != 0 {
		forward = &b.resting.GetRow(order.previous).Value.next
	}
	if order.next != 0 {
		backward = &b.resting.GetRow(order.next).Value.previous
	}
	*forward, *backward = order.next, order.previous
}

func (b *Books) findResting(id uint64) *restingRow {
	if handle, exists := b.restingByID.Get(id); exists {
		return b.resting.GetRow(handle)
	}
	return nil
}

// closeResting returns the escrow of target. The order expires if it is due, and is otherwise cancelled.
func (b *Books) closeResting(target *restingRow) {
	order, state := target.Value, StateCancelled
	if b.OpenClock.IsDue(order.deadline) {
		state = StateExpired
	}
	refund := [...]command.Amount{b.takeUnits(target, order.remaining, order.player)}
	b.Messages.SendCredit(outbox.LaneMarket, &message.Credit{
		LedgerKind: ledger.KindRefunded, Recipient: order.player, TradeID: order.id, Amounts: refund[:], Kind: message.CreditOrder, Details: []byte{byte(state)},
	})
}

// decideCancel does not wait in the queue, because its work is constant. The refund precedes the answer in its channel.
func (b *Books) decideCancel(request *message.Request) command.Result {
	target := b.findResting(request.Target)
	if target == nil {
		return command.NewResult(command.CodeOrderClosed)
	}
	order := target.Value
	if b.OpenClock.IsDue(order.deadline) {
		b.RunWithReference(nil, func() { b.closeResting(target) })
		return command.NewResult(command.CodeOrderClosed)
	}
	b.closeResting(target)
	b.Messages.SendDecision(request, command.NewOrderResult(order.id, order.Quantity-order.remaining, 0, false))
	return command.Passed
}

// FinishLoad follows the loading of all records, the freezes included.
func (b *Books) FinishLoad() {
	for source := range b.resting.All {
		b.depth.setOmissions(&source.Value, b.Holdings.CheckRelease(source.Value.player).Code != 0, false)
	}
	b.omitDueOrders(b.resting.Len())
	b.scheduleExpiry()
}

// EndEntry follows the timers and parts of each entry.
func (b *Books) EndEntry() {
	b.omitDueOrders(maxOmissionsPerEntry)
	b.scheduleExpiry()
}

// selectEarliestDeadlines returns the heap with the earliest timer. Replicas that have loaded at different times divide the timers differently.
func (b *Books) selectEarliestDeadlines() *flat.TimerHeap {
	due, dueHandle := b.dueDeadlines.Peek()
	if other, handle := b.deadlines.Peek(); dueHandle != 0 && (handle == 0 || due.IsBefore(other)) {
		return &b.dueDeadlines
	}
	return &b.deadlines
}

func (b *Books) scheduleExpiry() {
	b.ScheduleEarliest(&b.expiry, apply.TimerOrderExpiry, b.selectEarliestDeadlines())
}

// expireEarliest handles apply.TimerOrderExpiry.
func (b *Books) expireEarliest(uint64) {
	if earliest, handle := b.selectEarliestDeadlines().Peek(); handle != 0 && b.OpenClock.IsDue(opentime.Time(earliest.Deadline)) {
		b.closeResting(b.findResting(earliest.ID))
	}
	b.scheduleExpiry()
}

// visitLevels visits the buy or the sell orders of a book, the best price first, until visit returns false.
func (b *Books) visitLevels(market prices.Market, isSell bool, visit func(unitPrice int64, level *level) bool) {
	visited := side{market, isSell}
	levels, _ := b.sides.Get(visited)
	for rank, level := range b.levels.All(levels) {
		if !visit(visited.getRank(rank), level) {
			return
		}
	}
}
