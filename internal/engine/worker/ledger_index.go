package worker

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/economy/chainindex"
)

const (
	// indexStepInterval limits an index that catches up to about a fifth of a core.
	indexStepInterval = 10 * time.Millisecond
	// A former leader keeps its index and its cache of archived records for indexRetention, because it usually leads again soon.
	indexRetention = 10 * time.Minute
	// leaderPageCount keeps in memory the ledger pages that are not indexed yet, and those of event streams that are a few seconds behind.
	leaderPageCount = 2048
)

// ledgerIndexer runs the steps of a replica's chainindex.Index off the event loop, one at a time.
type ledgerIndexer struct {
	index *chainindex.Index
	// isUsed says that this node has led the shard since the index was cleared.
	isUsed, isRunning, isClosed bool
	// ledAt is the last time at which this node led the shard.
	nextStepAt, ledAt time.Duration
}

// maintainLedgerIndex starts the next step if one is due. The Worker must be idle.
func (w *Worker) maintainLedgerIndex() {
	indexer, node := &w.indexer, w.config.Node
	if w.reads == nil {
		if indexer.isUsed && node.Now-indexer.ledAt > indexRetention {
			w.state.GetView().Records.DiscardArchiveCache()
			w.clearLedgerIndex()
		}
		return
	}
	if indexer.isUsed, indexer.ledAt = true, node.Now; indexer.isRunning || node.Now < indexer.nextStepAt || !indexer.index.NeedsStep() {
		return
	}
	indexer.isRunning, indexer.nextStepAt = true, node.Now+indexStepInterval
	view, reader := w.state.Ledger().GetView(), w.GetReader()
	var err error
	node.Executor.Run(executor.QueueScan, func() { err = indexer.index.RunStep(&view, reader) }, func() {
		if indexer.isRunning = false; err != nil {
			node.Logger.Debug("could not index the ledger", "shard", w.shard, "error", err)
		}
		if indexer.isClosed {
			w.clearLedgerIndex()
		}
	})
}

// clearLedgerIndex does nothing during a step, whose end may follow that of the clearing.
func (w *Worker) clearLedgerIndex() {
	if indexer := &w.indexer; indexer.isUsed && !indexer.isRunning {
		indexer.isUsed = false
		w.config.Node.Executor.Run(executor.QueueScan, indexer.index.Clear, func() {})
	}
}
