package shard

import (
	"cmp"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
)

// runCommitRound gives each shard that this node leads one entry and one read
// round. Doing so for all of them at once is what lets them share a log write
// and a frame per peer.
func (e *Engine) runCommitRound(isTick bool) {
	round := sequencer.Round{Now: e.node.Now, CellTime: time.Duration(e.node.Time.Now()) * time.Microsecond, IsRegionLarge: e.router.IsOwnRegionLarge()}
	hasWork := false
	e.visitSequencers(func(leader *sequencer.Sequencer) {
		hasWork, round.CommitLatency = hasWork || leader.HasWork(), max(round.CommitLatency, leader.GetCommitLatency())
		leader.Propose(isTick)
		leader.RequestReads()
		round.HasRemainder = round.HasRemainder || leader.HasRemainder()
	})
	if hasWork {
		e.host.StallDetector().RecordWork()
	}
	if pacer := &e.sequencers.Pacer; hasWork && e.router.GetOpenCallCount() > 1 || pacer.IsSteady() {
		pacer.AddWork(e.router.TakeStartedCallCount())
		round.AffordableInterval = e.getAffordableInterval()
		pacer.RecordRound(round)
		interval := cmp.Or(e.config.CommitInterval, pacer.GetInterval())
		e.nextCommitAt, e.node.SteadyInterval = e.node.Now+e.node.Time.GetDelayUntilMultiple(interval), 0
		if pacer.IsSteady() {
			e.node.SteadyInterval, e.roundStartedAt = interval, e.node.Now
			// Inside a small region the hold saves 3% of the CPU time and adds 3 ms to the p99 (journal/large-worlds.md).
			e.peers.HoldFrames(e.nextCommitAt-interval/4, round.IsRegionLarge)
		}
		e.host.ExpectRounds(e.node.SteadyInterval)
	}
	if (isTick || e.IsBatching()) && e.IsSavingCPU() || isTick && !hasWork {
		e.host.DelayLogWrite()
	}
}

// getAffordableInterval returns sequencer.Round.AffordableInterval.
func (e *Engine) getAffordableInterval() time.Duration {
	if e.config.CommitInterval != 0 || e.config.GetAffordableInterval == nil {
		return e.config.CommitInterval
	}
	return e.config.GetAffordableInterval()
}

// IsSavingCPU reports whether log writes and socket reads should wait for others of their round.
func (e *Engine) IsSavingCPU() bool {
	return e.sequencers.Pacer.GetInterval() >= sequencer.ShortRoundInterval
}

// sendFrames ends the hold of a steady round once each leader has sent the messages of an entry. So the round's messages,
// acknowledgements, pings and relayed records share one frame per peer.
func (e *Engine) sendFrames() {
	isCommitDue := false
	e.visitSequencers(func(leader *sequencer.Sequencer) { isCommitDue = isCommitDue || leader.IsCommitDue(e.roundStartedAt) })
	if !isCommitDue {
		e.peers.ReleaseFrames()
	}
	e.peers.SendFrames()
}

// GetSteadyInterval returns local.Node.SteadyInterval.
func (e *Engine) GetSteadyInterval() time.Duration { return e.node.SteadyInterval }

// GetNextRoundTime returns the monotonic time before which no commit round starts.
func (e *Engine) GetNextRoundTime() time.Duration { return e.nextCommitAt }

// IsBatching reports whether the next commit round is in the future. Calls and
// live frames that arrive until then need not start a cycle of their own.
func (e *Engine) IsBatching() bool { return e.node.Now < e.nextCommitAt }

// AppendAwaitedPeers is that of router.Router. A frame of such a peer should not wait for the next round.
func (e *Engine) AppendAwaitedPeers(peers []topology.NodeID) []topology.NodeID {
	return e.router.AppendAwaitedPeers(peers)
}
