// Package dropquery answers the reads of drops that need more than one shard.
package dropquery

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// bucketTimeout bounds the read of a bucket, and then the wait for its report.
	bucketTimeout = 750 * time.Millisecond
	// reportPollInterval separates the reads that wait for a report.
	reportPollInterval = 20 * time.Millisecond
	// maxConfirmationDelay exceeds the time from the creator's change of a drop to any shard's confirmation, which a control awaits for 5 s.
	maxConfirmationDelay = 10 * time.Second
	// maxKnownDropCount bounds Reader.plans.
	maxKnownDropCount = 1024
)

// Node is what a Reader needs from its node.
type Node struct {
	ReadShard func(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	// ReadRegionDrop returns the result of a ReadDrop that starts after the call, on any node of the region. ReadNodeDrop
	// shares one such call with the node's other requests. The responses of both must not be modified.
	ReadRegionDrop, ReadNodeDrop func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	// SurveyRegion returns the result of a SurveyPhases on any node of the region.
	SurveyRegion func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	GetWorld     func() *topology.World
	GetCellTime  func() time.Time
	// IsTimeConfirmed reports whether a later GetCellTime is reliable.
	IsTimeConfirmed func() bool
}

// Reader answers get_drop, and through it watch_drop and list_drops. It is safe for concurrent use.
//
// Sales are decided by the buckets and the auctions' shards, and reach the drop's creator
// as reports. The answer is always the creator's view, so that it is monotonic, but from a
// time when that view has every sale that they had made before the read. If that cannot
// be confirmed, the drop is marked stale, and so is a bucket that is the cause.
type Reader struct {
	Node

	// announcedIDs has the drops that players have read.
	announcedIDs sync.Map
	surveys      surveySchedule

	mutex        sync.Mutex
	plans        map[uint64]readPlan
	silentShards map[topology.ShardID]silentShard
}

// ReadDrop answers get_drop from the shards, for a token that may read an unannounced drop.
func (r *Reader) ReadDrop(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id := request.GetGetDrop().GetDropId()
	schedule, plan := r.startScheduleCheck(), r.getPlan(id)
	var waitForSurvey func() []*sunreachv1.ReadResponse
	if plan.needsSurvey {
		waitForSurvey = r.startSurveyRead(ctx, id)
	}
	for deadline := time.Now().Add(bucketTimeout); ; time.Sleep(reportPollInterval) {
		readOthers := r.startOtherReads(ctx, request, plan)
		response, bucketResponses, err := r.readFixedPriceSales(ctx, request, plan.bucketShards)
		drop := response.GetDrop()
		if drop == nil {
			return response, err
		}
		if plan.needsSurvey = r.needsSurvey(drop); plan.needsSurvey && waitForSurvey == nil {
			waitForSurvey = r.startSurveyRead(ctx, id)
		}
		auctionShards := r.listAuctionShards(drop)
		shards := slices.Concat(auctionShards, r.listControlShards(drop, auctionShards, bucketResponses != nil))
		shardResponses := readOthers(drop, shards)
		if plan.bucketShards, plan.otherShards = listSellingBuckets(drop), nil; canReadTogether(drop, shardResponses) {
			plan.otherShards = shards
		}
		drop.Stale = drop.GetStale() || r.isDrawClosedElsewhere(drop, shards, shardResponses)
		isBehind := r.checkAuctionEnds(response, auctionShards, shardResponses[:len(auctionShards)])
		shardResponses = append(shardResponses, bucketResponses...)
		if plan.needsSurvey {
			surveyed := waitForSurvey()
			if shardResponses = append(shardResponses, surveyed...); hasDifferentPhase(drop, surveyed) {
				waitForSurvey = nil // It may have preceded a control that drop shows.
			}
		}
		isBehind = isBehind || hasDifferentPhase(drop, shardResponses) || isOpenElsewhere(drop, shardResponses)
		lacksResponse, unconfirmed := slices.Contains(shardResponses, nil), formatUnconfirmed(drop)
		// A region that does not answer, or that has a stopped cell, will not confirm in time either.
		isSettled := !markSellingBuckets(drop, bucketResponses) && !isBehind && (unconfirmed == "" || lacksResponse || unconfirmed == plan.overdueConfirmations)
		if isSettled || isExpired(ctx, deadline) {
			if !isSettled {
				plan.overdueConfirmations = unconfirmed
			}
			r.setPlan(id, plan)
			drop.Stale = drop.GetStale() || isBehind || lacksResponse || unconfirmed != "" || schedule.isBehind(drop) ||
				slices.ContainsFunc(drop.GetBuckets(), (*sunreachv1.DropBucket).GetStale)
			mergeControlVersions(drop, shardResponses)
			clearShardFields(drop)
			return response, err
		}
	}
}

// ReadDropForPlayer reads only the creator of an unannounced drop, so that the answer takes as long as that for an unused ID.
func (r *Reader) ReadDropForPlayer(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	id := request.GetGetDrop().GetDropId()
	if _, isAnnounced := r.announcedIDs.Load(id); !isAnnounced {
		schedule := r.startScheduleCheck()
		response, err := r.ReadShard(ctx, topology.GetObjectCreator(id), request)
		if drop := response.GetDrop(); drop == nil || drop.GetUnannounced() {
			return cmp.Or(schedule.checkAbsence(id, response), response), err
		}
		r.announcedIDs.Store(id, nil)
	}
	return r.ReadRegionDrop(ctx, request)
}

func isDropNotFound(response *sunreachv1.ReadResponse) bool {
	return protocol.FindCode(response.GetError().GetCode()) == command.CodeDropNotFound
}

// parseShardToken returns the zero token for a nil response.
func parseShardToken(response *sunreachv1.ReadResponse) token.Token {
	parsed, _ := token.Parse(response.GetConsistencyToken()) // A shard has formatted it.
	return parsed
}

// clearShardFields removes what only nodes exchange.
func clearShardFields(drop *sunreachv1.Drop) {
	drop.ShardEndedAuctionCount, drop.ShardPhase, drop.ShardPhaseChangedAt, drop.ShardTracksConfirmations = 0, 0, 0, false
}

func buildGetDropRequest(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
}

// isExpired reports whether a read must stop waiting for reports.
func isExpired(ctx context.Context, deadline time.Time) bool {
	return ctx.Err() != nil || time.Now().After(deadline)
}
