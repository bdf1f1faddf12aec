package shard

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// latencyBucketCount covers 2^24 µs, with four buckets per power of two.
const latencyBucketCount = 97

// statistics counts what clients of this node have been told.
type statistics struct {
	writeCounts                           [command.CodeCount]uint64
	writeLatencyBuckets                   [latencyBucketCount]uint64
	readCount, forwardedCount, cycleCount uint64
	// Calls complete in runs with one latency, so the last bucket is cached.
	lastLatency time.Duration
	lastBucket  int
}

func (s *statistics) recordCall(call *Call, now time.Duration) {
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

// GetState returns the local replica's state, or nil. It is for reading only.
func (e *Engine) GetState(shard topology.ShardID) *economy.State {
	if !e.world.Regions.HasShard(shard) || e.getRoute(shard).replica == nil {
		return nil
	}
	e.host.AcquireMachine(shard)
	return e.getRoute(shard).replica.State
}

// GetUnreachableRegions returns the regions that this node cannot reach.
func (e *Engine) GetUnreachableRegions() topology.RegionSet { return e.unreachable }

// GetReadiness returns the part of the status that says whether the node can serve: its ID, whether
// it drains, its replicas' Raft state, and its topology version once a peer has confirmed that. It does not touch the shards' data.
func (e *Engine) GetReadiness() *sunreachv1.NodeStatus {
	hostStatus := e.host.GetStatus()
	status := &sunreachv1.NodeStatus{NodeId: uint32(e.self), Draining: hostStatus.IsDraining}
	if e.isWorldConfirmed {
		status.TopologyVersion = e.world.Version
	}
	for _, replicaStatus := range hostStatus.Replicas {
		status.Replicas = append(status.Replicas, describeRaftState(replicaStatus))
	}
	return status
}

// GetStatus describes the node, except for its process's resource usage and its replicas' totals.
func (e *Engine) GetStatus() *sunreachv1.NodeStatus {
	hostStatus := e.host.GetStatus()
	status := &sunreachv1.NodeStatus{
		NodeId:              uint32(e.self),
		Region:              e.world.Regions[e.region].Name,
		ClusterVersion:      uint32(e.world.GetClusterVersion()),
		TopologyVersion:     e.world.Version,
		Timestamp:           int64(e.time.GetTimestamp()),
		ReadCount:           e.statistics.readCount,
		ForwardedCount:      e.statistics.forwardedCount,
		WriteLatencyBuckets: slices.Clone(e.statistics.writeLatencyBuckets[:]),
		CycleCount:          e.statistics.cycleCount,
		OpenCallCount:       uint64(e.callCount),
		Draining:            hostStatus.IsDraining,
		ClockOffsetMs:       toMilliseconds(hostStatus.ClockOffset),
		TimestampLeadMs:     toMilliseconds(e.time.GetTimestamp().Sub(e.time.Now())),
		ClockSkewed:         hostStatus.IsClockSkewed,
		TimeUncertain:       !e.time.IsAccurate(),
		TimeIntervalWidthMs: e.getIntervalWidthMilliseconds(),
		DiskStalled:         hostStatus.IsDiskStalled,
		Slow:                hostStatus.IsSlow,
		Condition:           e.host.Comparison().GetCondition().String(),
		LogWriteCount:       hostStatus.LogWriteCount,
		LogBytes:            hostStatus.LogBytes,
		CheckpointBytes:     hostStatus.CheckpointBytes,
		ElectionCount:       hostStatus.ElectionCount,
		CatchUpSentBytes:    hostStatus.BulkBytes,
		SnapshotCount:       hostStatus.SnapshotCount,
	}
	if node, cell := e.world.FindNode(e.self); node != nil {
		status.Name, status.Cell = node.Name, cell.Name
	}
	for code, count := range e.statistics.writeCounts {
		if count > 0 {
			status.WriteCounts = append(status.WriteCounts, &sunreachv1.CodeCount{Code: command.Code(code).String(), Count: count})
		}
	}
	status.LostRouteNodeIds = e.listLostRoutes()
	for _, path := range e.host.Comparison().ListPaths() {
		status.Paths = append(status.Paths, &sunreachv1.PathStatus{NodeId: uint32(path.Node), RoundTripMs: toMilliseconds(path.RoundTrip), StallMs: toMilliseconds(path.Stalls)})
	}
	for index, region := range e.world.Regions {
		if id := topology.RegionID(index); id != e.region {
			status.Links = append(status.Links, &sunreachv1.LinkStatus{
				Region: region.Name, Reachable: !e.unreachable.Contains(id), RoundTripMs: toMilliseconds(e.health.GetRoundTrip(id)),
				DetourNodeId: uint32(e.detours[id]),
			})
		}
	}
	for _, replicaStatus := range hostStatus.Replicas {
		status.Replicas = append(status.Replicas, e.describeReplica(replicaStatus))
	}
	return status
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func describeRaftState(source replication.ReplicaStatus) *sunreachv1.ReplicaStatus {
	status := &sunreachv1.ReplicaStatus{
		Shard:              uint32(source.Shard),
		State:              string(source.State),
		LeaderNodeId:       uint32(source.Leader),
		Term:               source.Term,
		CommitIndex:        source.CommitIndex,
		AppliedIndex:       source.AppliedIndex,
		CheckpointIndex:    source.CheckpointIndex,
		Ready:              source.IsReady,
		Placed:             source.IsPlaced,
		ChangingMembership: source.IsChangingMembership,
	}
	for _, voter := range source.Voters {
		status.VoterNodeIds = append(status.VoterNodeIds, uint32(voter))
	}
	if source.HasLostQuorum {
		status.BlockedReason = "a majority of the voters has lost its data or has been removed, and this replica has the most complete log"
	} else if source.IsBlocked {
		status.BlockedReason = fmt.Sprintf("the restarted replica cannot vote until nodes %v answer", source.WaitingFor)
	}
	return status
}

func (e *Engine) describeReplica(source replication.ReplicaStatus) *sunreachv1.ReplicaStatus {
	status := describeRaftState(source)
	if state := e.GetState(source.Shard); state != nil {
		status.Outbox = e.describeOutbox(state.Outbox())
		status.ClusterVersion, status.Ready = uint32(state.GetVersion()), status.Ready && !state.IsInitial()
		if peer, isHalted := state.GetHaltCause(); isHalted {
			status.HaltReason = fmt.Sprintf("it has lost entries whose effects shard %s has applied", e.world.Regions.FormatShard(peer))
		}
		clock := state.GetClock()
		status.TimeLeadMs, status.RetentionDelayMs = toMilliseconds(max(0, clock.Now.Sub(e.time.Now()))), toMilliseconds(clock.UnconfirmedGap)
		dropID, opensAt := state.FindLatestDrop(clock.Now.Add(time.Minute))
		status.LatestDropId, status.LatestDropOpensAt = dropID, int64(opensAt)
	}
	if leader := e.getLocalLeader(source.Shard); leader != nil {
		status.QueuedCommandCount, status.ShedCount = uint64(leader.queue.Len()), leader.shedCount
		status.HotKeys = e.describeHotKeys(leader)
	}
	return status
}

func (e *Engine) describeHotKeys(source *leader) (described []*sunreachv1.HotKey) {
	layout := e.world.Regions
	for _, hotKey := range source.hotKeys.ListHotKeys(e.now) {
		name := strconv.FormatUint(hotKey.Key.value, 10)
		if !hotKey.Key.isTarget {
			name = layout.FormatPlayer(topology.PlayerID{Region: e.region, Account: hotKey.Key.value})
		}
		described = append(described, &sunreachv1.HotKey{Key: name, RequestsPerSecond: hotKey.RequestsPerSecond})
	}
	for _, hotKey := range source.hotRecipients.ListHotKeys(e.now) {
		if int(hotKey.Key.Region) < len(layout) { // Commands are counted before they are validated.
			described = append(described, &sunreachv1.HotKey{Key: layout.FormatPlayer(hotKey.Key), RequestsPerSecond: hotKey.RequestsPerSecond, Recipient: true})
		}
	}
	return described
}

func (e *Engine) describeOutbox(messages *outbox.Outbox) []*sunreachv1.OutboxStatus {
	var counts [topology.MaxRegionCount][outbox.LaneCount]uint64
	for channel := range messages.NonEmptyChannels() {
		if channel.Lane.IsStaging() {
			channel.Lane = outbox.LaneBacklog
		}
		counts[channel.Destination.Region()][channel.Lane] += channel.Last - channel.Acknowledged
	}
	var statuses []*sunreachv1.OutboxStatus
	for index, region := range e.world.Regions {
		if lanes := counts[index]; lanes != [outbox.LaneCount]uint64{} {
			statuses = append(statuses, &sunreachv1.OutboxStatus{
				Region: region.Name, MarketCount: lanes[outbox.LaneMarket],
				TransferCount: lanes[outbox.LaneTransfer], BacklogCount: lanes[outbox.LaneBacklog],
			})
		}
	}
	return statuses
}

// getIntervalWidthMilliseconds returns zero for an interval without bounds.
func (e *Engine) getIntervalWidthMilliseconds() float64 {
	if !e.time.IsBounded() {
		return 0
	}
	return toMilliseconds(e.time.GetWidth())
}
