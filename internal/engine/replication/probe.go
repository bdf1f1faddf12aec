package replication

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const probeInterval = 100 * time.Millisecond

// probe asks a node what it holds of a shard. Quarantine, the leader's search
// for new replicas and the deletion of removed ones all use the answer.
type probe struct {
	shard topology.ShardID
	// sender is the replica that asks. sentAt is its Host's time, raised if
	// necessary so that it orders the replica's probes strictly.
	sender replicaID
	sentAt time.Duration
}

func (p *probe) appendTo(buffer []byte) []byte {
	return appendUvarints(appendMessageHeader(buffer, kindProbe, p.shard), uint64(p.sender), uint64(p.sentAt))
}

func readProbe(decoder *wire.Decoder, shard topology.ShardID) *probe {
	return &probe{shard: shard, sender: replicaID(decoder.ReadUvarint()), sentAt: time.Duration(decoder.ReadUvarint())}
}

// report answers a probe. For a replica ID other than the reported one, it
// means state_lost: the node will never act under that ID again.
type report struct {
	shard        topology.ShardID
	recipient    replicaID
	probedAt     time.Duration
	worldVersion uint64
	// replica is zero if the node holds none, and so are the fields below.
	replica replicaID
	term    uint64
	// last includes the entries that are not durable yet.
	last          position
	configuration configuration
	// match is the last entry that the recipient acknowledged to this replica as
	// its leader. Its term is zero if the leader has truncated that entry.
	match               position
	isLeader, isSettled bool
}

func (r *report) isJoining() bool { return r.replica != 0 && r.last.index == 0 }

func (r *report) appendTo(buffer []byte) []byte {
	buffer = appendUvarints(appendMessageHeader(buffer, kindReport, r.shard),
		uint64(r.recipient), uint64(r.probedAt), r.worldVersion, uint64(r.replica), r.term)
	buffer = r.match.appendTo(r.configuration.appendTo(r.last.appendTo(buffer)))
	return wire.AppendBool(wire.AppendBool(buffer, r.isLeader), r.isSettled)
}

func readReport(decoder *wire.Decoder, shard topology.ShardID) *report {
	return &report{
		shard:         shard,
		recipient:     replicaID(decoder.ReadUvarint()),
		probedAt:      time.Duration(decoder.ReadUvarint()),
		worldVersion:  decoder.ReadUvarint(),
		replica:       replicaID(decoder.ReadUvarint()),
		term:          decoder.ReadUvarint(),
		last:          readPosition(decoder),
		configuration: readConfiguration(decoder),
		match:         readPosition(decoder),
		isLeader:      decoder.ReadBool(),
		isSettled:     decoder.ReadBool(),
	}
}

// deliver answers in every state, quarantine included: otherwise a cell that
// lost power could not restart.
func (p *probe) deliver(host *Host, from *peer) {
	answer := &report{shard: p.shard, recipient: p.sender, probedAt: p.sentAt, worldVersion: host.world.Version}
	if g := host.groupsByShard[p.shard]; g != nil {
		if g.processReady(); g.hasUnappliedChange() {
			return
		}
		answer.replica, answer.term, answer.last, answer.configuration = g.replica, g.term, g.last, g.data.configuration
		answer.isLeader, answer.isSettled = g.leadership != nil, g.isSettled()
		if follower := g.findFollower(p.sender); follower != nil {
			g.updateProgress()
			answer.match = position{term: g.log.getTerm(follower.match), index: follower.match}
		}
	}
	from.send(answer)
}

func (r *report) deliver(host *Host, from *peer) {
	g := host.groupsByShard[r.shard]
	if g == nil || g.replica != r.recipient {
		return
	}
	previous := g.reports[from.node]
	if previous != nil && previous.probedAt > r.probedAt {
		return
	}
	g.processReady()
	g.reports[from.node] = r
	if previous == nil {
		g.checkAcknowledgements(r)
	}
	if (previous == nil || previous.isLeader) && !r.isLeader {
		g.repeatReports()
	}
	if g.learnConfiguration(r); !g.isRemoved {
		g.evaluateReports()
	}
}

func (g *group) needsReports() bool {
	if g.leadership != nil {
		return g.hasUnresponsivePlacement()
	}
	return g.quarantine.isActive || !g.isEmpty() && g.leader == 0 && g.host.now-g.leaderContactAt >= leaderTimeout
}

func (g *group) probePeers() {
	if g.host.now < g.nextProbeAt {
		return
	}
	g.nextProbeAt = g.host.now + probeInterval
	nodes := append(listNodes(g.data.configuration.listMembers(), g.getNewestConfiguration().listMembers()), g.placement...)
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		g.probeNode(node)
	}
}

func (g *group) probeNode(node topology.NodeID) {
	if node != g.host.config.Node {
		g.lastProbedAt = max(g.host.now, g.lastProbedAt+1)
		g.host.getPeer(node).send(&probe{shard: g.shard, sender: g.replica, sentAt: g.lastProbedAt})
	}
}

// getNewestConfiguration returns the latest one that this replica has applied
// or that a peer has reported. Equal indexes mean equal configurations, so the
// order of iteration has no effect.
func (g *group) getNewestConfiguration() configuration {
	newest := g.data.configuration
	for _, report := range g.reports {
		if report.configuration.position.index > newest.position.index {
			newest = report.configuration
		}
	}
	return newest
}
