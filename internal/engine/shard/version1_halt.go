package shard

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/relay"
)

// The log of format.Version1 has no receipts and no halt. So a leader that gets an acknowledgement
// of messages that it has never sent halts by itself, until its process ends. A deposed leader gets
// such acknowledgements too, which is why a ReadIndex round comes first.

// localHalt is a receipt that the log cannot take.
type localHalt struct {
	receipt outbox.Receipt
	// readTicket is zero unless there is a receipt. term is that of the leader that has requested it.
	readTicket, term uint64
	isConfirmed      bool
}

func (l *leader) suspectReceiptLocally(receipt outbox.Receipt) {
	if halt := &l.replica.receipts.localHalt; !halt.isConfirmed && (halt.readTicket == 0 || halt.term != l.term) {
		*halt = localHalt{receipt: receipt, readTicket: l.engine.host.RequestRead(l.replica.shard), term: l.term}
	}
}

// checkSettlements fails for a segment that settles an unknown hold. Its entry would stop every replica's
// process. From format.Version3 receipts come first, and halt the shard that has lost entries.
func (l *leader) checkSettlements(segment *relay.Segment) (isPassed bool) {
	if l.engine.world.GetClusterVersion() >= format.Version3 {
		return true
	}
	// A released hold halts nothing, because the source may be the shard that has lost entries.
	hasUnallocated, hasReleased := l.replica.FindUnknownHolds(segment.Batch)
	if hasUnallocated {
		// This receipt is ahead of every state, so only a deposed leader does not halt.
		l.suspectReceiptLocally(outbox.Receipt{Peer: segment.Source, Acknowledged: math.MaxUint64})
	}
	return !hasUnallocated && !hasReleased
}

// checkLocalHalt runs on every tick. After the finalization it logs the receipt, which halts every replica.
func (l *leader) checkLocalHalt() {
	engine, replica := l.engine, l.replica
	switch halt := &replica.receipts.localHalt; {
	case halt.isConfirmed:
		if engine.world.GetClusterVersion() >= format.Version2 && !replica.IsHalted() {
			l.suspectReceipt(halt.receipt)
		}
	case halt.readTicket == 0 || halt.term != l.term:
	case engine.host.GetGroupStatus(replica.shard).ConfirmedReadTicket < halt.readTicket:
		engine.host.RequestRead(replica.shard) // Raft may have dropped the request.
	case halt.receipt.IsAheadOf(replica.Outbox(), replica.Inbox()):
		halt.isConfirmed = true
	default:
		*halt = localHalt{}
	}
}

// findHaltCause returns the shard whose receipt has halted the shard, or only this replica.
func (r *replica) findHaltCause() (peer topology.ShardID, isHalted bool) {
	if halt := &r.receipts.localHalt; halt.isConfirmed {
		return halt.receipt.Peer, true
	}
	return r.GetHaltCause()
}

func (r *replica) hasHaltCause() bool {
	_, isHalted := r.findHaltCause()
	return isHalted
}
