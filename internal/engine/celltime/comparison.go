package celltime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// A cell cannot find an error that most of its clocks share. So each node compares its clock with one cell of every
// other region, or with another cell of its own if it reaches none. The comparison never moves a clock that has run
// continuously since it agreed with most regions. It only undoes a discontinuity: a start, a step or a fast slew.

const (
	comparisonInterval = 4 * time.Second
	// reportLifetime covers one lost report.
	reportLifetime = 2*comparisonInterval + time.Second
	// maxReportRoundTrip limits the width of a report, which would otherwise agree with any time.
	maxReportRoundTrip = time.Second
	// maxRegionSkew is the distance up to which two cells agree.
	maxRegionSkew = time.Second
)

// ComparedCells is a node's view of the cells that it can compare its clock with.
type ComparedCells interface {
	// HasOtherCells reports whether the world has any, reachable or not.
	HasOtherCells() bool
	// GetComparedRegions returns the reachable other regions, or else the node's own if that has another cell.
	GetComparedRegions() topology.RegionSet
	// RequestClockReport asks a node of region, which depends on attempt. The answer goes to Source.AddClockReport.
	// Unless isUrgent, both may wait for a frame that is sent anyway.
	RequestClockReport(region topology.RegionID, attempt int, isUrgent bool)
}

// ClockReport is a node's answer about its cell's time.
type ClockReport struct {
	Time hlc.Timestamp
	// HeldStep is the step that the cell's wall clocks have made since.
	HeldStep time.Duration
	// IsWitness says that Time has run continuously since it agreed with the requester's region.
	IsWitness bool
}

// regionClock is the result of the comparisons with one region.
type regionClock struct {
	// bounds has the time of the last report, as of the monotonic time receivedAt. It is zero without one.
	bounds     interval
	receivedAt time.Duration
	heldStep   time.Duration
	isWitness  bool
	// agreement is the cell's time when a report last agreed with it, and ownAgreement the same for the steady clock.
	agreement, ownAgreement anchor
}

// anchor is a reading of a clock at a monotonic time. The zero value is continuous with no later reading.
type anchor struct {
	reading   hlc.Timestamp
	monotonic time.Duration
}

// isContinuous reports whether the clock has since run at the rate of the monotonic one.
func (a anchor) isContinuous(reading hlc.Timestamp, monotonic time.Duration) bool {
	return a.reading != 0 && interval{a.reading, a.reading}.advance(a.monotonic, monotonic).getDistance(reading) <= maxRegionSkew
}

// comparison is a node's state of the comparison.
type comparison struct {
	isEnabled bool
	regions   [topology.MaxRegionCount]regionClock
	// compared is the last result of ComparedCells.GetComparedRegions.
	compared topology.RegionSet
	// completeAt is the last monotonic time at which each compared region had a report, or that of the first run.
	completeAt, requestedAt time.Duration
	requestCount            int
	// earliestTime is the limit of a correction: MaxAutomaticStep before the log's time at the node's start.
	earliestTime hlc.Timestamp
	// acceptance is the steady clock as an operator last accepted it.
	acceptance anchor
	// verified is the last cell time that entries could have. isUnverified says that the time has jumped ahead of it at unverifiedAt.
	verified     anchor
	isUnverified bool
	unverifiedAt time.Duration
}

// tally counts the regions' votes on one reading. The reading itself is one that agrees.
type tally struct {
	voterCount, agreeingCount int
	// isComplete says that each compared region has voted, or has been silent for dateCheckTimeout.
	isComplete bool
	// correction is the time that replaces the reading, or zero.
	correction hlc.Timestamp
}

func (t tally) hasMajority() bool { return 2*t.agreeingCount > t.voterCount }

// EnableComparison starts the comparison, for a world whose nodes all answer it.
func (s *Source) EnableComparison(isEnabled bool) { s.comparison.isEnabled = isEnabled }

// GetClockReport returns the answer to a node of region. There is none while the cell's date is in doubt.
func (s *Source) GetClockReport(region topology.RegionID) (report ClockReport, hasReport bool) {
	report = ClockReport{Time: s.Now(), HeldStep: s.getCellHeldStep()}
	// A cell that holds a step may have been suspended, which also stops the monotonic clocks.
	report.IsWitness = report.HeldStep.Abs() <= maxRegionSkew && s.comparison.regions[region].agreement.isContinuous(report.Time, s.monotonic)
	return report, s.GetWidth() <= maxRegionSkew && !s.date.isUnchecked
}

// AddClockReport takes the answer of a cell of region to a request that was sent roundTrip ago.
func (s *Source) AddClockReport(region topology.RegionID, report ClockReport, roundTrip time.Duration) {
	if roundTrip < 0 || roundTrip > maxReportRoundTrip {
		return
	}
	other := &s.comparison.regions[region]
	other.bounds, other.receivedAt = interval{report.Time, report.Time.Add(roundTrip)}, s.monotonic
	other.heldStep, other.isWitness = report.HeldStep, report.IsWitness
	if s.IsBounded() && other.bounds.getDistance(s.Now()) <= maxRegionSkew {
		other.agreement = anchor{s.Now(), s.monotonic}
	}
	if other.bounds.getDistance(s.GetSteadyTime()) <= maxRegionSkew {
		other.ownAgreement = anchor{s.GetSteadyTime(), s.monotonic}
	}
}

// getReportedTime returns the bounds of region's current time, if it has a recent report.
func (s *Source) getReportedTime(region topology.RegionID) (bounds interval, hasReport bool) {
	other := &s.comparison.regions[region]
	return other.bounds.advance(other.receivedAt, s.monotonic), other.bounds != interval{} && s.monotonic-other.receivedAt <= reportLifetime
}

// countVotes compares reading with each region's time and with its wall clocks. A majority of earlier times corrects it.
// Otherwise only a witness does, which returns the region to the time that it had, or a region that agrees with another clock
// of this cell. So no region's date of the future spreads.
func (s *Source) countVotes(reading hlc.Timestamp) tally {
	c := &s.comparison
	result := tally{voterCount: 1, agreeingCount: 1, isComplete: true}
	votes := []hlc.Timestamp{reading}
	for index := range c.regions {
		region, other := topology.RegionID(index), &c.regions[index]
		if !c.compared.Contains(region) {
			continue
		}
		result.voterCount++
		bounds, hasReport := s.getReportedTime(region)
		switch {
		case !hasReport:
			result.isComplete = result.isComplete && s.monotonic-c.completeAt >= dateCheckTimeout
		case min(bounds.getDistance(reading), bounds.getDistance(reading.Add(-other.heldStep))) <= maxRegionSkew:
			result.agreeingCount++
			votes = append(votes, reading)
		case bounds.latest >= c.earliestTime:
			vote := bounds.earliest.Add(min(bounds.getWidth(), maxDateRoundTrip) / 2)
			if votes = append(votes, vote); (other.isWitness || !s.IsAccurate() && s.findPeerNear(vote) != nil) && (result.correction == 0 || vote < result.correction) {
				result.correction = vote
			}
		}
	}
	if median := getUpperMedian(votes); result.hasMajority() {
		result.correction = 0
	} else if result.correction == 0 && median < reading {
		result.correction = median
	}
	return result
}

// isEstablished reports whether the steady clock has run continuously since most regions, or an operator, agreed with it.
// A clock that holds a step drifts, because no time server corrects it.
func (s *Source) isEstablished() bool {
	c, own := &s.comparison, s.GetSteadyTime()
	votes := tally{voterCount: 1, agreeingCount: 1}
	for index := range c.regions {
		if c.compared.Contains(topology.RegionID(index)) {
			if votes.voterCount++; c.regions[index].ownAgreement.isContinuous(own, s.monotonic) {
				votes.agreeingCount++
			}
		}
	}
	return s.GetHeldStep() == 0 && votes.hasMajority() || c.acceptance.isContinuous(own, s.monotonic)
}

// RunComparison requests the reports and applies them. Call it on every tick. It reports whether the node has replaced its own time.
func (s *Source) RunComparison(cells ComparedCells) (hasAdopted bool) {
	c := &s.comparison
	if !c.isEnabled {
		return false
	}
	c.compared = cells.GetComparedRegions()
	s.requestClockReports(cells)
	wallVotes := s.countVotes(s.GetSteadyTime().Add(s.GetHeldStep()))
	s.steady.SetStepContested(cells.HasOtherCells() && (wallVotes.voterCount == 1 || !wallVotes.hasMajority()))
	votes := s.countVotes(s.GetSteadyTime())
	if hasAdopted = votes.isComplete && votes.correction != 0 && !s.isEstablished(); hasAdopted {
		s.adoptDate(votes.correction)
	}
	return hasAdopted
}

// requestClockReports repeats a request sooner while its result is awaited.
func (s *Source) requestClockReports(cells ComparedCells) {
	c := &s.comparison
	var regions, missing []topology.RegionID
	for index := range c.regions {
		if region := topology.RegionID(index); c.compared.Contains(region) {
			regions = append(regions, region)
			if _, hasReport := s.getReportedTime(region); !hasReport {
				missing = append(missing, region)
			}
		}
	}
	if len(missing) == 0 || c.requestCount == 0 {
		c.completeAt = s.monotonic
	}
	switch elapsed := s.monotonic - c.requestedAt; {
	case c.requestCount == 0 || elapsed >= comparisonInterval:
	case c.isUnverified && (elapsed >= dateRequestInterval || c.requestedAt < c.unverifiedAt):
	case elapsed >= dateRequestInterval && len(missing) > 0 && s.monotonic-c.completeAt < dateCheckTimeout:
		regions = missing
	default:
		return
	}
	c.requestedAt = s.monotonic
	c.requestCount++
	for _, region := range regions {
		cells.RequestClockReport(region, c.requestCount, c.isUnverified)
	}
}

// verifyTime withholds entries after a jump of the cell's time, because a shard's time never goes back. It waits for the
// regions' votes, and if those contradict the time, for the cell's nodes to adopt theirs.
func (s *Source) verifyTime() {
	c, now := &s.comparison, s.Now()
	if c.earliestTime == 0 && s.logTime != 0 {
		c.earliestTime = s.logTime.Add(-hlc.MaxAutomaticStep)
	}
	if !s.IsBounded() || s.logTime == 0 {
		c.isUnverified = false
		return
	}
	if !c.isUnverified {
		c.unverifiedAt = s.monotonic
	}
	c.isUnverified = c.isEnabled && now.Sub(s.logTime) > maxRegionSkew && !c.verified.isContinuous(now, s.monotonic) &&
		s.monotonic >= s.acceptedUntil && s.monotonic-c.unverifiedAt < adoptionPeriod && !s.isTimeUncontested(now)
	if !c.isUnverified {
		c.verified = anchor{now, s.monotonic}
	}
}

func (s *Source) isTimeUncontested(now hlc.Timestamp) bool {
	if s.comparison.requestCount == 0 {
		return false
	}
	votes := s.countVotes(now)
	return votes.hasMajority() || votes.isComplete && votes.correction == 0
}
