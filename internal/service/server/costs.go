package server

import (
	"cmp"
	"context"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A request costs one unit of the scheduler, and one more for each of these.
const (
	costUnitDuration     = 10 * time.Microsecond
	commandBytesPerUnit  = 256
	itemsPerUnit         = 2
	memoryRowsPerUnit    = 32
	diskRowsPerUnit      = 4
	diskBytesPerUnit     = 512
	searchCost, scanCost = 4, 4
	// A search of minScanSearchCost is a scan, of which few run at once.
	minScanSearchCost = 64
	// summaryCost is for a leaderboard or a price history, which builds about 100 rows on a goroutine of its own.
	// The small pool of scans keeps thousands of those from delaying the event loop.
	summaryCost = 8
	// dropRowCost is for each row of list_drops, which joins a shared read.
	dropRowCost = 4
	// refreshCost is for a shared read, which has goroutines and timers, and may be relayed.
	refreshCost = 8
	// retryCheckCost is for the status query of an invalid write, which has a goroutine.
	retryCheckCost = 2
	// The bound keeps a catalog update from filling the operators' pool.
	operatorActionCost, maxOperatorActionCost = 8, 1024
	// closureCost is for an erasure or a move, until the flow's first ones have shown the size of its players.
	closureCost = 256
	// fanOutCost is for each shard that a query asks.
	fanOutCost = 2
)

// exportBytesPerUnit has the streams whose messages are bulk work. A ledger's entries are decoded, and a shard's records only copied.
var exportBytesPerUnit = map[string]int{
	sunreachv1.HistoryService_ExportLedger_FullMethodName: diskBytesPerUnit,
	sunreachv1.AdminService_ExportShard_FullMethodName:    4096,
}

// estimateWrite returns the charge of a write. The shard raises its Used if the write has done much more than its parameters show.
func (b *callBuilder) estimateWrite(translated *command.Command, sizeBytes int, isBulk bool) rpc.Charge {
	class := scheduler.ClassWrite
	cost := 1 + sizeBytes/commandBytesPerUnit + (b.translator.GetUniqueMintCount()+len(translated.Debits)+len(translated.Credits)-1)/itemsPerUnit
	if !translated.Key.IsTimed() {
		cost++ // The key is looked up in the store, and stays there.
	}
	switch operation := translated.Operation; {
	case operation.IsOperator() || operation == command.OperationAbandonKey && translated.Player.Account == 0:
		class, cost = scheduler.ClassOperator, min(cost+operatorActionCost, maxOperatorActionCost)
	case operation == command.OperationBuyDrop || operation == command.OperationEnterDraw:
		class = scheduler.ClassDrop
	}
	charge := rpc.Charge{Class: uint8(class), Estimate: uint32(cost), Used: uint32(cost), IsBulk: b.isBulk || isBulk}
	if translated.Operation == command.OperationErasePlayer || translated.Operation == command.OperationMovePlayer {
		charge.Estimate += closureCost
	}
	return charge
}

// estimateRead returns the charge of a valid read. The scheduler corrects it by what its flow's recent reads have used.
func (b *callBuilder) estimateRead(request *sunreachv1.ReadRequest, handler *ReadHandler) rpc.Charge {
	class, cost := scheduler.ClassRead, uint32(1)
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		cost += query.GetPlayer.GetPageSize() / memoryRowsPerUnit
	case *sunreachv1.ReadRequest_SearchListings:
		// Each word of a name is looked up, and many words are short and frequent ones.
		search, separatorCount := query.SearchListings, 0
		if name := search.GetName(); name != "" {
			separatorCount = max(0, catalog.CountNameWords(name[:min(len(name), protocol.MaxSearchTextSizeBytes)])-1)
		}
		cost = searchCost + search.GetPageSize()/memoryRowsPerUnit + uint32(len(search.GetAssets())+searchCost*len(search.GetFilters())+separatorCount*separatorCount)
		if class = scheduler.ClassSearch; cost >= minScanSearchCost {
			class = scheduler.ClassScan
		}
	case *sunreachv1.ReadRequest_GetLeaderboard, *sunreachv1.ReadRequest_GetPriceHistory:
		class, cost = scheduler.ClassScan, summaryCost
	case *sunreachv1.ReadRequest_ListLedgerEntries:
		class, cost = scheduler.ClassScan, scanCost+cmp.Or(query.ListLedgerEntries.GetPageSize(), protocol.DefaultLedgerPageSize)/diskRowsPerUnit
	case *sunreachv1.ReadRequest_ReadShardLedger, *sunreachv1.ReadRequest_ReadCatalog:
		class, cost = scheduler.ClassScan, scanCost+protocol.MaxPageSize/diskRowsPerUnit
	case *sunreachv1.ReadRequest_ListDrops:
		cost += dropRowCost * cmp.Or(query.ListDrops.GetPageSize(), protocol.DefaultDropPageSize)
	case *sunreachv1.ReadRequest_GetItemHistory, *sunreachv1.ReadRequest_GetSwitches, *sunreachv1.ReadRequest_ListOperatorActions,
		*sunreachv1.ReadRequest_ListDropWinners:
		for _, region := range b.translator.Layout {
			cost += fanOutCost * uint32(region.ShardCount)
		}
	}
	if handler != nil && handler.Start != nil {
		class = scheduler.ClassExempt
	}
	return rpc.Charge{Class: uint8(class), Estimate: cost, IsBulk: b.isBulk || request.GetBulk(), HasHandler: handler != nil}
}

// markHot moves a call whose key is hot to the class of such calls.
func markHot(call *rpc.Call) {
	if charge := &call.Charge; scheduler.Class(charge.Class) == scheduler.ClassWrite || scheduler.Class(charge.Class) == scheduler.ClassRead {
		charge.Class = uint8(scheduler.ClassHot)
	}
}

// chargeTime records that call has computed for elapsed. The lower bound keeps the cheap
// searches of a batch, which end first, from lowering the charges of its costly ones.
func chargeTime(call *rpc.Call, elapsed time.Duration) {
	call.Charge.Used = max(1+uint32(min(elapsed, time.Minute)/costUnitDuration), call.Charge.Estimate/2)
}

// chargeBatchTime divides elapsed equally between calls. Refused ones have none, and must not lower their flow's correction.
func chargeBatchTime(calls []*rpc.Call, elapsed time.Duration) {
	if elapsed == 0 {
		return
	}
	for _, call := range calls {
		chargeTime(call, elapsed/time.Duration(len(calls)))
	}
}

// chargeScan adds the cost of the response of a completed call that has read the disk. Its worker reports only the rows that it has visited.
func chargeScan(call *rpc.Call) {
	switch charge := &call.Charge; {
	case scheduler.Class(charge.Class) != scheduler.ClassScan || charge.HasHandler:
	case call.HasResponse():
		charge.RaiseUsed(scanCost + uint32(call.GetResponseSize()/diskBytesPerUnit))
	default:
		charge.Used = 0
	}
}

// chargeAccount counts a completed call against the rate of the caller of ctx.
func (s *Server) chargeAccount(ctx context.Context, call *rpc.Call) {
	s.accounts.Find(ctx).ChargeWork(cmp.Or(call.Charge.Used, call.Charge.Estimate))
}
