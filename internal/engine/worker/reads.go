package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const (
	// maxReadCostPerTurn bounds how long one shard's reads delay its next entry.
	// A read costs one unit, and one more for each rpc.ResponseBytesPerCostUnit of its
	// response and each skippedRowsPerCostUnit that it has examined and left out.
	maxReadCostPerTurn     = 1024
	skippedRowsPerCostUnit = 16
	// maxPostponedReadCount keeps repetitions from displacing other reads. Further ones are refused.
	maxPostponedReadCount = 1 << 13
	// postponementInterval is how often a postponed read is repeated.
	postponementInterval = 20 * time.Millisecond
)

// AdmissionLimits bounds a shard's queue of reads, and that of its writes.
var AdmissionLimits = admission.Limits{MaxDelay: 100 * time.Millisecond, MaxKeyLength: 1 << 14, MaxLength: 1 << 17}

type servedRead struct {
	call     *rpc.Call
	response *sunreachv1.ReadResponse
	readDisk queries.DiskQuery
	// lookup is set if only another shard can confirm that the read's target does not exist.
	lookup *queries.TargetLookup
}

// readQueue holds the reads of one term that the state is recent enough to answer.
type readQueue struct {
	worker *Worker
	// now is the monotonic time at which the turn began.
	now time.Duration
	// confirmed is fair between keys, as the queue of writes is.
	confirmed *admission.Queue[*rpc.Call]
	// executeReads takes arrived, and leaves the others to finishReads.
	arrived, shed, failed []*rpc.Call
	served                []servedRead
	// postponed has the reads that wait for an entry. They were last repeated at resumedAt.
	postponed []*rpc.Call
	resumedAt time.Duration

	pointReads, scans *diskReadQueue
	catalog           catalogImage
}

func newReadQueue(owner *Worker) *readQueue {
	q := &readQueue{worker: owner}
	q.confirmed = admission.NewQueue(AdmissionLimits, func(call *rpc.Call) { q.shed = append(q.shed, call) })
	q.pointReads = newDiskReadQueue(q, executor.QueueLookup, pointReadConcurrency)
	q.scans = newDiskReadQueue(q, executor.QueueScan, scanConcurrency)
	return q
}

func (q *readQueue) drain(visit func(*rpc.Call)) {
	for _, queue := range [...]*diskReadQueue{q.pointReads, q.scans} {
		queue.Drain(func(read *servedRead) { visit(read.call) })
	}
	q.confirmed.Drain(visit)
	for _, read := range q.served {
		visit(read.call)
	}
	for _, call := range slices.Concat(q.postponed, q.arrived, q.shed, q.failed) {
		visit(call)
	}
}

// AddRead takes a read, or a duplicate write whose key is pending. The state must
// have every entry that was committed before the call arrived.
func (w *Worker) AddRead(call *rpc.Call) {
	if call.Command == nil {
		call.EnterStage(rpc.StageQueue, w.config.Node.Now)
		w.reads.arrived = append(w.reads.arrived, call)
		return
	}
	result, isRecorded := w.state.FindResult(call.Command, call.KeyLookupResult)
	if call.Result = result; !isRecorded {
		call.Result.Code = command.CodeNeedsLookup // The key has left memory.
	}
	w.resolveCall(call)
}

// getDrainAllowance returns how much longer than others a read may be queued after a wait for its confirmation. A stall's reads are confirmed all at once.
func getDrainAllowance(wait time.Duration) time.Duration {
	return min(max(wait-AdmissionLimits.MaxDelay, 0), health.MaxNeededPeerSilence) / 2
}

// getFairnessKey returns the hash of what a query is about.
func getFairnessKey(query *sunreachv1.ReadRequest) uint64 {
	if request := query.GetReadShardLedger(); request != nil {
		return cmp.Or(request.GetSerial(), request.GetFirstSequence())
	}
	key := routing.GetReadKey(query)
	return key.ObjectID ^ xxhash.Sum64String(cmp.Or(key.Player, key.Book.GetAsset(), key.ReceiptID))
}

func (q *readQueue) countWaitingReads() int { return len(q.arrived) + q.confirmed.Len() }

// prepareTurn copies what executeReads needs of the node, and returns the number of reads that wait.
func (q *readQueue) prepareTurn() (readCount int) {
	node, reader := q.worker.config.Node, q.worker.reader
	if q.now = node.Now; q.now-q.resumedAt >= postponementInterval {
		q.arrived, q.resumedAt = append(q.arrived, q.postponed...), q.now
		q.postponed = rpc.Truncate(q.postponed)
	}
	if readCount = q.countWaitingReads(); readCount == 0 {
		return 0
	}
	reader.CellTime, reader.MaxTimeLag, reader.RecentStep = node.Time.Now(), 0, node.Time.GetRecentStep()
	if !node.Time.IsAccurate() {
		// Within an accurate interval of a date, a read waits for its entry instead of being refused.
		reader.MaxTimeLag = q.worker.GetMaxTimeLag(reader.CellTime)
	}
	reader.TimestampLead = node.Time.GetObservedTimestamp().Sub(reader.CellTime)
	return readCount
}

// executeReads is a turn.
func (q *readQueue) executeReads() {
	rpc.PrefetchReads(q.arrived[:min(len(q.arrived), maxReadCostPerTurn)])
	_ = q.runIsolated(func() { // No result depends on a prefetch.
		q.worker.reader.PrefetchQueries(min(len(q.arrived), maxReadCostPerTurn), func(index int) *sunreachv1.ReadRequest { return q.arrived[index].Query })
	})
	for _, call := range q.arrived {
		q.confirmed.Enqueue(call, getFairnessKey(call.Query), 1, q.now+getDrainAllowance(q.now-call.SubmittedAt))
	}
	q.arrived = rpc.Truncate(q.arrived)
	q.confirmed.Serve(maxReadCostPerTurn, q.now, func(call *rpc.Call) (cost int) {
		if q.runIsolated(func() { cost = q.executeRead(call) }) != nil {
			q.failed, cost = append(q.failed, call), maxReadCostPerTurn/16
		}
		return cost
	})
}

// runIsolated runs a part of a read, which changes no state. It returns a panic as an error if Config.IsolatesPanics.
func (q *readQueue) runIsolated(work func()) error {
	return panics.CatchIf(q.worker.config.IsolatesPanics, work)
}

func (q *readQueue) executeRead(call *rpc.Call) (cost int) {
	reader := q.worker.reader
	if request := call.Query.GetReadCatalog(); request != nil {
		q.served = append(q.served, servedRead{call: call, readDisk: q.queryCatalog(q.worker.state.GetCatalog(), request)})
		return 1
	}
	skippedBefore := reader.GetSkippedRowCount()
	reader.IsEntryImminent = false
	var response *sunreachv1.ReadResponse
	var readDisk queries.DiskQuery
	if call.EncodedResponse != nil {
		call.EncodedResponse, response, readDisk = reader.AppendResponse(call.EncodedResponse[:0], call.Query)
	} else {
		response, readDisk = reader.Query(call.Query)
	}
	cost = 1 + (len(call.EncodedResponse)+response.SizeVT())/rpc.ResponseBytesPerCostUnit + (reader.GetSkippedRowCount()-skippedBefore)/skippedRowsPerCostUnit
	// A postponed read pays for each of its attempts.
	if call.Charge.Used += uint32(cost); reader.IsEntryImminent && len(q.postponed) < maxPostponedReadCount {
		q.postponed = append(q.postponed, call)
	} else {
		q.served = append(q.served, servedRead{call, response, readDisk, reader.PrepareReadLookup(call.Query)})
	}
	return cost
}

func (q *readQueue) finishReads() {
	for _, read := range q.served {
		if read.readDisk == nil {
			q.completeRead(read)
		} else {
			q.enqueueDiskRead(read)
		}
	}
	for _, call := range q.shed {
		q.worker.config.Router.FailCall(call, command.CodeOverloaded)
	}
	for _, call := range q.failed {
		q.worker.config.Router.FailCall(call, command.CodeInternal)
	}
	q.served, q.shed, q.failed = rpc.Truncate(q.served), rpc.Truncate(q.shed), rpc.Truncate(q.failed)
}

func (q *readQueue) completeRead(read servedRead) {
	call, config := read.call, &q.worker.config
	call.Result, call.Response, call.Leader = command.Result{Code: command.CodeOK}, read.response, config.Node.ID
	if read.lookup != nil && read.lookup.IsNeeded(read.response) {
		q.worker.startTargetLookup(call, read.lookup)
	} else {
		config.Router.CompleteCall(call)
	}
}
