package celltime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const (
	// maxSharedLead is the lead over the interval's lower bound up to which an entry's timestamp is
	// also its cell time. With synchronized clocks, results and deadlines thus have one time scale.
	maxSharedLead = MaxAccurateWidth
	// minRecordedStep exceeds the interval between the entries of an idle shard.
	minRecordedStep = 200 * time.Millisecond
	// recentStepPeriod covers an election between a step and the entry that records it.
	recentStepPeriod = 10 * time.Second
)

// LogPosition is the time at the end of a leader's log.
type LogPosition struct {
	// Timestamp is the greatest one that the leader has proposed or observed.
	Timestamp hlc.Timestamp
	// ProposedTime and AppliedTime are the cell times of the last proposed and the last applied entry.
	ProposedTime, AppliedTime hlc.Timestamp
	// SinceProposal is the monotonic time since this leader's last proposal, or zero if its log has no running time yet.
	SinceProposal time.Duration
}

// DateEntry returns the time of the entry that follows position, without MaxLag and FollowsGap.
func (s *Source) DateEntry(position LogPosition) hlc.EntryTime {
	next := hlc.EntryTime{Timestamp: max(position.Timestamp+1, s.hybrid.Now()), CellTime: s.Now()}
	if next.Timestamp.Sub(s.bounds.earliest) <= maxSharedLead {
		next.CellTime = next.Timestamp
	}
	switch {
	case s.monotonic < s.acceptedUntil && s.IsAccurate() && s.GetHeldStep() == 0 && s.GetWallOffset().Abs() <= MaxAccurateWidth:
		next.Continuity = hlc.Accepted
	case next.CellTime.Sub(min(position.ProposedTime, position.AppliedTime)) > hlc.MaxGap:
		// An earlier entry after the gap may not have been appended. Apply counts the gap only once.
		next.Continuity = hlc.AfterGap
	case position.SinceProposal != 0:
		// A shard that is ahead of its cell runs at half speed, so that its timers fire while the clocks catch up.
		next.CellTime = min(max(next.CellTime, position.ProposedTime.Add(position.SinceProposal/2)), next.Timestamp)
	}
	// The node measures the step, because a leader that follows it before its peers hands its shards over.
	if step := min(s.recentStep.size, next.CellTime.Sub(position.ProposedTime)); step > minRecordedStep {
		next.Step = step
	}
	return next
}

// stepMeasurement follows the cell's time against the monotonic clock.
type stepMeasurement struct {
	// origin is the cell's time minus the monotonic time, when it was last accurate.
	origin hlc.Timestamp
	// size is the sum of the steps forward since there was last none for recentStepPeriod. It ends at expiresAt.
	size, expiresAt time.Duration
}

// GetRecentStep returns the sum of the recent steps forward of the cell's time.
func (s *Source) GetRecentStep() time.Duration { return s.recentStep.size }

func (s *Source) measureRecentStep() {
	recent, origin := &s.recentStep, s.Now().Add(-s.monotonic)
	if s.monotonic >= recent.expiresAt {
		recent.size = 0
	}
	// An interval that narrows, or a started node's change to its cell's date, is no step of the cell.
	if !s.IsAccurate() || !s.isDateConfirmed {
		return
	}
	if step := origin.Sub(recent.origin); recent.origin != 0 && step > minRecordedStep {
		recent.size, recent.expiresAt = recent.size+step, s.monotonic+recentStepPeriod
	}
	recent.origin = origin
}
