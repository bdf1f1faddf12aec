package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const (
	maxQueuedReadCount = 1 << 16
	// maxReadCostPerCycle bounds how long one shard's reads delay the next commit round.
	// A read costs one unit, and one more for each readCostUnitSizeBytes of its
	// response and each skippedRowsPerCostUnit that it has examined and left out.
	maxReadCostPerCycle    = 1024
	readCostUnitSizeBytes  = 1 << 10
	skippedRowsPerCostUnit = 16
	// parallelReadCount is the number of reads from which waking other threads pays off.
	parallelReadCount = 96
	// maxPostponedReadCount keeps repetitions from displacing other reads. Further ones are refused.
	maxPostponedReadCount = maxQueuedReadCount / 8
	// postponementInterval is how often a postponed read is repeated.
	postponementInterval = 20 * time.Millisecond
	// readRetryTimeout covers ReadIndex requests that Raft drops silently.
	readRetryTimeout = 250 * time.Millisecond
)

type ticketedRead struct {
	call   *Call
	ticket uint64
}

type servedRead struct {
	call     *Call
	response *sunreachv1.ReadResponse
	readDisk queries.DiskQuery
	// lookup is set if only a drop's creator can confirm that the listing does not exist.
	lookup *queries.DropLookup
}

// readQueue holds reads until a quorum has confirmed, after they arrived, that
// this node still leads. Confirming a ticket confirms all earlier ones.
type readQueue struct {
	unrequested []*Call
	requested   deque.Deque[ticketedRead]
	requestedAt time.Duration
	// confirmed is fair between keys, as the queue of writes is.
	confirmed *admission.Queue[*Call]
	// These are empty between cycles. executeReads takes arrived, and leaves the others to finishReads.
	arrived, shed []*Call
	served        []servedRead
	// postponed has the confirmed reads that wait for an entry. They were last repeated at resumedAt.
	postponed []*Call
	resumedAt time.Duration

	pointReads, scans *diskReadQueue
	catalog           catalogImage
}

func (l *leader) initializeReads() {
	reads := &l.reads
	reads.confirmed = admission.NewQueue(admissionLimits, func(call *Call) { reads.shed = append(reads.shed, call) })
	reads.pointReads = newDiskReadQueue(l, executor.QueueLookup, pointReadConcurrency)
	reads.scans = newDiskReadQueue(l, executor.QueueScan, scanConcurrency)
}

func (q *readQueue) drain(visit func(*Call)) {
	for _, queue := range [...]*diskReadQueue{q.pointReads, q.scans} {
		queue.Drain(func(read *servedRead) { visit(read.call) })
	}
	q.confirmed.Drain(visit)
	for q.requested.Len() > 0 {
		visit(q.requested.PopFront().call)
	}
	for _, call := range slices.Concat(q.postponed, q.unrequested) {
		visit(call)
	}
	q.postponed, q.unrequested = nil, nil
}

func (q *readQueue) resumePostponed(now time.Duration) {
	if now-q.resumedAt >= postponementInterval {
		q.arrived, q.resumedAt = append(q.arrived, q.postponed...), now
		q.postponed = rpc.Truncate(q.postponed)
	}
}

// enqueueRead queues a read, or a duplicate write whose key is pending in the local state.
func (l *leader) enqueueRead(call *Call) {
	switch {
	case len(l.reads.unrequested)+l.reads.requested.Len() < maxQueuedReadCount:
		l.reads.unrequested = append(l.reads.unrequested, call)
	case call.Command != nil:
		l.engine.failCall(call, command.CodeUnknown) // A recorded key is never refused.
	default:
		l.engine.failCall(call, command.CodeOverloaded)
	}
}

// requestReads starts one ReadIndex round for all reads that have arrived.
func (l *leader) requestReads() {
	reads := &l.reads
	needsRetry := reads.requested.Len() > 0 && l.engine.now-reads.requestedAt >= readRetryTimeout
	if !l.isServing || len(reads.unrequested) == 0 && !needsRetry {
		return
	}
	ticket := l.engine.host.RequestRead(l.replica.shard)
	reads.requestedAt = l.engine.now
	for _, call := range reads.unrequested {
		reads.requested.PushBack(ticketedRead{call, ticket})
	}
	reads.unrequested = rpc.Truncate(reads.unrequested)
}

// admitReads passes the confirmed reads on to serveReads.
func (l *leader) admitReads(confirmedTicket uint64) {
	reads := &l.reads
	for reads.requested.Len() > 0 && reads.requested.At(0).ticket <= confirmedTicket {
		call := reads.requested.PopFront().call
		if call.Command != nil {
			l.readRecordedResult(call)
		} else {
			reads.arrived = append(reads.arrived, call)
		}
	}
	l.engine.drainCalls(l.replica)
}

// readRecordedResult resolves a duplicate write, once leadership is confirmed.
func (l *leader) readRecordedResult(call *Call) {
	result, isRecorded := l.replica.FindResult(call.Command, call.KeyLookupResult)
	if !isRecorded {
		result.Code = command.CodeNeedsLookup // The key has left memory.
	}
	call.Result = result
	l.replica.resolveCall(call)
}

// getFairnessKey returns the hash of what a query is about.
func getFairnessKey(query *sunreachv1.ReadRequest) uint64 {
	if request := query.GetReadShardLedger(); request != nil {
		return cmp.Or(request.GetSerial(), request.GetFirstSequence())
	}
	key := routing.GetReadKey(query)
	return key.ObjectID ^ xxhash.Sum64String(key.Player)
}

// serveReads answers the confirmed reads of the shards that this node leads.
func (e *Engine) serveReads() {
	leaders, readCount := e.readingLeaders, 0
	for _, replica := range e.replicas {
		if leader := replica.leader; leader != nil {
			leader.reads.resumePostponed(e.now)
			if count := len(leader.reads.arrived) + leader.reads.confirmed.Len(); count > 0 {
				leaders, readCount = append(leaders, leader), readCount+count
			}
		}
	}
	if len(leaders) > 1 && readCount >= parallelReadCount {
		e.executor.RunParallel(len(leaders), func(index int) { leaders[index].executeReads() })
	} else {
		for _, leader := range leaders {
			leader.executeReads()
		}
	}
	for _, leader := range leaders {
		leader.finishReads()
	}
	e.readingLeaders = rpc.Truncate(leaders)
}

// executeReads changes nothing of the Engine, so shards may run it concurrently.
func (l *leader) executeReads() {
	reads := &l.reads
	l.replica.reader.CellTime, l.replica.reader.MaxTimeLag = l.engine.time.Now(), 0
	if !l.engine.time.IsAccurate() {
		// Within an accurate interval of a date, a read waits for its entry instead of being refused.
		l.replica.reader.MaxTimeLag = l.getMaxTimeLag(l.engine.time.Now())
	}
	l.replica.reader.TimestampLead = l.engine.time.GetObservedTimestamp().Sub(l.replica.reader.CellTime)
	l.replica.reader.RecentStep = l.engine.time.GetRecentStep()
	l.replica.reader.PrefetchQueries(min(len(reads.arrived), maxReadCostPerCycle), func(index int) *sunreachv1.ReadRequest { return reads.arrived[index].Query })
	for _, call := range reads.arrived {
		reads.confirmed.Enqueue(call, getFairnessKey(call.Query), 1, l.engine.now)
	}
	reads.arrived = rpc.Truncate(reads.arrived)
	reads.confirmed.Serve(maxReadCostPerCycle, l.engine.now, l.executeRead)
}

func (l *leader) executeRead(call *Call) (cost int) {
	if request := call.Query.GetReadCatalog(); request != nil {
		l.reads.served = append(l.reads.served, servedRead{call: call, readDisk: l.reads.queryCatalog(l.replica.GetCatalog(), request)})
		return 1
	}
	skippedBefore := l.replica.reader.GetSkippedRowCount()
	l.replica.reader.IsEntryImminent = false
	response, readDisk := l.replica.reader.Query(call.Query)
	if l.replica.reader.IsEntryImminent && len(l.reads.postponed) < maxPostponedReadCount {
		l.reads.postponed = append(l.reads.postponed, call)
		return 1
	}
	l.reads.served = append(l.reads.served, servedRead{call: call, response: response, readDisk: readDisk})
	return 1 + response.SizeVT()/readCostUnitSizeBytes + (l.replica.reader.GetSkippedRowCount()-skippedBefore)/skippedRowsPerCostUnit
}

func (l *leader) finishReads() {
	reads := &l.reads
	for _, read := range reads.served {
		read.lookup = l.replica.reader.PrepareDropLookup(read.call.Query.GetGetListing().GetListingId())
		if read.readDisk == nil {
			l.completeRead(read)
		} else {
			reads.enqueueDiskRead(read, l.engine.now)
		}
	}
	for _, call := range reads.shed {
		l.engine.failCall(call, command.CodeOverloaded)
	}
	reads.served, reads.shed = rpc.Truncate(reads.served), rpc.Truncate(reads.shed)
}

func (l *leader) completeRead(read servedRead) {
	call := read.call
	call.Result, call.Response, call.Leader = command.Result{Code: command.CodeOK}, read.response, l.engine.self
	if read.lookup != nil && read.response.GetListing() == nil {
		l.engine.startDropLookup(call, read.lookup)
		return
	}
	l.engine.completeCall(call)
}
