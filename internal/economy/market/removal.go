package market

import (
	"bytes"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Other shards answer bid_too_low for as long as an auction has promised to stay open; see getMinOpenDuration. So the removal of such
// an auction is deferred by maxPromisedDuration, in which it promises nothing more. It cannot sell meanwhile: it has no buyout price, and its close completes the removal.

// removalProgressPerGap is the part of a gap that counts towards that delay. A gap may be only a step of the clocks, but repeated ones must not prevent a removal.
const removalProgressPerGap = 50 * time.Millisecond

// removal is the request of a remove_listing.
type removal struct {
	listingID, holdID uint64
	operator          topology.PlayerID
	externalReference []byte
	// dueAt is a cell time, because an operator can remove a listing whose open time is stopped.
	dueAt hlc.Timestamp
}

// deferredRemovals is a records.Set.
type deferredRemovals struct {
	timers *apply.Timers
	timer  apply.SharedTimer
	// queue is ordered by dueAt.
	queue []removal
	// listingIDs has the listings of queue, except some that have ended.
	listingIDs map[uint64]bool
	isDirty    bool
}

func (l *Listings) reserveRemoval(request *command.Command, operator *holdings.Player) command.Result {
	decider, exists := l.Shards.FindObjectShard(request.Target)
	switch {
	case !exists:
		return command.NewResult(command.CodeListingNotFound)
	case objectid.IsDropAuction(request.Target) && !l.Drops.HasAuction(request.Target):
		return l.Drops.RejectUnknown(request.Target, command.CodeListingNotFound)
	}
	return l.Holds.SendOperatorRequest(request, operator, decider, "", message.Arguments{})
}

func (l *Listings) decideRemoval(request *message.Request) command.Result {
	target, result := l.findOpenListing(request.Target, request.Operation)
	if target == nil {
		return result
	}
	decided := removal{request.Target, request.HoldID, request.Player, bytes.Clone(request.ExternalReference), l.Clock.Now.Add(maxPromisedDuration)}
	if l.removals.hasListing(target.Key) || l.getMinOpenDuration(&target.Value) > 0 {
		l.removals.pushRemoval(decided)
	} else {
		l.completeRemoval(decided)
	}
	return command.Passed
}

// completeRemoval ends the listing, unless an earlier removal or its drop has, and answers the operator.
func (l *Listings) completeRemoval(completed removal) {
	result := command.NewResult(command.CodeListingClosed)
	if target := l.rows.Find(completed.listingID); target != nil {
		l.RunWithReference(completed.externalReference, func() { l.endUnsoldListing(target, StateCancelled, true) })
		result = command.Succeeded
	}
	l.Messages.SendDecision(&message.Request{Player: completed.operator, HoldID: completed.holdID}, result)
}

// completeNextRemoval handles apply.TimerListingRemoval.
func (l *Listings) completeNextRemoval(uint64) {
	l.completeRemoval(l.removals.takeRemoval(l.removals.queue[0].listingID))
}

func (l *Listings) settleRemoval(hold *holds.Hold, settlement *message.Settlement) {
	l.facts.learnFromSettlement(hold, settlement)
	l.Holds.Settle(hold, settlement)
}

// hasListing reports whether the open listing with id awaits a removal.
func (d *deferredRemovals) hasListing(id uint64) bool { return d.listingIDs[id] }

func (d *deferredRemovals) pushRemoval(deferred removal) {
	d.queue, d.listingIDs[deferred.listingID], d.isDirty = append(d.queue, deferred), true, true
	d.scheduleTimer()
}

// takeRemoval dequeues the first removal of listingID.
func (d *deferredRemovals) takeRemoval(listingID uint64) removal {
	index := slices.IndexFunc(d.queue, func(deferred removal) bool { return deferred.listingID == listingID })
	taken := d.queue[index]
	copy(d.queue[1:], d.queue[:index])
	d.queue, d.isDirty = d.queue[1:], true
	delete(d.listingIDs, listingID)
	d.scheduleTimer()
	return taken
}

// skipGap takes the cell time that a gap has added, which is negative for a backward step.
func (d *deferredRemovals) skipGap(gap time.Duration) {
	for index := range d.queue {
		d.queue[index].dueAt, d.isDirty = d.queue[index].dueAt.Add(gap-removalProgressPerGap), true
	}
	d.scheduleTimer()
}

func (d *deferredRemovals) scheduleTimer() {
	var firesAt hlc.Timestamp
	if len(d.queue) > 0 {
		firesAt = d.queue[0].dueAt
	}
	d.timer.SetTime(d.timers, apply.TimerListingRemoval, firesAt)
}

var removalsKey = []byte{kv.SpaceState, recordRemovals}

func (d *deferredRemovals) BeginCheckpoint(batch *kv.Batch) {
	if d.isDirty && len(d.queue) == 0 {
		batch.Delete(removalsKey)
	}
	d.isDirty = false
	d.VisitRecords(batch.Set)
}

func (d *deferredRemovals) VisitRecords(visit func(key, value []byte)) {
	var value []byte
	for _, deferred := range d.queue {
		value = records.AppendIntegers(value, deferred.listingID, deferred.holdID)
		value = records.AppendIntegers(wire.AppendBytes(command.AppendPlayer(value, deferred.operator), deferred.externalReference), uint64(deferred.dueAt))
	}
	if value != nil {
		visit(removalsKey, value)
	}
}

func (d *deferredRemovals) LoadRecord(_ []byte, decoder *wire.Decoder) {
	for decoder.Len() > 0 && decoder.Err() == nil {
		d.pushRemoval(removal{decoder.ReadUvarint(), decoder.ReadUvarint(), command.ReadPlayer(decoder), bytes.Clone(decoder.ReadBytes()), hlc.Timestamp(decoder.ReadUvarint())})
	}
}
