package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// Requests for a node that gets few of them go through the client's entry node, in one message per round and on
// one connection. That takes a round trip within the region, so by default only a large region has entry nodes.
// journal/entry-nodes.md has the measurements.
const (
	// maxAggregatorCount bounds the nodes of a region that serve as entry nodes, so that their frames to
	// each leader are batches too.
	maxAggregatorCount = 12
	// aggregatorOffsetCount is the size of the smallest cell.
	aggregatorOffsetCount = 3
	// maxSmallRegionNodeCount is the size up to which a client stays connected to every node of its region.
	maxSmallRegionNodeCount = 24
	// entryConnectionCount includes two nodes that report a stall of the entry node, and take over from it.
	entryConnectionCount = 3

	// defaultDirectRequestsPerSecond is about one request per round.
	defaultDirectRequestsPerSecond = 100
	rateEpochDuration              = 100 * time.Millisecond
	// directDuration is how long requests go straight to a node after an epoch at the rate for that.
	directDuration = time.Second
	// directConnectionTimeout is how long the connections for such requests outlast them.
	directConnectionTimeout = time.Minute
)

// rateMeter counts the requests for one node. Concurrent calls may lose a count.
type rateMeter struct {
	epoch, count atomic.Int64
	// directUntil is on the client's clock.
	directUntil atomic.Int64
}

// countRequest reports whether the node gets enough requests for messages of its own. If so, it keeps the node connected.
func (n *node) countRequest(now time.Duration) (isDirect bool) {
	meter := &n.rate
	remaining := time.Duration(meter.directUntil.Load()) - now
	if remaining > directDuration/2 {
		return true
	}
	if epoch := int64(now / rateEpochDuration); meter.epoch.Swap(epoch) != epoch {
		meter.count.Store(0)
	}
	if meter.count.Add(1)*int64(time.Second/rateEpochDuration) < int64(cmp.Or(n.client.options.DirectRequestsPerSecond, defaultDirectRequestsPerSecond)) {
		return remaining > 0
	}
	meter.directUntil.Store(int64(now + directDuration))
	n.connectUntil(now + directConnectionTimeout)
	return true
}

func (t *routeTable) isLargeRegion() bool { return len(t.localNodes) > maxSmallRegionNodeCount }

// getAggregatorIndex returns an aggregator's index in localNodes. Every client of a region has the same aggregators, in different cells as far as possible.
func (t *routeTable) getAggregatorIndex(index int) int {
	base := index * len(t.localNodes) / len(t.aggregators)
	if len(t.localNodes) < aggregatorOffsetCount*maxAggregatorCount {
		return base
	}
	// Equal steps may be a multiple of the cell size, which would select one failure domain.
	return base + (index+index/aggregatorOffsetCount)%aggregatorOffsetCount
}

// rotate returns a copy of nodes that starts at offset, modulo their number.
func rotate(nodes []*node, offset int) []*node {
	return slices.Concat(nodes[offset%len(nodes):], nodes[:offset%len(nodes)])
}

// orderEntryNodes sets the lists that depend on localNodes, indexNodeIndexes and offset.
func (t *routeTable) orderEntryNodes() {
	t.aggregators = make([]*node, min(len(t.localNodes), maxAggregatorCount))
	for index := range t.aggregators {
		t.aggregators[index] = t.localNodes[t.getAggregatorIndex(index)]
	}
	others := slices.DeleteFunc(slices.Clone(t.localNodes), func(member *node) bool { return slices.Contains(t.aggregators, member) })
	t.entryNodes = append(rotate(t.aggregators, t.offset), others...)
	for _, index := range t.indexNodeIndexes {
		t.searchNodes = append(t.searchNodes, t.localNodes[index])
	}
	firstIndex := slices.Index(t.searchNodes, t.entryNodes[0])
	if firstIndex < 0 {
		firstIndex = t.offset
	}
	t.searchNodes = rotate(t.searchNodes, firstIndex)
}

// connectEntryNodes connects to the nodes that take what has no other. It adds a node for each that has failed.
func (t *routeTable) connectEntryNodes() {
	for _, nodes := range [][]*node{t.entryNodes, t.searchNodes} {
		healthyCount := 0
		for _, member := range nodes {
			if healthyCount == entryConnectionCount && t.isLargeRegion() {
				break
			}
			if member.start(); member.links[laneWrite].failure.Load() == nil {
				healthyCount++
			}
		}
	}
}

// selectStream returns the stream for the next attempt of call, or nil if the call has to wait for one.
func (t *routeTable) selectStream(call *Call, now time.Duration) *stream {
	if call.AttemptCount > 0 || call.Node != 0 || t.isLargeRegion() && t.findFailedOwner(call, now) != nil {
		return t.selectDirectStream(call, now)
	}
	if leader := t.findUnconnectedLeader(call); leader != nil {
		leader.countRequest(now)
		if entry := findHealthyStream(t.entryNodes, call.lane); entry != nil {
			return entry
		}
	}
	direct := t.selectDirectStream(call, now)
	if direct == nil || !t.isLargeRegion() && direct.client.options.DirectRequestsPerSecond == 0 {
		return direct
	}
	// A lone request has no message to share, and a probe must reach its node.
	if direct.node.countRequest(now) || direct.client.callCount.Load() == 1 || call.class == classSearch && direct.node.searches.isProbing() {
		return direct
	}
	candidates := t.entryNodes
	if call.needsIndex() {
		candidates = t.searchNodes
	}
	// Without rounds, the entry node would get as many messages as the others together.
	if entry := findHealthyStream(candidates, call.lane); entry != nil && entry.node.hasRounds(call.lane, now) {
		return entry
	}
	return direct
}

// findUnconnectedLeader returns the presumed leader of call's shard if the client has no stream to it by choice.
func (t *routeTable) findUnconnectedLeader(call *Call) *node {
	if !call.hasShard || call.isGetDrop || call.shard.Region() != t.region || !t.isLargeRegion() {
		return nil
	}
	if leader := t.leaders[call.shard.Index()].Load(); leader != nil && leader.isFirstConnectionPending(call.lane) {
		return leader
	}
	return nil
}

// findConnectedNode returns a random node other than excluded that has a healthy stream, or nil.
func (t *routeTable) findConnectedNode(excluded *node) *node {
	if found := t.findStream(laneWrite, rand.IntN(len(t.localNodes)), excluded); found != nil && found.node != excluded {
		return found.node
	}
	return nil
}

func findHealthyStream(nodes []*node, class lane) *stream {
	for _, member := range nodes {
		if found := member.getStream(class); found != nil && !member.isSuspected() {
			return found
		}
	}
	return nil
}

// hasRounds reports whether the node announces rounds on a stream that requests of class may use.
func (n *node) hasRounds(class lane, now time.Duration) bool {
	for _, used := range [...]lane{laneWrite, class} {
		if current := n.getStream(used); current != nil && current.rounds.isActive(now) {
			return true
		}
	}
	return false
}

func (call *Call) needsIndex() bool {
	return call.lane == laneDerivedRead && !call.watch.isDrop
}
