package shard

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

const (
	// maxSharedLead is the lead up to which an entry's timestamp is also its cell
	// time. With synchronized clocks, results and deadlines thus have one time scale.
	maxSharedLead = 100 * time.Millisecond
	// minRecordedStep exceeds the interval between the entries of an idle shard.
	minRecordedStep = 2 * tickInterval
	// recentStepPeriod covers an election between a step and the entry that records it.
	recentStepPeriod = 10 * time.Second
	// acceptancePeriod is how long an operator's acceptance of the clock applies.
	// It covers the acceptance by the cell's other nodes, and an election.
	acceptancePeriod = 10 * time.Second
)

// GetCellTime returns the time of the node's cell, as of the current cycle.
func (e *Engine) GetCellTime() hlc.Timestamp { return e.host.GetCellTime() }

// stepMeasurement follows the cell's time against the monotonic clock.
type stepMeasurement struct {
	// origin is the cell's time minus the monotonic time, at the last measurement.
	origin hlc.Timestamp
	// size is the sum of the recent steps forward, which ends at expiresAt.
	size, expiresAt time.Duration
}

// measureRecentStep returns the sum of the steps forward of the cell's time since it last had none for recentStepPeriod.
func (e *Engine) measureRecentStep() time.Duration {
	recent, origin := &e.recentStep, e.GetCellTime().Add(-e.now)
	if !e.host.HasMajorityTime() || recent.origin == 0 && (e.date.isUnchecked || e.date.logTime == 0) {
		*recent = stepMeasurement{}
		return 0 // A started node's change from its own clock to its cell's time is no step of the cell.
	}
	if e.now >= recent.expiresAt {
		recent.size = 0
	}
	if step := origin.Sub(recent.origin); recent.origin != 0 && step > minRecordedStep {
		recent.size, recent.expiresAt = recent.size+step, e.now+recentStepPeriod
	}
	recent.origin = origin
	return recent.size
}

// AcceptClock records that an operator has found this node's wall clock right.
// The node follows a step that it was holding, and the shards that it leads take
// over the time and count their gaps towards retention.
func (e *Engine) AcceptClock() {
	e.host.GetSteadyClock().AcceptStep()
	e.clockAcceptedUntil = e.now + acceptancePeriod
}

// checkKeyTime refuses a write whose unused key is in the future of the cell's time, but not of this
// node's wall clock. The step between them may be right, and then key_in_future would be a wrong answer.
func (l *leader) checkKeyTime(call *Call) (isPassed bool) {
	if !call.Key.IsTimed() {
		return true
	}
	steady, earliestTime := l.engine.host.GetSteadyClock(), call.Key.GetTimestamp().Add(-idempotency.MaxClockLead)
	if earliestTime <= max(l.cellTime, l.engine.GetCellTime()) || earliestTime > steady.Now().Add(steady.GetHeldStep()) {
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
		timestamp := hlc.Timestamp(replica.appliedTimestamp.Load())
		e.hybridClock.Observe(timestamp)
		e.host.GetSteadyClock().Corroborate(timestamp)
	}
}

// appendTimestamp tells another cell how far the logs have got. A cut needs
// every shard to pass one timestamp, also one that no message reaches.
func (e *Engine) appendTimestamp(to *peer) {
	if to.cell != e.cell && e.world.GetClusterVersion() >= format.Version2 {
		to.live = binary.AppendUvarint(append(to.live, byte(recordTimestamp)), uint64(e.hybridClock.GetObserved()))
	}
}

func (e *Engine) receiveTimestamp(decoder *wire.Decoder) {
	if timestamp := hlc.Timestamp(decoder.ReadUvarint()); decoder.Err() == nil {
		e.hybridClock.Observe(timestamp)
	}
}

// advanceTime returns the time of the leader's next entry.
func (l *leader) advanceTime() hlc.EntryTime {
	engine, previousCellTime := l.engine, l.cellTime
	l.timestamp = max(l.timestamp+1, engine.hybridClock.Now())
	next := hlc.EntryTime{Timestamp: l.timestamp, CellTime: engine.GetCellTime(), MaxLag: engine.host.GetMaxCellTimeLag(), FollowsGap: l.isAfterGap()}
	if next.Timestamp.Sub(next.CellTime) <= maxSharedLead {
		next.CellTime = next.Timestamp
	}
	steady := engine.host.GetSteadyClock()
	switch {
	case engine.now < engine.clockAcceptedUntil && steady.GetHeldStep() == 0 && steady.Now() == engine.GetCellTime():
		next.Continuity, l.cellTime = hlc.Accepted, next.CellTime
	case next.CellTime.Sub(min(l.cellTime, l.replica.GetClock().Now)) > hlc.MaxGap:
		// An earlier entry after the gap may not have been appended. Apply counts the gap only once.
		next.Continuity = hlc.AfterGap
	case l.lastProposedAt != 0 && !l.replica.IsInitial():
		// A shard that is ahead of its cell runs at half speed, so that its timers fire while the clocks catch up.
		next.CellTime = min(max(next.CellTime, l.cellTime.Add((engine.now-l.lastProposedAt)/2)), next.Timestamp)
	}
	// The node measures the step, because a leader that follows it before its peers hands its shards over.
	if step := min(engine.measureRecentStep(), next.CellTime.Sub(previousCellTime)); step > minRecordedStep {
		next.Step = step
	}
	l.cellTime = max(l.cellTime, next.CellTime)
	return next
}
