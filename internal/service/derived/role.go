package derived

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// relayPeerCount is the number of index nodes that a node relays queries to, while one of them runs.
const relayPeerCount = 3

// role is what a node does with queries in one version of the topology.
type role struct {
	world       *topology.World
	region      topology.RegionID
	regionNodes []topology.NodeID
	// isSuccessor says that world gives the node the index. isIndexNode is also set while it keeps that of an earlier topology.
	isIndexNode, isSuccessor bool
	// cellShards are placed on the node's cell.
	cellShards []topology.ShardID
	// partition is zero unless the node holds one.
	partition routing.IndexPartition
	// peers are other index nodes of region. The one at preferredIndex is asked first.
	peers          []*relayPeer
	preferredIndex atomic.Int32
	// The first successorPeerCount of peers are the node's own in world. The others are those of earlier topologies, and substitutes.
	successorPeerCount   int
	haveSuccessorsLoaded atomic.Bool
	// substitutes are the remaining index nodes of world, in the order in which they become peers.
	substitutes []topology.NodeID
	// arePeersSilent is set by a call that has timed out on all peers. A cell that is silent as a whole gives no verdict on its nodes.
	arePeersSilent atomic.Bool
	// hedgedAt is the time of the last probing hedge, or nil.
	hedgedAt atomic.Pointer[time.Time]
	// isNodeStalled may be nil.
	isNodeStalled func(topology.NodeID) bool
}

// updateRole follows a change of the topology, the loss of all peers, and the end of a handover. Calls to it do not overlap.
func (s *Service) updateRole(config feed.Config) {
	previous, next := s.role.Load(), &role{world: config.GetWorld(), isNodeStalled: config.IsNodeStalled}
	isHandoverEnd := next.world == previous.world && previous.haveSuccessorsLoaded.Load()
	needsSubstitute := len(previous.substitutes) > 0 && !slices.ContainsFunc(previous.peers, previous.mayPeerAnswer) && !s.isIndexComplete()
	if next.world == previous.world && !isHandoverEnd && !needsSubstitute {
		return
	}
	if _, cell := next.world.FindNode(config.Node); cell != nil {
		indexNodes := routing.ListIndexNodes(next.world, cell.Region)
		next.cellShards = cell.Shards
		next.region, next.isSuccessor, next.partition = cell.Region, slices.Contains(indexNodes, config.Node), routing.FindIndexPartition(next.world, config.Node)
		next.isIndexNode = next.isSuccessor || previous.isIndexNode && !isHandoverEnd
		for _, node := range next.world.ListRegionNodes(cell.Region) {
			next.regionNodes = append(next.regionNodes, node.ID)
		}
		s.dropRelay.Load().closePeers(next.regionNodes)
		// Each index node is the first peer of as many other nodes.
		position := slices.Index(indexNodes, config.Node)
		if position < 0 {
			others := slices.DeleteFunc(slices.Clone(next.regionNodes), func(node topology.NodeID) bool { return slices.Contains(indexNodes, node) })
			position = slices.Index(others, config.Node)
		}
		// Consecutive nodes are in different failure domains, except where the list wraps.
		for offset := range min(relayPeerCount, len(indexNodes)) {
			node := indexNodes[(position+1+offset)%len(indexNodes)]
			if index := slices.IndexFunc(previous.peers, func(peer *relayPeer) bool { return peer.node == node }); index >= 0 {
				next.peers = append(next.peers, previous.peers[index])
			} else if node != config.Node {
				next.peers = append(next.peers, newRelayPeer(node, newStreamDialer(config.Dial, streamRelay)))
			}
		}
		next.successorPeerCount = len(next.peers)
		for _, peer := range previous.peers {
			if kept, _ := next.world.FindNode(peer.node); kept != nil && !isHandoverEnd && !slices.Contains(next.peers, peer) {
				next.peers = append(next.peers, peer)
			}
		}
		for offset := range indexNodes {
			node := indexNodes[(position+1+offset)%len(indexNodes)]
			if node != config.Node && !slices.ContainsFunc(next.peers, func(peer *relayPeer) bool { return peer.node == node }) {
				next.substitutes = append(next.substitutes, node)
			}
		}
		if needsSubstitute && len(next.substitutes) > 0 {
			substitute := newRelayPeer(next.substitutes[0], newStreamDialer(config.Dial, streamRelay))
			substitute.connection.Connect()
			next.preferredIndex.Store(int32(len(next.peers)))
			next.peers, next.substitutes = append(next.peers, substitute), next.substitutes[1:]
		}
	}
	s.role.Store(next)
	previous.closePeers(next.peers)
}

func (r *role) mayPeerAnswer(peer *relayPeer) bool {
	return !r.arePeersSilent.Load() && !r.isPeerStalled(peer) && peer.connection.GetState() != connectivity.TransientFailure
}

func (r *role) closePeers(kept []*relayPeer) {
	for _, peer := range r.peers {
		if !slices.Contains(kept, peer) {
			_ = peer.connection.Close() // It fails only if it is closed already.
		}
	}
}

// isIndexComplete reports whether the node is an index node that has loaded every shard.
func (s *Service) isIndexComplete() bool { return s.hasIndex() && s.isLoaded(&s.indexCopy) }

// hasIndex reports whether the node is an index node, and has sorted the listings that it had before it became one.
func (s *Service) hasIndex() bool { return s.role.Load().isIndexNode && s.index.IsSearchable() }
