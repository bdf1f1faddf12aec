package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/engine/health"
)

const (
	// handoverTimeout bounds the time for which a handover stops a shard's writes. It grows with the
	// successor's latency, up to maxHandoverTimeout: one that campaigns after the timeout deposes the leader and loses.
	handoverTimeout    = 400 * time.Millisecond
	maxHandoverTimeout = 4 * time.Second
	// rebalanceDelay is how long a node must have been fit before it is given
	// leaderships back, so that a flapping node is not.
	rebalanceDelay = 2 * time.Second
	// rebalanceInterval separates one node's optional handovers.
	rebalanceInterval = 100 * time.Millisecond
)

// handover is a leadership transfer.
type handover struct {
	// target is zero unless a transfer is in progress.
	target    replicaID
	expiresAt time.Duration
	// leavingSince is the first tick at which the leader was not among the next voters, or zero.
	leavingSince time.Duration
	// failedTarget is passed over until failedAt is rebalanceDelay old.
	failedTarget replicaID
	failedAt     time.Duration
}

// tickHandover moves the leadership away from a node that should not lead, and
// otherwise towards the front of the placement.
func (g *group) tickHandover() {
	handover, now := &g.leadership.handover, g.host.now
	if handover.target != 0 {
		if now >= handover.expiresAt {
			g.node.TransferLeader(uint64(g.replica)) // A transfer to the leader itself cancels the one in progress.
			handover.target, handover.failedTarget, handover.failedAt = 0, handover.target, now
		}
		return
	}
	if slices.Contains(g.data.configuration.voters, g.replica) {
		handover.leavingSince = 0
	} else if handover.leavingSince == 0 {
		handover.leavingSince = now
	}
	var successor *follower
	var latency time.Duration
	if g.mustGiveUpLeadership() || handover.leavingSince != 0 {
		successor = g.findRequiredSuccessor()
		latency = g.leadership.commitTimer.latency - tickInterval
	} else if successor = g.findPreferredSuccessor(); successor != nil {
		g.host.nextRebalanceAt = now + rebalanceInterval
	}
	if successor != nil {
		// The successor stores the last entries and then its vote. Each can wait for a write in progress.
		latency = max(latency, 2*g.host.comparison.GetPeerRoundTrip(successor.replica.getNode()))
		handover.target, handover.expiresAt = successor.replica, now+min(handoverTimeout+2*latency, maxHandoverTimeout)
		g.node.TransferLeader(uint64(successor.replica))
		g.hasInput = true
	}
}

// canTakeOver reports whether a handover to follower is possible, even if it is not fit to lead.
func (g *group) canTakeOver(follower *follower) bool {
	handover := &g.leadership.handover
	return follower != nil && g.isFollowerCaughtUp(follower) &&
		slices.Contains(g.data.configuration.voters, follower.replica) &&
		(follower.replica != handover.failedTarget || g.host.now-handover.failedAt >= rebalanceDelay)
}

func (g *group) canSucceed(follower *follower) bool {
	return g.canTakeOver(follower) && follower.fitSince != 0
}

// findRequiredSuccessor returns the successor of a leader that is leaving or should not lead, or nil.
// A leader that blocks the shard's writes or its membership change accepts an unfit one.
func (g *group) findRequiredSuccessor() *follower {
	h, leavingSince := g.host, g.leadership.handover.leavingSince
	if h.logWriter.isBehindQuorum || leavingSince != 0 && h.now-leavingSince >= rebalanceDelay {
		return cmp.Or(g.findSuccessor(g.canSucceed), g.findMostAdvancedVoter())
	}
	if leavingSince != 0 || g.hasLeadershipRestriction() {
		return g.findSuccessor(g.canSucceed)
	}
	// Only the log write is slow. A follower with an equally slow disk is fit between its writes, but avoids leading.
	return g.findSuccessor(func(candidate *follower) bool {
		return g.canSucceed(candidate) && h.getPeerCondition(candidate.replica.getNode()) < max(h.comparison.GetCondition(), health.Recovering)
	})
}

// findSuccessor returns the best follower for which isEligible holds, or nil.
func (g *group) findSuccessor(isEligible func(*follower) bool) *follower {
	for _, node := range g.placement {
		if follower := g.findFollower(findReplica(g.data.configuration.voters, node)); isEligible(follower) {
			return follower
		}
	}
	if index := slices.IndexFunc(g.leadership.followers, isEligible); index >= 0 {
		return g.leadership.followers[index]
	}
	return nil
}

// findMostAdvancedVoter returns the follower with the longest stored log among those that can take over, or nil.
func (g *group) findMostAdvancedVoter() (best *follower) {
	for _, candidate := range g.leadership.followers {
		if g.canTakeOver(candidate) && (best == nil || candidate.match > best.match) {
			best = candidate
		}
	}
	return best
}

// findPreferredSuccessor returns the follower that can take over without delay and has the
// best condition, if that is better than this node's. Among healthy nodes the placement decides.
func (g *group) findPreferredSuccessor() (best *follower) {
	now, own := g.host.now, g.host.getOwnCondition()
	if now < g.host.nextRebalanceAt {
		return nil
	}
	// The next best has a condition below limit.
	limit := max(own, health.Recovering)
	for _, node := range g.placement {
		if node == g.host.config.Node {
			limit = min(limit, own)
			continue
		}
		follower, condition := g.findFollower(findReplica(g.data.configuration.voters, node)), g.host.getPeerCondition(node)
		if condition < limit && g.canSucceed(follower) && follower.match >= g.recentCommit &&
			(own.IsImpaired() || now-follower.fitSince >= rebalanceDelay) {
			best, limit = follower, condition
		}
	}
	return best
}

// stepDownIfCongested ends the leadership of a node whose queues keep its followers from
// catching up, so that it cannot hand over. The followers then elect one of themselves.
func (g *group) stepDownIfCongested() {
	if g.host.comparison.IsCongested() && g.host.now-g.leadership.startedAt >= rebalanceDelay {
		g.logger.Warn("stepping down: this node is too slow for a handover", "term", g.term)
		g.raiseTerm(g.term + 1)
	}
}

// isRecovering reports whether a replica is being loaded or received, which
// takes the CPU and network capacity that leading another shard would need.
func (h *Host) isRecovering() bool {
	return slices.ContainsFunc(h.groups, func(group *group) bool {
		return group.data.machine == nil || group.snapshotReceiver != nil && group.snapshotReceiver.data != nil
	})
}

// canHandOver reports whether this replica leads and a handover is in progress
// or possible. A new leader does not yet know its followers.
func (g *group) canHandOver() bool {
	return g.leadership != nil &&
		(g.leadership.handover.target != 0 || g.host.now-g.leadership.startedAt < leaderTimeout || g.findSuccessor(g.canSucceed) != nil)
}

// tryTakeover starts the election that the leader has asked for. The request
// can overtake the apply of a membership change, and Raft would then drop it.
func (g *group) tryTakeover() {
	if g.takeoverRequest == nil || !g.canCampaign() || g.hasUnappliedChange() {
		return
	}
	if g.host.now < g.takeoverExpiresAt {
		g.step(g.takeoverRequest)
	}
	g.takeoverRequest = nil
}
