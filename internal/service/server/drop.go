package server

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// bucketTimeout bounds the read of a bucket, and then the wait for its report.
	bucketTimeout = 750 * time.Millisecond
	// reportPollInterval separates the reads that wait for a report.
	reportPollInterval = 20 * time.Millisecond
	// maxConfirmationDelay exceeds the time from the creator's change of a drop to any shard's confirmation, which a control awaits for 5 s.
	maxConfirmationDelay = 10 * time.Second
	// maxKnownDropCount bounds dropReader.bucketShards.
	maxKnownDropCount = 1024
)

// dropReader answers get_drop, and through it watch_drop and list_drops.
//
// Sales are decided by the buckets and the auctions' shards, and reach the drop's creator
// as reports. The answer is always the creator's view, so that it is monotonic, but from a
// time when that view has every sale that they had made before the read. If that cannot
// be confirmed, the drop is marked stale, and so is a bucket that is the cause.
type dropReader struct {
	readShard   func(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	getShardMap func() topology.ShardMap
	getWorld    func() *topology.World
	getCellTime func() time.Time
	// isTimeConfirmed, if set, reports whether a later getCellTime is reliable.
	isTimeConfirmed func() bool

	// announcedIDs has the drops that players have read.
	announcedIDs sync.Map

	mutex sync.Mutex
	// bucketShards has, by ID, the buckets of drops that were not sold out when last read. They
	// never change, so they are read together with the creator, in one round trip.
	bucketShards map[uint64][]topology.ShardID
	// progress has, by ID, the most that this node has shown of each drop.
	progress map[uint64]dropProgress
}

func (s *Server) readShard(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	builder, call := callBuilder{server: s}, &rpc.Call{Shard: id, Query: request}
	if err := s.executeCall(ctx, call); err != nil {
		return nil, err
	}
	builder.loadConfiguration()
	return builder.getReadResponse(call), nil
}

func (r *dropReader) readDrop(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	startTime := r.getConfirmedTime()
	for deadline := time.Now().Add(bucketTimeout); ; time.Sleep(reportPollInterval) {
		response, bucketResponses, err := r.readFixedPriceSales(ctx, request)
		drop := response.GetDrop()
		if drop == nil {
			return response, err
		}
		auctionShards := r.listAuctionShards(drop)
		shardResponses := r.startShardReads(ctx, request, slices.Concat(auctionShards, r.listPhaseShards(drop, auctionShards, bucketResponses != nil)))()
		isBehind := r.checkAuctionEnds(response, auctionShards, shardResponses[:len(auctionShards)])
		shardResponses = append(shardResponses, bucketResponses...)
		isBehind = isBehind || hasDifferentPhase(drop, shardResponses)
		if isSelling := markSellingBuckets(drop, bucketResponses); !isBehind && !isSelling || time.Now().After(deadline) {
			drop.Stale = drop.GetStale() || isBehind || slices.Contains(shardResponses, nil) || isScheduleBehind(drop, startTime) ||
				slices.ContainsFunc(drop.GetBuckets(), (*sunreachv1.DropBucket).GetStale)
			clearShardFields(drop)
			r.recordProgress(drop)
			return response, err
		}
	}
}

// readDropForPlayer reads only the creator of an unannounced drop, so that the answer takes as long as that for an unused ID.
func (r *dropReader) readDropForPlayer(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	id := request.GetGetDrop().GetDropId()
	if _, isAnnounced := r.announcedIDs.Load(id); !isAnnounced {
		startTime := r.getConfirmedTime()
		response, err := r.readShard(ctx, topology.GetObjectCreator(id), request)
		switch drop := response.GetDrop(); {
		case startTime == unconfirmedTime && (drop.GetUnannounced() || isDropNotFound(response)):
			return buildUnconfirmedTimeError(id), nil
		case drop.GetUnannounced() && isScheduleBehind(drop, startTime):
			return buildLateAnnouncementError(id), nil
		case drop == nil || drop.GetUnannounced():
			return response, err
		}
		r.announcedIDs.Store(id, nil)
	}
	return r.readDrop(ctx, request)
}

// readFirstEntryPage answers a player's list_draw_entries without a page token.
func (r *dropReader) readFirstEntryPage(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	return r.readFirstEntries(ctx, request, false)
}

// readFirstEntryPageForService is readFirstEntryPage for the tokens that may read an unannounced drop.
func (r *dropReader) readFirstEntryPageForService(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	return r.readFirstEntries(ctx, request, true)
}

func (r *dropReader) readFirstEntries(ctx context.Context, request *sunreachv1.ReadRequest, includesUnannounced bool) (*sunreachv1.ReadResponse, error) {
	id, startTime := request.GetListDrawEntries().GetDropId(), r.getConfirmedTime()
	creator := topology.GetObjectCreator(id)
	response, err := r.readShard(ctx, creator, request)
	if !isDropNotFound(response) {
		return response, err
	}
	if startTime == unconfirmedTime {
		return buildUnconfirmedTimeError(id), nil
	}
	query := &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}
	view, err := r.readShard(ctx, creator, &sunreachv1.ReadRequest{Query: query})
	switch drop := view.GetDrop(); {
	case drop == nil:
		return view, err
	case !drop.GetUnannounced(): // The creator has announced it since the first read.
		return r.readShard(ctx, creator, request)
	case isScheduleBehind(drop, startTime):
		return buildLateAnnouncementError(id), nil
	case !includesUnannounced:
		return response, nil
	case len(drop.GetDraw().GetSeed()) == 0:
		return protocol.BuildDrawNotDecidedError(id), nil
	case drop.GetDraw().GetEntryCount() > 0: // From format.Version3 such a draw is announced.
		return response, nil
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DrawEntryPage{DrawEntryPage: &sunreachv1.DrawEntryPage{}}}, nil
}

func isDropNotFound(response *sunreachv1.ReadResponse) bool {
	return protocol.FindCode(response.GetError().GetCode()) == command.CodeDropNotFound
}

// buildUnconfirmedTimeError is the same for a hidden drop and an unused ID.
func buildUnconfirmedTimeError(id uint64) *sunreachv1.ReadResponse {
	return protocol.BuildReadError(command.CodeUnavailable, "this node has not confirmed its time, and cannot answer for drop_id=%d yet", id)
}

func buildLateAnnouncementError(id uint64) *sunreachv1.ReadResponse {
	return protocol.BuildReadError(command.CodeUnavailable, "the creator of drop_id=%d has not announced it yet, because its clocks are behind this region's", id)
}

// unconfirmedTime replaces a time that may be one wrong clock's. Any announcement or opening may be due then.
const unconfirmedTime = math.MaxInt64

// getConfirmedTime returns the cell's time in microseconds, or unconfirmedTime. Without isTimeConfirmed, nothing is due.
func (r *dropReader) getConfirmedTime() int64 {
	if r.isTimeConfirmed == nil {
		return math.MinInt64
	}
	if !r.isTimeConfirmed() {
		return unconfirmedTime
	}
	return r.getCellTime().UnixMicro()
}

// isScheduleBehind reports whether drop, the creator's view, lacks an announcement or opening that was due at startTime.
func isScheduleBehind(drop *sunreachv1.Drop, startTime int64) bool {
	if drop.GetUnannounced() {
		return (drop.GetState() == "scheduled" || drop.GetState() == "paused") && drop.GetTerms().GetAnnouncesAt() <= startTime
	}
	return drop.GetState() == "scheduled" && drop.GetTerms().GetOpensAt() <= startTime
}

// clearShardFields removes what only nodes exchange.
func clearShardFields(drop *sunreachv1.Drop) {
	drop.ShardEndedAuctionCount, drop.ShardPhase, drop.ShardPhaseChangedAt = 0, 0, 0
}

// listAuctionShards returns the shards of the auctions of drop, except its creator, while one is open.
func (r *dropReader) listAuctionShards(drop *sunreachv1.Drop) (shards []topology.ShardID) {
	if drop.GetOpenAuctionCount() == 0 {
		return nil
	}
	for _, id := range drop.GetAuctionListingIds() {
		if owner := r.getShardMap().GetObjectShard(id); owner != topology.GetObjectCreator(drop.GetDropId()) && !slices.Contains(shards, owner) {
			shards = append(shards, owner)
		}
	}
	return shards
}

// checkAuctionEnds reports whether response, the creator's view, lacks the end of an auction. The auctions'
// shards must be read after the creator, so that an equal count means the same auctions. It extends response's token to them.
func (r *dropReader) checkAuctionEnds(response *sunreachv1.ReadResponse, shards []topology.ShardID, shardResponses []*sunreachv1.ReadResponse) (isBehind bool) {
	drop := response.GetDrop()
	if drop.GetOpenAuctionCount() == 0 {
		return false
	}
	endedCount := int64(drop.GetShardEndedAuctionCount())
	for _, shardResponse := range shardResponses {
		endedCount += int64(shardResponse.GetDrop().GetShardEndedAuctionCount())
	}
	response.ConsistencyToken = r.formatAuctionToken(parseShardToken(response), shards, shardResponses)
	return endedCount > int64(drop.GetTerms().GetAuctionCount()-drop.GetOpenAuctionCount())
}

// formatAuctionToken adds to creatorToken the time by which each of shards has applied the drop's
// confirmed controls. The creator may have shown a control before they did.
func (r *dropReader) formatAuctionToken(creatorToken token.Token, shards []topology.ShardID, responses []*sunreachv1.ReadResponse) string {
	covered := creatorToken
	for index, id := range shards {
		if region := uint8(id.Region()); responses[index] != nil {
			covered.Observe(region, parseShardToken(responses[index])[region])
		} else if shownAt := creatorToken[region]; shownAt != 0 {
			covered.Observe(region, min(shownAt+maxConfirmationDelay.Microseconds(), r.getCellTime().UnixMicro()))
		}
	}
	return covered.String()
}

// parseShardToken returns the zero token for a nil response.
func parseShardToken(response *sunreachv1.ReadResponse) token.Token {
	parsed, _ := token.Parse(response.GetConsistencyToken()) // A shard has formatted it.
	return parsed
}

// readFixedPriceSales returns the creator's view, with the buckets marked of which it may lack a sale, and the buckets' own views.
func (r *dropReader) readFixedPriceSales(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, []*sunreachv1.ReadResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id := request.GetGetDrop().GetDropId()
	r.mutex.Lock()
	knownShards := r.bucketShards[id]
	r.mutex.Unlock()
	waitForBuckets := r.startShardReads(ctx, request, knownShards)
	creator := topology.GetObjectCreator(id)
	response, err := r.readShard(ctx, creator, request)
	shards := r.rememberBuckets(id, response.GetDrop())
	if shards == nil {
		return response, nil, err // The read failed, or no further sale is possible.
	}
	if knownShards == nil {
		waitForBuckets = r.startShardReads(ctx, request, shards)
	}
	bucketResponses := waitForBuckets()
	for deadline := time.Now().Add(bucketTimeout); markStaleBuckets(response.GetDrop(), bucketResponses) && time.Now().Before(deadline); {
		time.Sleep(reportPollInterval)
		if response, err = r.readShard(ctx, creator, request); response.GetDrop() == nil {
			break
		}
	}
	return response, bucketResponses, err
}

// rememberBuckets returns the shards of drop's buckets, or nil if drop is nil or sold out.
func (r *dropReader) rememberBuckets(id uint64, drop *sunreachv1.Drop) (shards []topology.ShardID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if drop.GetSoldCount() == drop.GetTerms().GetStockCount() {
		delete(r.bucketShards, id)
		return nil
	}
	for _, bucket := range drop.GetBuckets() {
		shards = append(shards, topology.ShardID(bucket.GetShard()))
	}
	if r.bucketShards == nil || len(r.bucketShards) >= maxKnownDropCount {
		r.bucketShards = map[uint64][]topology.ShardID{}
	}
	r.bucketShards[id] = shards
	return shards
}

// startShardReads reads each shard's view of a drop. The response of a shard that does not return one is nil.
func (r *dropReader) startShardReads(ctx context.Context, request *sunreachv1.ReadRequest, shards []topology.ShardID) (wait func() []*sunreachv1.ReadResponse) {
	responses := make([]*sunreachv1.ReadResponse, len(shards))
	var group sync.WaitGroup
	for index, id := range shards {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
			defer cancel()
			if response, err := r.readShard(ctx, id, request); err == nil && response.GetDrop() != nil {
				responses[index] = response
			}
		})
	}
	return func() []*sunreachv1.ReadResponse {
		group.Wait()
		return responses
	}
}

// markStaleBuckets reports whether drop lacks a sale that a bucket's own view has.
func markStaleBuckets(drop *sunreachv1.Drop, bucketResponses []*sunreachv1.ReadResponse) (isBehind bool) {
	for index, bucket := range drop.GetBuckets() {
		view := bucketResponses[index].GetDrop()
		lacksSale := view != nil && bucket.GetSoldCount() < view.GetBuckets()[index].GetSoldCount()
		bucket.Stale, isBehind = lacksSale || view == nil, isBehind || lacksSale
	}
	return isBehind
}

// markSellingBuckets reports whether drop shows the end of a sale although a bucket
// has not heard of it, or has waiters of which drop shows none. It marks those as stale.
func markSellingBuckets(drop *sunreachv1.Drop, bucketResponses []*sunreachv1.ReadResponse) (isSelling bool) {
	if drop.GetDraw() != nil || drop.GetState() != "closed" && drop.GetState() != "cancelled" {
		return false
	}
	for index, response := range bucketResponses {
		view, bucket := response.GetDrop(), drop.GetBuckets()[index]
		if view != nil && (!slices.Contains(lateDropStates, view.GetState()) || view.GetBuckets()[index].GetWaitingCount() > 0 && bucket.GetWaitingCount() == 0) {
			bucket.Stale, isSelling = true, true
		}
	}
	return isSelling
}
