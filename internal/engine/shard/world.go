package shard

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// The topology spreads by gossip on the pings that measure link health. A ping
// carries the sender's world rank, and a receiver with a higher one sends its world. A receiver with a lower
// one asks for that with a ping of its own, but only one peer at a time: a large world's topology has 100 KB.

// worldRequestInterval is the time after which a node that still lacks a topology asks another peer.
const worldRequestInterval = 300 * time.Millisecond

// A rank has the cluster version above topologyRankBits, then the topology's version, then a checksum.
const topologyRankBits = 56

// encodeWorld returns world's encoding and rank.
func encodeWorld(world *topology.World) (encoded []byte, rank uint64) {
	return world.EncodeJSON(), uint64(world.GetClusterVersion()-format.Oldest)<<topologyRankBits | world.GetRank()
}

// GetWorld returns the current topology.
func (e *Engine) GetWorld() *topology.World { return e.node.World }

// PublishWorld adopts a valid successor of the topology. It sends it to its cell, and to the nodes that it
// removes, which nobody will ping again. The other direct peers get only its rank, because every node may be publishing it.
func (e *Engine) PublishWorld(world *topology.World) {
	encoded, _ := encodeWorld(world)
	e.peers.Visit(func(to *peer.Peer) {
		if remaining, _ := world.FindNode(to.ID); remaining == nil || to.Cell == e.node.Cell {
			e.sendWorld(to, encoded)
		}
	})
	e.peers.SendFrames()
	e.adoptWorld(world)
	for _, to := range e.router.ListDirectPeers() {
		e.peers.SendPing(to, health.Ping{})
	}
}

// compareWorldRank follows a frame of from. Only the last of its pings counts, because an earlier one may have waited for seconds.
func (e *Engine) compareWorldRank(from *peer.Peer) {
	rank := e.receivedWorldRank
	if e.receivedWorldRank = 0; rank == 0 {
		return
	}
	e.isWorldConfirmed = e.isWorldConfirmed || rank <= e.node.WorldRank
	if rank < e.node.WorldRank {
		e.sendWorld(from, e.encodedWorld)
	} else if rank > e.node.WorldRank {
		e.requestWorld(from)
	}
}

// requestWorld asks a peer with a later topology for it, unless another has just been asked.
func (e *Engine) requestWorld(from *peer.Peer) {
	if e.node.Now >= e.nextWorldRequestAt {
		e.nextWorldRequestAt = e.node.Now + worldRequestInterval
		e.peers.SendPing(from, health.Ping{})
	}
}

// adoptWorld keeps the later topology and the higher cluster version, which may
// come from different worlds. So a topology change never undoes a finalization.
func (e *Engine) adoptWorld(world *topology.World) {
	clusterVersion := max(world.GetClusterVersion(), e.node.World.GetClusterVersion())
	if world.GetRank() <= e.node.WorldRank&(1<<topologyRankBits-1) || !world.Regions.Extends(e.node.World.Regions) {
		world = e.node.World
	}
	if world = world.WithClusterVersion(clusterVersion); world == e.node.World {
		return
	}
	e.node.Logger.Info("adopted a topology", "version", world.Version, "cluster_version", clusterVersion)
	e.health.SetWorld(world, e.node.Now)
	e.installWorld(world)
	e.host.SetWorld(world)
	e.standbys.Gate.InstallWorld()
	for _, to := range e.router.ListDirectPeers() {
		if len(to.Live) > 0 {
			e.peers.AppendPing(to, health.Ping{}) // It supersedes the rank of a waiting keepalive.
		}
	}
	if e.config.OnWorld != nil {
		e.config.OnWorld(world)
	}
}

// installWorld rebuilds the peers and routes, and keeps what they have learned.
func (e *Engine) installWorld(world *topology.World) {
	e.node.World = world
	_, e.node.Cell = world.FindNode(e.node.ID)
	e.encodedWorld, e.node.WorldRank = encodeWorld(world)
	e.peers.InstallWorld()
	e.router.InstallWorld()
}

func (e *Engine) sendWorld(to *peer.Peer, encoded []byte) {
	e.peers.SendBuffers(to) // receiveFromLaterNode reads only a frame's first record.
	to.Live = wire.AppendBytes(e.peers.BeginRecord(to, peer.RecordWorld), encoded)
}

// receiveFromLaterNode handles a frame of a node that this node's topology has yet to add.
// Its answer is a ping, which makes the sender send its world. So a node that has
// missed the replacement of every node that it knows still learns of that.
func (e *Engine) receiveFromLaterNode(from topology.NodeID, frame []byte) {
	decoder := wire.NewDecoder(frame)
	if peer.RecordKind(decoder.ReadUint8()) != peer.RecordWorld {
		sender := &peer.Peer{ID: from}
		e.peers.AppendPing(sender, health.Ping{})
		e.peers.SendBuffers(sender)
	} else if world := e.readWorld(&decoder); world != nil {
		// A successor's initial version may never have been published, and a removal must not take effect long after its check.
		isPublished := world.Version > e.node.World.Version+1 && (from != world.LastNodeID || world.FindLatestSuccessor() == nil)
		if isPublished || len(e.node.World.ListRemovedPeers(world)) == 0 {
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
	world, encoded := new(topology.World), decoder.ReadBytes()
	if bytes.Equal(encoded, e.encodedWorld) {
		return e.node.World
	}
	if json.Unmarshal(encoded, world) != nil || world.Validate() != nil ||
		world.Epoch != e.node.World.Epoch || !world.Regions.Extends(e.node.World.Regions) && !e.node.World.Regions.Extends(world.Regions) {
		decoder.Fail()
		return nil
	}
	return world
}
