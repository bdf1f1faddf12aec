package celltime

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// A cell cannot find a wrong step that most of its clocks share. So each node compares its wall clock with one cell of
// every other region, or with another cell of its own in a world of one region, and holds a step that they do not confirm.
// The comparison never sets a clock, because nothing proves that the other cell is the right one.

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
	// GetComparedRegions returns the other regions, or else the node's own if that has another cell.
	// It includes unreachable ones, so that a cut cannot turn a minority into a majority.
	GetComparedRegions() topology.RegionSet
	// RequestClockReport asks a node of region, which depends on attempt. The answer goes to Source.AddClockReport.
	RequestClockReport(region topology.RegionID, attempt int)
}

// ClockReport is a node's answer about its cell's time.
type ClockReport struct {
	Time hlc.Timestamp
	// HeldStep is the step that the cell's wall clocks have made since.
	HeldStep time.Duration
}

// regionClock is the last report of one region.
type regionClock struct {
	// bounds has its time, as of the monotonic time receivedAt. It is zero without a report.
	bounds               interval
	receivedAt, heldStep time.Duration
}

// confirmsReading reports whether the region's time, or its wall clocks, agree with reading at the time monotonic.
func (r *regionClock) confirmsReading(reading hlc.Timestamp, monotonic time.Duration) bool {
	bounds := r.bounds.advance(r.receivedAt, monotonic)
	return r.bounds != interval{} && monotonic-r.receivedAt <= reportLifetime &&
		min(bounds.getDistance(reading), bounds.getDistance(reading.Add(-r.heldStep))) <= maxRegionSkew
}

// comparison is a node's state of the comparison.
type comparison struct {
	regions       [topology.MaxRegionCount]regionClock
	nextRequestAt time.Duration
	requestCount  int
}

// GetClockReport returns the answer to a node of another cell. There is none while the cell's date is in doubt.
func (s *Source) GetClockReport() (report ClockReport, hasReport bool) {
	return ClockReport{Time: s.Now(), HeldStep: s.getCellHeldStep()}, s.GetWidth() <= maxRegionSkew && !s.date.isUnchecked
}

// AddClockReport takes the answer of a cell of region to a request that was sent roundTrip ago.
func (s *Source) AddClockReport(region topology.RegionID, report ClockReport, roundTrip time.Duration) {
	if roundTrip >= 0 && roundTrip <= maxReportRoundTrip {
		s.comparison.regions[region] = regionClock{interval{report.Time, report.Time.Add(roundTrip)}, s.monotonic, report.HeldStep}
	}
}

// RunComparison requests the reports and applies them. Call it on every tick, in a world whose nodes all answer.
func (s *Source) RunComparison(cells ComparedCells) {
	c, compared, wall := &s.comparison, cells.GetComparedRegions(), s.GetSteadyTime().Add(s.GetHeldStep())
	isRequestDue := s.monotonic >= c.nextRequestAt
	if isRequestDue {
		c.nextRequestAt = s.monotonic + comparisonInterval
		c.requestCount++
	}
	voterCount, agreeingCount := 1, 1
	for index := range c.regions {
		if region := topology.RegionID(index); compared.Contains(region) {
			if voterCount++; c.regions[index].confirmsReading(wall, s.monotonic) {
				agreeingCount++
			}
			if isRequestDue {
				cells.RequestClockReport(region, c.requestCount)
			}
		}
	}
	s.steady.SetStepContested(2*agreeingCount <= voterCount)
}
