package worker

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// diskReadLimits sheds a read before the node that forwarded it times out.
var diskReadLimits = admission.Limits{MaxDelay: rpc.ForwardingTimeout / 2, MaxKeyLength: 1 << 13, MaxLength: 1 << 16}

var (
	// Point reads share their threads with the key lookups of writes, which therefore wait for at most this many.
	pointReadConcurrency = admission.Concurrency{MaxCount: 64, MaxKeyCount: 16}
	// A scan reads up to hundreds of pages, so one key cannot occupy all threads.
	scanConcurrency = admission.Concurrency{MaxCount: 16, MaxKeyCount: 2}
)

// diskReadQueue holds a leader's reads of one class that need the store.
type diskReadQueue struct {
	*admission.Scheduler[*servedRead]
	reads         *readQueue
	executorQueue executor.Queue
}

func newDiskReadQueue(reads *readQueue, executorQueue executor.Queue, concurrency admission.Concurrency) *diskReadQueue {
	q := &diskReadQueue{reads: reads, executorQueue: executorQueue}
	q.Scheduler = admission.NewScheduler(diskReadLimits, concurrency, q.startRead, func(read *servedRead) {
		reads.worker.config.Router.FailCall(read.call, command.CodeOverloaded)
	})
	return q
}

// isScan reports whether a query follows a chain of ledger entries or encodes the catalog, instead of reading one range.
func isScan(query *sunreachv1.ReadRequest) bool {
	return query.GetListLedgerEntries() != nil || query.GetReadShardLedger().GetSerial() != 0 || query.GetReadCatalog() != nil ||
		query.GetListOperatorActions() != nil || query.GetReadShardLedger().GetFilter() != nil
}

func (q *readQueue) enqueueDiskRead(read servedRead) {
	queue := q.pointReads
	if isScan(read.call.Query) {
		queue = q.scans
	}
	read.call.EnterStage(rpc.StageDiskRead, q.worker.config.Node.Now)
	queue.Enqueue(&read, getFairnessKey(read.call.Query), q.worker.config.Node.Now)
}

func (q *diskReadQueue) startRead(read *servedRead, key uint64) {
	w := q.reads.worker
	node, reader := w.config.Node, &meteredReader{Reader: w.GetReader()}
	var err error
	node.Executor.Run(q.executorQueue, func() {
		if failure := q.reads.runIsolated(func() { read.response, err = read.readDisk(reader) }); failure != nil {
			err = failure
		}
	}, func() {
		switch {
		case w.reads != q.reads: // The term has ended, and the store may have been replaced under the read.
			w.config.Router.RouteCall(read.call)
		case err != nil:
			node.Logger.Error("disk read failed", "shard", w.shard, "error", err)
			w.config.Router.FailCall(read.call, command.CodeUnavailable)
		default:
			read.call.Charge.RaiseUsed(reader.getCost())
			q.reads.completeRead(*read)
		}
		q.Finish(key, node.Now)
	})
}
