package market

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// failoverWindow is the open time from the last entry before a change of the shard's leader until the bids that this has delayed have arrived.
// An auction whose deadline is within it is prolonged when it becomes due, so a failover visits no listing. It is zero before format.Version5.
type failoverWindow struct{ start, end opentime.Time }

var failoverKey = []byte{kv.SpaceState, recordDeadlines, 'f'}

// BeginFailoverWindow precedes the timers of a leader's first entry. previousCutoff is the opentime.Clock.Cutoff of the entry before.
func (l *Listings) BeginFailoverWindow(previousCutoff opentime.Time) {
	if previousCutoff >= l.failover.end {
		l.failover.start = previousCutoff
	}
	l.failover.end = l.OpenClock.Now + refusedBidRetryPeriod
}

// prolongAfterFailover takes a due listing, and reports whether it stays open.
func (o *openTimeRules) prolongAfterFailover(target *Row) bool {
	isInWindow := o.OpenClock.Now < o.failover.end && opentime.Time(o.getDueTime(&target.Value)) > o.failover.start
	return isInWindow && target.Value.IsAuction() && o.prolongAuction(target, o.failover.end-o.OpenClock.Now) && !o.isDue(&target.Value)
}

func (w *failoverWindow) visitRecord(visit func(key, value []byte)) {
	if w.end != 0 {
		visit(failoverKey, records.AppendIntegers(nil, uint64(w.start), uint64(w.end)))
	}
}

func (w *failoverWindow) loadRecord(decoder *wire.Decoder) {
	records.ReadInteger(decoder, &w.start)
	records.ReadInteger(decoder, &w.end)
}
