package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// minRefreshInterval limits how often the client fetches the routes.
	minRefreshInterval = time.Second
	// maxRefreshNodeCount is the number of known nodes that a refresh asks.
	maxRefreshNodeCount = 3
)

// routeTable is one version of the topology. Only its leaders change.
type routeTable struct {
	version uint64
	// clusterVersion selects the index nodes.
	clusterVersion uint32
	layout         topology.Layout
	region         topology.RegionID
	// localNodes are the nodes of region, and nodes are those of the world by ID.
	localNodes []*node
	nodes      map[uint32]*node
	// indexNodeIndexes are those of the index nodes in localNodes.
	indexNodeIndexes []int
	// aggregators may be entry nodes. entryNodes has all localNodes, and searchNodes the index nodes, in this client's order of preference.
	aggregators, entryNodes, searchNodes []*node
	partitions                           *partitionRoutes
	// leaders holds the latest hint for each shard of region, by shard index.
	leaders []atomic.Pointer[node]
	// owners is indexed like leaders.
	owners []shardOwner
	// offset makes different clients choose different entry nodes, and different nodes for remote shards.
	offset int
}

// fetchRoutes asks all addresses at once and returns the first answer. Without options.Region the answering node
// decides the region, so it prefers a node that is in the world, and then for one SilenceTimeout one that is not impaired.
func fetchRoutes(ctx context.Context, addresses []string, options Options, clock *keyClock) (*sunreachv1.Routes, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make([]*sunreachv1.Routes, len(addresses))
	failures := make([]error, len(addresses))
	finishedIndexes := make(chan int, len(addresses))
	for index, address := range addresses {
		go func() {
			defer func() { finishedIndexes <- index }()
			connection, err := Dial(address, options)
			if err == nil {
				defer connection.Close()
				var header metadata.MD
				answers[index], err = sunreachv1.NewEconomyServiceClient(connection).GetRoutes(ctx, &sunreachv1.GetRoutesRequest{}, grpc.Header(&header))
				clock.observeHeader(header)
			}
			if err != nil {
				failures[index] = fmt.Errorf("get routes from %s: %w", address, err)
			}
		}()
	}
	var fallback *sunreachv1.Routes
	var fallbackTimeout <-chan time.Time
	for range addresses {
		select {
		case <-fallbackTimeout:
			return fallback, nil
		case index := <-finishedIndexes:
			switch answer := answers[index]; {
			case failures[index] != nil:
			case options.Region != "" || isFromMember(answer) && !answer.GetImpaired():
				return answer, nil
			case fallbackTimeout == nil:
				if fallback = answer; isFromMember(answer) {
					fallbackTimeout = time.After(options.SilenceTimeout)
				}
			}
		}
	}
	if fallback == nil {
		return nil, errors.Join(failures...)
	}
	return fallback, nil
}

func isFromMember(routes *sunreachv1.Routes) bool {
	return slices.ContainsFunc(routes.GetRegions(), func(region *sunreachv1.RegionRoute) bool {
		return slices.ContainsFunc(region.GetNodes(), func(route *sunreachv1.NodeRoute) bool { return route.GetNodeId() == routes.GetNodeId() })
	})
}

func (c *Client) requestRefresh() {
	select {
	case c.refreshSignal <- struct{}{}:
	default:
	}
}

// refreshRoutes runs until the client closes. A failed refresh needs no retry
// of its own: whatever requested it does so again.
func (c *Client) refreshRoutes() {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.refreshSignal:
		}
		table := c.routes.Load()
		table.connectEntryNodes()
		addresses := slices.Clone(c.options.Addresses)
		for _, index := range rand.Perm(len(table.localNodes))[:min(len(table.localNodes), maxRefreshNodeCount)] {
			addresses = append(addresses, table.localNodes[index].address)
		}
		slices.Sort(addresses)
		ctx, cancel := context.WithTimeout(c.lifetime, connectTimeout)
		requestedAt := c.getTime()
		routes, err := fetchRoutes(ctx, slices.Compact(addresses), c.options, c.keyClock)
		cancel()
		if err == nil {
			c.clusterVersion.observeRoutes(routes, requestedAt)
		}
		if err == nil && cmp.Or(cmp.Compare(routes.GetTopologyVersion(), table.version), cmp.Compare(routes.GetClusterVersion(), table.clusterVersion)) > 0 {
			// On an error the current table stays, which is all that a client can do.
			_ = c.installRoutes(routes)
		}
		sleep(c.lifetime, minRefreshInterval)
	}
}

// installRoutes replaces the route table. It keeps the connections to the
// nodes that remain. Calls to it do not overlap.
func (c *Client) installRoutes(routes *sunreachv1.Routes) error {
	table := &routeTable{version: routes.GetTopologyVersion(), clusterVersion: routes.GetClusterVersion(), nodes: map[uint32]*node{}, offset: rand.IntN(1 << 16)}
	regionName := c.options.Region
	var previousNodes map[uint32]*node
	if previous := c.routes.Load(); previous != nil {
		regionName, previousNodes, table.offset = previous.getRegionName(), previous.nodes, previous.offset
	}
	for regionID, region := range routes.GetRegions() {
		table.layout = append(table.layout, topology.Region{Name: region.GetName(), ShardCount: int(region.GetShardCount()), IsAdded: region.GetAdded()})
		var regionNodes []*node
		for _, route := range region.GetNodes() {
			member := previousNodes[route.GetNodeId()]
			if member == nil || member.address != route.GetGrpcAddress() {
				member = newNode(c, route)
			}
			table.nodes[member.id], regionNodes = member, append(regionNodes, member)
			if regionName == "" && member.id == routes.GetNodeId() {
				regionName = region.GetName()
			}
		}
		if region.GetName() == regionName {
			table.region, table.localNodes = topology.RegionID(regionID), regionNodes
			table.indexNodeIndexes, table.partitions = listIndexNodeIndexes(region.GetNodes()), newPartitionRoutes(region.GetNodes(), regionNodes)
		}
	}
	if regionName == "" {
		return fmt.Errorf("only node=%d has answered, which has been removed from the world; set Options.Region, or add another address", routes.GetNodeId())
	}
	if len(table.localNodes) == 0 {
		return fmt.Errorf("region=%q has no nodes in the world", regionName)
	}
	table.leaders = make([]atomic.Pointer[node], table.layout[table.region].ShardCount)
	table.owners = make([]shardOwner, len(table.leaders))
	table.applyLeaderHints(routes.GetLeaders())
	table.orderEntryNodes()
	table.connectEntryNodes()
	c.routes.Store(table)
	for id, member := range previousNodes {
		if table.nodes[id] != member {
			member.remove()
		}
	}
	return nil
}

// listIndexNodeIndexes returns all indexes if no route is marked. A node without an index relays a search.
func listIndexNodeIndexes(routes []*sunreachv1.NodeRoute) (indexes []int) {
	isAnyMarked := slices.ContainsFunc(routes, (*sunreachv1.NodeRoute).GetIsIndexNode)
	for index, route := range routes {
		if route.GetIsIndexNode() || !isAnyMarked {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (t *routeTable) getRegionName() string { return t.layout[t.region].Name }

func (t *routeTable) applyLeaderHints(hints []*sunreachv1.ShardRoute) {
	for _, hint := range hints {
		if shard := topology.ShardID(hint.GetShard()); shard.Region() == t.region && t.layout.HasShard(shard) {
			t.leaders[shard.Index()].Store(t.nodes[hint.GetNodeId()])
			t.owners[shard.Index()].reportedLeader.Store(t.nodes[hint.GetNodeId()])
		}
	}
}

// selectDirectStream is selectStream without an entry node.
func (t *routeTable) selectDirectStream(call *Call, now time.Duration) *stream {
	if call.Node != 0 && call.AttemptCount == 0 {
		if requested := t.nodes[call.Node]; requested != nil {
			requested.start()
			if target := requested.getStream(call.lane); target != nil || requested.isFirstConnectionPending(call.lane) {
				return target
			}
		}
	}
	// Every node shares the region's read of a drop, but each node with a viewer costs the reader a call per refresh.
	if call.isGetDrop || call.watch.isDrop {
		return t.findStream(call.lane, t.getAggregatorIndex(rand.IntN(len(t.aggregators))), call.avoidedNode)
	}
	if !call.hasShard {
		if call.needsIndex() {
			if target := t.selectIndexStream(call); target != nil {
				return target
			}
		}
		return t.findStream(call.lane, rand.IntN(len(t.localNodes)), call.avoidedNode)
	}
	startIndex := t.offset + int(call.shard) + call.AttemptCount
	if call.shard.Region() != t.region {
		return t.findStream(call.lane, startIndex, call.avoidedNode)
	}
	hint := &t.leaders[call.shard.Index()]
	leader := hint.Load()
	var leaderStream *stream
	if leader != nil {
		if leaderStream = leader.getStream(call.lane); leaderStream != nil && leader != call.avoidedNode {
			return leaderStream
		}
	}
	target := t.findOwnerStream(call, now)
	if target == nil {
		target = t.findStream(call.lane, startIndex, call.avoidedNode)
	}
	// The substitute becomes the hint. If it is the new leader it sends no hint
	// itself, and the old one would direct requests to the failed node as soon as
	// that is back, before it knows who leads.
	if target != nil && leaderStream == nil {
		hint.CompareAndSwap(leader, target.node)
	}
	return target
}

// suspectNode records that member answered call without reaching the shard's
// leader, or without a search index of its own. A node that is cut off from its
// cell, but not from clients, does so, and one that has just started.
func (t *routeTable) suspectNode(member *node, call *Call, now time.Duration) {
	if _, detail := call.getOutcome(); !isNoRouteRefusal(detail) {
		if member.suspectedUntil.Store(int64(now + suspicionDuration)); call.needsIndex() && detail != nil {
			member.searches.unusableUntil.Store(int64(now + suspicionDuration))
		}
	}
	if call.hasShard && call.shard.Region() == t.region {
		t.leaders[call.shard.Index()].CompareAndSwap(member, nil)
	}
}

// findStream returns the first usable stream from startIndex on. It falls back
// on a suspected node, and last on avoidedNode.
func (t *routeTable) findStream(class lane, startIndex int, avoidedNode *node) *stream {
	var fallback *stream
	for count := range t.localNodes {
		candidate := t.localNodes[(startIndex+count)%len(t.localNodes)]
		switch target := candidate.getStream(class); {
		case target == nil:
		case candidate != avoidedNode && !candidate.isSuspected():
			return target
		case fallback == nil || fallback.node == avoidedNode:
			fallback = target
		}
	}
	return fallback
}

// findFailure returns why a node of the region has no stream, or nil.
func (t *routeTable) findFailure(class lane) error {
	for _, member := range t.localNodes {
		if failure := member.links[class].failure.Load(); failure != nil {
			return *failure
		}
	}
	return nil
}
