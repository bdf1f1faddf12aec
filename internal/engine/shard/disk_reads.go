package shard

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
)

// diskReadLimits sheds a read before the node that forwarded it times out.
var diskReadLimits = admission.Limits{MaxDelay: forwardingTimeout / 2, MaxKeyLength: 1 << 13, MaxLength: 1 << 16}

var (
	// Point reads share their workers with the key lookups of writes, which therefore wait for at most this many.
	pointReadConcurrency = admission.Concurrency{MaxCount: 64, MaxKeyCount: 16}
	// A scan reads up to hundreds of pages, so one key cannot occupy all workers.
	scanConcurrency = admission.Concurrency{MaxCount: 16, MaxKeyCount: 2}
)

// diskReadQueue holds a leader's reads of one class that need the store.
type diskReadQueue struct {
	*admission.Scheduler[*servedRead]
	leader  *leader
	workers executor.Queue
}

func newDiskReadQueue(owner *leader, workers executor.Queue, concurrency admission.Concurrency) *diskReadQueue {
	q := &diskReadQueue{leader: owner, workers: workers}
	q.Scheduler = admission.NewScheduler(diskReadLimits, concurrency, q.startRead, func(read *servedRead) {
		owner.engine.failCall(read.call, command.CodeOverloaded)
	})
	return q
}

// isScan reports whether a query follows a chain of ledger entries or encodes the catalog, instead of reading one range.
func isScan(query *sunreachv1.ReadRequest) bool {
	return query.GetListLedgerEntries() != nil || query.GetReadShardLedger().GetSerial() != 0 || query.GetReadCatalog() != nil ||
		query.GetListOperatorActions() != nil
}

func (q *readQueue) enqueueDiskRead(read servedRead, now time.Duration) {
	queue := q.pointReads
	if isScan(read.call.Query) {
		queue = q.scans
	}
	queue.Enqueue(&read, getFairnessKey(read.call.Query), now)
}

func (q *diskReadQueue) startRead(read *servedRead, key uint64) {
	l := q.leader
	reader := l.engine.host.GetReader(l.replica.shard)
	var err error
	l.engine.executor.Run(q.workers, func() { read.response, err = read.readDisk(reader) }, func() {
		switch {
		case l.replica.leader != l:
			l.engine.routeCall(read.call)
		case err != nil:
			l.engine.logger.Error("disk read failed", "shard", l.replica.shard, "error", err)
			l.engine.failCall(read.call, command.CodeUnavailable)
		default:
			l.completeRead(*read)
		}
		q.Finish(key, l.engine.now)
	})
}
