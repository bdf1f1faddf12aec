package drop

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// conversion is what a drop takes from version3Rules to openTimeRules, as of the shard's last entry under the former.
type conversion struct {
	isAnnounced bool
	// addedDuration is the most that a pending request or pause could have added to the drop's deadlines.
	addedDuration hlc.Timestamp
	// entryDuration is the time that the entries of a draw have left, with addedDuration.
	entryDuration hlc.Timestamp
}

// planConversions changes nothing. It precedes the entry, so Clock.Now is the time of the previous one.
func (v *version3Rules) planConversions() map[uint64]conversion {
	conversions := map[uint64]conversion{}
	for id, target := range v.byID {
		planned, start := conversion{isAnnounced: v.isAnnounced(target)}, max(v.Clock.Now, target.Terms.OpensAt)
		if planned.addedDuration = v.getPendingBlockedDuration(target); target.sync.Deadline != 0 {
			unknown := market.Period{Start: max(target.sync.KnownUntil, target.Terms.OpensAt), End: start}
			planned.addedDuration += v.listCountedPeriods(target).GetUncoveredDuration(unknown)
		}
		if state := target.Draw; state != nil && (state.IsOpen() || v.mayReopen(target)) {
			closesAt := state.ClosesAt + state.closedBlockedDuration + v.getUncountedBlockedTime(target) + planned.addedDuration
			planned.entryDuration = max(0, closesAt-start)
		}
		conversions[id] = planned
	}
	return conversions
}

// convertDrops runs in the shard's first entry under these rules.
func (o *openTimeRules) convertDrops(conversions map[uint64]conversion, transition Transition) {
	skipsVersion3 := transition.PreviousVersion < format.Version3
	if skipsVersion3 {
		o.olderAuctions.reportOlderAuctionEnds()
	}
	for _, id := range o.ListIDs() {
		if skipsVersion3 {
			o.olderAuctions.sendUpgradeReport(o.Find(id))
		}
		o.convertDrop(o.Find(id), conversions[id])
	}
	// A shard may have closed its entries too early, or under an earlier round. Only the creator knows that no seed has been sent.
	for _, target := range o.draws.listUndrawn() {
		definition := target.Definition
		if definition.isSealed() {
			definition.round++
		} else {
			o.draws.sealDraw(&definition, definition.seed)
		}
		o.draws.startRound(&definition)
	}
	if skipsVersion3 && !transition.IsRestore {
		o.draws.renewRestoredDrops(transition)
	}
}

// convertDrop keeps the auctions of a hidden drop, whose time is stopped until its announcement.
func (o *openTimeRules) convertDrop(target *Drop, planned conversion) {
	o.Timers.Remove(target.sync.Timer)
	target.supersededState = version3State{}
	o.convertDefinition(&target.Definition, nil)
	if o.IsCreator(target) {
		// A draw of format.Version2 could get winners without its creator's announcement.
		target.isAnnounced = target.isAnnounced || planned.isAnnounced || target.Draw != nil && target.Draw.Tally.WinnerCount > 0
	}
	wasHidden := target.isHidden
	target.isHidden = !planned.isAnnounced && !target.isAnnounced
	target.visitAuctions(o.Shard, o.Layout, func(_ int, id uint64) {
		if o.listings.ExtendDropAuction(id, opentime.Time(planned.addedDuration)); wasHidden && !target.isHidden {
			o.listings.AnnounceDropAuction(id)
		}
	})
	if state := target.Draw; state != nil {
		state.supersededWindow, state.deadline = version3Window{}, opentime.Time(planned.entryDuration)
		if state.IsOpen() {
			o.setDrawTimer(target, 0)
		}
	}
	if target.isHidden && target.Phase < PhaseClosed {
		o.resetDeadlines(target, target.isHidden)
	}
	o.confirmations.publishState(target, settings.Relay)
	o.applyState(target, o.OpenClock.GetTimeAt(target.Terms.OpensAt))
}

// convertDefinition removes the dates of format.Version3 from definition, and keeps what it says of the announcement.
// known is the shard's own copy of the drop, or nil.
func (o *openTimeRules) convertDefinition(definition *Definition, known *Drop) {
	switch {
	case definition.Options.AnnouncesAt == 0, definition.wasAnnounced && definition.announcementVersion > 0:
		definition.isAnnounced = true
	case definition.wasAnnounced && known != nil && o.awaitsAnnouncement(known) && known.Options.AnnouncesAt <= o.Clock.Now:
		definition.isAnnounced = true // Another shard announced and ended the drop while its creator deferred the announcement.
	}
	definition.supersededDefinition = version3Definition{}
}

// applySync merges the definition in a request or response of format.Version3. A response of any kind raises the asker's version.
func (o *openTimeRules) applySync(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	decoder.ReadBytes() // The trading switch has its own relay.
	definition := readDefinition(&decoder, o.Layout)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	if target := o.learnDrop(definition); notice.Arguments.Unsigned == market.SyncRequest {
		o.Messages.SendNotice(notice.Source, &message.Notice{Kind: message.KindSetting, Payload: target.appendSetting(nil)})
	}
	return nil
}
