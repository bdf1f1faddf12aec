package shard

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/engine/celltime"
)

// Time returns the node's time, as of the current cycle.
func (e *Engine) Time() *celltime.Source { return e.time }

// getLogTime returns the latest cell time that a local replica has applied, or zero.
func (e *Engine) getLogTime() (logTime hlc.Timestamp) {
	for _, replica := range e.replicas {
		logTime = max(logTime, hlc.Timestamp(replica.appliedCellTime.Load()))
	}
	return logTime
}

// checkKeyTime refuses a write whose unused key is in the future of the cell's time, but not of every
// time that may be right. Then key_in_future could be a wrong answer.
func (l *leader) checkKeyTime(call *Call) (isPassed bool) {
	if !call.Key.IsTimed() {
		return true
	}
	source, earliestTime := l.engine.time, call.Key.GetTimestamp().Add(-idempotency.MaxClockLead)
	if earliestTime <= max(l.cellTime, source.Now()) || earliestTime > source.GetLatestPlausibleTime() {
		return true
	}
	if !l.answerDuplicate(call) {
		l.completeWrite(call, command.NewHeldStepResult())
	}
	return false
}

// observeReplicaTimestamps keeps all shards of the cell at one timestamp, which
// the region's consistency tokens need, when only some hear from a faster cell.
func (e *Engine) observeReplicaTimestamps() {
	for _, replica := range e.replicas {
		e.time.ObserveAppliedTimestamp(hlc.Timestamp(replica.appliedTimestamp.Load()))
	}
}

// appendTimestamp tells another cell how far the logs have got. A cut needs
// every shard to pass one timestamp, also one that no message reaches.
func (e *Engine) appendTimestamp(to *peer) {
	if to.cell != e.cell {
		to.live = binary.AppendUvarint(append(to.live, byte(recordTimestamp)), uint64(e.time.GetObservedTimestamp()))
	}
}

func (e *Engine) receiveTimestamp(decoder *wire.Decoder) {
	if timestamp := hlc.Timestamp(decoder.ReadUvarint()); decoder.Err() == nil {
		e.time.ObserveTimestamp(timestamp)
	}
}

// advanceTime returns the time of the leader's next entry.
func (l *leader) advanceTime() hlc.EntryTime {
	position := celltime.LogPosition{Timestamp: l.timestamp, ProposedTime: l.cellTime, AppliedTime: l.replica.GetClock().Now}
	if l.lastProposedAt != 0 && !l.replica.IsInitial() {
		position.SinceProposal = l.engine.now - l.lastProposedAt
	}
	next := l.engine.time.DateEntry(position)
	next.MaxLag, next.FollowsGap = l.getMaxTimeLag(next.CellTime), l.isAfterGap()
	if l.timestamp = next.Timestamp; next.Continuity == hlc.Accepted || next.CellTime > l.cellTime {
		l.cellTime = next.CellTime
	}
	return next
}

// getMaxTimeLag returns how far the true time may be after now, for the rules of the leader's next entry.
func (l *leader) getMaxTimeLag(now hlc.Timestamp) time.Duration {
	maxLag := l.engine.time.GetMaxLag(now)
	if max(l.engine.world.GetClusterVersion(), l.replica.GetVersion()) <= format.Version3 {
		return l.engine.time.LimitLagToVersion3(maxLag)
	}
	return maxLag
}
