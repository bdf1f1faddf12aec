package celltime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// acceptancePeriod is how long an operator's acceptance of the clock applies.
// It covers the acceptance by the cell's other nodes, and an election.
const acceptancePeriod = 10 * time.Second

// Source relates a node's Clock to its logs: it checks the date against them, and dates their entries.
type Source struct {
	*Clock
	region topology.RegionID
	hybrid hlc.HybridClock
	// logTime is the latest cell time that a local replica has applied, or zero.
	logTime hlc.Timestamp
	// acceptedUntil ends the effect of AcceptWallClock.
	acceptedUntil time.Duration
	date          dateCheck
	comparison    comparison
	recentStep    stepMeasurement

	// isDateConfirmed is set once the date has been checked against a log. From then on the steady clocks hold any step.
	isDateConfirmed bool
	// logBase is the greatest logTime minus the monotonic time at which the node had it.
	logBase hlc.Timestamp
}

// NewSource returns the Source of a node of region.
func NewSource(clock *Clock, region topology.RegionID) *Source {
	return &Source{Clock: clock, region: region}
}

// BeginCycle follows each Clock.Advance. logTime is the latest cell time that a local replica has applied, or zero.
func (s *Source) BeginCycle(logTime hlc.Timestamp) {
	s.logTime, s.logBase = logTime, max(s.logBase, logTime.Add(-s.monotonic))
	s.hybrid.Advance(s.monotonic, s.Now())
	s.updateDateCheck()
	s.isDateConfirmed = s.isDateConfirmed || logTime != 0 && s.CanDateEntries()
	s.measureRecentStep()
}

// CanDateEntries is false while Now may be the date of one machine, or of a cell that has yet to ask the others.
func (s *Source) CanDateEntries() bool { return s.IsBounded() && !s.date.isUnchecked }

// GetRequestTime returns the time for decisions outside the log, such as a token's expiry. If latest is
// MaxTime, now may be that of a wrong clock, but is not before the log's time plus the time since.
func (s *Source) GetRequestTime() (now, latest hlc.Timestamp) {
	if s.isDateConfirmed || s.CanDateEntries() {
		return s.Now(), s.getLatest()
	}
	return max(s.Now(), s.logBase.Add(s.monotonic)), MaxTime
}

// AcceptWallClock records that an operator has found this node's wall clock right.
// The node follows a step that it was holding, and the shards that it leads take
// over the time and count their gaps towards retention.
func (s *Source) AcceptWallClock() {
	s.AcceptStep()
	s.acceptedUntil = s.monotonic + acceptancePeriod
}

// GetLatestPlausibleTime returns the greatest of the interval's upper bound and the cell's wall clocks, whose held steps may be right.
func (s *Source) GetLatestPlausibleTime() hlc.Timestamp {
	return max(s.bounds.latest, s.GetSteadyTime().Add(s.GetHeldStep()), s.Now().Add(s.getPeersHeldStep()))
}

// GetTimestamp returns the hybrid time: Now, or later if a cell with a faster clock has sent a timestamp.
func (s *Source) GetTimestamp() hlc.Timestamp { return s.hybrid.Now() }

// GetObservedTimestamp returns the part of GetTimestamp that other nodes may observe in turn.
func (s *Source) GetObservedTimestamp() hlc.Timestamp { return s.hybrid.GetObserved() }

// ObserveTimestamp moves GetTimestamp forward to that of a log entry of any shard.
func (s *Source) ObserveTimestamp(timestamp hlc.Timestamp) { s.hybrid.Observe(timestamp) }

// ObserveAppliedTimestamp is ObserveTimestamp for a local replica's last entry, which may also confirm a held step.
func (s *Source) ObserveAppliedTimestamp(timestamp hlc.Timestamp) {
	s.hybrid.Observe(timestamp)
	s.steady.Corroborate(timestamp)
}
