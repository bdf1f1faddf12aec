package node

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// GetUnreachableRegions returns the regions that the node could not reach in its last cycle.
func (n *Node) GetUnreachableRegions() topology.RegionSet {
	return topology.RegionSet(n.loop.unreachable.Load())
}

// IsIsolated reports whether no peer of the cell answered in the node's last cycle.
func (n *Node) IsIsolated() bool { return n.loop.isIsolated.Load() }

// startFeeds runs the derived data's feeds, and returns a function that stops them.
func (n *Node) startFeeds() (stop func()) {
	return n.derived.Start(feed.Config{
		Node: n.config.NodeID, GetWorld: n.GetWorld, GetUnreachableRegions: n.GetUnreachableRegions,
		IsImpaired: n.loop.isImpaired.Load, HasSpareCapacity: n.loop.hasSpareCapacity.Load, GetCellTime: n.GetCellTime,
		IsNodeStalled: n.apiServer.IsNodeStalled, GetLeader: n.GetLeader,
		Dial: n.transport.DialStream, Listener: n.transport.StreamListener(), Logger: n.logger,
	})
}
