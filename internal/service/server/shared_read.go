package server

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// These are the least times between the starts of two refreshes of one object.
	dropRefreshInterval   = 50 * time.Millisecond
	worldRefreshInterval  = 50 * time.Millisecond
	marketRefreshInterval = 20 * time.Millisecond
	// maxUnsharedReadCount is the number of a listing's or an order book's reads in one interval
	// that go to its owner at once. Sharing them would only delay them.
	maxUnsharedReadCount = 2
)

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

func (s *Server) newSharedReader(interval time.Duration, read readFunc) *sharedReader {
	return &sharedReader{interval: interval, cost: refreshCost, goroutines: &s.goroutines, shedCount: &s.shedCount, topics: map[sharedKey]*sharedTopic{}, read: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		response, _ := s.readWithCurrentLayout(s.serving, read, request) // Only a drain causes an error, and a nil response reports that.
		return response
	}}
}

// newWorldReader shares read, which asks many shards, between identical queries. It returns their ReadHandler.Read,
// whose calls the server charges, instead of their refreshes.
func (s *Server) newWorldReader(read readFunc) readFunc {
	shared := s.newSharedReader(worldRefreshInterval, read)
	shared.keysByRequest = true
	return func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		response, err := shared.waitForRead(ctx, request)
		return proto.CloneOf(response), err // An RPC may modify its response.
	}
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
