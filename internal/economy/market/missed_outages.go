package market

import (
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

// BeginEntry runs before the timers of the entry that follows the one of previousTime.
func (l *Listings) BeginEntry(previousTime hlc.Timestamp) {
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

func (l *Listings) startOutageSync(knownUntil hlc.Timestamp) {
	if !l.hasPlayerAuction() {
		return
	}
	sync := StartSync(l.Context, knownUntil, func(peer topology.ShardID) {
		l.sendOutageSync(peer, SyncRequest, l.Clock.Now, Periods{{knownUntil, l.Clock.Now}})
	})
	if sync.Answered = l.outages.sync.Answered; sync.Deadline != 0 {
		l.outages.setSync(sync)
	}
}

// finishOutageSync follows the last response, or the timeout.
func (l *Listings) finishOutageSync() {
	finished := l.outages.sync
	l.addMissedOutages(l.ListOutagesAfterSync(&finished, finished.IsOutdated()))
	if l.outages.setSync(finished.GetFinished()); finished.IsOutdated() {
		l.startOutageSync(finished.RequestedAt)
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

// sendOutageSync sends a request or its response. Both have the downtime, and the shard's switchHistory.
func (l *Listings) sendOutageSync(peer topology.ShardID, direction uint64, requestedAt hlc.Timestamp, downtimes Periods) {
	l.Messages.SendNotice(peer, &message.Notice{
		Kind: message.KindOutageSync, Arguments: message.Arguments{Unsigned: direction, Signed: int64(requestedAt)},
		Payload: l.AppendSwitchHistory(downtimes.Append(nil, outageTagPeriod)),
	})
}

// ListAnswerableDowntimes returns the downtimes for a response to requester. A shard that may have been down together
// with it returns none: it may have only one region's queued changes so far, and those can merge separate outages.
func (l *Listings) ListAnswerableDowntimes(requester topology.ShardID, downtimes Periods) Periods {
	if requester.Region() == l.Shard.Region() && len(l.Layout) > 1 && l.Clock.Now < l.outages.resumedAt.Add(SyncTimeout) {
		return nil
	}
	return downtimes
}

// ListOutagesAfterResponse adds downtimes to sync.Answered after RecordResponse, and returns the outages that the deadlines must include.
func (l *Listings) ListOutagesAfterResponse(sync *PendingSync, downtimes Periods) Periods {
	answered := sync.Answered.Merge(downtimes)
	if sync.Answered = nil; sync.AwaitedRegions != 0 {
		sync.Answered = answered[max(0, len(answered)-maxAnsweredCount):]
	}
	return l.listMissedOutages(sync, answered)
}

// ListAnsweredOutages returns the outages that the deadlines must include after a change of the switch.
func (l *Listings) ListAnsweredOutages(sync *PendingSync) Periods {
	return l.listMissedOutages(sync, sync.Answered)
}

// listMissedOutages returns the parts of downtimes for which trading was off. The switch reaches
// a shard only once it has reconnected, so the time for which sync is pending counts as downtime too.
func (l *Listings) listMissedOutages(sync *PendingSync, downtimes Periods) (outages Periods) {
	for _, downtime := range downtimes {
		isPending := sync.isAwaiting(downtime.End)
		if isPending {
			downtime.End = l.Clock.Now
		}
		outages = append(outages, l.ListDecidedOutages(downtime, sync.AwaitedRegions == 0 && !isPending)...)
	}
	return outages
}

// ListOutagesAfterSync returns the outages that the deadlines must include when sync ends. If isRepeated,
// an outage without an end counts only until the time from which the next request asks.
func (l *Listings) ListOutagesAfterSync(sync *PendingSync, isRepeated bool) Periods {
	end := l.Clock.Now
	if isRepeated {
		end = min(end, max(sync.KnownUntil, sync.RequestedAt))
	}
	return append(l.ListDecidedOutages(Period{sync.DownSince, end}, true), l.ListDecidedOutages(Period{end, l.Clock.Now}, false)...)
}

// AddAnsweredOutages follows RecordSwitchChange, which may have ended an outage that a response reported.
func (l *Listings) AddAnsweredOutages() { l.addMissedOutages(l.ListAnsweredOutages(&l.outages.sync)) }

func (l *Listings) applyOutageSync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	downtimes, requestedAt := ReadPeriods(&decoder, outageTagPeriod), hlc.Timestamp(notice.Arguments.Signed)
	if l.MergeSwitchHistory(&decoder); decoder.Err() != nil {
		return decoder.Err()
	}
	if notice.Arguments.Unsigned == SyncRequest {
		l.sendOutageSync(notice.Source, SyncResponse, requestedAt, l.ListAnswerableDowntimes(notice.Source, downtimes))
		return nil
	}
	sync := &l.outages.sync
	isFinished := sync.RecordResponse(notice.Source, requestedAt)
	if l.addMissedOutages(l.ListOutagesAfterResponse(sync, downtimes)); isFinished {
		l.finishOutageSync()
	}
	return nil
}

// addMissedOutages extends the auctions of players by the parts of periods that their deadlines do not include yet.
func (l *Listings) addMissedOutages(periods Periods) {
	for _, period := range periods {
		counted := slices.Concat(l.outages.missed, l.ListOutages(0)).Clip(period)
		if counted.GetUncoveredDuration(period) == 0 {
			continue
		}
		l.outages.missed = l.outages.missed.Add(period)
		for _, id := range l.listIDs((*record).isPlayerAuction) {
			if added := counted.GetUncoveredDuration(Period{max(period.Start, l.rows.Find(id).Value.CreatedAt), period.End}); added > 0 {
				l.ExtendAuction(id, period.Start, added)
			}
		}
	}
}
