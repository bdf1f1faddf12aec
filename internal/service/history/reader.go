package history

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	minPollInterval = 50 * time.Millisecond
	// pollIntervalPerShard limits a node to 500 polls a second in each region.
	pollIntervalPerShard = 2 * time.Millisecond
	// readTimeout bounds the wait for a shard that has not been refused as unreachable yet.
	readTimeout = 2 * time.Second
)

// shardReader reads shards' ledgers from their leaders. A node's streams share
// their reads, so the load on a leader does not depend on the number of streams.
type shardReader struct {
	backend Backend
	mutex   sync.Mutex
	// polls has the polls that have not started.
	polls          map[topology.ShardID]*poll
	dispatchers    map[dispatcherKey]*dispatcher
	catchUpLimiter *rate.Limiter
	// largeOpenings limits the streams that parse many players to a quarter of the processors.
	largeOpenings *semaphore.Weighted
}

func newShardReader(backend Backend) *shardReader {
	return &shardReader{
		backend: backend, polls: map[topology.ShardID]*poll{}, dispatchers: map[dispatcherKey]*dispatcher{}, catchUpLimiter: newCatchUpLimiter(),
		largeOpenings: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
	}
}

// poll is one read on behalf of every stream that joined it before it started.
type poll struct {
	firstSequence uint64
	done          chan struct{}
	result        *chunk
}

// chunk is the immutable result of one read.
type chunk struct {
	// Exactly one of ShardLedger and err is nil.
	*sunreachv1.ShardLedger
	err error
}

// callQueue is a rpc.Receiver with capacity for all of its calls.
type callQueue chan *rpc.Call

func (q callQueue) Complete(calls []*rpc.Call) {
	for _, call := range calls {
		q <- call
	}
}

// readShards sends each shard its request, and returns a chunk for each.
func (r *shardReader) readShards(ctx context.Context, requests map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest) map[topology.ShardID]*chunk {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	completed, calls := make(callQueue, len(requests)), make([]*rpc.Call, 0, len(requests))
	for id, request := range requests {
		query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadShardLedger{ReadShardLedger: request}}
		calls = append(calls, &rpc.Call{Shard: id, Query: query, Receiver: completed})
	}
	r.backend.Submit(calls)
	chunks := make(map[topology.ShardID]*chunk, len(requests))
	for len(chunks) < len(requests) && ctx.Err() == nil {
		select {
		case call := <-completed:
			chunks[call.Shard] = r.newChunk(call)
		case <-ctx.Done():
		}
	}
	for id := range requests {
		if chunks[id] == nil {
			chunks[id] = &chunk{err: ctx.Err()}
		}
	}
	return chunks
}

func (r *shardReader) newChunk(call *rpc.Call) *chunk {
	result := call.Response.GetShardLedger()
	if result != nil {
		return &chunk{ShardLedger: result}
	}
	return &chunk{err: r.buildFailure(call)}
}

// executeQuery returns the answer of a shard's leader.
func (r *shardReader) executeQuery(ctx context.Context, id topology.ShardID, query *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, *protocol.Error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	call := &rpc.Call{Shard: id, Query: query}
	if synchronous.ExecuteCall(ctx, r.backend, call) != nil {
		return nil, protocol.NewErrorf(command.CodeUnavailable, "shard %s has not answered within %v", id, readTimeout)
	}
	if call.Response.GetResult() == nil {
		return nil, r.buildFailure(call)
	}
	return call.Response, nil
}

func (r *shardReader) buildFailure(call *rpc.Call) *protocol.Error {
	detail := call.Response.GetError()
	if detail == nil {
		detail = protocol.BuildResultError(&call.Result, r.backend.GetWorld().Regions, r.backend.GetCatalog())
	}
	return &protocol.Error{Code: protocol.FindCode(detail.GetCode()), Message: detail.GetMessage()}
}

func newPrunedCursorError(id topology.ShardID, position, firstRetained uint64) error {
	return protocol.NewErrorf(command.CodeCursorExpired, "cursor is at sequence %d of shard %s, which retains entries from %d on", position, id, firstRetained)
}

func newRestoredCursorError(id topology.ShardID, position uint64) error {
	return protocol.NewErrorf(command.CodeCursorExpired, "cursor is at sequence %d of shard %s, which is from before a restore", position, id)
}

// skipGaps returns the first sequence number from sequence on that no restore has skipped.
func (c *chunk) skipGaps(sequence uint64) uint64 {
	for bounds := c.GetGapBounds(); len(bounds) >= 2; bounds = bounds[2:] {
		if sequence >= bounds[0] && sequence < bounds[1] {
			sequence = bounds[1]
		}
	}
	return sequence
}

// isInsideGap reports whether position follows an entry that the shard has never had. The world's
// epoch does not show that if the node directories of one restore were deployed twice.
func (c *chunk) isInsideGap(position uint64) bool {
	return c.skipGaps(position) != position && !slices.Contains(c.GetGapBounds(), position)
}

// checkPosition returns an error unless a reader at position, which is zero for the oldest retained entry, can continue.
func (c *chunk) checkPosition(id topology.ShardID, position uint64) error {
	switch {
	case c.err != nil:
		return c.err
	case position != 0 && c.skipGaps(position) < c.GetFirstRetained():
		return newPrunedCursorError(id, position, c.GetFirstRetained())
	case c.isInsideGap(position):
		return newRestoredCursorError(id, position)
	case position > c.GetNextSequence():
		return protocol.NewErrorf(command.CodeInvalidArgument, "cursor is at sequence %d of shard %s, which has only %d entries",
			position, id, c.GetNextSequence()-1)
	}
	return nil
}

// visitEntries visits the entries from position on, if checkPosition accepts it.
// An entry is valid only during the call, and its texts alias the chunk.
func (c *chunk) visitEntries(id topology.ShardID, position uint64, visit func(*ledger.Entry)) error {
	visitFromPosition := func(entry *ledger.Entry) {
		if entry.Sequence >= position {
			visit(entry)
		}
	}
	return c.decodeData(id, position, func(data []byte, isSelection bool) error {
		if isSelection {
			return ledger.VisitSelection(data, visitFromPosition)
		}
		return ledger.VisitPage(data, visitFromPosition)
	})
}

// decodeData calls decode for the chunk's selection and each of its pages, if checkPosition accepts position.
func (c *chunk) decodeData(id topology.ShardID, position uint64, decode func(data []byte, isSelection bool) error) (err error) {
	if err = c.checkPosition(id, position); err != nil {
		return err
	}
	if len(c.GetSelection()) > 0 {
		err = decode(c.GetSelection(), true)
	}
	for pages := c.GetPages(); len(pages) > 0 && err == nil; pages = pages[1:] {
		err = decode(pages[0], false)
	}
	if err != nil {
		return fmt.Errorf("decode the ledger of shard %s: %w", id, err)
	}
	return nil
}

func (r *shardReader) readShard(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadShardLedgerRequest) *chunk {
	return r.readShards(ctx, map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest{id: request})[id]
}

// readPages reads a shard's pages from firstSequence on.
func (r *shardReader) readPages(ctx context.Context, id topology.ShardID, firstSequence uint64) *chunk {
	return r.readShard(ctx, id, &sunreachv1.ReadShardLedgerRequest{FirstSequence: firstSequence})
}

// getPollDelay returns the time until the shard's next poll. Aligned polls of different shards share a cycle of the event loop.
func (r *shardReader) getPollDelay(id topology.ShardID) time.Duration {
	interval := max(minPollInterval, time.Duration(r.backend.GetWorld().Regions[id.Region()].ShardCount)*pollIntervalPerShard)
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// pollPages is like readPages, but waits for the shard's next poll. The chunk
// may start, and even end, before firstSequence.
func (r *shardReader) pollPages(ctx context.Context, id topology.ShardID, firstSequence uint64) *chunk {
	r.mutex.Lock()
	next := r.polls[id]
	if next == nil {
		next = &poll{firstSequence: firstSequence, done: make(chan struct{})}
		r.polls[id] = next
		time.AfterFunc(r.getPollDelay(id), func() { r.runPoll(id, next) })
	}
	next.firstSequence = min(next.firstSequence, firstSequence)
	r.mutex.Unlock()
	select {
	case <-next.done:
		return next.result
	case <-ctx.Done():
		return &chunk{err: ctx.Err()}
	}
}

func (r *shardReader) runPoll(id topology.ShardID, started *poll) {
	r.mutex.Lock()
	delete(r.polls, id)
	r.mutex.Unlock()
	if err := panics.Catch(func() { started.result = r.readPages(context.Background(), id, started.firstSequence) }); err != nil {
		started.result = &chunk{err: err}
	}
	close(started.done)
}
