// Package divergence finds a shard that has lost committed entries, before it serves or exchanges value.
//
// If all disks of a cell go back in time, only other cells can tell. So each loaded replica, and each new
// leader, asks them for their positions on its channels. A leader logs a position that is ahead of its state,
// and apply decides whether to halt: by then the shard has every entry that the position can follow from.
//
// Disks go back only while their processes are down, so a replica's result lasts until
// a restart or an override. Followers check too, which is why a failover waits for nothing.
package divergence

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/worker"
)

// Router finds the nodes to ask. *router.Router documents the methods.
type Router interface {
	SelectPeer(cell *topology.Cell, attempt uint64) *peer.Peer
	FindNextHop(shard topology.ShardID) *peer.Peer
	CheckRoute(to *peer.Peer)
	GetCandidates(shard topology.ShardID) (leader topology.NodeID, candidates []topology.NodeID)
	ScheduleRetry()
}

// Log is the replication layer. *replication.Host documents the method.
type Log interface {
	GetGroupStatus(shard topology.ShardID) replication.GroupStatus
}

// Config holds a Detector's dependencies.
type Config struct {
	Node   *local.Node
	Peers  *peer.Set
	Router Router
	Log    Log
}

// Detector has the Check of each local replica, and answers the checks of other nodes. Only the event loop may call it.
type Detector struct {
	config Config
	node   *local.Node
	// checks is sorted by shard.
	checks []*Check
	// returnHops has the node from which a routed request came, unless that was its origin.
	returnHops map[returnPathKey]topology.NodeID
}

// positionRequest asks for the positions that source has on the channels of shard. It takes the path of
// the shard's messages, and a node without a current replica of source forwards it once, unless it isRouted.
type positionRequest struct {
	shard, source topology.ShardID
	origin        topology.NodeID
	// attempt selects the node that the request is forwarded to.
	attempt uint64
}

// positionAnswer is a node's positions on the channels of one shard, which are complete for sources.
type positionAnswer struct {
	sources   []topology.ShardID
	positions []outbox.ChannelPosition
}

// NewDetector returns a Detector without replicas.
func NewDetector(config Config) *Detector {
	return &Detector{config: config, node: config.Node, returnHops: map[returnPathKey]topology.NodeID{}}
}

// AddReplica starts the Check of a replica that has been loaded.
func (d *Detector) AddReplica(replica *worker.Worker) *Check {
	added := &Check{detector: d, node: d.node, replica: replica, shard: replica.GetShard(), comparison: newComparison(d.node.Now)}
	d.checks = append(d.checks, added)
	slices.SortFunc(d.checks, func(left, right *Check) int { return cmp.Compare(left.shard, right.shard) })
	return added
}

// RemoveReplica undoes AddReplica.
func (d *Detector) RemoveReplica(removed *Check) {
	d.checks = slices.DeleteFunc(d.checks, func(check *Check) bool { return check == removed })
}

// findCheck returns nil unless shard is loaded.
func (d *Detector) findCheck(shard topology.ShardID) *Check {
	if index := slices.IndexFunc(d.checks, func(check *Check) bool { return check.shard == shard }); index >= 0 {
		return d.checks[index]
	}
	return nil
}

// ListPositions returns the local replicas' positions on the channels of shard that are not empty.
func (d *Detector) ListPositions(shard topology.ShardID) (positions []outbox.ChannelPosition) {
	for _, check := range d.checks {
		if state := check.replica.AcquireState(); state != nil {
			positions = state.AppendChannelPositions(positions, shard)
		}
	}
	return positions
}

// startRequest alternates between the nodes of cell and the presumed leader of the request's source.
func (d *Detector) startRequest(cell *topology.Cell, request positionRequest) {
	switch {
	case d.isRouted(request):
		d.routeRequest(request)
	case request.attempt%2 == 0:
		d.sendRequest(d.config.Router.FindNextHop(request.source), request)
	default:
		d.sendRequest(d.config.Router.SelectPeer(cell, request.attempt), request)
	}
}

// sendRequest does nothing if to is nil.
func (d *Detector) sendRequest(to *peer.Peer, request positionRequest) {
	if to != nil {
		to.Live = d.config.Peers.BeginRecord(to, peer.RecordPositionRequest)
		for _, field := range [...]uint64{uint64(request.shard), uint64(request.source), uint64(request.origin), request.attempt} {
			to.Live = binary.AppendUvarint(to.Live, field)
		}
	}
}

// ReceiveRequest handles a peer.RecordPositionRequest.
func (d *Detector) ReceiveRequest(from *peer.Peer, decoder *wire.Decoder) {
	request := positionRequest{d.node.ReadShard(decoder), d.node.ReadShard(decoder), topology.NodeID(decoder.ReadUvarint()), decoder.ReadUvarint()}
	if decoder.Err() != nil {
		return
	}
	peers := d.config.Peers
	leader, candidates := d.config.Router.GetCandidates(request.source)
	switch {
	case d.hasCurrentReplica(request.source):
		d.sendAnswer(from, request.origin, request.shard, d.createAnswer(request.shard))
	case d.isRouted(request):
		d.relayRequest(from, request)
	case from.ID != request.origin:
	case request.attempt%2 == 0 && peers.Find(leader) != nil:
		d.sendRequest(peers.Find(leader), request)
	case len(candidates) > 0:
		d.sendRequest(peers.Find(candidates[request.attempt/2%uint64(len(candidates))]), request)
	}
}

func (d *Detector) hasCurrentReplica(shard topology.ShardID) bool {
	check := d.findCheck(shard)
	return check != nil && check.isCurrent()
}

// createAnswer returns this node's positions on the channels of shard.
func (d *Detector) createAnswer(shard topology.ShardID) positionAnswer {
	answer := positionAnswer{positions: d.ListPositions(shard)}
	for _, check := range d.checks {
		if check.isCurrent() {
			answer.sources = append(answer.sources, check.shard)
		}
	}
	return answer
}

func (d *Detector) sendAnswer(to *peer.Peer, origin topology.NodeID, shard topology.ShardID, answer positionAnswer) {
	buffer := d.config.Peers.BeginRecord(to, peer.RecordPositions)
	for _, field := range [...]uint64{uint64(origin), uint64(shard), uint64(len(answer.positions))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, position := range answer.positions {
		buffer = position.Append(buffer)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(answer.sources)))
	for _, source := range answer.sources {
		buffer = binary.AppendUvarint(buffer, uint64(source))
	}
	to.Live = buffer
}

// ReceiveAnswer handles a peer.RecordPositions.
func (d *Detector) ReceiveAnswer(decoder *wire.Decoder) {
	origin, shard := topology.NodeID(decoder.ReadUvarint()), d.node.ReadShard(decoder)
	var answer positionAnswer
	for range decoder.ReadCount() {
		position := outbox.ReadChannelPosition(decoder)
		d.node.CheckShard(position.Peer, decoder)
		answer.positions = append(answer.positions, position)
	}
	for range decoder.ReadCount() {
		answer.sources = append(answer.sources, d.node.ReadShard(decoder))
	}
	switch check, to := d.findCheck(shard), d.config.Peers.Find(origin); {
	case decoder.Err() != nil || len(answer.sources) == 0:
	case to != nil:
		d.sendAnswer(d.takeReturnHop(to, shard, answer.sources[0]), origin, shard, answer)
	case origin == d.node.ID && check != nil:
		check.acceptAnswer(d.node.World.FindShardCell(answer.sources[0]), answer)
	}
}
