package shard

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// If all disks of a cell go back in time, only other cells can tell. So each new
// leader asks them for their receipts, and logs one that is ahead of its state.
// Apply decides: by then the shard has every entry that the receipt can follow from.

const (
	receiptRequestInterval = 300 * time.Millisecond
	// initialReceiptTimeout is how long a shard on an initial directory waits for a
	// cell that does not answer. It still halts if a later answer says so.
	initialReceiptTimeout = 2 * time.Second
	// maxSuspectReceiptCount bounds an entry's receipts. One is enough to halt the shard.
	maxSuspectReceiptCount = 64
)

// receiptCheck is a leader's progress in comparing its shard with the others.
type receiptCheck struct {
	answeredCells map[string]bool
	isComplete    bool
	requestCount  int
	nextRequestAt time.Duration
	// waitsUntil is set for a shard that has never run, unless this is a second
	// use of its initial directory. It serves nothing before it knows which.
	waitsUntil time.Duration
	// suspects are ahead of the leader's state, and go into its next entry.
	suspects []outbox.Receipt
}

func (l *leader) startReceiptCheck() {
	l.receipts.answeredCells = map[string]bool{}
	if l.replica.IsInitial() && l.engine.world.GetClusterVersion() >= format.Version2 {
		l.receipts.waitsUntil = l.engine.now + initialReceiptTimeout
	}
	l.requestReceipts()
}

// isAwaitingReceipts reports whether the leader must not propose its first entry yet.
func (l *leader) isAwaitingReceipts() bool {
	return l.engine.now < l.receipts.waitsUntil && !l.receipts.isComplete
}

// visitUnansweredCells visits one peer, in rotation, of each cell that has yet to
// answer. Of a large region, only the gateway's cell is asked.
func (l *leader) visitUnansweredCells(visit func(*peer)) {
	for _, to := range l.engine.directPeers {
		nodes := to.cell.Nodes
		if to.cell != l.engine.cell && !l.receipts.answeredCells[to.cell.Name] && nodes[(int(l.engine.self)+l.receipts.requestCount)%len(nodes)].ID == to.id {
			visit(to)
		}
	}
	for _, gateway := range l.engine.gateways {
		if gateway != nil && !l.receipts.answeredCells[gateway.cell.Name] {
			visit(gateway)
		}
	}
}

// requestReceipts runs on every tick.
func (l *leader) requestReceipts() {
	engine, check := l.engine, &l.receipts
	if check.isComplete || engine.now < check.nextRequestAt || engine.world.GetClusterVersion() < format.Version2 {
		return
	}
	check.nextRequestAt = engine.now + receiptRequestInterval
	check.requestCount++
	// The own cell's shards differ only after an override.
	receipts, _ := engine.listReceipts(l.replica.shard)
	l.checkReceipts(receipts)
	l.visitUnansweredCells(func(to *peer) {
		if !engine.unreachable.Contains(to.cell.Region) {
			to.live = binary.AppendUvarint(engine.beginRecord(to, recordReceiptRequest), uint64(l.replica.shard))
		}
	})
}

// listReceipts returns the local replicas' receipts for shard, and whether all replicas of the cell are loaded.
func (e *Engine) listReceipts(shard topology.ShardID) (receipts []outbox.Receipt, isComplete bool) {
	for _, replica := range e.replicas {
		state := e.GetState(replica.shard)
		for lane := range outbox.LaneCount {
			receipt := outbox.NewReceipt(state.Outbox(), state.Inbox(), shard, lane)
			if !lane.IsStaging() && receipt.Applied.Sequence+receipt.Acknowledged > 0 {
				receipts = append(receipts, receipt)
			}
		}
	}
	return receipts, e.cell != nil && len(e.replicas) >= len(e.cell.Shards)
}

func (e *Engine) receiveReceiptRequest(from *peer, decoder *wire.Decoder) {
	shard := e.readShard(decoder)
	receipts, isComplete := e.listReceipts(shard)
	if decoder.Err() != nil || !isComplete {
		return
	}
	from.live = binary.AppendUvarint(binary.AppendUvarint(e.beginRecord(from, recordReceipts), uint64(shard)), uint64(len(receipts)))
	for _, receipt := range receipts {
		from.live = receipt.Append(from.live)
	}
}

func (e *Engine) receiveReceipts(from *peer, decoder *wire.Decoder) {
	shard := e.readShard(decoder)
	var receipts []outbox.Receipt
	for range decoder.ReadCount() {
		receipts = append(receipts, outbox.ReadReceipt(decoder))
		e.checkShard(receipts[len(receipts)-1].Peer, decoder)
	}
	if decoder.Err() != nil {
		return
	}
	if leader := e.getLocalLeader(shard); leader != nil {
		leader.receipts.answeredCells[from.cell.Name] = true
		leader.checkReceipts(receipts)
	}
}

func (l *leader) checkReceipts(receipts []outbox.Receipt) {
	for _, receipt := range receipts {
		if receipt.IsAheadOf(l.replica.Outbox(), l.replica.Inbox()) {
			l.suspectReceipt(receipt)
		}
	}
	l.receipts.isComplete = true
	l.visitUnansweredCells(func(*peer) { l.receipts.isComplete = false })
}

func (l *leader) suspectReceipt(receipt outbox.Receipt) {
	if len(l.receipts.suspects) < maxSuspectReceiptCount && l.engine.world.GetClusterVersion() >= format.Version2 {
		l.receipts.suspects = append(l.receipts.suspects, receipt)
	}
}

func (l *leader) logSuspectReceipts(builder *economy.EntryBuilder) {
	for _, receipt := range l.receipts.suspects {
		builder.AddReceipt(receipt)
	}
	l.receipts.suspects = nil
}
