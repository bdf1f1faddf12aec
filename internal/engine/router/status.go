package router

import (
	"math"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// latencyBucketCount covers 2^24 µs, with four buckets per power of two.
const latencyBucketCount = 97

// statistics counts what clients of this node have been told.
type statistics struct {
	writeCounts               [command.CodeCount]uint64
	writeLatencyBuckets       [latencyBucketCount]uint64
	readCount, forwardedCount uint64
	// Calls complete in runs with one latency, so the last bucket is cached.
	lastLatency time.Duration
	lastBucket  int
}

func (s *statistics) recordCall(call *rpc.Call, now time.Duration) {
	// A refusal takes no time, so counting it would make a dead region look busiest and fastest.
	isRefused := call.Result.GetOutcome() == command.OutcomeRefused
	if call.Command == nil {
		if !isRefused {
			s.readCount++
		}
		return
	}
	s.writeCounts[call.Result.Code%command.CodeCount]++
	if call.HasWaited || isRefused {
		return
	}
	if latency := now - call.SubmittedAt; latency != s.lastLatency {
		bucket := int(4*math.Log2(float64(max(1, latency.Microseconds())))) + 1
		s.lastLatency, s.lastBucket = latency, min(bucket, latencyBucketCount-1)
	}
	s.writeLatencyBuckets[s.lastBucket]++
}

// DescribeCalls sets the counts of calls in status, and the nodes whose route is lost.
func (r *Router) DescribeCalls(status *sunreachv1.NodeStatus) {
	status.ReadCount, status.ForwardedCount, status.OpenCallCount = r.statistics.readCount, r.statistics.forwardedCount, uint64(r.callCount)
	status.WriteLatencyBuckets = slices.Clone(r.statistics.writeLatencyBuckets[:])
	for code, count := range r.statistics.writeCounts {
		if count > 0 {
			status.WriteCounts = append(status.WriteCounts, &sunreachv1.CodeCount{Code: command.Code(code).String(), Count: count})
		}
	}
	for _, to := range r.awaitedLinks {
		if to.unansweredTickCount >= reportedRouteTickCount {
			status.LostRouteNodeIds = append(status.LostRouteNodeIds, uint32(to.ID))
		}
	}
	slices.Sort(status.LostRouteNodeIds)
}

// GetAlternateRoute returns the peer that carries this node's traffic to region, or zero.
func (r *Router) GetAlternateRoute(region topology.RegionID) topology.NodeID {
	return r.regions[region].alternateRoute
}
