package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// quorumTimeout is how long a leader lasts without responses from a quorum.
	quorumTimeout = 600 * time.Millisecond
	// minRepeatInterval allows one repetition of a message per tick, even if the
	// previous tick was late.
	minRepeatInterval = tickInterval * 3 / 4
)

// leadership is the state that a replica keeps for one term as the leader.
type leadership struct {
	term      uint64
	startedAt time.Duration
	// followers are the other members, in ascending order.
	followers []*follower
	// settleIndex is that of the first entry appended under the current
	// configuration. Replicas that have it know that configuration is committed.
	settleIndex uint64
	// historyIndex is at least the index up to which any member lacks history.
	historyIndex uint64
	handover     handover
	commitTimer  commitTimer
}

// follower is the leader's view of another member.
type follower struct {
	replica replicaID
	// match and isReplicating follow Raft's progress as of the last tick.
	match         uint64
	isReplicating bool
	respondedAt   time.Duration
	// fitSince is when the follower became able to lead, or zero if it is not.
	fitSince time.Duration
	// isDiskNearlyFull is from the follower's last heartbeat response.
	isDiskNearlyFull bool

	// deferredAppend has no entries, and is sent with the next heartbeat.
	deferredAppend  *raftpb.Message
	lastAppendIndex uint64
	lastAppendAt    time.Duration
	// isProbeRepeated means that Raft has emitted the last append again, and that
	// neither an append response nor a tick has come since.
	isProbeRepeated bool
	lastHeartbeatAt time.Duration

	// appliedIndex is from the last heartbeat response, and so is completeIndex, which is zero if it lacks history.
	appliedIndex, completeIndex uint64

	// At most one sender is set.
	logSender      *logSender
	snapshotSender *snapshotSender
	// snapshotIndex is at most that of the follower's snapshot. It is set from
	// the start of the transfer until the follower has caught up or gone silent.
	snapshotIndex uint64
}

func (g *group) beginLeadership() {
	g.leadership = &leadership{term: g.term, startedAt: g.host.now, settleIndex: g.last.index, historyIndex: g.last.index}
	// After forceMembership, the lost leader may have reported a commit index that this log never reaches by itself.
	g.leaderCommit, g.recentCommit, g.laggedCommit = min(g.leaderCommit, g.last.index), min(g.recentCommit, g.last.index), min(g.laggedCommit, g.last.index)
	g.host.counters.electionCount++
	g.updateFollowers()
	g.logger.Info("became leader", "term", g.term)
}

// endLeadership tells the followers, unless a successor is known, so that they
// need not wait for a timeout.
func (g *group) endLeadership() {
	ended := g.leadership
	if ended == nil {
		return
	}
	for _, follower := range ended.followers {
		follower.closeSenders()
		if g.leader == 0 && ended.handover.target == 0 {
			g.send(&raftpb.Message{
				Type: raftpb.MsgForgetLeader.Enum(), From: new(uint64(g.replica)), To: new(uint64(follower.replica)), Term: &ended.term,
			})
		}
	}
	g.leadership, g.leaderContactAt = nil, g.host.now
	g.logger.Info("stopped leading", "term", ended.term, "handover_node", ended.handover.target.getNode())
}

// updateFollowers makes the followers match the configuration.
func (g *group) updateFollowers() {
	var followers []*follower
	for _, replica := range g.data.configuration.listMembers() {
		if existing := g.findFollower(replica); existing != nil {
			followers = append(followers, existing)
		} else if replica != g.replica {
			followers = append(followers, &follower{replica: replica})
		}
	}
	for _, previous := range g.leadership.followers {
		if !slices.Contains(followers, previous) {
			previous.closeSenders()
		}
	}
	g.leadership.followers = followers
}

// findFollower returns nil unless this replica leads and replica is a member.
func (g *group) findFollower(replica replicaID) *follower {
	if g.leadership != nil {
		for _, follower := range g.leadership.followers {
			if follower.replica == replica {
				return follower
			}
		}
	}
	return nil
}

func (g *group) hasRespondedWithin(replica replicaID, timeout time.Duration) bool {
	follower := g.findFollower(replica)
	return replica == g.replica || follower != nil && g.host.now-follower.respondedAt < timeout
}

func (g *group) isResponsive(replica replicaID) bool {
	return g.hasRespondedWithin(replica, leaderTimeout)
}

func (g *group) isServing() bool { return g.canPropose() && !g.data.configuration.hasOneVoter() }

func (g *group) canPropose() bool {
	return g.leadership != nil && g.data.applied.term == g.term && g.leadership.handover.target == 0
}

// propose appends an entry. The role may be stale, because messages have been
// stepped since the last Ready; Raft then drops the proposal.
func (g *group) propose(data []byte) (uint64, error) {
	if g.node.Propose(data) != nil {
		if g.processReady(); g.leadership == nil {
			return 0, ErrNotLeader
		}
		return 0, ErrLogFull
	}
	g.hasInput = true
	g.last.index++
	return g.last.index, nil
}

// sendAppend holds back the appends that Raft emits only to announce a commit
// index, which would double the frames per commit. Those that it emits to
// recover from a loss look the same, so the latest one goes out on the tick.
func (g *group) sendAppend(message *raftpb.Message) {
	follower := g.findFollower(replicaID(message.GetTo()))
	if follower == nil {
		return
	}
	if len(message.GetEntries()) == 0 {
		follower.deferredAppend = message
		return
	}
	// While it probes, Raft repeats the append on every heartbeat response, and
	// reads cause a heartbeat in each cycle.
	if message.GetIndex() == follower.lastAppendIndex && g.host.now-follower.lastAppendAt < minRepeatInterval {
		follower.isProbeRepeated = true
		return
	}
	follower.deferredAppend, follower.lastAppendIndex, follower.lastAppendAt = nil, message.GetIndex(), g.host.now
	g.send(message)
}

// sendHeartbeat sends a silent follower one heartbeat per tick, however many
// reads there are, so that it does not wake up to a backlog of them.
func (g *group) sendHeartbeat(message *raftpb.Message) {
	follower := g.findFollower(replicaID(message.GetTo()))
	if follower == nil || !g.isResponsive(follower.replica) && g.host.now-follower.lastHeartbeatAt < minRepeatInterval {
		return
	}
	follower.lastHeartbeatAt = g.host.now
	message.Index, message.RejectHint = new(g.replicatedIndex), new(g.commit)
	g.send(message)
}

// receiveResponse handles a follower's answer to an append or a heartbeat.
func (g *group) receiveResponse(message *raftpb.Message) {
	follower := g.findFollower(replicaID(message.GetFrom()))
	if follower == nil || message.GetTerm() != g.term {
		g.step(message)
		return
	}
	follower.respondedAt = g.host.now
	if message.GetType() == raftpb.MsgHeartbeatResp {
		g.receiveHistoryReport(follower, message)
		follower.isDiskNearlyFull = message.GetLogTerm() != 0
	}
	switch {
	case message.GetType() == raftpb.MsgAppResp:
		follower.isProbeRepeated = false
		if message.GetIndex() == g.last.index && g.pendingBatch == g.host.logWriter.filling {
			g.host.logWriter.delayedUntil = 0 // The commit now waits only for the local write.
		}
	case message.GetReject():
		follower.fitSince = 0
	case follower.fitSince == 0:
		follower.fitSince = g.host.now
	}
	// For each heartbeat response, Raft would assemble the whole probe again. A
	// follower that resumes after a pause sends hundreds of them at once.
	if follower.isProbeRepeated {
		return
	}
	if g.step(message); !follower.isReplicating {
		g.processReady() // sendAppend must see a repeated probe before the next response.
	}
	if follower.logSender != nil && message.GetType() == raftpb.MsgAppResp {
		follower.logSender.receiveResponse(message)
	}
}

// resetFollowers forgets what was in flight to node.
func (g *group) resetFollowers(node topology.NodeID) {
	for _, follower := range g.leadership.followers {
		if follower.replica.getNode() == node {
			if follower.snapshotSender != nil || follower.logSender != nil {
				g.finishCatchUp(follower, raft.SnapshotFailure)
			}
			g.pauseReplication(follower)
		}
	}
}

func (g *group) pauseReplication(follower *follower) {
	follower.fitSince, follower.isReplicating = 0, false
	g.node.ReportUnreachable(uint64(follower.replica))
}

func (g *group) tickLeadership() {
	hasResponded := func(replica replicaID) bool { return g.hasRespondedWithin(replica, quorumTimeout) }
	if g.host.now-g.leadership.startedAt >= quorumTimeout && !g.data.configuration.hasQuorum(hasResponded) {
		g.logger.Warn("stepping down: no response from a quorum", "term", g.term)
		g.raiseTerm(g.term + 1)
		return
	}
	g.updateProgress()
	for _, follower := range g.leadership.followers {
		if !g.isResponsive(follower.replica) && follower.isReplicating {
			g.pauseReplication(follower)
		}
		if !g.hasRespondedWithin(follower.replica, snapshotTimeout) || follower.match >= g.data.checkpoint.applied.index {
			follower.snapshotIndex = 0
		}
		// For a follower that has the entries, the heartbeat carries the commit index.
		if deferred := follower.deferredAppend; deferred != nil && (follower.match < deferred.GetIndex() || !follower.isReplicating) {
			g.send(deferred)
		}
		follower.deferredAppend, follower.isProbeRepeated = nil, false
	}
	// RawNode accepts a local command only from one of its storage threads.
	g.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)})
	g.measureCommitLatency()
	g.tickHandover()
	g.reconcileMembership()
	if g.leadership != nil {
		g.stepDownIfCongested()
	}
}

func (g *group) updateProgress() {
	g.replicatedIndex = g.commit
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := g.findFollower(replicaID(id)); follower != nil {
			follower.match, follower.isReplicating = progress.Match, progress.State == tracker.StateReplicate
			g.replicatedIndex = min(g.replicatedIndex, progress.Match)
		}
	})
}

// isFollowerCaughtUp reports whether follower has what was committed a moment ago.
func (g *group) isFollowerCaughtUp(follower *follower) bool {
	return g.isResponsive(follower.replica) && follower.isReplicating && follower.match >= g.laggedCommit
}
