package server

import (
	"context"
	"hash/maphash"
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
	dropRefreshInterval   = 50 * time.Millisecond
	marketRefreshInterval = 20 * time.Millisecond
	// maxUnsharedReadCount is the number of a listing's or an order book's reads in one interval
	// that go to its owner at once. Sharing them would only delay them.
	maxUnsharedReadCount = 2
	// maxSharedCallCount bounds the calls of one sharedReader that have no answer yet.
	maxSharedCallCount = 1 << 17
)

var tooManySharedCallsResponse = protocol.BuildReadError(command.CodeOverloaded,
	"the node has reached its limit of %d queries that wait for a shared read", maxSharedCallCount)

// registerSharedReads makes the load on the owner of a drop, a hot listing or a hot order book independent of its number of viewers.
func (s *Server) registerSharedReads() {
	s.registerDropReads()
	s.registerHotReads((*sunreachv1.ReadRequest_GetListing)(nil))
	s.registerHotReads((*sunreachv1.ReadRequest_GetOrderBook)(nil))
}

// registerHotReads shares the reads of query's type that repeat within marketRefreshInterval.
func (s *Server) registerHotReads(query any) {
	counter, seed := new(readCounter), maphash.MakeSeed()
	reader := s.newSharedReader(marketRefreshInterval, func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		id, _ := routing.GetReadKey(request).FindShard(s.config.Backend.GetWorld().Regions) // ValidateRead has found it.
		return s.readShard(ctx, id, request)
	})
	s.RegisterReadHandler(query, ReadHandler{
		Accepts: func(request *sunreachv1.ReadRequest) bool {
			return counter.countRead(getSharedKey(request).computeHash(seed), uint64(time.Since(s.startedAt)/marketRefreshInterval))
		},
		Start: reader.startRead,
	})
}

// sharedKey has every parameter of a query that a sharedReader answers.
type sharedKey struct {
	objectID        uint64
	asset, currency string
	levelCount      uint32
}

func getSharedKey(request *sunreachv1.ReadRequest) sharedKey {
	key := routing.GetReadKey(request)
	return sharedKey{objectID: key.ObjectID, asset: key.Book.GetAsset(), currency: key.Book.GetCurrency(), levelCount: key.Book.GetLevelCount()}
}

func (k sharedKey) computeHash(seed maphash.Seed) uint64 {
	if k.objectID != 0 {
		return k.objectID
	}
	return maphash.Comparable(seed, k)
}

func (s *Server) newSharedReader(interval time.Duration, read func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)) *sharedReader {
	return &sharedReader{interval: interval, next: map[sharedKey]*refresh{}, read: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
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
	next      map[sharedKey]*refresh
	callCount int
}

type refresh struct {
	request *sunreachv1.ReadRequest
	answers []func(*sunreachv1.ReadResponse)
}

// startRead is a ReadHandler.Start for a query that has no parameter outside its sharedKey.
func (r *sharedReader) startRead(request *sunreachv1.ReadRequest, _ func() bool, answer func(*sunreachv1.ReadResponse)) {
	r.mutex.Lock()
	if r.callCount >= maxSharedCallCount {
		r.mutex.Unlock()
		answer(tooManySharedCallsResponse)
		return
	}
	defer r.mutex.Unlock()
	joined := r.next[getSharedKey(request)]
	if joined == nil {
		joined = &refresh{request: proto.CloneOf(request)} // Its call reuses request once it is answered.
		key := getSharedKey(joined.request)
		r.next[key] = joined
		go r.runRefresh(key)
	}
	joined.answers = append(joined.answers, answer)
	r.callCount++
}

func (r *sharedReader) runRefresh(key sharedKey) {
	r.mutex.Lock()
	started := r.next[key]
	if len(started.answers) == 0 {
		delete(r.next, key)
		r.mutex.Unlock()
		return
	}
	r.next[key] = &refresh{request: started.request}
	r.mutex.Unlock()
	time.AfterFunc(r.interval, func() { r.runRefresh(key) })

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
