package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// quarantine protects a group from a replica that restarted with an old copy
// of its disk. The replica cannot detect that, so every start assumes it. The
// protocol tolerates one old or lost disk per group, until hasRecovered is set.
//
// While the quarantine is active the replica exchanges no Raft messages. It
// ends when every other member has reported: however long one has been silent,
// it may be a leader or candidate that counts on this replica's earlier run.
// The reports bound what the replica may have forgotten: votes by term, and
// acknowledged entries by floor. internal/lab/recoverymodel checks these rules.
type quarantine struct {
	isActive bool
	// minProbedAt is the least probedAt of a report that counts: see repeatReports.
	minProbedAt time.Duration
	// term is the last one in which the replica may have voted or acknowledged.
	term uint64
	// floor is the end of the longest reported log. Until its own log reaches
	// it, the replica votes as if that were its log, and does not campaign.
	floor position
	// minimumTerm deposes a leader that counts on entries that were forgotten.
	minimumTerm uint64
	// hasRecovered means that the group no longer depends on anything that this
	// node's disk may have lost before this run.
	hasRecovered bool
	// hasCurrentLog means that a RunSummary has ruled out an old copy of the log.
	hasCurrentLog bool
}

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
// from before the restart must first pass checkAcknowledgements, also if the
// quarantine ended without its report.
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

// repeatReports discounts the reports so far, because a node that may have led
// has reported that it does not. It may have committed an entry with a forgotten
// acknowledgement after the others reported. Its own log then sets no floor if it
// has since become a learner, or has lost its unsynced copy.
func (g *group) repeatReports() { g.quarantine.minProbedAt = g.lastProbedAt + 1 }

// evaluateReports ends the quarantine, or lowers the floor: the entries that
// set it may have been lost before they were durable anywhere.
func (g *group) evaluateReports() {
	if !g.quarantine.isActive && !g.isBelowFloor() || !g.hasHeardFromGroup() {
		return
	}
	if !slices.ContainsFunc(g.listRequiredNodes(), g.isReportOutdated) {
		if g.quarantine.isActive {
			g.endQuarantine()
		} else if floor := g.getReportedFloor(); floor.isBefore(g.quarantine.floor) {
			g.quarantine.floor = floor
		}
	} else if g.lastProbedAt < g.quarantine.minProbedAt {
		g.nextProbeAt = 0
		g.probePeers()
	}
}

// hasHeardFromGroup judges by the newest known configuration. The next one may
// be committed too, but has no other voters: a voter joins as a learner.
func (g *group) hasHeardFromGroup() bool {
	newest := g.getNewestConfiguration()
	return !g.hasUnappliedChange() && newest.isMember(g.replica) &&
		!slices.ContainsFunc(g.listRequiredNodes(), g.isSilent) && g.isStateLossCredible(newest)
}

// listRequiredNodes returns the nodes whose reports the replica needs. A learner
// may be a voter in the next configuration, or still act as one of the previous
// configuration. Only a settled leader of the latest term rules out both. If this
// replica is such a learner, nobody counts on it, and it must not wait for the
// lost voter that it replaces: a quorum suffices to show which term is the latest.
func (g *group) listRequiredNodes() []topology.NodeID {
	newest := g.getNewestConfiguration()
	hasReported := func(voter replicaID) bool {
		report := g.reports[voter.getNode()]
		return report != nil && report.replica == voter
	}
	switch {
	case !g.hasSettledLeader(newest):
		return listNodes(newest.listMembers())
	case !newest.isVoter(g.replica) && newest.hasQuorum(hasReported):
		return nil
	default:
		return listNodes(newest.voters, newest.outgoing)
	}
}

// hasSettledLeader reports whether the leader of the latest reported term has
// reported that newest is settled.
func (g *group) hasSettledLeader(newest configuration) bool {
	latestTerm := g.getReportedTerm()
	for _, report := range g.reports {
		if report.isSettled && report.term == latestTerm && report.configuration.position == newest.position {
			return true
		}
	}
	return false
}

func (g *group) hasHeardFrom(node topology.NodeID) bool { return !g.isSilent(node) }

func (g *group) isSilent(node topology.NodeID) bool {
	return node != g.host.config.Node && g.reports[node] == nil
}

func (g *group) isReportOutdated(node topology.NodeID) bool {
	report := g.reports[node]
	return report != nil && report.probedAt < g.quarantine.minProbedAt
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

// getReportedFloor ignores a learner's log unless it leads: it may be the only
// copy of an entry, and then no voter could ever reach the floor.
func (g *group) getReportedFloor() position { return g.findFloor(func(*report) bool { return true }) }

func (g *group) findFloor(isCounted func(*report) bool) position {
	var floor position
	newest := g.getNewestConfiguration()
	for _, report := range g.reports {
		if isCounted(report) && (report.isLeader || newest.isVoter(report.replica)) && floor.isBefore(report.last) {
			floor = report.last
		}
	}
	return floor
}

func (g *group) getReportedTerm() uint64 {
	term := g.term
	for _, report := range g.reports {
		term = max(term, report.term)
	}
	return term
}

func (g *group) endQuarantine() {
	state, hasLeader := &g.quarantine, false
	state.isActive, state.term, state.floor = false, g.getReportedTerm(), g.getReportedFloor()
	for _, report := range g.reports {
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

// checkRecovery sets hasRecovered. An applied entry is committed and stored, and
// one of the current term follows all that the replica may have forgotten. If the
// replica replaces a lost one, the disk must also record that the replacement is
// complete: until then every quorum needs a majority of the previous voters.
func (g *group) checkRecovery() {
	current := g.data.configuration
	isJoining := !current.isVoter(g.replica) || current.isJoint() && !slices.Contains(current.outgoing, g.replica)
	isStored := g.pendingResetCount == 0 && max(g.logUsage.commit, g.data.durableIndex) >= current.position.index
	if g.leader != 0 && g.data.applied.term == g.term && !g.isBelowFloor() && !isJoining && isStored {
		g.quarantine.hasRecovered = true
	}
}

// listAwaitedNodes returns the nodes whose absence keeps the replica from
// voting or campaigning.
func (g *group) listAwaitedNodes() []topology.NodeID {
	newest := g.getNewestConfiguration()
	if g.quarantine.isActive {
		if silent := slices.DeleteFunc(g.listRequiredNodes(), g.hasHeardFrom); len(silent) > 0 {
			return silent
		}
		if g.hasHeardFromGroup() {
			return slices.DeleteFunc(g.listRequiredNodes(), func(node topology.NodeID) bool { return !g.isReportOutdated(node) })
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
// peers that it is waiting for, and removes the lost members of a group that has
// lost its quorum. If that disk is an old copy, or lacks entries that only those
// members had, acknowledged writes are lost. It does nothing to a replica that
// has a leader, and returns an error if it can do nothing for one that has none.
func (h *Host) OverrideQuarantine(shard topology.ShardID) error {
	g := h.groupsByShard[shard]
	if g == nil || g.isEmpty() {
		return fmt.Errorf("shard=%s: %w", shard, ErrNoReplica)
	}
	g.processReady()
	if g.hasUnappliedChange() && g.leader == 0 {
		return errors.New("the replica has yet to apply a membership change; repeat the command")
	}
	if g.hasLostQuorum() {
		if err := g.checkForcedMembership(); err != nil {
			return fmt.Errorf("a majority of the voters is lost, but %w", err)
		}
		g.stopAwaitingNodes("an operator has overridden the quarantine")
		g.forceMembership()
		return nil
	}
	switch {
	case g.stopAwaitingNodes("an operator has overridden the quarantine") || g.leader != 0:
		return nil
	case g.isBelowFloor():
		return fmt.Errorf("nodes %v answer and have a longer log; override their replicas, or stop them", g.listAwaitedNodes())
	default:
		return fmt.Errorf("the replica is not blocked, and has no leader; nodes %v do not answer it",
			g.listUnreportedNodes(listNodes(g.getNewestConfiguration().listMembers())))
	}
}

// stopAwaitingNodes reports whether the replica was waiting for a silent node. The
// logs of those that answer stay its floor, so an old disk loses nothing that they have.
func (g *group) stopAwaitingNodes(logMessage string) bool {
	awaited, wasActive := g.listAwaitedNodes(), g.quarantine.isActive
	if len(awaited) == 0 && !wasActive {
		return false
	}
	if wasActive {
		g.endQuarantine()
	}
	floor := g.findFloor(func(report *report) bool { return g.host.now-report.probedAt <= reportLifetime })
	isLowered := floor.isBefore(g.quarantine.floor)
	if isLowered {
		g.quarantine.floor = floor
	}
	if wasActive || isLowered {
		g.logger.Warn(logMessage, "awaited_nodes", awaited)
	}
	return wasActive || isLowered
}
