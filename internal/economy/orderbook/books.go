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
}

// restingRow is keyed by a sequence number of the shard, so loading the rows in key order restores their time priority.
type restingRow = records.Row[restingOrder]

// Level is the orders of one side of a book at one price.
type Level struct {
	Quantity   int64
	OrderCount uint32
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
	levels      flat.Pool[int64, Level]
	deadlines   flat.TimerHeap
	expiry      apply.SharedTimer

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
	level.last, level.Quantity, level.OrderCount = handle, level.Quantity+order.remaining, level.OrderCount+1
	b.restingByID.Set(order.id, handle)
	order.timer = b.deadlines.Add(flat.Timer{Deadline: hlc.Timestamp(order.deadline), ID: order.id})
}

// takeUnits moves the escrow of quantity units of target into a message for recipient, and returns it.
// It removes an order that has none left.
func (b *Books) takeUnits(target *restingRow, quantity int64, recipient topology.PlayerID) command.Amount {
	order := b.resting.Edit(target)
	own, escrow := side{order.Market, order.IsSell}, order.GetEscrow(quantity)
	b.Holdings.Move(order.getPosition(), holdings.InMessage(recipient), &escrow, nil)
	levels, _ := b.sides.Get(own)
	level := b.levels.Get(levels, own.getRank(order.UnitPrice))
	if level.Quantity, order.remaining = level.Quantity-quantity, order.remaining-quantity; order.remaining > 0 {
		return escrow
	}
	if b.unlinkOrder(level, order); level.OrderCount == 0 {
		if b.levels.Delete(&levels, own.getRank(order.UnitPrice)); levels.Len() == 0 {
			b.sides.Delete(own)
		} else {
			b.sides.Set(own, levels)
		}
	}
	b.restingByID.Delete(order.id)
	b.deadlines.Remove(order.timer)
	b.resting.Remove(target)
	return escrow
}

func (b *Books) unlinkOrder(level *Level, order *restingOrder) {
	forward, backward := &level.first, &level.last
	if order.previous != 0 {
		forward = &b.resting.GetRow(order.previous).Value.next
	}
	if order.next != 0 {
		backward = &b.resting.GetRow(order.next).Value.previous
	}
	*forward, *backward, level.OrderCount = order.next, order.previous, level.OrderCount-1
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

// ScheduleExpiry follows each entry, and the loading of the records.
func (b *Books) ScheduleExpiry() { b.ScheduleEarliest(&b.expiry, apply.TimerOrderExpiry, &b.deadlines) }

// expireEarliest handles apply.TimerOrderExpiry.
func (b *Books) expireEarliest(uint64) {
	if earliest, handle := b.deadlines.Peek(); handle != 0 && b.OpenClock.IsDue(opentime.Time(earliest.Deadline)) {
		b.closeResting(b.findResting(earliest.ID))
	}
	b.ScheduleExpiry()
}

// VisitLevels visits the buy or the sell orders of a book, the best price first, until visit returns false.
func (b *Books) VisitLevels(market prices.Market, isSell bool, visit func(unitPrice int64, level *Level) bool) {
	visited := side{market, isSell}
	levels, _ := b.sides.Get(visited)
	for rank, level := range b.levels.All(levels) {
		if !visit(visited.getRank(rank), level) {
			return
		}
	}
}

// CountLevels returns the number of levels that VisitLevels has.
func (b *Books) CountLevels(market prices.Market, isSell bool) int {
	levels, _ := b.sides.Get(side{market, isSell})
	return levels.Len()
}
