package market

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// From format.Version2 an auction is blocked while trading is switched off on its
// shard or its drop is paused, and that time is added to its deadline.
//
// A switch concerns every auction of the shard, so it only advances tradingOutages.
// An auction catches up before it is used, and a paced sweep visits the others.

const (
	// outageTagPeriod precedes each period in that record.
	outageTagPeriod = 1
	// outageTagSync precedes its PendingSync, and outageTagMissed each missed period.
	outageTagSync, outageTagMissed = 2, 3
	// outageTagAcknowledgement precedes each deferred acknowledgement.
	outageTagAcknowledgement = 4
	// outageTagAnswered precedes each period of PendingSync.Answered. 5 is switchChangeTag.
	outageTagAnswered  = 6
	outageTagResumedAt = 7
	// sweepStepAuctionCount is the number of auctions that one firing of the sweep's timer updates.
	sweepStepAuctionCount = 8
)

var outagesKey = []byte{kv.SpaceState, recordDeadlines}

// tradingOutages sums the periods for which trading was switched off on the shard.
type tradingOutages struct {
	timers *apply.Timers
	// endedDuration is that of the periods that have ended. startedAt is zero while trading is on.
	endedDuration, startedAt hlc.Timestamp
	// periods has the latest of those that have ended under format.Version3, in order.
	periods Periods
	// missed has the latest periods of downtime for which trading was off, which the auctions of players include.
	missed  Periods
	history switchHistory
	// resumedAt is the end of the shard's last downtime under format.Version3.
	resumedAt hlc.Timestamp
	// sync keeps RequestedAt after its end, so that the record never becomes empty again.
	sync PendingSync
	// sweepAt is zero unless an auction may lack a part of endedDuration.
	sweepAt hlc.Timestamp
	timer   flat.Handle
	// sweepIDs caches, in ascending order, a superset of those auctions. It is nil until it is needed.
	sweepIDs []uint64
	// unacknowledged has the Player and HoldID of each switch that is acknowledged when the sweep ends.
	unacknowledged []message.Notice
}

func (o *tradingOutages) getDuration(now hlc.Timestamp) hlc.Timestamp {
	if o.startedAt == 0 {
		return o.endedDuration
	}
	return o.endedDuration + now - o.startedAt
}

func (o *tradingOutages) scheduleSweep(sweepAt hlc.Timestamp) {
	o.timers.Remove(o.timer)
	if o.sweepAt, o.timer = sweepAt, 0; sweepAt != 0 {
		o.timer = o.timers.Add(flat.Timer{Deadline: sweepAt, Kind: apply.TimerAuctionSweep})
	}
}

func (o *tradingOutages) isStored() bool {
	return o.endedDuration != 0 || o.startedAt != 0 || o.sync.RequestedAt != 0 || len(o.history) > 0 || o.resumedAt != 0
}

func (o *tradingOutages) visitRecord(visit func(key, value []byte)) {
	if o.isStored() {
		value := records.AppendIntegers(nil, uint64(o.endedDuration), uint64(o.startedAt), uint64(o.sweepAt))
		if value = o.periods.Append(value, outageTagPeriod); o.sync.RequestedAt != 0 {
			value = records.AppendIntegers(append(value, outageTagSync),
				uint64(o.sync.KnownUntil), uint64(o.sync.RequestedAt), uint64(o.sync.Deadline), uint64(o.sync.AwaitedRegions), uint64(o.sync.DownSince))
		}
		value = o.missed.Append(value, outageTagMissed)
		for index := range o.unacknowledged {
			notice := &o.unacknowledged[index]
			value = records.AppendIntegers(command.AppendPlayer(append(value, outageTagAcknowledgement), notice.Player), notice.HoldID)
		}
		value = o.sync.Answered.Append(o.history.append(value), outageTagAnswered)
		visit(outagesKey, wire.AppendOptional(value, outageTagResumedAt, uint64(o.resumedAt)))
	}
}

func (o *tradingOutages) loadRecord(decoder *wire.Decoder) {
	records.ReadInteger(decoder, &o.endedDuration)
	records.ReadInteger(decoder, &o.startedAt)
	o.scheduleSweep(hlc.Timestamp(decoder.ReadUvarint()))
	if o.periods = ReadPeriods(decoder, outageTagPeriod); decoder.SkipTag(outageTagSync) {
		var sync PendingSync
		records.ReadInteger(decoder, &sync.KnownUntil)
		records.ReadInteger(decoder, &sync.RequestedAt)
		records.ReadInteger(decoder, &sync.Deadline)
		records.ReadInteger(decoder, &sync.AwaitedRegions)
		records.ReadInteger(decoder, &sync.DownSince)
		o.setSync(sync)
	}
	o.missed = ReadPeriods(decoder, outageTagMissed)
	for decoder.SkipTag(outageTagAcknowledgement) {
		o.unacknowledged = append(o.unacknowledged, message.Notice{Player: command.ReadPlayer(decoder), HoldID: decoder.ReadUvarint()})
	}
	o.history = readSwitchHistory(decoder)
	o.sync.Answered = ReadPeriods(decoder, outageTagAnswered)
	o.resumedAt = hlc.Timestamp(decoder.ReadOptional(outageTagResumedAt))
}

// blockState is what an auction knows of the time for which it was blocked.
type blockState struct {
	// outageDuration is the part of the shard's tradingOutages that the deadline accounts for.
	outageDuration hlc.Timestamp
	// pausedAt is zero unless the auction's drop is paused.
	pausedAt hlc.Timestamp
	// isSuspended says that the auction has no timer, because it is blocked.
	isSuspended bool
}

func (l *Listings) setOutageState(isEnabled bool) {
	switch outages := &l.outages; {
	case l.Version < format.Version2, isEnabled == (outages.startedAt == 0):
	case isEnabled:
		if l.Version >= format.Version3 {
			outages.periods = outages.periods.Add(Period{outages.startedAt, l.Clock.Now})
			l.Drops.ReportOutageEnd()
		}
		// A period within one entry counts as a microsecond, so that the record never becomes empty again.
		outages.endedDuration, outages.startedAt = max(outages.getDuration(l.Clock.Now), outages.endedDuration+1), 0
		outages.sweepIDs = nil
		outages.scheduleSweep(l.Clock.Now)
	default:
		outages.startedAt = l.Clock.Now
		l.stopSweep()
	}
}

func (l *Listings) stopSweep() {
	l.outages.scheduleSweep(0)
	for index := range l.outages.unacknowledged {
		l.Holds.AcknowledgeSetting(&l.outages.unacknowledged[index], 0)
	}
	l.outages.sweepIDs, l.outages.unacknowledged = nil, nil
}

// isBehind reports whether the end of an outage has yet to reach a listing. It is false after addBlockedTime,
// also for a deferred auction, because a replica that has lost sweepIDs must not visit an auction again.
func (l *Listings) isBehind(value *record) bool {
	return value.IsAuction() && value.block.pausedAt == 0 &&
		(value.block.isSuspended && !l.isCloseDeferred(value, value.ClosesAt) || value.block.outageDuration != l.outages.endedDuration)
}

// listIDs returns the IDs of the open listings for which isIncluded is true, in ascending order.
func (l *Listings) listIDs(isIncluded func(*record) bool) (ids []uint64) {
	for candidate := range l.rows.All {
		if isIncluded(&candidate.Value) {
			ids = append(ids, candidate.Key)
		}
	}
	slices.Sort(ids)
	return ids
}

func (l *Listings) sweepAuctions(uint64) {
	outages := &l.outages
	if outages.sweepIDs == nil {
		outages.sweepIDs = l.listIDs(l.isBehind)
	}
	for updatedCount := 0; updatedCount < sweepStepAuctionCount; outages.sweepIDs = outages.sweepIDs[1:] {
		if len(outages.sweepIDs) == 0 {
			l.stopSweep()
			return
		}
		if target := l.rows.Find(outages.sweepIDs[0]); target != nil && l.isBehind(&target.Value) {
			l.addBlockedTime(target)
			updatedCount++
		}
	}
	outages.scheduleSweep(l.Clock.Now)
}

// UpdateBlock follows the start or the end of a pause or a deferral of auction id.
func (l *Listings) UpdateBlock(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.addBlockedTime(target)
	}
}

// addBlockedTime moves an auction's deadline by the time for which it has been
// blocked since the last call. An auction that is still blocked loses its timer.
func (l *Listings) addBlockedTime(target *Row) {
	if l.Version < format.Version2 || l.Version > format.Version3 || !target.Value.IsAuction() {
		return
	}
	now, previous := l.Clock.Now, target.Value.block
	next := blockState{outageDuration: l.outages.getDuration(now)}
	added := next.outageDuration - previous.outageDuration
	if target.Value.DropID != 0 {
		isPaused := l.Drops.IsPaused(target.Key)
		if previous.pausedAt != 0 {
			if isPaused {
				return
			}
			added = now - previous.pausedAt // This includes any outage during the pause.
		} else if isPaused {
			next.pausedAt = now
		}
		added = min(added, max(0, now-l.Drops.GetOpensAt(target.Key)))
	}
	// An auction whose time had run out before an outage began still closes.
	next.isSuspended = next.pausedAt != 0 || l.outages.startedAt != 0 && l.hasTimeLeft(&target.Value, target.Value.ClosesAt+added)
	next.isSuspended = next.isSuspended || l.isCloseDeferred(&target.Value, target.Value.ClosesAt+added)
	if next == previous {
		return
	}
	value := l.rows.Edit(target)
	value.block = next
	if l.extendDeadline(value, added); added > 0 {
		l.publishListing(value, nil)
	}
}

// extendDeadline adds blocked time to the deadline of auction value and to the cap on its extensions.
// The public deadline moves only as far as the time at which the auction's time ran out, and never back.
func (l *Listings) extendDeadline(value *record, added hlc.Timestamp) {
	value.latestDeadline += int64(added)
	if l.setDeadline(value, value.ClosesAt+added); l.Version >= format.Version3 && added > 0 {
		value.overdueBlockedDuration = min(max(0, value.ClosesAt-l.computeDueTime(value)), value.overdueBlockedDuration+added)
	}
}

// ListOutages returns the latest periods since start for which trading was switched off on the shard, in order.
func (l *Listings) ListOutages(start hlc.Timestamp) Periods {
	periods := l.outages.periods
	if l.outages.startedAt != 0 {
		periods = append(slices.Clip(periods), Period{l.outages.startedAt, l.Clock.Now})
	}
	return periods.Clip(Period{start, l.Clock.Now})
}

// GetOutageDuration returns the total time for which trading has been switched off on the shard.
func (l *Listings) GetOutageDuration() hlc.Timestamp { return l.outages.getDuration(l.Clock.Now) }
