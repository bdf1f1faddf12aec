package main

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// dropModel is a drop as its terms, its controls and the results imply it.
type dropModel struct {
	*sunreachv1.CreateDrop
	created decision
	// final is the last read.
	final *sunreachv1.Drop
	reads []*read
	// announcesAt and opensAt are the original times.
	announcesAt, opensAt int64
	// postponement is the workload's only reschedule, if it has succeeded.
	postponement *control
	controls     controlHistory
	pauses       regionalBlocks
	// requests has the purchases, entries and bids.
	requests []decision
	// revealedAt is when a client first had proof of the announcement, or never.
	revealedAt int64
}

func (c *checker) collectDrops() {
	for _, decided := range c.decisions {
		if terms := decided.request.GetCreateDrop(); terms != nil && decided.result.Id != 0 {
			c.drops[decided.result.Id] = &dropModel{CreateDrop: terms, created: decided, requests: c.byTarget[decided.result.Id], revealedAt: never}
		}
	}
	for _, decided := range c.decisions {
		action := decided.request.GetControlDrop()
		if drop := c.drops[action.GetDropId()]; drop == nil || decided.result.Outcome != outcomeOK {
			continue
		} else if action.Action == actionReschedule {
			drop.postponement = new(newControl(decided))
		} else {
			drop.controls = append(drop.controls, newControl(decided))
		}
	}
	for _, current := range c.reads {
		if shown := current.response.GetDrop(); shown != nil {
			drop := c.drops[shown.DropId]
			if drop.final, drop.reads = shown, append(drop.reads, current); !shown.Unannounced {
				drop.revealedAt = min(drop.revealedAt, current.end)
			}
		}
	}
	for _, drop := range c.drops {
		// The default is the time of the creator's entry. The result's timestamp is later: that of the last confirmation.
		creationTime := max(drop.final.Terms.OpensAt, drop.created.start-c.clockError)
		drop.announcesAt, drop.opensAt = cmp.Or(drop.AnnouncesAt, creationTime), cmp.Or(drop.OpensAt, creationTime)
		drop.pauses = drop.controls.getBlocks()
		for _, id := range drop.final.AuctionListingIds {
			drop.requests = slices.Concat(drop.requests, c.byTarget[id])
			c.auctionDrops[id], c.listingRegions[id] = drop, int(getShard(id).Region())
		}
		drop.revealedAt = min(drop.revealedAt, drop.findFirstSale())
	}
}

// findFirstSale returns when a client first had an ok for a purchase, entry or bid, or never.
func (d *dropModel) findFirstSale() int64 {
	earliest := never
	for _, decided := range d.requests {
		if decided.result.Outcome == outcomeOK {
			earliest = min(earliest, decided.end)
		}
	}
	return earliest
}

// getPostponementDelay returns how far the opening has moved, or zero.
func (d *dropModel) getPostponementDelay() int64 {
	if d.postponement == nil {
		return 0
	}
	return d.postponement.request.GetControlDrop().OpensAt - d.opensAt
}

// getEarliestOpening counts the postponement only if region has confirmed it.
func (d *dropModel) getEarliestOpening(region int) int64 {
	if d.postponement != nil && d.postponement.getConfirmationTime(region) != never {
		return d.opensAt + d.getPostponementDelay()
	}
	return d.opensAt
}

// getOpening bounds when a shard of region has last started the drop's time. accepted has that shard's accepted requests in order.
func (d *dropModel) getOpening(region int, accepted []decision) interval {
	opening := interval{d.getEarliestOpening(region), never}
	if len(accepted) > 0 && (d.postponement == nil || opening.start > d.opensAt) {
		opening.end = max(accepted[0].getShardTime(), opening.start)
	}
	return opening
}

// findPossibleEnd returns when a client first sent a close or cancellation that matches and has succeeded, or never.
func (d *dropModel) findPossibleEnd(matches func(control) bool) int64 {
	return d.controls.findEarliest(matches, func(c control) int64 { return c.start })
}

func (c control) isDropCancellation() bool { return c.rank == never }

// mayBeHidden reports whether a request that began at start may be answered as for an unused ID. A nil drop is never hidden.
func (c *checker) mayBeHidden(drop *dropModel, start int64) bool {
	if drop == nil || start > drop.revealedAt && c.isVersion4(drop.created.start) {
		return false
	}
	isDue := start > drop.announcesAt+drop.getPostponementDelay()+c.clockError
	return !isDue || drop.final.Unannounced || !c.isVersion4(drop.created.start) && drop.findPossibleEnd(control.endsDrop) != never
}

// checkDropRequests checks the purchases, entries and bids against the schedule and the controls.
func (c *checker) checkDropRequests(drop *dropModel) {
	for _, decided := range drop.requests {
		// The auction's shard decides a bid, and the player's own shard admits the others.
		region, during := getRegion(decided.request.Player), decided.getInterval()
		if bid := decided.request.GetBid(); bid != nil {
			region = c.listingRegions[bid.ListingId]
		}
		isAccepted := decided.result.Outcome == outcomeOK
		if drop.pauses.certain[region].contains(during) {
			c.expect("DR a confirmed pause blocks its region", !isAccepted, decided)
		}
		if drop.controls.findEarliest(control.endsDrop, func(c control) int64 { return c.getConfirmationTime(region) }) < decided.start {
			c.expect("DR a confirmed close or cancellation blocks its region", !isAccepted, decided)
		}
		switch code := decided.getCode(); {
		case isAccepted:
			c.expect("DR nothing is accepted before the opening", decided.getShardTime() >= drop.getEarliestOpening(region)-timeTolerance &&
				decided.end >= drop.getEarliestOpening(region)-c.clockError, decided, drop.getEarliestOpening(region))
			c.expect("DR a drop that is never announced accepts nothing", !drop.final.Unannounced, decided)
		case code == "drop_not_open":
			c.expect("DR drop_not_open is true", decided.start < drop.opensAt+drop.getPostponementDelay()+c.clockError, decided, drop.CreateDrop)
		case code == "drop_paused" && c.isVersion4(decided.start):
			c.expect("DR drop_paused is true", drop.pauses.possible[region].overlaps(during), decided)
		case code == "drop_closed" && drop.Mode != sunreachv1.DropMode_DROP_MODE_DRAW && decided.request.GetBid() == nil:
			c.expect("DR drop_closed is true", drop.findPossibleEnd(control.endsDrop) < decided.end, decided)
		case code == "drop_not_found" || code == "listing_not_found":
			c.expect("G1 an announced drop exists", c.mayBeHidden(drop, decided.start), decided, drop.CreateDrop)
		}
		if code := decided.getCode(); slices.Contains([]string{"drop_not_open", "drop_paused", "drop_closed", "sold_out", "bid_too_low"}, code) {
			c.expect("DR no answer reveals a drop before its announcement", decided.end >= drop.announcesAt-c.clockError, decided, drop.CreateDrop)
		}
	}
	if !c.isVersion4(drop.created.start) {
		return
	}
	c.checkSupersession(drop.controls)
	for _, current := range drop.controls {
		if current.result.DropAnnounced {
			c.expect("DR drop_announced is true", current.end >= drop.announcesAt-c.clockError && !drop.final.Unannounced, current)
		} else if current.endsDrop() && current.getConfirmationTime(int(getShard(drop.final.DropId).Region())) != never {
			c.expect("DR a drop that ends unannounced stays hidden", drop.revealedAt == never, current)
		}
	}
}

// checkDropReads checks what get_drop shows of the announcement, the opening and the controls.
func (c *checker) checkDropReads(drop *dropModel) {
	paused, unpaused := drop.controls.listCertain(someShard, true), drop.controls.listCertain(someShard, false)
	getEnd := func(c control) int64 { return c.end }
	endedAt, firstSaleAt := drop.controls.findEarliest(control.endsDrop, getEnd), drop.findFirstSale()
	for _, current := range drop.reads {
		shown, during := current.response.GetDrop(), current.getInterval()
		if getInterface(current.route) == playerInterface {
			c.expect("DR a player token reads only announced drops", !shown.Unannounced, current, shown)
		}
		if !shown.Unannounced {
			c.expect("DR no read reveals a drop before its announcement", current.end >= drop.announcesAt-c.clockError, current, shown)
		}
		if !c.isVersion4(drop.created.start) {
			continue
		}
		if current.start > drop.revealedAt {
			c.expect("DR an announcement is never retracted, and precedes every sale", !shown.Unannounced, current, shown)
		}
		if shown.Stale {
			continue
		}
		c.expect("DR a drop with unconfirmed regions is stale", len(shown.UnconfirmedRegions) == 0, current, shown)
		if current.start > firstSaleAt && drop.getEarliestOpening(someShard) == drop.opensAt {
			c.expect("DR an unmarked read includes the opening", shown.State != "scheduled", current, shown)
		}
		isIncluded, hasControl := true, true
		switch {
		case endedAt < current.start:
			isIncluded = !slices.Contains([]string{"scheduled", "open", "paused"}, shown.State)
		case paused.contains(during):
			isIncluded = shown.State != "open"
		case unpaused.contains(during):
			isIncluded = shown.State != "paused"
		default:
			hasControl = false
		}
		if hasControl {
			c.expect("DR an unmarked read includes completed controls", isIncluded && (drop.findPossibleEnd(control.endsDrop) < current.end ||
				!slices.ContainsFunc(drop.controls, func(c control) bool { return c.end < current.start && c.rank > shown.ControlVersion })), current, shown)
		}
		if shown.State == "paused" || shown.State == "cancelled" {
			isCause := func(c control) bool { return c.isBlocking }
			if shown.State == "cancelled" {
				isCause = control.isDropCancellation
			}
			c.expect("DR a read shows no control that was not sent", drop.findPossibleEnd(isCause) < current.end, current, shown)
		}
	}
}

// checkDropSales checks the fixed-price copies, and adds the auctioned ones to listings.
func (c *checker) checkDropSales(drop *dropModel, listings map[uint64]*listingModel) {
	final := drop.final
	sales, serials, playerCounts := c.listAccepted(final.DropId), map[uint64]bool{}, map[string]uint32{}
	for _, sale := range sales {
		serial, player := sale.result.Serial, sale.request.Player
		c.expect("G2 a drop sells each serial of its stock at most once", !serials[serial] && serial-final.FirstSerial < uint64(drop.StockCount), sale)
		serials[serial] = true
		playerCounts[player]++
		c.expect("G2 a drop's player limit holds", playerCounts[player] <= drop.PlayerLimit, sale)
		c.moveAmounts("", player, &sunreachv1.Amount{Asset: drop.Item, Quantity: 1, Serial: serial})
		c.moveAmounts(player, "", newAmount("gold", drop.Price))
	}
	for _, decided := range c.byTarget[final.DropId] {
		if decided.getCode() != "sold_out" || final.State == "cancelled" {
			continue
		}
		claimCount := 0
		for _, other := range c.byTarget[final.DropId] {
			if other.start < decided.end && other.write != decided.write && (other.result.Outcome == outcomeOK || other.getCode() == "sold_out" && !other.result.RejectedByFact) {
				claimCount++
			}
		}
		c.expect("G2 sold_out follows enough claims, and every copy sells", min(claimCount, len(sales)) >= int(drop.StockCount), decided, claimCount, len(sales), drop.CreateDrop)
	}
	for index, id := range final.AuctionListingIds {
		item := &sunreachv1.Amount{Asset: drop.Item, Quantity: 1, Serial: final.FirstSerial + uint64(drop.StockCount) + uint64(index)}
		listings[id] = &listingModel{CreateListing: &sunreachv1.CreateListing{Item: item, Auction: drop.Auction, DurationMs: drop.AuctionDurationMs}, id: id, drop: drop}
	}
}
