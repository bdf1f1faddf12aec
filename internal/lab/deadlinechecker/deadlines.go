package deadlinechecker

import (
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// maxTimeLead is how early a date may take effect: the 100 ms of docs/time.md, and the error of a right clock.
const maxTimeLead = 100*time.Millisecond + clockError

// clockError is how far a right clock may be from its region's.
const clockError = 25 * time.Millisecond

// checkEntryTimes requires that neither one wrong clock nor another region's clocks move a shard's time ahead.
func (o *Observer) checkEntryTimes(log *timeline) {
	for index := range log.entries {
		current := &log.entries[index]
		if lead := current.cellTime.Sub(current.appliedAt); lead > o.clockRanges[log.shard.Region()].greatest+maxTimeLead {
			o.addViolation("foreign-clock", log, "%v has a cell time %v ahead of the true time", current, lead)
			return
		}
		if current.isGap {
			o.countCase("gap")
		}
	}
}

// countdown is the time for which a listing or a draw's entries have accepted requests.
type countdown struct {
	// dropID is zero for a player's listing.
	dropID                  uint64
	duration                time.Duration
	accepted, deadline      time.Duration
	deadlineBeforeExtension time.Duration
	// changes are those of a listing, and nil for a draw.
	changes []listingChange
	isDraw  bool
}

func newCountdown(dropID uint64, duration time.Duration) *countdown {
	return &countdown{dropID: dropID, duration: duration, deadline: duration, deadlineBeforeExtension: duration}
}

// advance adds the time from previous to current, and reports whether the deadline is due before current's commands and messages.
func (c *countdown) advance(previous, current *entry) (isDue bool) {
	elapsed := current.elapsed
	if state := previous.drops[c.dropID]; c.dropID != 0 {
		if !state.isRunning() {
			return false
		}
		elapsed = min(elapsed, max(0, current.cellTime.Sub(state.opensAt)))
	}
	c.accepted += elapsed
	isInGracePeriod := current.isInGracePeriod()
	if c.isDraw {
		isInGracePeriod = current.openTime < current.drawGraceEnd
	}
	return elapsed > 0 && c.accepted >= c.deadline && !isInGracePeriod
}

// applyReschedule gives the whole duration again if the entry at index has postponed the opening. No reschedule advances an auction's published close.
func (c *countdown) applyReschedule(log *timeline, index int) {
	previous, current := &log.entries[index-1], &log.entries[index]
	previousOpensAt, opensAt := previous.drops[c.dropID].opensAt, current.drops[c.dropID].opensAt
	startsAt, keepsClose := max(opensAt, current.cellTime), c.changes != nil && current.keepsShownClose
	switch {
	case opensAt > previousOpensAt:
		var shownClose hlc.Timestamp
		for _, change := range c.changes {
			if change.entryIndex < index && keepsClose {
				shownClose = change.ClosesAt
			}
		}
		c.deadline = c.accepted + max(c.duration, max(shownClose, startsAt).Sub(startsAt))
		c.deadlineBeforeExtension = c.deadline
	case startsAt < previousOpensAt && keepsClose:
		c.extend(previousOpensAt.Sub(startsAt))
	}
}

// delayExpiry moves the deadline of a due listing if that has no winner and its drop may have been postponed, and reports whether it has.
func (c *countdown) delayExpiry(state dropState, listing market.Listing) bool {
	if !state.mayBePostponed || state.phase >= drop.PhaseClosed || hasWinner(listing) {
		return false
	}
	c.deadline = c.accepted + min(max(c.duration, time.Second), 10*time.Second)
	c.deadlineBeforeExtension = c.deadline
	return true
}

// prolongAuction keeps an auction open for period, within the bound that refused bids and failovers share.
func (c *countdown) prolongAuction(listing market.Listing, period time.Duration) {
	maxExtension := time.Duration(listing.Auction.MaxExtensionMilliseconds)*time.Millisecond + maxGraceDuration
	c.deadline = max(c.deadline, min(c.accepted+period, c.deadlineBeforeExtension+maxExtension))
}

// delayAfterFailover moves the deadline of a due auction if current is shortly after a failover, and reports whether it stays open.
func (o *Observer) delayAfterFailover(timer *countdown, current *entry, listing market.Listing) bool {
	if !listing.IsAuction() || current.openTime >= current.failoverEnd {
		return false
	}
	o.countCase("close_after_failover")
	timer.prolongAuction(listing, current.failoverEnd-current.openTime)
	return timer.deadline > timer.accepted
}

func hasWinner(listing market.Listing) bool {
	return listing.HighestBid > 0 && listing.HighestBid >= listing.Auction.ReservePrice
}

// extend also raises the cap on the extensions of bids.
func (c *countdown) extend(added time.Duration) {
	c.deadline += added
	c.deadlineBeforeExtension += added
}

// findInitialAdvance returns how far a reschedule has advanced the opening within the entry that created an auction, or zero.
// The log has no state between the two, so the auction's first closes_at must be exactly duration after an opening that the creator had announced by then, and the shard had received.
func (o *Observer) findInitialAdvance(log *timeline, creation listingChange, duration time.Duration) time.Duration {
	previous, created := &log.entries[creation.entryIndex-1], &log.entries[creation.entryIndex]
	opensAt, replacedOpensAt := created.drops[creation.DropID].opensAt, creation.ClosesAt.Add(-duration)
	advance := replacedOpensAt.Sub(max(opensAt, created.cellTime))
	if advance <= 0 || !created.keepsShownClose || opensAt == previous.drops[creation.DropID].opensAt ||
		!slices.Contains(created.replacedOpenings, drop.Opening{DropID: creation.DropID, OpensAt: replacedOpensAt}) {
		return 0
	}
	entries := o.getCreator(creation.DropID).entries
	for index := 1; index < len(entries) && entries[index].appliedAt <= created.appliedAt; index++ {
		// The creator can announce the drop and then replace its opening in one entry.
		state := entries[index-1].drops[creation.DropID]
		if state.opensAt == replacedOpensAt && (state.isAnnounced || state.announcesAt <= entries[index].cellTime) {
			return advance
		}
	}
	return 0
}

// checkListing takes the duration of a player's listing, or zero if no client has learned of its creation.
func (o *Observer) checkListing(log *timeline, id uint64, duration time.Duration) {
	changes := log.listings[id]
	created := &log.entries[changes[0].entryIndex]
	if changes[0].DropID != 0 {
		duration = created.drops[changes[0].DropID].auctionDuration
	}
	o.checkPublishedCloses(log, changes)
	o.checkRepublication(log, changes)
	timer := newCountdown(changes[0].DropID, duration)
	switch timer.changes = changes; {
	case duration == 0:
	case created.hasOpenTime && (timer.dropID == 0 || !log.hasDropBeforeUpgrade(timer.dropID)):
		timer.extend(o.findInitialAdvance(log, changes[0], duration))
		o.checkListingDeadline(log, changes, timer)
	default:
		last := changes[len(changes)-1]
		life := lifetime{fmt.Sprint("listing=", id), changes[0].entryIndex, last.entryIndex, isClosedByTime(last.Listing)}
		if timer.dropID != 0 { // A hidden auction is not published.
			life.firstIndex = log.findFirst(timer.dropID, func(state dropState) bool { return state.isKnown })
		}
		if last.State == market.StateOpen {
			life.lastIndex = len(log.entries) - 1
		}
		o.checkUpgradedDeadline(log, life, timer, time.Duration(last.Auction.MaxExtensionMilliseconds)*time.Millisecond)
	}
}

func (t *timeline) hasDropBeforeUpgrade(dropID uint64) bool {
	return !t.entries[t.findFirst(dropID, func(state dropState) bool { return state.isKnown })].hasOpenTime
}

// isClosedByTime reports whether only its deadline can have given listing its state.
func isClosedByTime(listing market.Listing) bool {
	isBoughtOut := listing.Auction.BuyoutPrice > 0 && listing.HighestBid >= listing.Auction.BuyoutPrice
	return listing.State == market.StateExpired || listing.State == market.StateSold && listing.IsAuction() && !isBoughtOut
}

// checkPublishedCloses requires each closes_at to be a lower bound, also across an upgrade. Before format.Version5, an earlier opening voids one.
func (o *Observer) checkPublishedCloses(log *timeline, changes []listingChange) {
	last := changes[len(changes)-1]
	closing := &log.entries[last.entryIndex]
	if !isClosedByTime(last.Listing) || !closing.hasOpenTime {
		return
	}
	for position, change := range changes[:len(changes)-1] {
		published, isVisible := &log.entries[change.entryIndex], changes[position+1].entryIndex > change.entryIndex
		if isVisible && closing.cellTime < change.ClosesAt && (published.keepsShownClose || published.drops[last.DropID].opensAt <= closing.drops[last.DropID].opensAt) {
			o.addViolation("short-auction", log, "listing=%d closes in %v, %v before the closes_at of %v", last.ID, closing, change.ClosesAt.Sub(closing.cellTime), published)
			return
		}
	}
}

// checkRepublication requires that a listing whose time runs does not keep a closes_at of the past, with which searches omit it.
func (o *Observer) checkRepublication(log *timeline, changes []listingChange) {
	const maxDelay = time.Second
	for position, change := range changes {
		end := len(log.entries)
		if position+1 < len(changes) {
			end = changes[position+1].entryIndex
		}
		timer := newCountdown(change.DropID, 0)
		for index := change.entryIndex + 1; index < end && change.State == market.StateOpen; index++ {
			if log.entries[index-1].cellTime > change.ClosesAt {
				timer.advance(&log.entries[index-1], &log.entries[index])
			}
			if timer.accepted > maxDelay {
				o.addViolation("stale-closes-at", log, "listing=%d still has closes_at=%s after %v", change.ID, formatTime(change.ClosesAt), &log.entries[index])
				return
			}
		}
	}
}

// checkListingDeadline follows a listing through every entry from its creation to its end.
func (o *Observer) checkListingDeadline(log *timeline, changes []listingChange, timer *countdown) {
	listing := changes[0].Listing
	for index := changes[0].entryIndex; index < len(log.entries) && listing.State == market.StateOpen; index++ {
		previous, current, before := &log.entries[index-1], &log.entries[index], listing
		isDue := false
		if len(changes) == 0 || changes[0].Version != log.listings[listing.ID][0].Version {
			isDue = timer.advance(previous, current) && !o.delayAfterFailover(timer, current, before) && !timer.delayExpiry(previous.drops[timer.dropID], before)
			timer.applyReschedule(log, index)
		}
		for ; len(changes) > 0 && changes[0].entryIndex == index; changes = changes[1:] {
			listing = changes[0].Listing
		}
		if slices.Contains(current.refusedBidTargets, listing.ID) {
			timer.prolongAuction(listing, bidRetryPeriod)
		}
		switch {
		case isDue:
			if settled, isFound := o.findSettlement(log, index, listing, changes); isFound {
				o.checkClose(log, index, before, settled)
			}
			return
		case isClosedByTime(listing):
			o.addViolation("short-auction", log, "listing=%d closes in %v with accepted_time=%v, deadline=%v and is_in_grace_period=%t",
				listing.ID, current, timer.accepted, timer.deadline, current.isInGracePeriod())
		case listing.State == market.StateCancelled && current.drops[listing.DropID].phase != drop.PhaseCancelled && !o.hasCancellation(listing.ID):
			o.addViolation("wrong-restriction", log, "listing=%d is cancelled in %v, without a request and before its time has run out", listing.ID, current)
		case listing.HighestBid > before.HighestBid:
			extension, maxExtension := time.Duration(listing.Auction.ExtensionMilliseconds)*time.Millisecond, time.Duration(listing.Auction.MaxExtensionMilliseconds)*time.Millisecond
			timer.deadline = max(timer.deadline, min(timer.accepted+extension, timer.deadlineBeforeExtension+maxExtension))
			o.checkAcceptedBid(log, index, listing)
		}
	}
}

// findSettlement takes listing as of the entry at index, in which it became due, and its later changes.
// It returns the listing as of the last entry in which its shard may settle it, unless the log ends before that.
func (o *Observer) findSettlement(log *timeline, index int, listing market.Listing, changes []listingChange) (settled market.Listing, isFound bool) {
	for ; listing.State == market.StateOpen && log.entries[index].mayDeferSettlement(); index++ {
		if o.countCase("settlement_deferred"); index+1 == len(log.entries) {
			return listing, false
		}
		for ; len(changes) > 0 && changes[0].entryIndex == index+1; changes = changes[1:] {
			listing = changes[0].Listing
		}
	}
	return listing, true
}

func (o *Observer) hasCancellation(listingID uint64) bool {
	return slices.ContainsFunc(o.writes, func(candidate *write) bool {
		return candidate.request.GetCancelListing().GetListingId() == listingID || candidate.request.GetRemoveListing().GetListingId() == listingID
	})
}

// hasRemovalInProgress reports whether a remove_listing that is not rejected may have been deferred by previous, and still be in current.
// Only format.Version5 defers one, and only for an auction that no player can end.
func (o *Observer) hasRemovalInProgress(listing market.Listing, previous, current *entry) bool {
	isDeferrable := previous.keepsShownClose && listing.IsAuction() && listing.Auction.BuyoutPrice == 0 && (listing.HighestBid > 0 || listing.DropID != 0)
	return isDeferrable && slices.ContainsFunc(o.writes, func(candidate *write) bool {
		return candidate.request.GetRemoveListing().GetListingId() == listing.ID && candidate.invokedAt <= previous.appliedAt &&
			(candidate.response == nil || candidate.isOK() && candidate.completedAt >= current.appliedAt)
	})
}

// checkAcceptedBid requires that the auction's time ran before or after the entry at index, unless a control within it may have let it.
func (o *Observer) checkAcceptedBid(log *timeline, index int, listing market.Listing) {
	previous, current := &log.entries[index-1], &log.entries[index]
	if previous.isTradingOff && previous.tradingVersion == current.tradingVersion {
		o.addViolation("long-auction", log, "listing=%d accepts a bid in %v, while trading is off", listing.ID, current)
	}
	before, after := previous.drops[listing.DropID], current.drops[listing.DropID]
	if listing.DropID != 0 && before == after && (!after.isRunning() || current.cellTime < after.opensAt) {
		o.addViolation("early-purchase", log, "listing=%d accepts a bid in %v, with its drop at %+v", listing.ID, current, after)
	}
}

// checkClose requires that a listing that is due in the entry at index ends as its state and the restrictions before that entry decide.
func (o *Observer) checkClose(log *timeline, index int, before, after market.Listing) {
	previous, current := &log.entries[index-1], &log.entries[index]
	isFrozen := func(player topology.PlayerID) bool { return slices.Contains(previous.frozen, player) }
	isRestricted := hasWinner(before) && isFrozen(before.HighestBidder) || before.DropID == 0 &&
		(isFrozen(before.Seller) || slices.Contains(previous.soulbound, before.Asset) || slices.Contains(previous.soulbound, before.Currency))
	expected, name := market.StateExpired, "close_unsold"
	isRemoved := after.State == market.StateCancelled && o.hasRemovalInProgress(before, previous, current)
	if isRemoved {
		expected, name = market.StateCancelled, "close_removed"
	} else if isRestricted {
		expected, name = market.StateCancelled, "close_restricted"
	} else if hasWinner(before) {
		expected, name = market.StateSold, "close_sold"
	}
	if o.countCase(name); before.DropID != 0 {
		o.countCase("close_of_drop_auction")
	}
	if previous.isInGracePeriod() {
		o.countCase("close_after_grace_period")
	}
	if current.cutoff-previous.cutoff >= maxGraceDuration {
		o.countCase("close_after_minute_of_grace")
	}
	switch {
	case after.State == market.StateOpen:
		o.addViolation("long-auction", log, "listing=%d is open after %v, in which its time has run out", before.ID, current)
	case after.HighestBid != before.HighestBid || after.HighestBidder != before.HighestBidder:
		o.addViolation("wrong-winner", log, "listing=%d ends in %v with highest_bid=%d, but had %d when its time ran out", before.ID, current, after.HighestBid, before.HighestBid)
	case after.State == market.StateCancelled && !isRestricted && !isRemoved:
		o.addViolation("wrong-refund", log, "listing=%d is cancelled in %v, in which its time had run out without a restriction", before.ID, current)
	case after.State != expected:
		o.addViolation("wrong-restriction", log, "listing=%d ends in %v with state=%d, expected %d", before.ID, current, after.State, expected)
	}
}

// checkEntryWindow requires that a shard takes a draw's entries for exactly their duration.
func (o *Observer) checkEntryWindow(log *timeline, id uint64) {
	first := log.findFirst(id, func(state dropState) bool { return state.takesEntries })
	if first < 0 {
		return
	}
	timer := newCountdown(id, log.entries[first].drops[id].entryDuration)
	timer.isDraw = true
	if log.hasDropBeforeUpgrade(id) {
		o.checkUpgradedDeadline(log, log.findEntryWindow(id, first), timer, 0)
		return
	}
	isDeferred := false
	for index := first + 1; index < len(log.entries); index++ {
		previous, current := &log.entries[index-1], &log.entries[index]
		state := current.drops[id]
		if state.phase >= drop.PhaseClosed {
			return
		}
		isDue := !previous.drops[id].takesEntries || timer.advance(previous, current) || isDeferred
		timer.applyReschedule(log, index)
		isDeferred = isDue && state.takesEntries && state.opensAt <= previous.drops[id].opensAt
		switch {
		case isDue && state.opensAt <= previous.drops[id].opensAt && state.entryCount > previous.drops[id].entryCount:
			o.addViolation("long-auction", log, "draw=%d accepts an entry in %v, although its entries are due", id, current)
			return
		case isDeferred && !current.mayDeferSettlement():
			o.addViolation("long-auction", log, "draw=%d takes entries after %v, although their time has run out", id, current)
			return
		case !isDue && !state.takesEntries:
			o.addViolation("short-auction", log, "draw=%d closes its entries in %v with accepted_time=%v and deadline=%v", id, current, timer.accepted, timer.deadline)
			return
		case isDue && !isDeferred && previous.drops[id].takesEntries:
			o.countCase("close_of_draw")
		}
	}
}
