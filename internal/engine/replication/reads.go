package replication

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// readQueue follows the tickets of Host.RequestRead through Raft's ReadIndex.
type readQueue struct {
	// requestedTicket is the latest of the current cycle, or zero.
	requestedTicket, confirmedTicket uint64
	unapplied                        []checkedRead
}

// checkedRead is a ticket whose leadership check has passed, and which waits
// for the machine to reach index.
type checkedRead struct{ ticket, index uint64 }

// issueRead starts one leadership check for all of the cycle's reads. Raft
// repeats it with each heartbeat until a quorum has answered.
func (g *group) issueRead() {
	if g.reads.requestedTicket == 0 {
		return
	}
	// A follower would forward the request, so the role must be current.
	if g.processReady(); g.leadership != nil {
		g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, g.reads.requestedTicket))
		g.hasInput = true
	}
	g.reads.requestedTicket = 0
}

func (q *readQueue) addCheckedReads(states []raft.ReadState, appliedIndex uint64) {
	for _, state := range states {
		q.unapplied = append(q.unapplied, checkedRead{binary.LittleEndian.Uint64(state.RequestCtx), state.Index})
	}
	q.confirmReads(appliedIndex)
}

func (q *readQueue) confirmReads(appliedIndex uint64) {
	for len(q.unapplied) > 0 && q.unapplied[0].index <= appliedIndex {
		q.confirmedTicket, q.unapplied = max(q.confirmedTicket, q.unapplied[0].ticket), q.unapplied[1:]
	}
}
