package orderbook

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// waitingOrder is an order that arrived after its entry's budget was spent. Its escrow is on the book's shard.
type waitingOrder struct {
	bookOrder
	holdID uint64
	// startTag is the order's position in the queue.
	startTag int64
	// externalReference is in queue.references.
	externalReference flat.Handle
}

// getFinishTag adds the most resting orders that the order can fill.
func (w *waitingOrder) getFinishTag() int64 { return w.startTag + min(w.Quantity, MaxMatchCount) }

// waitingRow is keyed in the order of arrival.
type waitingRow = records.Row[waitingOrder]

// queue serves each book's orders as they arrived, and the books by start-time fair queueing.
// So expensive orders delay only their own book.
type queue struct {
	rows records.Table[waitingOrder]
	// byStartTag and backlogs are indexes of rows. The latter is keyed by getMarketKey.
	byStartTag flat.TimerHeap
	backlogs   flat.Map[uint64, backlog]
	references records.Blobs
}

// backlog is the waiting orders of one book.
type backlog struct {
	orderCount int
	finishTag  int64
}

func (q *queue) appendWaiting(buffer []byte, source *waitingRow) []byte {
	buffer = records.AppendIntegers(source.Value.append(buffer), source.Value.holdID, uint64(source.Value.startTag))
	return q.references.AppendWithLength(buffer, source.Value.externalReference)
}

func (b *Books) loadWaiting(decoder *wire.Decoder, target *waitingRow) {
	order := &target.Value
	order.decode(decoder)
	order.holdID, order.startTag = decoder.ReadUvarint(), int64(decoder.ReadUvarint())
	order.externalReference = b.queue.references.Store(decoder.ReadBytes())
	b.Holdings.LoadEscrow(order.getHolding(order.Quantity))
	b.queue.indexRow(target)
}

func (q *queue) addOrder(key uint64, order *bookOrder, holdID uint64, externalReference []byte) {
	first, _ := q.byStartTag.Peek()
	earlier, _ := q.backlogs.Get(getMarketKey(order.Market))
	created := q.rows.Insert(key)
	created.Value = waitingOrder{*order, holdID, max(int64(first.Deadline), earlier.finishTag), q.references.Store(externalReference)}
	q.indexRow(created)
}

func (q *queue) indexRow(target *waitingRow) {
	order := &target.Value
	earlier, _ := q.backlogs.Get(getMarketKey(order.Market))
	q.backlogs.Set(getMarketKey(order.Market), backlog{earlier.orderCount + 1, order.getFinishTag()})
	q.byStartTag.Add(flat.Timer{Deadline: hlc.Timestamp(order.startTag), ID: target.Key})
}

func (q *queue) getFirst() *waitingRow {
	first, _ := q.byStartTag.Peek()
	return q.rows.Find(first.ID)
}

func (q *queue) removeFirst() {
	target := q.getFirst()
	key := getMarketKey(target.Value.Market)
	if current, _ := q.backlogs.Get(key); current.orderCount == 1 {
		q.backlogs.Delete(key)
	} else {
		q.backlogs.Set(key, backlog{current.orderCount - 1, current.finishTag})
	}
	_, handle := q.byStartTag.Peek()
	q.byStartTag.Remove(handle)
	externalReference := target.Value.externalReference
	q.rows.Remove(target)
	q.references.Free(externalReference)
}

// decideCreate never overtakes the queue, which is empty while the entry has budget left.
func (b *Books) decideCreate(request *message.Request) command.Result {
	incoming, decoder := bookOrder{id: request.Target, player: request.Player}, wire.NewDecoder(request.Arguments.Details)
	if incoming.Terms.decode(&decoder); b.workBudget <= 0 || !b.executeOrder(&incoming, request.HoldID) {
		b.Holdings.MoveAll(holdings.InMessage(incoming.player), incoming.getPosition(), request.Amounts, nil)
		b.queue.addOrder(b.allocateKey(), &incoming, request.HoldID, request.ExternalReference)
	}
	return command.Passed
}

// HasWaitingOrders reports whether the shard needs another entry at once.
func (b *Books) HasWaitingOrders() bool { return b.queue.rows.Len() > 0 }

// BeginEntry renews the budget, and spends it on the waiting orders. It follows the advance of the open time.
func (b *Books) BeginEntry() {
	for b.workBudget = entryWorkBudget; b.workBudget > 0 && b.HasWaitingOrders(); {
		order := &b.queue.getFirst().Value
		if b.ExternalReference = b.queue.references.AppendContents(nil, order.externalReference); b.executeOrder(&order.bookOrder, order.holdID) {
			escrow := order.GetEscrow(order.Quantity)
			b.Holdings.Move(order.getPosition(), holdings.InMessage(order.player), &escrow, nil)
			b.queue.removeFirst()
		}
	}
	b.ExternalReference = nil
	b.ScheduleExpiry()
}
