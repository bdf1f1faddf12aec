package shard

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
)

const (
	maxQueuedReadCount = 1 << 16
	// maxReadCostPerCycle bounds how long one shard's reads delay the next commit
	// round. A read costs one unit, and one more per rowsPerCostUnit that it may return.
	maxReadCostPerCycle = 1024
	rowsPerCostUnit     = 50
	// parallelReadCount is the number of reads from which waking other threads pays off.
	parallelReadCount = 96
	// readRetryTimeout covers ReadIndex requests that Raft drops silently.
	readRetryTimeout = 250 * time.Millisecond
)

type ticketedRead struct {
	call   *Call
	ticket uint64
}

type admittedRead struct {
	call     *Call
	response *sunreachv1.ReadResponse
	readDisk economy.DiskQuery
}

// readQueue holds reads until a quorum has confirmed, after they arrived, that
// this node still leads. Confirming a ticket confirms all earlier ones.
type readQueue struct {
	unrequested []*Call
	requested   deque.Deque[ticketedRead]
	requestedAt time.Duration
	// confirmed is fair between keys, as the queue of writes is.
	confirmed *admission.Queue[*Call]
	// admitted is empty between cycles.
	admitted []admittedRead
}

func (q *readQueue) drain(visit func(*Call)) {
	q.confirmed.Drain(visit)
	for q.requested.Len() > 0 {
		visit(q.requested.PopFront().call)
	}
	for _, call := range q.unrequested {
		visit(call)
	}
	q.unrequested = nil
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
	reads.unrequested = truncate(reads.unrequested)
}

// admitReads selects the reads that serveReads answers in this cycle.
func (l *leader) admitReads(confirmedTicket uint64) {
	reads := &l.reads
	for reads.requested.Len() > 0 && reads.requested.At(0).ticket <= confirmedTicket {
		call := reads.requested.PopFront().call
		if call.Command != nil {
			l.readRecordedResult(call)
			continue
		}
		key := routing.GetReadKey(call.Query)
		reads.confirmed.Enqueue(call, key.ObjectID^xxhash.Sum64String(key.Player), estimateReadCost(call.Query), l.engine.now)
	}
	l.engine.drainCalls(l.replica)
	reads.confirmed.Dequeue(maxReadCostPerCycle, l.engine.now, func(call *Call) {
		reads.admitted = append(reads.admitted, admittedRead{call: call})
	})
}

// readRecordedResult resolves a duplicate write, once leadership is confirmed.
func (l *leader) readRecordedResult(call *Call) {
	result, isRecorded := l.replica.FindResult(call.Command, call.evidence)
	if !isRecorded {
		result.Code = command.CodeNeedsLookup // The key has left memory.
	}
	call.Result = result
	l.replica.resolveCall(call)
}

func estimateReadCost(request *sunreachv1.ReadRequest) int {
	var rowCount uint32
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		if len(query.GetPlayer.GetAssets()) == 0 {
			rowCount = cmp.Or(query.GetPlayer.GetPageSize(), economy.DefaultInventoryPageSize)
		}
	case *sunreachv1.ReadRequest_ListPlayerListings:
		rowCount = query.ListPlayerListings.GetPageSize()
	case *sunreachv1.ReadRequest_ListPlayerBids:
		rowCount = query.ListPlayerBids.GetPageSize()
	}
	return 1 + int(rowCount/rowsPerCostUnit)
}

// serveReads answers the confirmed reads of the shards that this node leads.
func (e *Engine) serveReads() {
	leaders, readCount := e.readingLeaders, 0
	for _, replica := range e.replicas {
		if leader := replica.leader; leader != nil && len(leader.reads.admitted) > 0 {
			leaders, readCount = append(leaders, leader), readCount+len(leader.reads.admitted)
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
	e.readingLeaders = truncate(leaders)
}

// executeReads touches nothing of the Engine, so shards may run it concurrently.
func (l *leader) executeReads() {
	l.replica.PrefetchQueries(len(l.reads.admitted), func(index int) *sunreachv1.ReadRequest { return l.reads.admitted[index].call.Query })
	for index := range l.reads.admitted {
		read := &l.reads.admitted[index]
		read.response, read.readDisk = l.replica.Query(read.call.Query)
	}
}

func (l *leader) finishReads() {
	for _, read := range l.reads.admitted {
		switch lookup := l.replica.PrepareDropLookup(read.call.Query.GetGetListing().GetListingId()); {
		case lookup != nil && !read.call.isTargetAbsent:
			l.engine.startDropLookup(read.call, lookup)
		case read.readDisk == nil:
			l.completeRead(read.call, read.response)
		default:
			l.startDiskRead(read.call, read.readDisk)
		}
	}
	l.reads.admitted = truncate(l.reads.admitted)
}

func (l *leader) completeRead(call *Call, response *sunreachv1.ReadResponse) {
	call.Result, call.Response, call.Leader = command.Result{Code: command.CodeOK}, response, l.engine.self
	l.engine.completeCall(call)
}

func (l *leader) startDiskRead(call *Call, readDisk economy.DiskQuery) {
	if l.lookupCount >= maxLookupCount {
		l.engine.failCall(call, command.CodeOverloaded)
		return
	}
	l.lookupCount++
	reader := l.engine.host.GetReader(l.replica.shard)
	var response *sunreachv1.ReadResponse
	var err error
	l.engine.executor.Run(executor.QueueLookup, func() { response, err = readDisk(reader) }, func() {
		l.lookupCount--
		switch {
		case l.replica.leader != l:
			l.engine.routeCall(call)
		case err != nil:
			l.engine.logger.Error("disk read failed", "shard", l.replica.shard, "error", err)
			l.engine.failCall(call, command.CodeUnavailable)
		default:
			l.completeRead(call, response)
		}
	})
}
