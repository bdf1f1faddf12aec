package market

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// From format.Version3 a shard with auctions of players that has been down asks every region for the time for which trading
// was off meanwhile, and adds it to their deadlines. A close is final, so it waits for the responses. Each drop has its own request.

func (l *Listing) isPlayerAuction() bool { return l.IsAuction() && l.DropID == 0 }

func (l *Listings) hasPlayerAuction() bool {
	for candidate := range l.rows.All {
		if candidate.Value.isPlayerAuction() {
			return true
		}
	}
	return false
}

// isCloseDeferred reports whether value, if it is an auction that closes at closesAt, waits for the responses to a request.
func (l *Listings) isCloseDeferred(value *record, closesAt hlc.Timestamp) bool {
	if value.DropID != 0 {
		return l.Drops.IsCloseDeferred(value.ID, closesAt)
	}
	return value.IsAuction() && l.outages.sync.IsDeferred(closesAt)
}

// hasTimeLeft reports whether closesAt, the deadline of auction value, is in the future once it includes the pending outage.
func (l *Listings) hasTimeLeft(value *record, closesAt hlc.Timestamp) bool {
	switch now := l.Clock.Now; {
	case now < closesAt:
		return true
	case value.DropID != 0:
		return now < closesAt+l.Drops.GetPendingOutageDuration(value.ID)
	default:
		return now < closesAt+l.GetPendingOutageDuration(&l.outages.sync, l.listCountedPeriods(), Period{value.CreatedAt, now})
	}
}

// detectDowntime runs before the timers of the entry that follows the one of previousTime.
func (l *Listings) detectDowntime(previousTime hlc.Timestamp) {
	downtime := l.Clock.Now.Sub(previousTime)
	if l.Version < format.Version3 || downtime < MinDowntime {
		return
	}
	if previousTime != 0 {
		l.outages.resumedAt = l.Clock.Now
	}
	if sync := l.outages.sync; sync.Deadline != 0 {
		sync.ExtendDeadline(downtime)
		l.outages.setSync(sync)
	} else {
		l.startOutageSync(previousTime)
	}
}

// startOutageSync reports whether it has sent a request.
func (l *Listings) startOutageSync(knownUntil hlc.Timestamp) bool {
	if !l.hasPlayerAuction() {
		return false
	}
	sync := StartSync(l.Context, &l.outages.sync, knownUntil, func(peer topology.ShardID) {
		l.sendOutageSync(peer, SyncRequest, l.Clock.Now, Periods{{knownUntil, l.Clock.Now}})
	})
	if sync.Deadline != 0 {
		l.outages.setSync(sync)
	}
	return sync.Deadline != 0
}

// finishOutageSync follows the last response, or the timeout.
func (l *Listings) finishOutageSync() {
	sync := &l.outages.sync
	l.addMissedOutages(l.TakeOutagesAfterSync(sync))
	if !sync.IsOutdated() || !l.startOutageSync(sync.RequestedAt) {
		l.outages.setSync(sync.GetFinished())
	}
	for _, id := range l.listIDs(func(value *record) bool { return value.isPlayerAuction() && value.block.isSuspended }) {
		l.UpdateBlock(id)
	}
}

func (o *tradingOutages) setSync(sync PendingSync) {
	o.timers.Remove(o.sync.Timer)
	if o.sync, o.sync.Timer = sync, 0; sync.Deadline != 0 {
		o.sync.Timer = o.timers.Add(flat.Timer{Deadline: sync.Deadline, Kind: apply.TimerOutageSync})
	}
}

// sendOutageSync sends a request or its response. Both have the downtime, and the shard's TradingSwitch.
func (l *Listings) sendOutageSync(peer topology.ShardID, direction uint64, requestedAt hlc.Timestamp, downtimes Periods) {
	l.Messages.SendNotice(peer, &message.Notice{
		Kind: message.KindOutageSync, Arguments: message.Arguments{Unsigned: direction, Signed: int64(requestedAt)},
		Payload: downtimes.Append(wire.AppendBytes(nil, l.Switch.EncodeTradingSwitch()), outageTagPeriod),
	})
}

// ListAnswerableDowntimes returns the downtimes for a response to requester. A shard that may have been down together
// with it returns none: it may have only one region's queued changes so far, and those lack the concurrent ones of other regions.
func (l *Listings) ListAnswerableDowntimes(requester topology.ShardID, downtimes Periods) Periods {
	if requester.Region() == l.Shard.Region() && len(l.Layout) > 1 && l.Clock.Now < l.outages.resumedAt.Add(SyncTimeout) {
		return nil
	}
	return downtimes
}

// TakeMissedOutages removes from the downtimes of sync the outages that the deadlines must include now, and returns them in order.
// Those of a pending request wait for its first response, unless isForced. An extension is final, so an outage without
// an end waits for every region's response, of which any may have the end; see GetPendingOutageDuration.
func (l *Listings) TakeMissedOutages(sync *PendingSync, isForced bool) (missed Periods) {
	if sync.Deadline == 0 && len(sync.Answered) == 0 {
		return nil
	}
	outages, unended := l.outages.history.listOutages(l.Clock.Now)
	if isForced || sync.DownSince >= sync.RequestedAt {
		for _, outage := range outages {
			sync.markAnswered(min(outage.End, l.Clock.Now))
		}
		sync.markAnswered(unended.End)
	}
	isComplete := sync.AwaitedRegions == 0 && !sync.IsOutdated()
	if isComplete {
		outages = append(outages, unended)
	}
	for _, outage := range outages {
		if parts := sync.Answered.Clip(outage); len(parts) > 0 {
			missed, sync.Answered = append(missed, parts...), sync.Answered.Subtract(outage)
		}
	}
	if isComplete {
		sync.Answered = nil
	}
	return missed
}

// TakeOutagesAfterSync is TakeMissedOutages after the last response, or the timeout.
func (l *Listings) TakeOutagesAfterSync(sync *PendingSync) Periods {
	sync.markAnswered(sync.RequestedAt)
	return l.TakeMissedOutages(sync, true)
}

// GetPendingOutageDuration returns the time within bounds and outside counted that the current outage will add to
// the deadlines of sync, unless it has already ended elsewhere. Nothing closes that has time left with it.
func (l *Listings) GetPendingOutageDuration(sync *PendingSync, counted Periods, bounds Period) (duration hlc.Timestamp) {
	_, unended := l.outages.history.listOutages(l.Clock.Now)
	for _, part := range sync.Answered.Clip(unended).Clip(bounds) {
		duration += counted.GetUncoveredDuration(part)
	}
	return duration
}

// AddAnsweredOutages extends the auctions of players by the result of TakeMissedOutages.
func (l *Listings) AddAnsweredOutages(isForced bool) {
	l.addMissedOutages(l.TakeMissedOutages(&l.outages.sync, isForced))
}

func (l *Listings) applyOutageSync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	setting, requestedAt := decoder.ReadBytes(), hlc.Timestamp(notice.Arguments.Signed)
	downtimes := ReadPeriods(&decoder, outageTagPeriod)
	if err := cmp.Or(decoder.Err(), l.Switch.MergeTradingSwitch(setting)); err != nil {
		return err
	}
	if l.Version >= format.Version4 {
		if notice.Arguments.Unsigned == SyncRequest { // The response raises the requester's version, which ends its wait.
			l.sendOutageSync(notice.Source, SyncResponse, requestedAt, nil)
		}
		return nil
	}
	if notice.Arguments.Unsigned == SyncRequest {
		l.sendOutageSync(notice.Source, SyncResponse, requestedAt, l.ListAnswerableDowntimes(notice.Source, downtimes))
		return nil
	}
	isFinished := l.outages.sync.RecordResponse(notice.Source, requestedAt, downtimes)
	if l.AddAnsweredOutages(false); isFinished {
		l.finishOutageSync()
	}
	return nil
}

// listCountedPeriods returns the outages that the deadlines of the auctions of players include.
func (l *Listings) listCountedPeriods() Periods {
	return slices.Concat(l.outages.missed, l.ListOutages(0))
}

// addMissedOutages extends the auctions of players by the parts of periods that their deadlines do not include yet.
func (l *Listings) addMissedOutages(periods Periods) {
	for _, period := range periods {
		counted := l.listCountedPeriods().Clip(period)
		if counted.GetUncoveredDuration(period) == 0 {
			continue
		}
		l.outages.missed = l.outages.missed.Add(period)
		for _, id := range l.listIDs((*record).isPlayerAuction) {
			if added := counted.GetUncoveredDuration(Period{max(period.Start, l.rows.Find(id).Value.CreatedAt), period.End}); added > 0 {
				l.ExtendAuction(id, added)
			}
		}
	}
}
