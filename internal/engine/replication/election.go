package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// leaderTimeout is the silence after which a follower gives its leader up.
	// An election starts only once a majority has done so.
	leaderTimeout = 400 * time.Millisecond
	// campaignStagger separates the first campaigns of a group's replicas.
	campaignStagger = 30 * time.Millisecond
	// campaignRetryDelay doubles with each term that ends without a leader, so
	// that slow disks get time to record their votes.
	campaignRetryDelay   = 100 * time.Millisecond
	maxCampaignDoublings = 4
	// It doubles further only with this replica's own votes, because an election cannot end before they are synced.
	maxVoteDoublings = 8
	// unfitCampaignDelay lets the other replicas go first.
	unfitCampaignDelay = 300 * time.Millisecond

	// slowDiskTimeout is the age of a log write at which a node declines new
	// leaderships, and stalledDiskTimeout that at which it gives them up. The
	// gap keeps leaders in place when all disks are slow at once.
	slowDiskTimeout    = 100 * time.Millisecond
	stalledDiskTimeout = 400 * time.Millisecond
)

// listPreferredLeaders returns the nodes of the shard's cell, best leader
// first. Both the first and the second choices are spread evenly.
func listPreferredLeaders(world *topology.World, shard topology.ShardID) []topology.NodeID {
	cell := world.FindShardCell(shard)
	if cell == nil || len(cell.Nodes) == 0 {
		return nil
	}
	shardIndex, nodeCount := slices.Index(cell.Shards, shard), len(cell.Nodes)
	nodes := []topology.NodeID{cell.Nodes[shardIndex%nodeCount].ID}
	for rank := range nodeCount - 1 {
		distance := 1 + (shardIndex/nodeCount+rank)%(nodeCount-1)
		nodes = append(nodes, cell.Nodes[(shardIndex+distance)%nodeCount].ID)
	}
	return nodes
}

// mustGiveUpLeadership reports whether another node would lead better.
func (g *group) mustGiveUpLeadership() bool {
	return g.hasLeadershipRestriction() || g.host.getLogWriteAge() >= stalledDiskTimeout
}

// hasLeadershipRestriction reports whether even a node with a slower disk would lead better.
func (g *group) hasLeadershipRestriction() bool {
	h := g.host
	return g.lacksHistory() || h.isDraining || h.IsDiskNearlyFull()
}

// shouldCampaignLast includes a node that has stepped down for its impairment, which would otherwise win again.
func (g *group) shouldCampaignLast() bool {
	return g.mustGiveUpLeadership() || g.host.getOwnCondition().IsImpaired() || g.host.clock.IsSkewed()
}

func (g *group) isFitToLead() bool {
	return !g.mustGiveUpLeadership() && g.host.getLogWriteAge() < slowDiskTimeout && g.isCaughtUp()
}

func (g *group) canCampaign() bool {
	return !g.quarantine.isActive && !g.isBelowFloor() && g.data.machine != nil && g.data.configuration.isVoter(g.replica)
}

func (g *group) getElectionDeadline() time.Duration {
	switch {
	case g.leadership != nil:
		return math.MaxInt64
	case g.leader != 0:
		return g.leaderContactAt + leaderTimeout
	case g.pendingBatch == nil && g.canCampaign():
		return g.campaignAt
	default:
		return math.MaxInt64
	}
}

func (g *group) checkElectionDeadline() {
	if g.processReady(); g.host.now < g.getElectionDeadline() {
		return
	}
	if g.leader != 0 {
		g.suspectLeader()
		return
	}
	g.postponeCampaign()
	g.hasInput = true
	mustSucceed(g.node.Campaign())
}

// suspectLeader makes the replica grant pre-votes and campaign in its turn. If
// the suspicion is wrong, the next message from the leader ends it.
func (g *group) suspectLeader() {
	suspected := g.leader.getNode()
	g.hasInput = true
	mustSucceed(g.node.ForgetLeader())
	g.processReady()
	g.scheduleFirstCampaign(suspected)
}

func (g *group) scheduleFirstCampaign(skipped topology.NodeID) {
	g.campaignAt = g.host.now
	for _, node := range g.placement {
		if node == g.host.config.Node {
			break
		}
		if node != skipped {
			g.campaignAt += campaignStagger
		}
	}
	if g.shouldCampaignLast() {
		g.campaignAt += unfitCampaignDelay
	}
}

func (g *group) postponeCampaign() {
	delay := campaignRetryDelay << max(min(g.term-min(g.lastLeaderTerm, g.term), maxCampaignDoublings), min(g.voteCountSinceLeader, maxVoteDoublings))
	if g.shouldCampaignLast() {
		delay += unfitCampaignDelay
	}
	g.campaignAt = g.host.now + delay + g.host.drawDuration(delay/2)
}

// postponeCampaignAfterVote follows a log write. A vote leaves only then, so if the
// write has outlasted the delay, the next campaign would abort that election.
func (g *group) postponeCampaignAfterVote() {
	if g.voteCountSinceLeader > 0 && g.host.now >= g.campaignAt {
		g.postponeCampaign()
	}
}

// raiseTerm makes the replica a follower without a leader in a later term.
func (g *group) raiseTerm(term uint64) {
	if g.processReady(); term > g.term {
		g.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
		g.processReady()
	}
}

// updateRole follows a change of leader. state is nil if there was none.
func (g *group) updateRole(state *raft.SoftState) {
	if state != nil {
		hadLeader := g.leader != 0
		if g.leader = replicaID(state.Lead); hadLeader && g.leader == 0 {
			g.isLagUnknown = true
			g.postponeCampaign()
		}
		if isLeader := state.RaftState == raft.StateLeader; isLeader && g.leadership == nil {
			g.beginLeadership()
		} else if !isLeader {
			g.endLeadership()
		}
	}
	if g.leader != 0 {
		g.lastLeaderTerm, g.voteCountSinceLeader = g.term, 0
	}
}
