package drop_test

import (
	"fmt"
	"maps"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// dropObserver checks one drop in true time, from what the shards' reads and the writes' results show.
// Each violation's message starts with the name of its invariant.
type dropObserver struct {
	*economytest.FaultyWorld
	dropID   uint64
	auctions []uint64
	// isUpgraded says that the drop is from format.Version3, whose promises about announcements are weaker.
	isUpgraded bool
	// views has the last state of each shard, and deadlines the auctions and the shards' entry windows.
	views     map[topology.ShardID]shardView
	deadlines []*observedDeadline
	controls  []*observedControl
	requests  []*observedRequest
	// lateShards has, by version of the definition, the shards that had opened the drop when they learned of that postponement.
	lateShards map[uint64][]topology.ShardID
	// isFinallyHidden is set once a result has promised that the drop is never announced, and
	// isFinallyClosed once a read without the mark stale has shown a draw's entries as closed.
	isFinallyHidden, isFinallyClosed bool
	highestBids                      map[uint64]int64
	entrants                         []string
}

// shardView is zero if the shard lacks the drop.
type shardView struct {
	isKnown, isAnnounced, hasOpened, isTradingOn, isCurrent bool
	phase                                                   drop.Phase
	phaseVersion, opensAt                                   hlc.Timestamp
	definitionVersion                                       uint64
	phaseChangeCount                                        uint32
}

// observedDeadline is an auction, or the entry window of a shard if auction is zero.
type observedDeadline struct {
	owner   topology.ShardID
	auction uint64
	// The owner must accept requests for at least minDuration, and for at most maxDuration. It has done so for openDuration.
	minDuration, maxDuration, openDuration time.Duration
	hasEnded                               bool
	// opensAt is the opening for which the durations count, or zero before the owner has the drop under the current rules.
	opensAt hlc.Timestamp
	// wasOpen says that the owner accepted requests at the start of the current tick, and WasDown that it was stopped in the last.
	wasOpen, wasDown bool
	// closesAt is what the owner showed under format.Version3.
	closesAt hlc.Timestamp
	// shownClosesAt is the latest closes_at that an auction has shown under the current rules.
	shownClosesAt hlc.Timestamp
}

type observedControl struct {
	key    command.KeyID
	action string
	// isCurrent says that the operator's shard had the current rules.
	isCurrent bool
	// inForceShards has the shards that may have had the control's phase since its request.
	inForceShards map[topology.ShardID]bool
	// isSole says that no other reschedule has been in progress since the request.
	isSole bool
}

type observedRequest struct {
	key     command.KeyID
	player  string
	auction uint64
	amount  int64
	// mayBePaused says that the auction's owner may have had a pause since the request.
	mayBePaused bool
}

func newDropObserver(w *economytest.FaultyWorld, id uint64, isUpgraded bool) *dropObserver {
	o := &dropObserver{
		FaultyWorld: w, dropID: id, auctions: w.GetDrop(id).GetAuctionListingIds(), isUpgraded: isUpgraded,
		views: map[topology.ShardID]shardView{}, lateShards: map[uint64][]topology.ShardID{}, highestBids: map[uint64]int64{},
	}
	for _, auction := range o.auctions {
		o.deadlines = append(o.deadlines, &observedDeadline{owner: w.Layout.GetShardMap().GetObjectShard(auction), auction: auction})
	}
	for _, shard := range w.AllShards {
		if len(o.auctions) == 0 {
			o.deadlines = append(o.deadlines, &observedDeadline{owner: shard.ID})
		}
	}
	o.observeShards()
	return o
}

func (o *dropObserver) reportViolation(format string, arguments ...any) {
	o.T.Helper()
	o.T.Fatalf("at %s: %s", economytest.FormatScriptTime(int64(o.Now)), fmt.Sprintf(format, arguments...))
}

func (o *dropObserver) getCreatorView() shardView {
	return o.views[topology.GetObjectCreator(o.dropID)]
}

func (o *dropObserver) readShardView(id topology.ShardID) shardView {
	state := o.ByID[id].Leader.State.GetView()
	known := state.Drops.Find(o.dropID)
	if known == nil {
		return shardView{}
	}
	isAnnounced := state.Drops.IsAnnounced(known)
	return shardView{
		isKnown: true, isAnnounced: isAnnounced, hasOpened: isAnnounced && known.Terms.OpensAt <= state.Clock.Now,
		isTradingOn: !state.Settings.IsRequestBlocked(command.OperationBid), isCurrent: state.Version == format.Latest,
		phase: known.Phase, phaseVersion: known.GetPhaseTimestamp(), opensAt: known.Terms.OpensAt, phaseChangeCount: known.PhaseChangeCount, definitionVersion: known.Version,
	}
}

func (o *dropObserver) addControl(key command.KeyID, action string, shard topology.ShardID) {
	added := &observedControl{key, action, o.ByID[shard].Leader.State.GetVersion() == format.Latest, map[topology.ShardID]bool{}, true}
	for _, other := range o.controls {
		if other.action == action {
			other.isSole, added.isSole = false, false
		}
	}
	o.controls = append(o.controls, added)
}

func (o *dropObserver) addRequest(request observedRequest) {
	o.requests = append(o.requests, &request)
	o.observePauses()
}

// observeShards follows every step that can change a shard.
func (o *dropObserver) observeShards() {
	o.observePauses()
	for _, shard := range o.AllShards {
		previous, view := o.views[shard.ID], o.readShardView(shard.ID)
		// Of two postponements within the step, the second may have found the drop closed again.
		isNextVersion := view.definitionVersion == previous.definitionVersion+1
		if o.views[shard.ID] = view; previous.isCurrent && previous.hasOpened && view.opensAt > previous.opensAt && isNextVersion {
			o.lateShards[view.definitionVersion] = append(o.lateShards[view.definitionVersion], shard.ID)
		}
		for _, deadline := range o.deadlines {
			// Of two reschedules within the step, the first may have been a postponement.
			if deadline.owner == shard.ID && view.definitionVersion > previous.definitionVersion+1 && view.opensAt < previous.opensAt {
				deadline.maxDuration += deadline.openDuration
			}
		}
		for _, control := range o.controls {
			// A shard that has changed its phase twice within the step may have had any.
			isInForce := view.isKnown && view.phase == phasesByActionName[control.action] || view.phaseChangeCount > previous.phaseChangeCount+1
			control.inForceShards[shard.ID] = control.inForceShards[shard.ID] || isInForce
		}
		if previous.isCurrent && previous.isAnnounced && !view.isAnnounced {
			o.reportViolation("retracted-announcement: shard %s has hidden the drop again", shard.ID)
		}
	}
	for id, view := range o.views {
		if !o.isUpgraded && view.isAnnounced && (o.isFinallyHidden || !o.getCreatorView().isAnnounced) {
			o.reportViolation("hidden-purchase: shard %s has announced the drop, with is_finally_hidden=%t", id, o.isFinallyHidden)
		}
	}
	o.observePauses()
	o.controls = slices.DeleteFunc(o.controls, o.checkControlResult)
	o.requests = slices.DeleteFunc(o.requests, o.checkRequestResult)
	for _, deadline := range o.deadlines {
		o.observeDeadline(deadline)
	}
}

// observePauses also counts a change of the version, because a pause can begin and end within one step.
func (o *dropObserver) observePauses() {
	for _, request := range o.requests {
		if request.auction != 0 {
			owner := o.Layout.GetShardMap().GetObjectShard(request.auction)
			view := o.readShardView(owner)
			request.mayBePaused = request.mayBePaused || view.phase == drop.PhasePaused || view.phaseVersion != o.views[owner].phaseVersion
		}
	}
}

func (o *dropObserver) findFinalResult(key command.KeyID) (result command.Result, isFinal bool) {
	result, isFinal = o.Results[key]
	return result, isFinal && result.Code != command.CodePending
}

func (o *dropObserver) checkControlResult(control *observedControl) (isFinal bool) {
	result, isFinal := o.findFinalResult(control.key)
	if !isFinal || result.Code != command.CodeOK || !control.isCurrent {
		return isFinal
	}
	creator := topology.GetObjectCreator(o.dropID)
	if (control.action == "CLOSE" || control.action == "CANCEL") && !result.IsDropAnnounced() && !result.GetUnconfirmedRegions().Contains(creator.Region()) {
		o.isFinallyHidden = true
	}
	for id, view := range o.views {
		if result.GetUnconfirmedRegions().Contains(id.Region()) {
			continue
		}
		switch isReschedule := control.action == "RESCHEDULE"; {
		case !isReschedule && !control.inForceShards[id], isReschedule && control.isSole && view.opensAt != o.getCreatorView().opensAt:
			o.reportViolation("false-confirmation: shard %s has %+v after action=%s", id, view, control.action)
		case isReschedule && control.isSole && slices.Contains(o.lateShards[o.getCreatorView().definitionVersion], id):
			o.reportViolation("false-confirmation: shard %s had opened the drop before the postponement", id)
		}
	}
	return true
}

var phasesByActionName = map[string]drop.Phase{"PAUSE": drop.PhasePaused, "RESUME": drop.PhaseActive, "CLOSE": drop.PhaseClosed, "CANCEL": drop.PhaseCancelled}

func (o *dropObserver) checkRequestResult(request *observedRequest) (isFinal bool) {
	result, isFinal := o.findFinalResult(request.key)
	switch {
	case !isFinal:
	case result.Code == command.CodeDropPaused && request.auction != 0 && !request.mayBePaused && !o.isUpgraded:
		o.reportViolation("refused-while-running: a bid on auction=%d got drop_paused", request.auction)
	case result.Code != command.CodeOK:
	case request.auction != 0:
		o.highestBids[request.auction] = max(o.highestBids[request.auction], request.amount)
	case o.isFinallyClosed:
		o.reportViolation("stale-read: player=%s has entered after an unmarked read had shown the close", request.player)
	default:
		o.entrants = append(o.entrants, request.player)
	}
	return isFinal
}

// readDeadline returns whether the owner has yet to close deadline, and when it can at the earliest.
func (o *dropObserver) readDeadline(deadline *observedDeadline) (isPending bool, closesAt hlc.Timestamp) {
	state := o.ByID[deadline.owner].Leader.State.GetView()
	known := state.Drops.Find(o.dropID)
	switch {
	case deadline.auction == 0:
		return known.Draw.IsOpen(), state.Drops.Draws.GetClosingTime(known)
	case state.Listings.EncodeReport(deadline.auction) != nil:
		return true, state.Listings.ReadListing(deadline.auction).ClosesAt
	}
	return !state.Drops.Auctions.HasAuction(deadline.auction) && known.Phase < drop.PhaseClosed, 0
}

func (o *dropObserver) observeDeadline(deadline *observedDeadline) {
	view := o.views[deadline.owner]
	if !view.isKnown {
		return
	}
	isPending, closesAt := o.readDeadline(deadline)
	now := o.ByID[deadline.owner].Leader.State.GetClock().Now
	switch {
	case !view.isCurrent:
		// The upgrade must leave at least the time that the earlier rules show.
		deadline.closesAt, deadline.hasEnded = closesAt, !isPending
		deadline.minDuration = closesAt.Sub(max(now, view.opensAt))
		return
	case deadline.opensAt == 0 && deadline.closesAt != 0:
		deadline.minDuration, deadline.maxDuration = min(deadline.minDuration-dropTick, randomDropDuration), time.Hour
	case deadline.opensAt == 0, view.opensAt > deadline.opensAt && isPending: // A close may have preceded the postponement.
		deadline.minDuration, deadline.openDuration = randomDropDuration, 0
		if deadline.opensAt == 0 {
			deadline.maxDuration += randomDropDuration
		}
		if o.isUpgraded {
			deadline.maxDuration += gracePeriod
		}
	}
	if view.opensAt != deadline.opensAt && deadline.shownClosesAt != 0 { // A reschedule does not advance the close that an auction has shown.
		deadline.maxDuration = max(deadline.maxDuration, deadline.openDuration+deadline.shownClosesAt.Sub(max(now, view.opensAt))+dropTick)
	}
	deadline.opensAt = view.opensAt
	if deadline.auction != 0 && isPending {
		deadline.shownClosesAt = max(deadline.shownClosesAt, closesAt)
	}
	wasEndedByOperator := view.phase == drop.PhaseCancelled || view.phase == drop.PhaseClosed && (deadline.auction == 0 || !view.isAnnounced || o.isUpgraded)
	if !isPending && !deadline.hasEnded && !wasEndedByOperator && deadline.openDuration < deadline.minDuration-dropTick {
		o.reportViolation("short-deadline: %+v", *deadline)
	}
	deadline.hasEnded = !isPending
	isRunning := view.hasOpened && view.isTradingOn && (view.phase == drop.PhaseActive || view.phase == drop.PhaseClosed)
	deadline.wasOpen = isPending && isRunning && !o.StoppedRegions.Contains(deadline.owner.Region())
}

// observeTick follows the passage of one dropTick.
func (o *dropObserver) observeTick() {
	for _, deadline := range o.deadlines {
		shard := o.ByID[deadline.owner]
		if deadline.wasOpen {
			deadline.openDuration += dropTick
		}
		if shard.WasDown && !deadline.wasDown {
			deadline.maxDuration += gracePeriod
			deadline.minDuration -= 2 * dropTick // An interruption of up to a second counts as open time.
		}
		if deadline.wasDown = shard.WasDown; deadline.opensAt != 0 && deadline.openDuration > deadline.maxDuration+dropTick {
			o.reportViolation("long-deadline: %+v", *deadline)
		}
	}
	o.observeShards()
}

// observeClockStep allows for the gap of a forward step, and for the time for which the clock stands still after a backward one.
func (o *dropObserver) observeClockStep(region topology.RegionID, step time.Duration) {
	for _, deadline := range o.deadlines {
		if deadline.owner.Region() == region {
			deadline.maxDuration += gracePeriod + step.Abs()
			deadline.minDuration -= dropTick // A step and an interruption can add up to less than a gap.
		}
	}
}

// checkRead reads the drop through region, and calls runTick after the creator has answered. If the result is
// not stale, no shard had a later phase or schedule at the read's start, and none has an earlier one at its end.
func (o *dropObserver) checkRead(region topology.RegionID, runTick func()) {
	o.RunUntilIdle()
	o.observeShards()
	before, hasTicked := maps.Clone(o.views), false
	shown := o.ReadDrop(o.dropID, region, func() { runTick(); hasTicked = true }).GetDrop()
	if !hasTicked {
		runTick()
	}
	creator := before[topology.GetObjectCreator(o.dropID)]
	if shown == nil || shown.GetStale() || !creator.isCurrent {
		return
	}
	for id, view := range before {
		if view.phase != creator.phase || view.phaseVersion != creator.phaseVersion || view.opensAt != creator.opensAt || creator.isAnnounced && !view.isAnnounced {
			o.reportViolation("stale-read: shard %s has %+v, and the read shows %+v", id, view, creator)
		}
	}
	o.isFinallyClosed = o.isFinallyClosed || shown.GetDraw() != nil && slices.Contains([]string{"drawing", "closed", "sold_out"}, shown.GetState())
}

func (o *dropObserver) hasEnded() bool {
	return !slices.ContainsFunc(o.deadlines, func(deadline *observedDeadline) bool { return !deadline.hasEnded })
}

// checkEnd follows the end of all faults and deadlines.
func (o *dropObserver) checkEnd() {
	final := o.ReadDrop(o.dropID, 0, nil).GetDrop()
	if final == nil || final.GetStale() || !slices.Contains([]string{"closed", "sold_out", "cancelled"}, final.GetState()) || final.GetOpenAuctionCount() > 0 {
		o.reportViolation("no-convergence: the drop is {%v}", final)
	}
	if len(o.controls)+len(o.requests) > 0 {
		o.reportViolation("no-convergence: %d controls and %d requests have no result", len(o.controls), len(o.requests))
	}
	for _, auction := range o.auctions {
		listing := o.GetListing(auction)
		isSold := listing.GetState() == sunreachv1.ListingState_LISTING_STATE_SOLD
		if listing.GetHighestBid() != o.highestBids[auction] || final.GetState() != "cancelled" && isSold != (o.highestBids[auction] > 0) {
			o.reportViolation("wrong-winner: the highest accepted bid is %d, and the auction is {%v}", o.highestBids[auction], listing)
		}
	}
	switch {
	case len(final.GetDraw().GetSeed()) > 0 && len(o.entrants) > 0:
		o.CheckDraw(o.dropID, o.entrants)
	case len(o.entrants) > 0 && final.GetState() != "cancelled":
		o.reportViolation("wrong-winner: the draw has %d entries and no seed", len(o.entrants))
	default:
		for _, entrant := range o.entrants {
			o.RequireAssets(entrant, "gold=100")
		}
	}
}
