package history

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	minPollInterval = 50 * time.Millisecond
	// pollIntervalPerShard limits a node to 1,000 polls a second in each region.
	pollIntervalPerShard = time.Millisecond
	// readTimeout bounds the wait for a shard that has not been refused as unreachable yet.
	readTimeout = 2 * time.Second
)

// shardReader reads shards' ledgers from their leaders. All streams that have
// caught up with a shard share one poll of it, so the load on a leader depends
// on the number of nodes, not on the number of streams.
type shardReader struct {
	backend Backend
	mutex   sync.Mutex
	// polls has the polls that have not started.
	polls       map[topology.ShardID]*poll
	dispatchers map[topology.ShardID]*dispatcher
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

// visitEntries visits the entries from position on, which is zero for the oldest retained one.
// An entry is valid only during the call, and its texts alias the chunk.
func (c *chunk) visitEntries(id topology.ShardID, position uint64, visit func(*ledger.Entry)) error {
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
	for _, page := range c.GetPages() {
		err := ledger.VisitPage(page, func(entry *ledger.Entry) {
			if entry.Sequence >= position {
				visit(entry)
			}
		})
		if err != nil {
			return fmt.Errorf("decode the ledger of shard %s: %w", id, err)
		}
	}
	return nil
}

// buildEntry returns nil if the node's catalog is older than the shard's, which has shardAssetCount assets, and lacks the entry's.
func (r *shardReader) buildEntry(entry *ledger.Entry, id topology.ShardID, shardAssetCount uint32) *sunreachv1.LedgerEntry {
	assets := r.backend.GetCatalog()
	if len(assets.ListAssets()) < int(shardAssetCount) && entry.Asset != 0 && assets.GetAsset(catalog.AssetID(entry.Asset)) == nil {
		return nil
	}
	return protocol.BuildLedgerEntry(entry, id, r.backend.GetWorld().Regions, assets)
}

type pageReader func(ctx context.Context, id topology.ShardID, firstSequence uint64) *chunk

// followPages passes a shard's chunks from sequence on to visit, failed reads
// included, until that returns false. read makes the first read.
func (r *shardReader) followPages(ctx context.Context, id topology.ShardID, sequence uint64, read pageReader, visit func(*chunk) bool) {
	for next := read(ctx, id, sequence); visit(next); next = read(ctx, id, sequence) {
		if sequence, read = max(sequence, next.GetEndSequence()), r.pollPages; sequence < next.GetNextSequence() {
			read = r.readPages
		}
	}
}

// readPages reads a shard's pages from firstSequence on.
func (r *shardReader) readPages(ctx context.Context, id topology.ShardID, firstSequence uint64) *chunk {
	return r.readShards(ctx, map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest{id: {FirstSequence: firstSequence}})[id]
}

// pollPages is like readPages, but waits for the shard's next poll. The chunk
// may start, and even end, before firstSequence.
func (r *shardReader) pollPages(ctx context.Context, id topology.ShardID, firstSequence uint64) *chunk {
	r.mutex.Lock()
	next := r.polls[id]
	if next == nil {
		next = &poll{firstSequence: firstSequence, done: make(chan struct{})}
		r.polls[id] = next
		// Aligned polls of different shards share a cycle of the event loop.
		shardCount := r.backend.GetWorld().Regions[id.Region()].ShardCount
		interval := max(minPollInterval, time.Duration(shardCount)*pollIntervalPerShard)
		time.AfterFunc(interval-time.Duration(time.Now().UnixNano())%interval, func() { r.runPoll(id, next) })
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
	started.result = r.readPages(context.Background(), id, started.firstSequence)
	close(started.done)
}
