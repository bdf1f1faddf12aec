package shard

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/topology"
	"github.com/sulvane/sunreach/internal/wire"
)

// The topology spreads by gossip on the pings that measure link health. A ping
// and its pong both carry the sender's world rank, and the node with the higher
// one sends its world.

// encodeWorld returns world's encoding and rank. The checksum in the rank's low
// bits makes all nodes agree if two operators publish the same version.
func encodeWorld(world *topology.World) (encoded []byte, rank uint64) {
	encoded, err := json.Marshal(world)
	if err != nil {
		panic(err) // A World has only strings, integers and slices.
	}
	return encoded, world.Version<<32 | uint64(crc32.ChecksumIEEE(encoded))
}

// GetWorld returns the current topology.
func (e *Engine) GetWorld() *topology.World { return e.world }

// PublishWorld adopts a valid successor of the topology and sends it to all nodes.
func (e *Engine) PublishWorld(world *topology.World) {
	e.visitPeers(func(to *peer) { e.sendWorld(to, world) })
	e.sendFrames()
	e.adoptWorld(world)
}

func (e *Engine) adoptWorld(world *topology.World) {
	if _, rank := encodeWorld(world); rank <= e.worldRank {
		return
	}
	e.logger.Info("adopted a topology", "version", world.Version)
	e.installWorld(world)
	e.health.SetWorld(world, e.now)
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
	e.world, e.peers, e.cellPeers = world, map[topology.NodeID]*peer{}, nil
	_, ownCell := world.FindNode(e.self)
	_, e.worldRank = encodeWorld(world)
	for cellIndex := range world.Cells {
		cell := &world.Cells[cellIndex]
		var candidates []topology.NodeID
		for _, node := range cell.Nodes {
			if node.ID == e.self {
				continue
			}
			candidates = append(candidates, node.ID)
			if e.peers[node.ID] = previousPeers[node.ID]; e.peers[node.ID] == nil {
				e.peers[node.ID] = &peer{id: node.ID, firstCallID: e.random.Uint64()}
			}
			e.peers[node.ID].cell, e.peers[node.ID].unansweredPingCount = cell, 0
			if cell == ownCell {
				e.cellPeers = append(e.cellPeers, e.peers[node.ID])
			}
		}
		for _, shard := range cell.Shards {
			e.getRoute(shard).candidates = candidates
		}
	}
}

// visitPeers visits the peers in the topology's order.
func (e *Engine) visitPeers(visit func(*peer)) {
	for _, cell := range e.world.Cells {
		for _, node := range cell.Nodes {
			if node.ID != e.self {
				visit(e.peers[node.ID])
			}
		}
	}
}

func (e *Engine) sendWorld(to *peer, world *topology.World) {
	encoded, _ := encodeWorld(world)
	to.live = wire.AppendBytes(e.beginRecord(to, recordWorld), encoded)
}

func (e *Engine) receiveWorld(decoder *wire.Decoder) {
	world := new(topology.World)
	if json.Unmarshal(decoder.ReadBytes(), world) != nil || world.Validate() != nil ||
		world.Epoch != e.world.Epoch || !slices.Equal(world.Regions, e.world.Regions) {
		decoder.Fail()
		return
	}
	e.adoptWorld(world)
}

func (e *Engine) sendPing(to topology.NodeID) { e.sendHealthRecord(e.peers[to], recordPing, e.now) }

func (e *Engine) sendHealthRecord(to *peer, kind recordKind, pingSentAt time.Duration) {
	to.live = binary.AppendUvarint(binary.AppendUvarint(e.beginRecord(to, kind), uint64(pingSentAt)), e.worldRank)
}

func (e *Engine) readHealthRecord(from *peer, decoder *wire.Decoder) (pingSentAt time.Duration) {
	pingSentAt = time.Duration(decoder.ReadUvarint())
	if rank := decoder.ReadUvarint(); rank < e.worldRank && decoder.Err() == nil {
		e.sendWorld(from, e.world)
	}
	return pingSentAt
}

func (e *Engine) receivePing(from *peer, decoder *wire.Decoder) {
	e.sendHealthRecord(from, recordPong, e.readHealthRecord(from, decoder))
}

func (e *Engine) receivePong(from *peer, decoder *wire.Decoder) {
	from.unansweredPingCount = 0
	e.health.ReceivePong(from.id, from.cell.Region, e.readHealthRecord(from, decoder), e.now)
	e.unreachable &= e.health.GetUnreachableRegions(e.now)
}
