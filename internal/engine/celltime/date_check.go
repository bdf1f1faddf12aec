package celltime

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// If a cell's time is far from that of its last entry, the cell was down or its date is
// wrong. Its nodes ask the other cells for their time before they date an entry, and hold
// their own clocks' date as a step if those contradict it.

const (
	dateRequestInterval = 300 * time.Millisecond
	// dateCheckTimeout is how long a node waits for a silent cell of a reachable region.
	dateCheckTimeout = 3 * time.Second
	// checkedDateLifetime is how long a result lasts unless an entry follows. More cells may answer later.
	checkedDateLifetime = 2 * time.Second
	// maxDateRoundTrip limits the correction of an answer for its delay to MaxAccurateWidth.
	maxDateRoundTrip = 2 * MaxAccurateWidth
)

// OtherCells is a node's view of the cells that it can ask for their date.
type OtherCells interface {
	// ListDateSources returns the reachable cells, other than the node's own, that have shards.
	ListDateSources() []*topology.Cell
	// RequestDate asks a node of cell, which depends on attempt. The answer goes to Source.AddDate.
	RequestDate(cell *topology.Cell, attempt int)
}

// dateSample is another cell's time minus this node's monotonic time.
type dateSample struct {
	region topology.RegionID
	base   hlc.Timestamp
}

// dateCheck is a node's comparison of its cell's date with the other cells'.
type dateCheck struct {
	// isUnchecked says that the cell's date awaits a result.
	isUnchecked bool
	// samples is keyed by cell name. It is nil unless the check is running.
	samples                  map[string]dateSample
	startedAt, nextRequestAt time.Duration
	requestCount             int
	// checkedBase is the last result minus the monotonic time. It is valid until checkedUntil,
	// and again once an entry has moved the log's time from checkedLogTime.
	checkedBase, checkedLogTime hlc.Timestamp
	checkedUntil                time.Duration
}

func isSameDate(left, right hlc.Timestamp) bool { return left.Sub(right).Abs() <= hlc.MaxAutomaticStep }

// needsDateCheck reports whether now is too far from the log's time to be taken on trust.
func (s *Source) needsDateCheck(now hlc.Timestamp) bool {
	return s.logTime != 0 && !isSameDate(now, s.logTime) && s.monotonic >= s.acceptedUntil
}

func (s *Source) updateDateCheck() {
	check, now := &s.date, s.Now()
	hasEntrySinceCheck := check.checkedUntil != 0 && s.logTime != check.checkedLogTime
	isChecked := (s.monotonic < check.checkedUntil || hasEntrySinceCheck) && isSameDate(now, check.checkedBase.Add(s.monotonic))
	check.isUnchecked = s.needsDateCheck(now) && !isChecked
	// If this node's date is what widens the interval, the other cells' answers narrow it.
	if (check.isUnchecked || !s.HasDate() && s.needsDateCheck(s.GetSteadyTime())) && check.samples == nil {
		check.samples, check.startedAt = map[string]dateSample{}, s.monotonic
	}
}

// RunDateCheck advances a running check. Call it on every tick. It reports whether the node has replaced its own date.
func (s *Source) RunDateCheck(cells OtherCells) (hasAdopted bool) {
	check := &s.date
	if check.samples == nil {
		return false
	}
	isComplete, isRequestDue := s.IsBounded(), s.monotonic >= check.nextRequestAt
	if isRequestDue {
		check.nextRequestAt = s.monotonic + dateRequestInterval
		check.requestCount++
	}
	for _, cell := range cells.ListDateSources() {
		if _, hasSample := check.samples[cell.Name]; !hasSample {
			if isComplete = false; isRequestDue {
				cells.RequestDate(cell, check.requestCount)
			}
		}
	}
	return (isComplete || s.monotonic-check.startedAt >= dateCheckTimeout) && s.finishDateCheck()
}

// AddDate takes the time in an answer of cell. A roundTrip that was measured across a cut is too long, and must not move it ahead.
func (s *Source) AddDate(cell *topology.Cell, date hlc.Timestamp, roundTrip time.Duration) {
	if s.date.samples != nil {
		s.date.samples[cell.Name] = dateSample{cell.Region, date.Add(min(roundTrip, maxDateRoundTrip)/2 - s.monotonic)}
	}
}

func (s *Source) finishDateCheck() (hasAdopted bool) {
	check, own, date := &s.date, s.GetSteadyTime(), s.Now()
	if s.needsDateCheck(own) {
		if elected := s.electDate(own); !isSameDate(elected, own) {
			s.adoptDate(elected)
			date, hasAdopted = elected, true
		}
	}
	if votes := s.listDateVotes(0); len(votes) > 0 {
		if reference := getUpperMedian(votes); isSameDate(reference, own) && !isSameDate(reference, date) {
			// The cell's time is that of nodes that have yet to finish their own check, so it stays unchecked.
			date = own
		}
	}
	check.samples, check.checkedUntil = nil, s.monotonic+checkedDateLifetime
	check.checkedBase, check.checkedLogTime = date.Add(-s.monotonic), s.logTime
	return hasAdopted
}

// getUpperMedian sorts times, which must not be empty.
func getUpperMedian(times []hlc.Timestamp) hlc.Timestamp {
	slices.Sort(times)
	return times[len(times)/2]
}

// listDateVotes returns one time for each region, because a region's cells may share a time server:
// the upper median of its samples from earliest on. ownTimes count for this node's region.
func (s *Source) listDateVotes(earliest hlc.Timestamp, ownTimes ...hlc.Timestamp) (votes []hlc.Timestamp) {
	var timesByRegion [topology.MaxRegionCount][]hlc.Timestamp
	timesByRegion[s.region] = ownTimes
	for _, name := range slices.Sorted(maps.Keys(s.date.samples)) {
		if sample := s.date.samples[name]; sample.base.Add(s.monotonic) >= earliest {
			timesByRegion[sample.region] = append(timesByRegion[sample.region], sample.base.Add(s.monotonic))
		}
	}
	for _, times := range timesByRegion {
		if len(times) > 0 {
			votes = append(votes, getUpperMedian(times))
		}
	}
	return votes
}

// electDate returns the median of the regions' votes. A cell whose clocks stopped during a downtime agrees with every log, so
// a tie goes to the later time unless a clock of this cell has the earlier. The result is later than own only if own precedes the
// log's time, so a date of the future does not spread to a cell that has the right one.
func (s *Source) electDate(own hlc.Timestamp) hlc.Timestamp {
	if own < s.logTime {
		return max(own, getUpperMedian(s.listDateVotes(0, own)))
	}
	votes := s.listDateVotes(s.logTime.Add(-hlc.MaxAutomaticStep), own)
	elected := getUpperMedian(votes)
	if lowerMedian := votes[(len(votes)-1)/2]; isSameDate(lowerMedian, s.getEarliestClock()) {
		elected = lowerMedian
	}
	return min(own, elected)
}
