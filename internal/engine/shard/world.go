package shard

import (
	"encoding/json"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// The topology spreads by gossip on the pings that measure link health. A ping
// carries the sender's world rank, and a receiver with a higher one sends its world.

// A rank has the cluster version above topologyRankBits, then the topology's version, then a checksum.
const topologyRankBits = 56

// encodeWorld returns world's encoding and rank.
func encodeWorld(world *topology.World) (encoded []byte, rank uint64) {
	return world.EncodeJSON(), uint64(world.GetClusterVersion()-format.Version1)<<topologyRankBits | world.GetRank()
}

// GetWorld returns the current topology.
func (e *Engine) GetWorld() *topology.World { return e.world }

// PublishWorld adopts a valid successor of the topology. It sends it to the direct
// peers, and to the nodes that it removes, which nobody will ping again.
func (e *Engine) PublishWorld(world *topology.World) {
	encoded, _ := encodeWorld(world)
	e.visitPeers(func(to *peer) {
		if remaining, _ := world.FindNode(to.id); remaining == nil || e.gateways[to.cell.Region] == nil {
			e.sendWorld(to, encoded)
		}
	})
	e.sendFrames()
	e.adoptWorld(world)
}

// adoptWorld keeps the later topology and the higher cluster version, which may
// come from different worlds. So a topology change never undoes a finalization.
func (e *Engine) adoptWorld(world *topology.World) {
	clusterVersion := max(world.GetClusterVersion(), e.world.GetClusterVersion())
	if world.GetRank() <= e.worldRank&(1<<topologyRankBits-1) {
		world = e.world
	}
	if world = world.WithClusterVersion(clusterVersion); world == e.world {
		return
	}
	e.logger.Info("adopted a topology", "version", world.Version, "cluster_version", clusterVersion)
	e.health.SetWorld(world, e.now)
	e.installWorld(world)
	e.host.SetWorld(world)
	if e.config.OnWorld != nil {
		e.config.OnWorld(world)
	}
}

// installWorld rebuilds the peers and routes, and keeps what they have learned.
func (e *Engine) installWorld(world *topology.World) {
	if e.routes == nil {
		for _, region := range world.Regions {
			e.routes = append(e.routes, make([]route, region.ShardCount))
		}
	}
	previousPeers := e.peers
	e.world, e.peers = world, map[topology.NodeID]*peer{}
	_, e.cell = world.FindNode(e.self)
	e.encodedWorld, e.worldRank = encodeWorld(world)
	for cellIndex := range world.Cells {
		cell := &world.Cells[cellIndex]
		var candidates []topology.NodeID
		for _, node := range cell.ListPeers() {
			if node.ID == e.self {
				continue
			}
			candidates = append(candidates, node.ID)
			if e.peers[node.ID] = previousPeers[node.ID]; e.peers[node.ID] == nil {
				e.peers[node.ID] = &peer{id: node.ID, firstCallID: e.random.Uint64()}
			}
			e.peers[node.ID].cell = cell
		}
		for _, shard := range cell.Shards {
			e.getRoute(shard).candidates = candidates
		}
	}
	e.installGateways()
}

// visitPeers visits the peers in the topology's order.
func (e *Engine) visitPeers(visit func(*peer)) {
	for _, cell := range e.world.Cells {
		for _, node := range cell.ListPeers() {
			if node.ID != e.self {
				visit(e.peers[node.ID])
			}
		}
	}
}

func (e *Engine) sendWorld(to *peer, encoded []byte) {
	e.sendBuffers(to) // receiveFromLaterNode reads only a frame's first record.
	to.live = wire.AppendBytes(e.beginRecord(to, recordWorld), encoded)
}

// receiveFromLaterNode handles a frame of a node that this node's topology has yet to add.
// Its answer is a ping, which makes the sender send its world. So a node that has
// missed the replacement of every node that it knows still learns of that.
func (e *Engine) receiveFromLaterNode(from topology.NodeID, frame []byte) {
	decoder := wire.NewDecoder(frame)
	if recordKind(decoder.ReadUint8()) != recordWorld {
		sender := &peer{id: from}
		e.appendPing(sender, health.Ping{})
		e.sendRecords(from, transport.ClassLive, sender.live)
	} else if world := e.readWorld(&decoder); world != nil {
		// A successor's initial version may never have been published, and a removal must not take effect long after its check.
		isPublished := world.Version > e.world.Version+1 && (from != world.LastNodeID || world.FindLatestSuccessor() == nil)
		if isPublished || len(e.world.ListRemovedPeers(world)) == 0 {
			e.adoptWorld(world)
		}
	}
}

func (e *Engine) receiveWorld(decoder *wire.Decoder) {
	if world := e.readWorld(decoder); world != nil {
		e.adoptWorld(world)
	}
}

// readWorld returns nil, and fails decoder, unless the record has a valid topology of this world.
func (e *Engine) readWorld(decoder *wire.Decoder) *topology.World {
	world := new(topology.World)
	if json.Unmarshal(decoder.ReadBytes(), world) != nil || world.Validate() != nil ||
		world.Epoch != e.world.Epoch || !slices.Equal(world.Regions, e.world.Regions) {
		decoder.Fail()
		return nil
	}
	return world
}
