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
	// nextKey is that of the book's next waiting order, or zero. It is not stored.
	nextKey uint64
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
	// byStartTag has each book's first row, and lastKeys its last one, by getMarketKey.
	byStartTag flat.TimerHeap
	lastKeys   flat.Map[uint64, uint64]
	references records.Blobs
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
	startTag := int64(first.Deadline)
	if lastKey, exists := q.lastKeys.Get(getMarketKey(order.Market)); exists {
		startTag = max(startTag, q.rows.Find(lastKey).Value.getFinishTag())
	}
	created := q.rows.Insert(key)
	created.Value = waitingOrder{bookOrder: *order, holdID: holdID, startTag: startTag, externalReference: q.references.Store(externalReference)}
	q.indexRow(created)
}

func (q *queue) indexRow(target *waitingRow) {
	if lastKey, exists := q.lastKeys.Get(getMarketKey(target.Value.Market)); exists {
		q.rows.Find(lastKey).Value.nextKey = target.Key
	} else {
		q.scheduleRow(target, 0)
	}
	q.lastKeys.Set(getMarketKey(target.Value.Market), target.Key)
}

// scheduleRow gives a book's first row its turn, at minStartTag or later.
func (q *queue) scheduleRow(target *waitingRow, minStartTag int64) {
	if target.Value.startTag < minStartTag {
		q.rows.Edit(target).startTag = minStartTag
	}
	q.byStartTag.Add(flat.Timer{Deadline: hlc.Timestamp(target.Value.startTag), ID: target.Key})
}

// takeFirst returns the row whose turn it is. The caller must pass it to scheduleRow or removeRow.
func (q *queue) takeFirst() *waitingRow {
	first, handle := q.byStartTag.Peek()
	q.byStartTag.Remove(handle)
	return q.rows.Find(first.ID)
}

// removeRow gives the book's next order its turn, at minStartTag or later.
func (q *queue) removeRow(target *waitingRow, minStartTag int64) {
	if target.Value.nextKey == 0 {
		q.lastKeys.Delete(getMarketKey(target.Value.Market))
	} else {
		q.scheduleRow(q.rows.Find(target.Value.nextKey), minStartTag)
	}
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
		first, previousBudget := b.queue.takeFirst(), b.workBudget
		order := &first.Value
		b.ExternalReference = b.queue.references.AppendContents(nil, order.externalReference)
		isDecided := b.executeOrder(&order.bookOrder, order.holdID)
		// The book's next turn follows the work that this one has taken.
		nextStartTag := order.startTag + int64(previousBudget-b.workBudget)/changeCost
		if b.Superseded.ChargesOrdersByQuantity {
			nextStartTag = 0
		}
		if !isDecided {
			b.queue.scheduleRow(first, nextStartTag)
			continue
		}
		escrow := order.GetEscrow(order.Quantity)
		b.Holdings.Move(order.getPosition(), holdings.InMessage(order.player), &escrow, nil)
		b.queue.removeRow(first, nextStartTag)
	}
	b.ExternalReference = nil
	b.scheduleExpiry()
}
