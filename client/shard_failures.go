package client

import (
	"slices"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// A cut between cells leaves a shard that only the nodes of its own cell can reach, and the client may reach those.
// So after a failure it connects to them, and sends them the shard's requests without an entry node.
const (
	// minNoRouteRetryDelay tells the refusal of a node without a route to one shard from that of a node with a fault of its own.
	minNoRouteRetryDelay = time.Second
	// maxPromptRetryCount bounds the retries of a call that ignore such a refusal's delay.
	maxPromptRetryCount = 4
	// ownerConnectionDelay gives a retry's connection time to open.
	ownerConnectionDelay = 2 * minRetryDelay
)

// shardOwner is what the client knows of the cell of one shard of its region.
type shardOwner struct {
	// reportedLeader is the latest that a node has named. Unlike the shard's hint, no failure replaces it.
	reportedLeader atomic.Pointer[node]
	// failedAt is the time on the client's clock of a recent failure, or zero.
	failedAt atomic.Int64
}

func isNoRouteRefusal(detail *sunreachv1.Error) bool {
	return detail.GetCode() == codeUnavailable && getRetryAfter(detail) >= minNoRouteRetryDelay
}

// findFailedOwner returns nil unless call's shard is in the client's region, and has failed within directConnectionTimeout.
func (t *routeTable) findFailedOwner(call *Call, now time.Duration) *shardOwner {
	if !call.hasShard || call.shard.Region() != t.region {
		return nil
	}
	owner := &t.owners[call.shard.Index()]
	if failedAt := time.Duration(owner.failedAt.Load()); failedAt == 0 || now-failedAt >= directConnectionTimeout {
		return nil
	}
	return owner
}

// listOwnerNodes returns the reported leader and its neighbors in localNodes, of which at least one is in its cell.
func (t *routeTable) listOwnerNodes(owner *shardOwner) []*node {
	index, count := slices.Index(t.localNodes, owner.reportedLeader.Load()), len(t.localNodes)
	if index < 0 {
		return nil
	}
	return []*node{t.localNodes[index], t.localNodes[(index+1)%count], t.localNodes[(index+count-1)%count]}
}

// recordShardFailure connects to the nodes of call's shard. It reports whether it has started a connection to the leader.
func (t *routeTable) recordShardFailure(call *Call, now time.Duration) (isConnecting bool) {
	if !call.hasShard || call.shard.Region() != t.region {
		return false
	}
	owner := &t.owners[call.shard.Index()]
	if failedAt := time.Duration(owner.failedAt.Load()); failedAt != 0 && now-failedAt < directDuration {
		return false
	}
	owner.failedAt.Store(int64(max(now, 1)))
	nodes := t.listOwnerNodes(owner)
	for _, member := range nodes {
		member.connectUntil(now + directConnectionTimeout)
	}
	return len(nodes) > 0 && nodes[0].isFirstConnectionPending(call.lane)
}

// findOwnerStream returns a stream to one of listOwnerNodes if call's shard has failed lately, or nil. From the
// third attempt on it ignores suspicions, which a node in a cut-off cell gets from the calls for other cells.
func (t *routeTable) findOwnerStream(call *Call, now time.Duration) *stream {
	owner := t.findFailedOwner(call, now)
	if owner == nil {
		return nil
	}
	for _, member := range t.listOwnerNodes(owner) {
		if target := member.getStream(call.lane); target != nil && member != call.avoidedNode && (call.AttemptCount > 1 || !member.isSuspected()) {
			return target
		}
	}
	return nil
}

// reviseRetryDelay follows an attempt of call that has ended as unknown or unavailable, and has set its avoidedNode.
func (t *routeTable) reviseRetryDelay(call *Call, detail *sunreachv1.Error, delay, now time.Duration) time.Duration {
	isConnecting := t.recordShardFailure(call, now)
	if isNoRouteRefusal(detail) && call.AttemptCount <= maxPromptRetryCount {
		if target := t.findOwnerStream(call, now); isConnecting || target != nil && target.node == t.owners[call.shard.Index()].reportedLeader.Load() {
			delay = 0
		}
	}
	if isConnecting {
		return max(delay, ownerConnectionDelay)
	}
	return delay
}
