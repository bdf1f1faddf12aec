package dropquery

import (
	"context"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// readPlan is what the last read of a drop tells the next, which so needs one round trip.
type readPlan struct {
	// bucketShards is nil once the stock is sold. The buckets never change.
	bucketShards []topology.ShardID
	// otherShards has the auctions' and the control shards, if their views may precede the creator's.
	otherShards []topology.ShardID
	needsSurvey bool
	// overdueConfirmations is the formatUnconfirmed for which a read has waited in vain.
	overdueConfirmations string
}

func (r *Reader) getPlan(id uint64) readPlan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.plans[id]
}

func (r *Reader) setPlan(id uint64, plan readPlan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.plans == nil || len(r.plans) >= maxKnownDropCount {
		r.plans = map[uint64]readPlan{}
	}
	r.plans[id] = plan
}

// formatUnconfirmed identifies the confirmations that drop, the creator's view, lacks. It is empty if there are none.
func formatUnconfirmed(drop *sunreachv1.Drop) string {
	if len(drop.GetUnconfirmedRegions()) == 0 {
		return ""
	}
	return fmt.Sprint(drop.GetUnconfirmedRegions(), drop.GetControlVersion(), drop.GetShardPhase(), drop.GetUnannounced())
}

// canReadTogether reports whether responses, which other shards may have given before drop, the creator's view, are as good as later ones.
// Equal numbers of ended auctions could then be of different auctions, and a token could lack a control that drop shows.
func canReadTogether(drop *sunreachv1.Drop, responses []*sunreachv1.ReadResponse) bool {
	return drop.GetShardTracksConfirmations() && !hasDifferentPhase(drop, responses) && !slices.ContainsFunc(responses, func(response *sunreachv1.ReadResponse) bool {
		view := response.GetDrop()
		return view != nil && (view.GetControlVersion() != drop.GetControlVersion() || view.GetUnannounced() != drop.GetUnannounced() ||
			view.GetShardEndedAuctionCount() > 0 && drop.GetOpenAuctionCount() > 0)
	})
}

// startOtherReads starts the reads of plan.otherShards. The returned function gives the views of shards, and
// reads them again unless canReadTogether holds for drop, the creator's view.
func (r *Reader) startOtherReads(ctx context.Context, request *sunreachv1.ReadRequest, plan readPlan) func(drop *sunreachv1.Drop, shards []topology.ShardID) []*sunreachv1.ReadResponse {
	waitForPlanned := r.startShardReads(ctx, request, plan.otherShards)
	return func(drop *sunreachv1.Drop, shards []topology.ShardID) []*sunreachv1.ReadResponse {
		if slices.Equal(shards, plan.otherShards) {
			if responses := waitForPlanned(); canReadTogether(drop, responses) {
				return responses
			}
		}
		return r.startShardReads(ctx, request, shards)()
	}
}
