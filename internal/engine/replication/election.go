package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
)

const (
	// leaderTimeout is the silence after which a follower gives its leader up, even without a verdict.
	// An election starts only once a majority has done so.
	leaderTimeout = health.MaxSilence
	// campaignStagger separates the first campaigns of a group's replicas.
	campaignStagger = 30 * time.Millisecond
	// campaignRetryDelay doubles with each term that ends without a leader, so
	// that slow disks get time to record their votes.
	campaignRetryDelay   = 100 * time.Millisecond
	maxCampaignDoublings = 4
	// It doubles further only with this replica's own votes, because an election cannot end before they are synced.
	maxVoteDoublings = 8
	// ineligibleCampaignDelay lets the other replicas go first.
	ineligibleCampaignDelay = 300 * time.Millisecond

	// slowDiskTimeout is the age of a log write at which a node declines new
	// leaderships, and stalledDiskTimeout that at which it gives them up. The
	// gap keeps leaders in place when all disks are slow at once.
	slowDiskTimeout    = 100 * time.Millisecond
	stalledDiskTimeout = 400 * time.Millisecond
)

// election decides when a replica gives up its leader, and when it campaigns.
type election struct {
	// crossingCountSinceLeader counts towards maxCrossingCount.
	crossingCountSinceLeader int

	group                                     *group
	leaderContactAt, leaderLostAt, campaignAt time.Duration
	// The messages of the leader of rejectedTerm are dropped until rejectedUntil.
	rejectedTerm  uint64
	rejectedUntil time.Duration
	// lastLeaderTerm is the latest term in which a leader was known.
	lastLeaderTerm uint64
	// voteCountSinceLeader counts the later terms in which this replica has voted.
	voteCountSinceLeader uint64
	// takeoverRequest is a leader's MsgTimeoutNow that has yet to be acted on.
	takeoverRequest   *raftpb.Message
	takeoverExpiresAt time.Duration
}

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
	return g.hasLeadershipRestriction() || g.host.stalls.IsDiskStalled() || g.host.getLogWriteAge() >= stalledDiskTimeout
}

// hasLeadershipRestriction reports whether even a node with a slower disk would lead better.
func (g *group) hasLeadershipRestriction() bool {
	h := g.host
	return g.repair.LacksHistory() || h.isDraining || h.IsDiskNearlyFull()
}

// shouldCampaignLast includes a node that has stepped down for its impairment, which would otherwise win again.
func (e *election) shouldCampaignLast() bool {
	return e.group.mustGiveUpLeadership() || e.group.host.getAdvertisedCondition().IsImpaired() || e.group.host.clock.IsSkewed()
}

func (g *group) isEligibleLeader() bool {
	return !g.mustGiveUpLeadership() && g.host.getLogWriteAge() < slowDiskTimeout && g.isCaughtUp() && !g.host.IsResuming()
}

func (e *election) canCampaign() bool {
	g := e.group
	return !g.quarantine.isActive && !g.quarantine.isBelowFloor() && g.data.machine != nil && g.data.Configuration.IsVoter(g.replica)
}

func (e *election) getDeadline() time.Duration {
	g := e.group
	switch {
	case g.leadership != nil:
		return math.MaxInt64
	case g.leader != 0:
		return e.leaderContactAt + leaderTimeout
	case g.logUsage.pendingBatch == nil && e.canCampaign():
		return e.campaignAt
	default:
		return math.MaxInt64
	}
}

func (e *election) checkDeadline() {
	g := e.group
	if g.processReady(); g.host.now < e.getDeadline() {
		return
	}
	if g.leader != 0 {
		e.suspectLeader()
		return
	}
	e.postponeCampaign()
	g.hasInput = true
	mustSucceed(g.node.Campaign())
}

// suspectLeader makes the replica grant pre-votes and campaign in its turn. If
// the suspicion is wrong, the next message from the leader ends it.
func (e *election) suspectLeader() {
	g := e.group
	suspected := g.leader.GetNode()
	g.hasInput = true
	mustSucceed(g.node.ForgetLeader())
	g.processReady()
	e.scheduleFirstCampaign(suspected)
}

func (e *election) scheduleFirstCampaign(skipped topology.NodeID) {
	g := e.group
	if e.campaignAt = g.host.now; e.isEarly() {
		e.campaignAt += e.getEarlyCampaignDelay(skipped)
		return
	}
	for _, node := range g.placement {
		if node == g.host.config.Node {
			break
		}
		if node != skipped {
			e.campaignAt += campaignStagger
		}
	}
	if e.shouldCampaignLast() {
		e.campaignAt += ineligibleCampaignDelay
	}
}

func (e *election) postponeCampaign() {
	g := e.group
	if e.isEarly() {
		e.campaignAt = g.host.now + e.getEarlyRetryDelay()
		return
	}
	delay := campaignRetryDelay << max(min(g.term-min(e.lastLeaderTerm, g.term), maxCampaignDoublings), min(e.voteCountSinceLeader, maxVoteDoublings))
	if e.shouldCampaignLast() {
		delay += ineligibleCampaignDelay
	}
	e.campaignAt = g.host.now + delay + g.host.drawDuration(delay/2)
}

// postponeCampaignAfterVote follows a log write. A vote leaves only then, so if the
// write has outlasted the delay, the next campaign would abort that election.
func (e *election) postponeCampaignAfterVote() {
	if e.voteCountSinceLeader > 0 && e.group.host.now >= e.campaignAt {
		e.postponeCampaign()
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
			g.lag.isUnknown, g.election.leaderLostAt = true, g.host.now
			g.election.postponeCampaign()
		}
		if isLeader := state.RaftState == raft.StateLeader; isLeader && g.leadership == nil {
			g.beginLeadership()
		} else if !isLeader {
			g.endLeadership()
		}
	}
	if g.leader != 0 {
		g.election.lastLeaderTerm, g.election.voteCountSinceLeader, g.election.crossingCountSinceLeader = g.term, 0, 0
	}
}

// tryTakeover starts the election that the leader has asked for. The request
// can overtake the apply of a membership change, and Raft would then drop it.
func (e *election) tryTakeover() {
	g := e.group
	if e.takeoverRequest == nil || !e.canCampaign() || g.hasUnappliedChange() {
		return
	}
	if g.host.now < e.takeoverExpiresAt {
		g.step(e.takeoverRequest)
	}
	e.takeoverRequest = nil
}
