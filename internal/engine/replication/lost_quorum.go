package replication

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// ForcedTermStep puts a forced membership above every term that the lost voters may have reached by themselves.
const ForcedTermStep = 1 << 16

// findFreshReport returns node's report, or nil if there is none within reportLifetime.
func (g *group) findFreshReport(node topology.NodeID) *report {
	if report := g.reports[node]; report != nil && g.host.now-report.probedAt <= reportLifetime {
		return report
	}
	return nil
}

// isLost reports whether member can never act again: the topology has removed its
// node, or that node has another replica or none. Silence proves nothing.
func (g *group) isLost(member replicaID) bool {
	if member == g.replica {
		return false
	}
	if node, _ := g.host.world.FindNode(member.getNode()); node == nil {
		return g.isOnRemovedNode(member)
	}
	report := g.findFreshReport(member.getNode())
	return member.getNode() == g.host.config.Node || report != nil && report.replica != member
}

// hasLostQuorum reports whether the members that are not lost can never elect a leader.
func (g *group) hasLostQuorum() bool {
	return !g.isEmpty() && g.leader == 0 &&
		!g.getNewestConfiguration().hasQuorum(func(voter replicaID) bool { return !g.isLost(voter) })
}

// listUnreportedNodes returns the nodes, other than this one, that have no fresh report.
func (g *group) listUnreportedNodes(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool {
		return node == g.host.config.Node || g.findFreshReport(node) != nil
	})
}

// checkForcedMembership returns the reason for which this replica must not continue a group that has lost its quorum.
func (g *group) checkForcedMembership() error {
	newest := g.getNewestConfiguration()
	survivors := listNodes(slices.DeleteFunc(newest.listMembers(), g.isLost))
	silent := g.listUnreportedNodes(survivors)
	// The voters may have deleted their replicas because the shard has moved; see isStateLossCredible.
	if absent := g.listUnreportedNodes(g.placement); len(silent) == 0 && 2*len(absent) >= len(g.placement) {
		silent = absent
	}
	if len(silent) > 0 {
		return fmt.Errorf("nodes %v do not answer; start them, or replace those that are lost", silent)
	}
	best, bestLast := g.host.config.Node, g.last
	for _, node := range slices.Concat(survivors, g.placement) {
		switch report := g.findFreshReport(node); {
		case report == nil:
		case report.worldVersion > g.host.world.Version:
			return fmt.Errorf("node %d has topology version %d, and this node version %d", node, report.worldVersion, g.host.world.Version)
		case bestLast.isBefore(report.last) || bestLast == report.last && node < best:
			best, bestLast = node, report.last
		}
	}
	if best != g.host.config.Node {
		return fmt.Errorf("node %d has the most complete log; override its replica instead", best)
	}
	return nil
}

// forceMembership commits the whole log, and then a membership without the lost
// members. The entries arrive as if from a leader, so they are stored, applied and
// replicated like any others. Whatever only the lost members had is gone.
func (g *group) forceMembership() {
	newest := g.getNewestConfiguration()
	lost := slices.DeleteFunc(newest.listMembers(), func(member replicaID) bool { return !g.isLost(member) })
	g.quarantine.floor = position{}
	g.logger.Warn("an operator has removed the lost members", "lost_nodes", listNodes(lost), "last_index", g.last.index)
	term := g.getReportedTerm() + ForcedTermStep
	var entries []*raftpb.Entry
	appendChange := func(changes ...*raftpb.ConfChangeSingle) {
		data, err := proto.Marshal(&raftpb.ConfChangeV2{Changes: changes, Context: binary.AppendUvarint(nil, g.host.world.Version)})
		mustSucceed(err)
		index := g.last.index + uint64(len(entries)) + 1
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index, Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
	}
	if g.isJointAtLogEnd() {
		appendChange()
	}
	appendChange(newChange(raftpb.ConfChangeAddNode, g.replica))
	for _, member := range newest.listMembers() {
		if slices.Contains(lost, member) {
			appendChange(newChange(raftpb.ConfChangeRemoveNode, member))
		} else if member != g.replica && newest.isVoter(member) {
			appendChange(newChange(raftpb.ConfChangeAddNode, member))
		}
	}
	g.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(lost[0])), To: new(uint64(g.replica)), Term: &term,
		LogTerm: new(g.last.term), Index: new(g.last.index), Entries: entries, Commit: new(g.last.index + uint64(len(entries))),
	})
	g.processReady()
	g.suspectLeader()
}

// isJointAtLogEnd reports whether the configuration is joint once every entry of the log is applied.
func (g *group) isJointAtLogEnd() bool {
	if g.lastChangeIndex <= g.data.applied.index {
		return g.data.configuration.isJoint()
	}
	entries, err := g.log.Entries(g.data.applied.index+1, g.last.index+1, math.MaxUint64)
	mustSucceed(err)
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			change := &raftpb.ConfChangeV2{}
			mustSucceed(proto.Unmarshal(entry.GetData(), change))
			return change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit
		}
	}
	return g.data.configuration.isJoint()
}

// hasOneVoter is true only after forceMembership. Such a group serves nothing, because one disk would have its writes.
func (c configuration) hasOneVoter() bool { return len(c.voters) == 1 && !c.isJoint() }

// listRegrowthChanges promotes the caught-up learners of a group that forceMembership or a removed
// node has left with fewer voters than any cell has. No voter leaves, so the promotion need not wait for history.
func (g *group) listRegrowthChanges() (changes []*raftpb.ConfChangeSingle) {
	const minCellSize = 3
	if current := g.data.configuration; len(current.voters) < minCellSize {
		for _, learner := range current.learners {
			if findReplica(current.voters, learner.getNode()) == 0 && g.isFollowerCaughtUp(g.findFollower(learner)) {
				changes = append(changes, newChange(raftpb.ConfChangeAddNode, learner))
			}
		}
	}
	return changes
}
