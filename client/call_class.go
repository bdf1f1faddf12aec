package client

import (
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// callClass is a kind of call that a node queues apart from the others. Each has its own
// backlog and retry budget, so that an excess of one delays no call of another.
type callClass uint8

const (
	classWrite callClass = iota
	classRead
	classSearch
	classScan
	classCount
)

// classState limits the calls of one callClass.
type classState struct {
	backlog     backlog
	retryBudget retryBudget
	promotions  promotionSchedule
	// retryQueueLength counts the calls that wait to retry an overloaded refusal. With the default
	// limit, jobRetryQueueLength counts those of jobs instead, so that they push no other call into the backlog.
	retryQueueLength, jobRetryQueueLength atomic.Int64
}

func classifyRead(request *sunreachv1.ReadRequest) callClass {
	switch request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_SearchListings:
		return classSearch
	case *sunreachv1.ReadRequest_ListLedgerEntries, *sunreachv1.ReadRequest_GetItemHistory,
		*sunreachv1.ReadRequest_GetLeaderboard, *sunreachv1.ReadRequest_GetPriceHistory:
		return classScan
	default:
		return classRead
	}
}
