package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// These are the least times between the starts of two refreshes of one object.
	dropRefreshInterval    = 50 * time.Millisecond
	listingRefreshInterval = 20 * time.Millisecond
	// maxUnsharedReadCount is the number of a listing's reads in one interval
	// that go to its owner at once. Sharing them would only delay them.
	maxUnsharedReadCount = 2
	// maxSharedCallCount bounds the calls of one sharedReader that have no answer yet.
	maxSharedCallCount = 1 << 17
)

var tooManySharedCallsResponse = protocol.BuildReadError(command.CodeOverloaded,
	"the node has reached its limit of %d queries that wait for a shared read", maxSharedCallCount)

// registerSharedReads makes the load on the owner of a drop or a hot listing independent of its number of viewers.
func (s *Server) registerSharedReads() {
	s.registerDropReads()
	counter := new(readCounter)
	listings := s.newSharedReader(listingRefreshInterval, func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		return s.readShard(ctx, s.config.Backend.GetWorld().GetShardMap().GetObjectShard(request.GetGetListing().GetListingId()), request)
	})
	s.RegisterReadHandler((*sunreachv1.ReadRequest_GetListing)(nil), ReadHandler{
		Accepts: func(request *sunreachv1.ReadRequest) bool {
			return counter.countRead(request.GetGetListing().GetListingId(), uint64(time.Since(s.startedAt)/listingRefreshInterval))
		},
		Start: listings.startRead,
	})
}

func (s *Server) newSharedReader(interval time.Duration, read func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)) *sharedReader {
	return &sharedReader{interval: interval, next: map[uint64]*refresh{}, read: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		// A refresh is load, although the calls that wait for it are not.
		s.shedder.runningCount.Add(1)
		defer s.shedder.runningCount.Add(-1)
		response, _ := read(s.serving, request) // Only a drain causes an error, and a nil response reports that.
		return response
	}}
}

// sharedReader answers all queries of one kind for one object with one refresh
// that starts after they have arrived. Each answer is therefore one that an
// unshared read could have returned, which joining a running refresh would not
// ensure. Refreshes overlap, so a call waits at most interval for its own to start.
type sharedReader struct {
	interval time.Duration
	read     func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse

	mutex sync.Mutex
	// next has each object's refresh that has not started, until an interval passes without a call.
	next      map[uint64]*refresh
	callCount int
}

type refresh struct {
	request *sunreachv1.ReadRequest
	answers []func(*sunreachv1.ReadResponse)
}

// startRead is a ReadHandler.Start for a query that has no parameter but an object's ID, if that.
func (r *sharedReader) startRead(request *sunreachv1.ReadRequest, _ func() bool, answer func(*sunreachv1.ReadResponse)) {
	id := routing.GetReadKey(request).ObjectID
	r.mutex.Lock()
	if r.callCount >= maxSharedCallCount {
		r.mutex.Unlock()
		answer(tooManySharedCallsResponse)
		return
	}
	defer r.mutex.Unlock()
	joined := r.next[id]
	if joined == nil {
		joined = &refresh{request: proto.CloneOf(request)} // Its call reuses request once it is answered.
		r.next[id] = joined
		go r.runRefresh(id)
	}
	joined.answers = append(joined.answers, answer)
	r.callCount++
}

func (r *sharedReader) runRefresh(id uint64) {
	r.mutex.Lock()
	started := r.next[id]
	if len(started.answers) == 0 {
		delete(r.next, id)
		r.mutex.Unlock()
		return
	}
	r.next[id] = &refresh{request: started.request}
	r.mutex.Unlock()
	time.AfterFunc(r.interval, func() { r.runRefresh(id) })

	response := r.read(started.request)
	for _, answer := range started.answers {
		answer(response)
	}
	r.mutex.Lock()
	r.callCount -= len(started.answers)
	r.mutex.Unlock()
}

const (
	readCounterIndexBits = 12
	readCountMask        = 0xff
)

// readCounter counts each object's reads in the current interval, without a lock.
// A collision or a race loses a count, which only leaves a read unshared.
type readCounter struct {
	// An element is a hash of the object and the interval, with the count in readCountMask.
	elements [1 << readCounterIndexBits]atomic.Uint64
}

// countRead reports whether the object has already had maxUnsharedReadCount reads in the interval.
func (c *readCounter) countRead(id, intervalIndex uint64) (isHot bool) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (id*multiplier ^ intervalIndex) * multiplier
	element, tag := &c.elements[hash>>(64-readCounterIndexBits)], hash<<8
	value := element.Load()
	if value&^readCountMask != tag {
		value = tag
	}
	if value&readCountMask >= maxUnsharedReadCount {
		return true
	}
	element.Store(value + 1)
	return false
}

func (s *Server) readShard(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	builder, call := callBuilder{server: s}, &rpc.Call{Shard: id, Query: request}
	if err := s.executeCall(ctx, call); err != nil {
		return nil, err
	}
	builder.loadConfiguration()
	return builder.getReadResponse(call), nil
}
