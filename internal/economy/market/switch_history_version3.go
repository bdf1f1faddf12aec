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
// Every message with the switch's value has its sender's history, so no change arrives before one that its sender knew of.

// TradingSwitch is the shard's copy of the trading switch.
type TradingSwitch interface {
	// EncodeTradingSwitch returns its value and its history, for another shard's MergeTradingSwitch.
	EncodeTradingSwitch() []byte
	MergeTradingSwitch(setting []byte) error
}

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

// recordSwitchChange adds a change of the trading switch to the history.
func (l *Listings) recordSwitchChange(timestamp hlc.Timestamp, isEnabled bool) {
	// Timestamps follow the fastest region's clock and cell time does not, so only the change's age carries over.
	// That is too small until the shard has had a recent message, so the earliest result prevails until the outage ends.
	// Deadlines may then include the outage, and would get it again at another date.
	decidedAt, history := l.Clock.Now-max(0, l.Clock.Timestamp-timestamp), l.outages.history
	index, isKnown := slices.BinarySearchFunc(history, timestamp, func(change switchChange, target hlc.Timestamp) int { return cmp.Compare(change.timestamp, target) })
	if isKnown {
		if !slices.ContainsFunc(history[index:], func(change switchChange) bool { return change.isEnabled }) {
			history[index].decidedAt = min(decidedAt, history[index].decidedAt)
		}
		history[index].isEnabled = isEnabled || history[index].isEnabled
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

// AppendSwitchHistory appends the changes that the shard has heard of.
func (l *Listings) AppendSwitchHistory(buffer []byte) []byte { return l.outages.history.append(buffer) }

// MergeSwitchHistory records the changes that another shard's AppendSwitchHistory wrote,
// and then the one of timestamp. It reports whether the history has changed.
func (l *Listings) MergeSwitchHistory(decoder *wire.Decoder, timestamp hlc.Timestamp, isEnabled bool) bool {
	if l.Version != format.Version3 {
		return false
	}
	previous := slices.Clone(l.outages.history)
	for _, change := range readSwitchHistory(decoder) {
		l.recordSwitchChange(change.timestamp, change.isEnabled)
	}
	l.recordSwitchChange(timestamp, isEnabled)
	return !slices.Equal(previous, l.outages.history)
}

// listOutages returns the outages that have ended, in order. unended lasts until now, and is empty if trading is on.
func (h switchHistory) listOutages(now hlc.Timestamp) (ended Periods, unended Period) {
	for _, change := range h {
		switch {
		case change.isEnabled && unended.End != 0:
			ended, unended = ended.Add(Period{unended.Start, change.decidedAt}), Period{}
		case !change.isEnabled && unended.End == 0:
			unended = Period{change.decidedAt, now}
		}
	}
	return ended, unended
}
