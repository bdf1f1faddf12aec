package sequencer

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	maxQueuedReadCount = 1 << 16
	// readRetryTimeout covers ReadIndex requests that Raft drops silently.
	readRetryTimeout = 250 * time.Millisecond
)

type ticketedRead struct {
	call   *rpc.Call
	ticket uint64
}

// readQueue holds reads until a quorum has confirmed, after they arrived, that
// this node still leads. Confirming a ticket confirms all earlier ones.
type readQueue struct {
	unrequested []*rpc.Call
	requested   deque.Deque[ticketedRead]
	requestedAt time.Duration
}

func (q *readQueue) drain(visit func(*rpc.Call)) {
	for q.requested.Len() > 0 {
		visit(q.requested.PopFront().call)
	}
	for _, call := range q.unrequested {
		visit(call)
	}
	q.unrequested = nil
}

// enqueueRead queues a read, or a duplicate write whose key is pending in the local state.
func (s *Sequencer) enqueueRead(call *rpc.Call) {
	switch {
	case len(s.reads.unrequested)+s.reads.requested.Len() < maxQueuedReadCount:
		call.EnterStage(rpc.StageReadIndex, s.node.Now)
		s.reads.unrequested = append(s.reads.unrequested, call)
	case call.Command != nil:
		s.router.FailCall(call, command.CodeUnknown) // A recorded key is never refused.
	default:
		s.router.FailCall(call, command.CodeOverloaded)
	}
}

// RequestReads starts one ReadIndex round for all reads that have arrived.
func (s *Sequencer) RequestReads() {
	reads := &s.reads
	needsRetry := reads.requested.Len() > 0 && s.node.Now-reads.requestedAt >= readRetryTimeout
	if !s.isServing || len(reads.unrequested) == 0 && !needsRetry {
		return
	}
	ticket := s.shared.Log.RequestRead(s.shard)
	reads.requestedAt = s.node.Now
	for _, call := range reads.unrequested {
		reads.requested.PushBack(ticketedRead{call, ticket})
	}
	reads.unrequested = rpc.Truncate(reads.unrequested)
}
