package celltime

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// A proposal fails if a handover has just begun, and the leader continues if that is cancelled.
func TestGapIsMarkedAfterFailedProposal(t *testing.T) {
	t.Parallel()
	const gap = 30 * 24 * time.Hour
	source, log := NewSource(NewClock(), 0), hlc.LogClock{Timestamp: startTime, Now: startTime}
	source.Advance(0, startTime.Add(gap))
	source.BeginCycle(startTime)
	position := LogPosition{Timestamp: startTime, ProposedTime: startTime, AppliedTime: startTime}
	for index := range 3 {
		entry := source.DateEntry(position)
		if position.Timestamp, position.ProposedTime = entry.Timestamp, entry.CellTime; index > 0 {
			log.Advance(entry)
		}
	}
	if log.UnconfirmedGap.Round(time.Second) != gap {
		t.Errorf("unconfirmed gap = %v, expected %v", log.UnconfirmedGap, gap)
	}
}

func TestUnboundedTimeContinuesFromTheLog(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		source := NewSource(newTestNode(2).Clock, 0)
		for _, monotonic := range []time.Duration{0, time.Hour} {
			source.Advance(monotonic, startTime.Add(clockOffset+monotonic))
			source.BeginCycle(startTime)
			expected := startTime.Add(max(0, clockOffset) + monotonic)
			if now, latest := source.GetRequestTime(); now != expected || latest != MaxTime || source.CanDateEntries() {
				t.Errorf("now=%v and latest=%d with clock_offset=%v, expected %v without a bound", now.Time(), latest, clockOffset, expected.Time())
			}
		}
	}
}

func TestEntryOfUncertainLeaderHasItsWholeInterval(t *testing.T) {
	t.Parallel()
	n := newTestNode(2)
	n.runRounds(time.Second, 0, peerPath{offset: time.Hour}, peerPath{isSilent: true})
	source := NewSource(n.Clock, 0)
	source.BeginCycle(0)
	entry := source.DateEntry(LogPosition{})
	maxLag := source.GetMaxLag(entry.CellTime)
	if entry.CellTime != n.getTrueTime() || maxLag.Round(time.Second) != time.Hour || source.LimitLagToVersion3(maxLag) != maxVersion3Lag {
		t.Errorf("cell_time is off by %v, with max_lag=%v; expected 0 and 1h", entry.CellTime.Sub(n.getTrueTime()), maxLag)
	}
}
