package standby

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// A candidate whose last answered probe is suspicionAge old is probed together with the next one. At silenceAge it is replaced.
	suspicionAge = 600 * time.Millisecond
	silenceAge   = 1200 * time.Millisecond
	// The gate opens once the watermark has been over maxWatermarkLag behind for openingDelay, so that no message waits over about 5 s.
	maxWatermarkLag = 2 * time.Second
	openingDelay    = 3 * time.Second
	// maxBacklogBytes bounds the entries of one shard that a standby gets at once, ahead of live traffic.
	maxBacklogBytes = 8 << 20
)

// target is this node's view of the standby of one scope.
type target struct {
	scope
	candidates []topology.NodeID
	// answeredProbeAt has, for each candidate, the time of the last probe that it has answered.
	answeredProbeAt []time.Duration
	// selected is an index of candidates.
	selected  int
	watermark hlc.Timestamp
	// currentAt is the last time at which the watermark was current, or the host region unreachable.
	currentAt time.Duration
	// isOpen means that messages bypass the standby. bypassedTimestamp is the latest of those.
	isOpen            bool
	bypassedTimestamp hlc.Timestamp
	// probedAt is the time of the last tick in which a shard of the scope was led here.
	probedAt time.Duration
}

func (t *target) getStandby() topology.NodeID { return t.candidates[t.selected] }

// shipment is the log of one led shard on its way to one target.
type shipment struct {
	target *target
	// sentIndex is the last entry that was sent, or zero to begin with the recent ones.
	sentIndex uint64
}

type ledShard struct {
	id topology.ShardID
	// life is that of the replica's log.
	life uint64
	// shipments is indexed by host region. An element has no target if that region has no candidate.
	// Further elements are for the standbys of a moving shard's other cells, which get none of its messages.
	shipments []shipment
}

// Gate ships the logs that the node leads, and diverts their messages.
type Gate struct {
	*link
	isEnabled bool
	targets   map[scope]*target
	shards    []*ledShard
	// cellIndexes has each shard's element of World.Cells.
	cellIndexes map[topology.ShardID]int
	// movingShards has the shards that may have voters outside the node's cell, or are placed outside it, with those other cells.
	movingShards map[topology.ShardID][]string
	// latestTimestamp is that of the last entry that was read for a standby.
	latestTimestamp hlc.Timestamp
}

func (g *Gate) setEnabled(isEnabled bool) {
	if g.isEnabled != isEnabled {
		g.isEnabled = isEnabled
		clear(g.targets)
		g.InstallWorld()
	}
}

// InstallWorld follows a change of the node's World.
func (g *Gate) InstallWorld() {
	g.cellIndexes = map[topology.ShardID]int{}
	for index, cell := range g.Node.World.Cells {
		for _, shard := range cell.Shards {
			g.cellIndexes[shard] = index
		}
	}
	g.updateMovingShards()
	g.assignAllTargets()
}

func (g *Gate) listCandidates(key scope) []topology.NodeID {
	return key.listCandidates(g.Node.World, len(g.movingShards) > 0)
}

func (g *Gate) assignAllTargets() {
	maps.DeleteFunc(g.targets, func(key scope, existing *target) bool {
		return !slices.Equal(existing.candidates, g.listCandidates(key))
	})
	for _, led := range g.shards {
		g.assignTargets(led)
	}
}

func (g *Gate) assignTargets(led *ledShard) {
	world, previous := g.Node.World, led.shipments
	if led.shipments = nil; !g.isEnabled || !isSupported(world) {
		return
	}
	addShipment := func(cell *topology.Cell, host topology.RegionID) {
		added := shipment{target: g.acquireTarget(findScope(cell, host))}
		if index := slices.IndexFunc(previous, func(existing shipment) bool { return existing.target == added.target }); index >= 0 {
			added = previous[index]
		}
		led.shipments = append(led.shipments, added)
	}
	for host := range topology.RegionID(len(world.Regions)) {
		addShipment(findSendingCell(world, led.id, g.Node.ID), host)
	}
	for _, name := range g.movingShards[led.id] {
		addShipment(world.FindCellByName(name), g.Node.Region)
	}
}

// acquireTarget returns nil if key has no candidate.
func (g *Gate) acquireTarget(key scope) *target {
	if candidates := g.listCandidates(key); g.targets[key] == nil && len(candidates) > 0 {
		g.targets[key] = &target{scope: key, candidates: candidates, answeredProbeAt: make([]time.Duration, len(candidates)), probedAt: -silenceAge}
	}
	assigned := g.targets[key]
	if assigned != nil && g.Node.Now-assigned.probedAt >= silenceAge {
		// Nothing is known of a target that was not probed lately, so its preferred candidate is presumed to answer.
		assigned.selected, assigned.isOpen, assigned.answeredProbeAt[0], assigned.currentAt, assigned.probedAt = 0, false, g.Node.Now, g.Node.Now, g.Node.Now
	}
	return assigned
}

// AddShard begins a term in which the node leads shard.
func (g *Gate) AddShard(shard topology.ShardID) {
	tail, _ := g.Log.ReadLogTail(shard, math.MaxUint64, 0)
	g.shards = append(g.shards, &ledShard{id: shard, life: replicastore.GetLife(tail.AppliedIndex)})
	g.updateMovingShards()
	g.assignAllTargets()
}

// RemoveShard undoes AddShard.
func (g *Gate) RemoveShard(shard topology.ShardID) {
	g.shards = slices.DeleteFunc(g.shards, func(led *ledShard) bool { return led.id == shard })
}

// listShipments returns nil unless the node leads shard.
func (g *Gate) listShipments(shard topology.ShardID) []shipment {
	for _, led := range g.shards {
		if led.id == shard {
			return led.shipments
		}
	}
	return nil
}

// findStandby returns the node through which source sends a message of timestamp to destination, or zero.
func (g *Gate) findStandby(source, destination topology.ShardID, timestamp hlc.Timestamp) topology.NodeID {
	if !g.isEnabled || g.shareCell(source, destination) {
		return 0
	}
	shipments, host := g.listShipments(source), int(destination.Region())
	if host >= min(len(shipments), len(g.Node.World.Regions)) {
		return 0
	}
	switch current := shipments[host].target; {
	case current == nil:
		return 0
	case current.isOpen:
		current.bypassedTimestamp = max(current.bypassedTimestamp, timestamp)
		return 0
	default:
		return current.getStandby()
	}
}

// DivertSegment reports whether it has sent a local leader's segment to a standby.
func (g *Gate) DivertSegment(segment relay.Segment) bool {
	to := g.findStandby(segment.Source, segment.Destination, segment.Timestamp)
	if to != 0 {
		g.sendRecord(to, segment.Lane == outbox.LaneBacklog, recordSegment, segment.Source, func(buffer []byte) []byte {
			return segment.Append(g.appendMessageHeader(buffer, segment.Source, segment.StartChecksum))
		})
	}
	return to != 0
}

// DivertAcknowledgement is DivertSegment for an acknowledgement, after which the source discards its messages.
func (g *Gate) DivertAcknowledgement(acknowledgement relay.Acknowledgement) bool {
	to := g.findStandby(acknowledgement.Destination, acknowledgement.Source, acknowledgement.Timestamp)
	if to != 0 {
		g.sendRecord(to, false, recordAcknowledgement, acknowledgement.Destination, func(buffer []byte) []byte {
			return acknowledgement.Append(g.appendMessageHeader(buffer, acknowledgement.Destination, acknowledgement.Checksum))
		})
	}
	return to != 0
}

// appendMessageHeader appends what precedes a message of the led shard sender.
func (g *Gate) appendMessageHeader(buffer []byte, sender topology.ShardID, checksum uint64) []byte {
	led := g.shards[slices.IndexFunc(g.shards, func(led *ledShard) bool { return led.id == sender })]
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, led.life), checksum)
}

func (g *Gate) shipEntries() {
	for _, led := range g.shards {
		for index := range led.shipments {
			if current := &led.shipments[index]; current.target != nil {
				g.sendEntries(led.id, current, g.Node.Now-current.target.answeredProbeAt[current.target.selected] < silenceAge)
			}
		}
	}
}

// sendEntries skips the entries for a silent standby, which asks for them if it returns.
func (g *Gate) sendEntries(shard topology.ShardID, current *shipment, isAnswering bool) {
	tail, isComplete := g.Log.ReadLogTail(shard, current.sentIndex, maxBacklogBytes)
	if current.sentIndex = tail.AppliedIndex; !isComplete || len(tail.Entries) == 0 {
		return
	}
	if g.latestTimestamp = max(g.latestTimestamp, findLastTimestamp(tail.Entries)); isAnswering {
		g.sendRecord(current.target.getStandby(), false, recordEntries, shard, func(buffer []byte) []byte {
			return replicastore.AppendEntries(tail.Previous.AppendTo(binary.AppendUvarint(buffer, tail.UploadedIndex)), tail.Entries)
		})
	}
}

// receiveGap makes the next entries follow those of the standby, or of the archive if it has later ones.
func (g *Gate) receiveGap(from topology.NodeID, shard topology.ShardID, decoder *wire.Decoder) {
	storedIndex, shipments := decoder.ReadUvarint(), g.listShipments(shard)
	for index := range shipments {
		if current := &shipments[index]; decoder.Err() == nil && current.target != nil && current.target.getStandby() == from {
			tail, _ := g.Log.ReadLogTail(shard, current.sentIndex, 0)
			current.sentIndex = min(current.sentIndex, max(storedIndex, tail.UploadedIndex))
		}
	}
}

func (g *Gate) receiveReport(from topology.NodeID, shard topology.ShardID, decoder *wire.Decoder) {
	probedAt, watermark := time.Duration(decoder.ReadUvarint()), hlc.Timestamp(decoder.ReadUvarint())
	if decoder.Err() != nil || probedAt > g.Node.Now { // The last is an answer to an earlier run.
		return
	}
	for _, current := range g.listShipments(shard) {
		if reported := current.target; reported != nil && slices.Contains(reported.candidates, from) {
			rank := slices.Index(reported.candidates, from)
			if reported.answeredProbeAt[rank] = max(reported.answeredProbeAt[rank], probedAt); rank == reported.selected {
				reported.watermark = watermark
			}
		}
	}
}

// visitTargets visits each target that has a led shard once, with one of those. That is a moving one if there is any,
// because the watermark of its messages includes that of the others'.
func (g *Gate) visitTargets(visit func(t *target, shard topology.ShardID, takesMessages bool)) {
	var visited []*target
	for _, isMoving := range [...]bool{true, false} {
		for _, led := range g.shards {
			for index, current := range led.shipments {
				if current.target != nil && g.isMoving(led.id) == isMoving && !slices.Contains(visited, current.target) {
					visited = append(visited, current.target)
					visit(current.target, led.id, index < len(g.Node.World.Regions))
				}
			}
		}
	}
}

func (g *Gate) tick() {
	if g.updateMovingShards() {
		g.assignAllTargets()
		g.Router.RewindRegion(g.Node.Region) // A standby that is no longer a target may hold messages.
	}
	g.visitTargets(g.updateTarget)
}

// updateTarget returns to a better candidate as soon as that answers, so that all leaders of a scope converge on one standby.
func (g *Gate) updateTarget(t *target, shard topology.ShardID, takesMessages bool) {
	now, previous, wasOpen := g.Node.Now, t.selected, t.isOpen
	t.probedAt = now
	for rank, candidate := range t.candidates {
		g.sendRecord(candidate, false, recordProbe, shard, func(buffer []byte) []byte { return binary.AppendUvarint(buffer, uint64(now)) })
		if now-t.answeredProbeAt[rank] < suspicionAge {
			break
		}
	}
	if rank := slices.IndexFunc(t.answeredProbeAt, func(answeredAt time.Duration) bool { return answeredAt != 0 && now-answeredAt < silenceAge }); rank >= 0 {
		t.selected = rank
	}
	if !takesMessages {
		return
	}
	if t.watermark == 0 && t.cell != "" && len(g.movingShards) > 0 {
		// The standby lacks the log of an arriving shard, whose earlier messages have passed one in this cell.
		t.bypassedTimestamp = max(t.bypassedTimestamp, g.latestTimestamp)
	}
	if g.latestTimestamp.Sub(t.watermark) <= maxWatermarkLag || g.Node.Unreachable.Contains(t.host) {
		t.currentAt = now
	}
	if t.isOpen = now-t.currentAt > openingDelay; t.isOpen != wasOpen {
		g.Node.Logger.Warn("the gate to a standby has changed", "is_open", t.isOpen, "region", g.Node.World.Regions[t.host].Name, "standby", t.getStandby())
	}
	if t.selected != previous || t.isOpen && !wasOpen {
		g.Router.RewindRegion(t.host)
	}
}

// GateStatus describes the gate to one region.
type GateStatus struct {
	Region  topology.RegionID
	Standby topology.NodeID
	// IsProtected means that every message to the region has waited for the standby, or that the standby has since got its entry.
	IsProtected bool
}

// GetStatus returns the gates of the shards that the node leads.
func (g *Gate) GetStatus() (gates []GateStatus) {
	g.visitTargets(func(t *target, _ topology.ShardID, takesMessages bool) {
		if takesMessages {
			gates = append(gates, GateStatus{t.host, t.getStandby(), !t.isOpen && t.watermark >= t.bypassedTimestamp})
		}
	})
	slices.SortStableFunc(gates, func(left, right GateStatus) int { return cmp.Compare(left.Region, right.Region) })
	return gates
}

// IsEnabled reports whether the node's messages wait for standbys.
func (g *Gate) IsEnabled() bool { return g.isEnabled && isSupported(g.Node.World) }
