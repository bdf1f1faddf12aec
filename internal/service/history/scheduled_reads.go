package history

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// These give the cost of a stream's own read, in the scheduler's units. They include the encoding of its entries.
const (
	memoryReadCost, diskReadCost = 2, 4
	entriesPerCostUnit           = 4
	chunkBytesPerCostUnit        = 512
	// chunkReadCost is the estimate for pages of a shard's ledger.
	chunkReadCost = 256
)

// runScheduledRead calls read, which returns its cost, once the caller of ctx may start it. It does not if ctx ends first.
func runScheduledRead(ctx context.Context, estimate uint32, read func() (usedCost int)) {
	var release scheduler.Release
	for release == nil {
		if ctx.Err() != nil {
			return
		}
		release = scheduler.WaitForAdmission(ctx, scheduler.ClassBackfill, estimate)
	}
	var usedCost uint32
	defer func() {
		release(usedCost)
		limits.WaitForWork(ctx, usedCost)
	}()
	usedCost = uint32(read())
}

// executeScheduledQuery is executeQuery for a read that serves only the caller of ctx.
func (r *shardReader) executeScheduledQuery(ctx context.Context, id topology.ShardID, query *sunreachv1.ReadRequest) (response *sunreachv1.ReadResponse, failure *protocol.Error) {
	baseCost, page := uint32(memoryReadCost), query.GetListLedgerEntries()
	if page != nil {
		baseCost = diskReadCost
	}
	runScheduledRead(ctx, baseCost+page.GetPageSize()/entriesPerCostUnit, func() int {
		response, failure = r.executeQuery(ctx, id, query)
		return int(baseCost) + len(response.GetLedgerEntryPage().GetEntries())/entriesPerCostUnit
	})
	if response == nil && failure == nil {
		failure = protocol.NewErrorf(command.CodeUnavailable, "the stream has ended before its read of shard %s", id)
	}
	return response, failure
}

// readScheduledPages is readPages for a read that serves only the caller of ctx.
func (r *shardReader) readScheduledPages(ctx context.Context, id topology.ShardID, firstSequence uint64) (result *chunk) {
	runScheduledRead(ctx, chunkReadCost, func() int {
		result = r.readPages(ctx, id, firstSequence)
		return diskReadCost + result.SizeVT()/chunkBytesPerCostUnit
	})
	if result == nil {
		return &chunk{err: ctx.Err()}
	}
	return result
}
