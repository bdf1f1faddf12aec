package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
)

// The first attempts of an election follow each other within tens of milliseconds. These
// rules only choose when to campaign and which message to drop, which is always safe.
const (
	// maxEarlyVoteCount is the number of terms without a leader after which campaignRetryDelay applies.
	maxEarlyVoteCount = 2
	// leaderRejectionDuration covers the first two campaigns after a verdict.
	leaderRejectionDuration = 2 * campaignStagger
	// writesPerElection counts the candidate's and the voter's log write, each of which can wait for another.
	writesPerElection = 4
)

// isEarly reports whether the replica has only just lost its leader. The pre-vote of a
// congested node would succeed so late that its new term deposed the election's winner.
func (e *election) isEarly() bool {
	h := e.group.host
	return h.protocol.hasFastFailover && h.now-e.leaderLostAt < leaderTimeout && e.voteCountSinceLeader <= maxEarlyVoteCount && !h.comparison.IsCongested()
}

// rejectLeader follows a verdict on the leader. If that resumed between the pre-vote and the vote, and
// won back a voter, it would learn the candidate's term and step down, and the shard would have no leader.
func (e *election) rejectLeader() {
	e.rejectedTerm, e.rejectedUntil = e.group.term, e.group.host.now+leaderRejectionDuration
	e.suspectLeader()
}

func (e *election) isLeaderRejected(term uint64) bool {
	return term == e.rejectedTerm && e.group.host.now < e.rejectedUntil
}

// getEarlyCampaignDelay ranks the running nodes other than skipped by their hosts, by impairment, and then by
// placement. So it never waits for an impaired node, nor delays all nodes if all are impaired.
func (e *election) getEarlyCampaignDelay(skipped topology.NodeID) (delay time.Duration) {
	g, h := e.group, e.group.host
	isImpaired, isPlacedBefore := e.shouldCampaignLast(), true
	for _, node := range g.placement {
		isPeerImpaired, hostRank := h.comparison.GetPeerCondition(node).IsImpaired(), h.comparison.RankPeerHost(node, h.now)
		switch {
		case node == h.config.Node:
			isPlacedBefore = false
		case node == skipped || h.stalls.IsSuspected(node) || hostRank <= health.HostSlower:
		case hostRank >= health.HostFaster || isImpaired && !isPeerImpaired || isImpaired == isPeerImpaired && isPlacedBefore:
			delay += campaignStagger
		}
	}
	if g.mustGiveUpLeadership() {
		delay += ineligibleCampaignDelay
	}
	return delay
}

// getEarlyRetryDelay gives the campaign in progress time to end.
func (e *election) getEarlyRetryDelay() time.Duration {
	h := e.group.host
	return campaignStagger + writesPerElection*h.logWriter.lastWriteDuration + e.getEarlyCampaignDelay(0)
}

// maxCrossingCount limits the campaigns that crossing pre-votes repeat. Candidates with different topologies
// can each rank itself first, and would then answer every pre-vote with several others.
const maxCrossingCount = 8

// receiveVoteRequest handles MsgPreVote and MsgVote.
func (e *election) receiveVoteRequest(request *raftpb.Message) {
	g := e.group
	g.processReady()
	candidateLast, isPreVote := position{Index: request.GetIndex(), Term: request.GetLogTerm()}, request.GetType() == raftpb.MsgPreVote
	// Two pre-votes that cross would both succeed, and split the vote.
	if isPreVote && e.isEarly() && e.crossingCountSinceLeader < maxCrossingCount && candidateLast == g.log.last && g.node.BasicStatus().RaftState == raft.StatePreCandidate &&
		slices.Index(g.placement, g.host.config.Node) < slices.Index(g.placement, replicaID(request.GetFrom()).GetNode()) {
		e.crossingCountSinceLeader++
		e.campaignAt = g.host.now // The candidate may still have had a leader when this replica asked.
		return
	}
	g.step(request)
	switch g.processReady(); {
	case g.leader != 0 || !e.isEarly():
	case !candidateLast.IsBefore(g.log.last):
		e.campaignAt = max(e.campaignAt, g.host.now+campaignStagger)
	case e.voteCountSinceLeader == 0 && g.node.BasicStatus().RaftState == raft.StateFollower:
		// The leader's last entries have not reached the candidate, so it does not get this replica's vote.
		e.campaignAt = g.host.now
	}
}
