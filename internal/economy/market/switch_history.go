package market

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A shard's own outages run from one arrival of the switch to the next, so they tell another shard nothing. From
// format.Version3 shards exchange the changes themselves, and each derives from them when trading was off.

const (
	maxSwitchChangeCount = 2 * maxPeriodCount
	// switchChangeTag precedes each change in a record or a message.
	switchChangeTag = 5
)

// switchChange is a change of the trading switch that the shard has heard of, even if a later one had superseded it.
type switchChange struct {
	// timestamp identifies and orders the change.
	timestamp hlc.Timestamp
	isEnabled bool
	// decidedAt is the time of the change by this cell's clock.
	decidedAt hlc.Timestamp
}

// switchHistory has the latest changes, in order.
type switchHistory []switchChange

func (h switchHistory) append(buffer []byte) []byte {
	for _, change := range h {
		buffer = records.AppendIntegers(wire.AppendBool(append(buffer, switchChangeTag), change.isEnabled), uint64(change.timestamp), uint64(change.decidedAt))
	}
	return buffer
}

func readSwitchHistory(decoder *wire.Decoder) (history switchHistory) {
	for decoder.SkipTag(switchChangeTag) {
		history = append(history, switchChange{isEnabled: decoder.ReadBool(), timestamp: hlc.Timestamp(decoder.ReadUvarint()), decidedAt: hlc.Timestamp(decoder.ReadUvarint())})
	}
	return history
}

// RecordSwitchChange adds a change of the trading switch to the history.
func (l *Listings) RecordSwitchChange(timestamp hlc.Timestamp, isEnabled bool) {
	if l.Version < format.Version3 {
		return
	}
	// Timestamps follow the fastest region's clock and cell time does not, so only the change's age carries over.
	// That is too small until the shard has had a recent message, so the earliest result prevails.
	decidedAt, history := l.Clock.Now-max(0, l.Clock.Timestamp-timestamp), l.outages.history
	index, isKnown := slices.BinarySearchFunc(history, timestamp, func(change switchChange, target hlc.Timestamp) int { return cmp.Compare(change.timestamp, target) })
	if isKnown {
		history[index] = switchChange{timestamp, isEnabled || history[index].isEnabled, min(decidedAt, history[index].decidedAt)}
		return
	}
	l.outages.history = slices.Insert(history, index, switchChange{timestamp, isEnabled, decidedAt}).evictChange()
}

// evictChange enforces maxSwitchChangeCount. A change that repeats the previous value matters
// only if one between them is still unknown, so such changes get at most half of a full history.
func (h switchHistory) evictChange() switchHistory {
	if len(h) <= maxSwitchChangeCount {
		return h
	}
	var repeatedIndexes []int
	for index := 1; index < len(h); index++ {
		if h[index].isEnabled == h[index-1].isEnabled {
			repeatedIndexes = append(repeatedIndexes, index)
		}
	}
	if len(repeatedIndexes) > maxSwitchChangeCount/2 {
		return slices.Delete(h, repeatedIndexes[0], repeatedIndexes[0]+1)
	}
	return h[1:]
}

// AppendSwitchHistory appends what a response to a PendingSync says about the trading switch.
func (l *Listings) AppendSwitchHistory(buffer []byte) []byte { return l.outages.history.append(buffer) }

// MergeSwitchHistory records the changes that another shard's AppendSwitchHistory wrote.
func (l *Listings) MergeSwitchHistory(decoder *wire.Decoder) {
	for _, change := range readSwitchHistory(decoder) {
		l.RecordSwitchChange(change.timestamp, change.isEnabled)
	}
}

// ListDecidedOutages returns the parts of downtime for which trading was off by the history, in order. It omits
// an outage without an end unless isHistoryComplete, because a region that has yet to answer may know its end.
func (l *Listings) ListDecidedOutages(downtime Period, isHistoryComplete bool) Periods {
	var outages Periods
	var start hlc.Timestamp
	for _, change := range l.outages.history {
		switch {
		case change.isEnabled && start != 0:
			outages, start = append(outages, Period{start, change.decidedAt}), 0
		case !change.isEnabled && start == 0:
			start = change.decidedAt
		}
	}
	if start != 0 && isHistoryComplete {
		outages = append(outages, Period{start, l.Clock.Now})
	}
	return outages.Clip(downtime)
}
