package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// stragglerDelay is how long a replica waits for all voters before it accepts
// the reports of just enough of them. A silent voter may be a leader or
// candidate that still counts what this replica has forgotten; the delay
// exceeds quorumTimeout, so that it has finished or given up by then.
const stragglerDelay = time.Second

// quarantine protects a group from a replica that restarted with an old copy
// of its disk. The replica cannot detect that, so every start assumes it. The
// protocol tolerates one old or lost disk per group at a time.
//
// While the quarantine is active the replica exchanges no Raft messages. It
// ends when enough peers have reported to include a member of every quorum
// that the replica may have been part of. Their reports bound what it may have
// forgotten: votes by term, and acknowledged entries by floor.
type quarantine struct {
	isActive  bool
	startedAt time.Duration
	// term is the last one in which the replica may have voted or acknowledged.
	term uint64
	// floor is the end of the longest reported log. Until its own log reaches
	// it, the replica votes as if that were its log, and does not campaign.
	floor position
	// minimumTerm deposes a leader that counts on entries that were forgotten.
	minimumTerm uint64
}

func (q *quarantine) begin(now time.Duration) { q.isActive, q.startedAt = true, now }

func (g *group) isBelowFloor() bool { return g.last.isBefore(g.quarantine.floor) }

// admitMessage reports whether Raft may see a message from a peer.
func (g *group) admitMessage(message *raftpb.Message) bool {
	if g.quarantine.isActive {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidateLast := position{term: message.GetLogTerm(), index: message.GetIndex()}
		return !g.isEmpty() && !candidateLast.isBefore(g.quarantine.floor) &&
			(message.GetType() == raftpb.MsgPreVote || message.GetTerm() > g.quarantine.term)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return g.admitLeader(replicaID(message.GetFrom()).getNode(), message.GetTerm())
	default:
		return true
	}
}

// admitLeader reports whether the replica may follow node in term. A leader
// from before the restart must first pass checkAcknowledgements.
func (g *group) admitLeader(node topology.NodeID, term uint64) bool {
	if term > g.quarantine.term || g.reports[node] != nil {
		return !g.quarantine.isActive
	}
	g.probePeers()
	return false
}

// checkAcknowledgements handles a node's first report. If that is a leader to
// which this replica has acknowledged entries that it no longer has, the leader
// would never send them again, and its heartbeats would commit whatever the old
// disk holds at their indexes. A new term resets its progress.
func (g *group) checkAcknowledgements(report *report) {
	match := report.match
	if !report.isLeader || g.isEmpty() || match.index <= g.commit ||
		match.index <= g.last.index && (g.last.term == report.term || g.log.getTerm(match.index) == match.term) {
		return
	}
	g.logger.Warn("the disk lacks entries that this replica acknowledged; forcing an election",
		"acknowledged_index", match.index, "last_index", g.last.index)
	g.quarantine.minimumTerm = max(g.quarantine.minimumTerm, report.term+1)
	if !g.quarantine.isActive {
		g.raiseTerm(g.quarantine.minimumTerm)
	}
}

// evaluateReports ends the quarantine, or lowers the floor: the entries that
// set it may have been lost before they were durable anywhere.
func (g *group) evaluateReports() {
	if !g.quarantine.isActive && !g.isBelowFloor() || !g.hasSufficientReports() {
		return
	}
	if g.quarantine.isActive {
		g.endQuarantine()
	} else if floor := g.getReportedFloor(); floor.isBefore(g.quarantine.floor) {
		g.quarantine.floor = floor
	}
}

// hasSufficientReports judges by the newest known configuration. That covers
// the adjacent ones too, because of any two adjacent voter sets one is joint.
func (g *group) hasSufficientReports() bool {
	newest := g.getNewestConfiguration()
	if g.hasUnappliedChange() || !newest.isMember(g.replica) {
		return false
	}
	if len(g.listSilentVoters(newest)) == 0 {
		return g.isStateLossCredible(newest)
	}
	isUnheard := func(replica replicaID) bool {
		report := g.reports[replica.getNode()]
		return replica == g.replica || report == nil || report.probedAt < g.quarantine.startedAt+stragglerDelay
	}
	return !isMajority(newest.voters, isUnheard) && !isMajority(newest.outgoing, isUnheard) && g.isStateLossCredible(newest)
}

func (g *group) listSilentVoters(newest configuration) []topology.NodeID {
	return slices.DeleteFunc(listNodes(newest.voters, newest.outgoing), g.hasHeardFrom)
}

func (g *group) hasHeardFrom(node topology.NodeID) bool {
	return node == g.host.config.Node || g.reports[node] != nil
}

// isStateLossCredible guards the rule that a voter that reports state_lost
// counts as heard. The rule holds if that voter's disk is the group's one
// fault. But the voter may instead have deleted its replica because the shard
// has moved, in which case most nodes of the placement know.
func (g *group) isStateLossCredible(newest configuration) bool {
	for _, voter := range slices.Concat(newest.voters, newest.outgoing) {
		report := g.reports[voter.getNode()]
		if report != nil && report.replica != voter && (report.worldVersion > g.host.world.Version || !isMajority(g.placement, g.hasHeardFrom)) {
			return false
		}
	}
	return true
}

func (g *group) getReportedFloor() position {
	var floor position
	newest := g.getNewestConfiguration()
	for _, report := range g.reports {
		if newest.isVoter(report.replica) && floor.isBefore(report.last) {
			floor = report.last
		}
	}
	return floor
}

func (g *group) endQuarantine() {
	state, hasLeader := &g.quarantine, false
	state.isActive, state.term, state.floor = false, g.term, g.getReportedFloor()
	for _, report := range g.reports {
		state.term = max(state.term, report.term)
		hasLeader = hasLeader || report.isLeader
	}
	g.raiseTerm(max(state.term, state.minimumTerm))
	g.lastLeaderTerm = g.term
	if hasLeader {
		g.postponeCampaign()
	} else {
		g.scheduleFirstCampaign(0)
	}
	g.logger.Debug("left quarantine", "term", g.term, "floor_index", state.floor.index)
}

// listAwaitedNodes returns the nodes whose absence keeps the replica from
// voting or campaigning.
func (g *group) listAwaitedNodes() []topology.NodeID {
	newest := g.getNewestConfiguration()
	if g.quarantine.isActive {
		if silent := g.listSilentVoters(newest); len(silent) > 0 {
			return silent
		}
		return slices.DeleteFunc(slices.Clone(g.placement), g.hasHeardFrom)
	}
	if g.leader != 0 || !g.isBelowFloor() {
		return nil
	}
	return slices.DeleteFunc(listNodes(newest.voters, newest.outgoing), func(node topology.NodeID) bool {
		return g.reports[node] == nil || g.reports[node].last.isBefore(g.quarantine.floor)
	})
}

// OverrideQuarantine makes the shard's replica trust its own disk without the
// peers that it is waiting for. If that disk is an old copy, acknowledged
// writes can be lost. It does nothing to a replica that is not waiting.
func (h *Host) OverrideQuarantine(shard topology.ShardID) error {
	g := h.groupsByShard[shard]
	if g == nil || g.isEmpty() {
		return fmt.Errorf("shard=%s: %w", shard, ErrNoReplica)
	}
	awaited := g.listAwaitedNodes()
	if len(awaited) == 0 {
		return nil
	}
	g.logger.Warn("an operator has overridden the quarantine", "awaited_nodes", awaited)
	if g.quarantine.isActive {
		g.endQuarantine()
	}
	g.quarantine.floor = position{}
	return nil
}
