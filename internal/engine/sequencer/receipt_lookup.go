package sequencer

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/economy"
)

// receiptLookupRetryDelay follows a lookup that has failed.
const receiptLookupRetryDelay = time.Second

// receiptLookup is the one read of the store for the requests that wait for evicted receipts.
type receiptLookup struct {
	isRunning bool
	// evidence is nil unless it waits for the next entry.
	evidence []byte
	// The next lookup starts once the entry at proposedIndex is applied, and not before retryAt.
	proposedIndex uint64
	retryAt       time.Duration
}

// startReceiptLookup needs an idle worker.
func (s *Sequencer) startReceiptLookup() {
	lookup := &s.receiptLookup
	if lookup.isRunning || lookup.evidence != nil || s.summary.ProposalIndex < lookup.proposedIndex || s.node.Now < lookup.retryAt {
		return
	}
	readEvidence := s.replica.Worker.GetState().PrepareReceiptLookup()
	if readEvidence == nil {
		return
	}
	var evidence []byte
	var err error
	reader := s.replica.Worker.GetReader()
	lookup.isRunning = true
	s.node.Executor.Run(executor.QueueLookup, func() { evidence, err = readEvidence(reader) }, func() {
		// The store is replaced only after the term has ended, and a closed Sequencer proposes nothing.
		if lookup.isRunning, lookup.evidence = false, evidence; err != nil && !s.isClosed {
			lookup.retryAt = s.node.Now + receiptLookupRetryDelay
			s.node.Logger.Error("receipt lookup failed", "shard", s.shard, "error", err)
		}
	})
}

// addToEntry moves any evidence to builder.
func (l *receiptLookup) addToEntry(builder *economy.EntryBuilder) (hasEvidence bool) {
	if hasEvidence = l.evidence != nil; hasEvidence {
		builder.AddReceiptEvidence(l.evidence)
		l.evidence = nil
	}
	return hasEvidence
}
