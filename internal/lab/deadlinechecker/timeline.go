package deadlinechecker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// These are the documented values.
const (
	maxEntryInterval = time.Second
	gracePeriod      = 10 * time.Second
	maxGraceDuration = time.Minute
	// bidRetryPeriod follows a refused bid or a failover, for at most maxGraceDuration.
	bidRetryPeriod = 2 * time.Second
	// timerInterval is the cell time in which a shard settles at least one due object.
	timerInterval = time.Second / 4000
)

// maxBacklogDuration is the time to settle 256 objects, which is more than a simulated shard has due at once.
const maxBacklogDuration = 256 * timerInterval

// dropState is a shard's copy of a drop. The zero value is that of an unknown one.
type dropState struct {
	isKnown, isAnnounced bool
	phase                drop.Phase
	phaseVersion         hlc.Timestamp
	opensAt, announcesAt hlc.Timestamp
	// entryDuration is zero unless the drop is a draw in which the shard's region takes part.
	auctionDuration, entryDuration time.Duration
	takesEntries                   bool
	entryCount                     uint32
	// isConfirmed says that the shard is the creator, and takes every other shard to have this state.
	isConfirmed bool
	// mayBePostponed says that the shard has yet to hear that the creator has opened the drop.
	mayBePostponed bool
}

// isRunning reports whether the drop's time runs once it has opened. That of a closed drop does, so that its auctions end.
func (d dropState) isRunning() bool {
	return d.isKnown && (d.isAnnounced && d.phase == drop.PhaseActive || d.phase == drop.PhaseClosed)
}

// entry is a shard's state after one entry of its log.
type entry struct {
	// keepsShownClose is set from format.Version5.
	keepsShownClose bool
	// refusedBidTargets has the auctions that have heard of a refused bid in the entry.
	refusedBidTargets []uint64
	// replacedOpenings has the openings that the shard had received, and has replaced in the entry.
	replacedOpenings []drop.Opening
	// appliedAt is a true time, and cellTime the shard's.
	appliedAt, cellTime               hlc.Timestamp
	hasOpenTime, isGap, refusesWrites bool
	// limitsGracePeriods is the rule before format.Version5.
	limitsGracePeriods bool
	// drawCutoff and drawGraceEnd are cutoff and graceEnd for a draw, whose grace periods are always limited.
	drawCutoff, drawGraceEnd time.Duration
	// elapsed is the open time since the previous entry, and openTime the sum of that. No deadline is due before graceEnd.
	elapsed, openTime, cutoff, graceEnd time.Duration
	// term is the Raft term. A change of it is a failover.
	term uint64
	// failoverEnd is the open time until which the last failover prolongs auctions.
	failoverEnd time.Duration
	// backlogStart is the cell time of the last entry that left no due timer, or zero if this entry left none.
	backlogStart hlc.Timestamp

	isTradingOff   bool
	tradingVersion hlc.Timestamp
	// drops is shared with the previous entry if it is equal.
	drops     map[uint64]dropState
	frozen    []topology.PlayerID
	soulbound []catalog.AssetID
}

func (e *entry) isInGracePeriod() bool { return e.openTime < e.graceEnd }

// mayDeferSettlement reports whether the documented rate of settlements lets a due object stay open after the entry.
func (e *entry) mayDeferSettlement() bool {
	return e.backlogStart != 0 && e.cellTime.Sub(e.backlogStart) < maxBacklogDuration
}

// String returns the entry's true time, as the simulator's log has it.
func (e *entry) String() string { return fmt.Sprintf("the entry at %s", formatTime(e.appliedAt)) }

func formatTime(timestamp hlc.Timestamp) string { return timestamp.Time().UTC().Format("04:05.000000") }

// listingChange is a listing as an entry has published it.
type listingChange struct {
	market.Listing
	entryIndex int
}

// timeline is one shard's log. Its first entry is the state before any.
type timeline struct {
	// joinedAt is zero, or the true time from which a shard of an added region has served.
	joinedAt hlc.Timestamp
	shard    topology.ShardID
	entries  []entry
	listings map[uint64][]listingChange
}

func (t *timeline) getLast() *entry { return &t.entries[len(t.entries)-1] }

func (t *timeline) appendEntry(view economy.View, output *economy.Output, term uint64, trueTime hlc.Timestamp, frozenCandidates []topology.PlayerID) {
	previous := t.getLast()
	next := entry{term: term, appliedAt: trueTime, cellTime: view.Clock.Now, hasOpenTime: view.Version >= format.Version4, isGap: view.FollowsGap, refusesWrites: view.RefusesWrites, drops: readDrops(view)}
	next.keepsShownClose, next.refusedBidTargets = view.Version >= format.Version5, slices.Clone(view.Listings.RefusedBidTargets)
	next.replacedOpenings = slices.Clone(view.Drops.ListReplacedOpenings())
	next.limitsGracePeriods = view.Version < format.Version5
	if next.advanceOpenTime(previous); maps.Equal(next.drops, previous.drops) {
		next.drops = previous.drops
	}
	if next.failoverEnd = previous.failoverEnd; term != previous.term && previous.term != 0 && view.Version >= format.Version5 {
		next.failoverEnd = next.openTime + bidRetryPeriod
	}
	if timer, exists := view.Timers.FindEarliest(0); exists && timer.Deadline <= next.cellTime {
		next.backlogStart = cmp.Or(previous.backlogStart, previous.cellTime)
	}
	for _, value := range view.Settings.ListSwitches() {
		if value.Feature == command.FeatureTrading {
			next.isTradingOff, next.tradingVersion = !value.IsEnabled, value.ChangedAt
		}
	}
	for _, player := range frozenCandidates {
		if view.Holdings.CheckRelease(player).Code != 0 {
			next.frozen = append(next.frozen, player)
		}
	}
	for _, asset := range view.Catalog.ListAssets() {
		if asset.IsSoulbound {
			next.soulbound = append(next.soulbound, asset.ID)
		}
	}
	for _, change := range output.ListingChanges {
		t.listings[change.ID] = append(t.listings[change.ID], listingChange{change.Listing, len(t.entries)})
	}
	t.entries = append(t.entries, next)
}

// advanceOpenTime is the rule of docs/listings.md. An upgrade starts a grace period too.
func (e *entry) advanceOpenTime(previous *entry) {
	if !e.hasOpenTime || previous.cellTime == 0 {
		e.isGap = false
		return
	}
	e.openTime, e.cutoff, e.graceEnd = previous.openTime, previous.cutoff, previous.graceEnd
	e.drawCutoff, e.drawGraceEnd = previous.drawCutoff, previous.drawGraceEnd
	interval := e.cellTime.Sub(previous.cellTime)
	if e.isGap = e.isGap || interval > maxEntryInterval || interval < 0 || previous.refusesWrites && !e.refusesWrites; e.isGap || !previous.hasOpenTime {
		e.drawGraceEnd = min(e.openTime+gracePeriod, e.drawCutoff+maxGraceDuration)
		if e.graceEnd = e.openTime + gracePeriod; e.limitsGracePeriods {
			e.graceEnd = e.drawGraceEnd
		}
	}
	if !e.isGap && !previous.isTradingOff && !previous.refusesWrites {
		e.elapsed = interval
	}
	if e.openTime += e.elapsed; !e.isInGracePeriod() {
		e.cutoff = e.openTime
	}
	if e.openTime >= e.drawGraceEnd {
		e.drawCutoff = e.openTime
	}
}

func readDrops(view economy.View) map[uint64]dropState {
	drops := map[uint64]dropState{}
	for _, id := range view.Drops.ListIDs() {
		source := view.Drops.Find(id)
		unconfirmedRegions, isTracked := view.Drops.ListUnconfirmedRegions(source)
		state := dropState{
			isKnown: true, isAnnounced: view.Drops.IsAnnounced(source), phase: source.Phase, phaseVersion: source.GetPhaseTimestamp(),
			opensAt: source.Terms.OpensAt, announcesAt: source.Options.AnnouncesAt, mayBePostponed: source.MayBePostponed,
			auctionDuration: time.Duration(source.AuctionDurationMilliseconds) * time.Millisecond,
			isConfirmed:     isTracked && view.Drops.IsCreator(source) && len(unconfirmedRegions) == 0,
		}
		if source.Draw != nil && source.IncludesRegion(view.Layout, view.Shard.Region()) {
			state.entryDuration, state.takesEntries = time.Duration(source.Options.EntryDurationMilliseconds)*time.Millisecond, source.Draw.IsOpen()
			state.entryCount = source.Draw.EntryCount
		}
		drops[id] = state
	}
	return drops
}

// findIndex returns the last entry that was applied by trueTime.
func (t *timeline) findIndex(trueTime hlc.Timestamp) int {
	return sort.Search(len(t.entries), func(index int) bool { return t.entries[index].appliedAt > trueTime }) - 1
}

// listEntriesDuring returns the state just before the invocation of source, and the entries until its completion.
func (t *timeline) listEntriesDuring(source *write) []entry {
	return t.entries[t.findIndex(source.invokedAt-1) : t.findIndex(source.completedAt)+1]
}

// findFirst returns the index of the first entry whose copy of a drop matches, or -1.
func (t *timeline) findFirst(dropID uint64, matches func(dropState) bool) int {
	return slices.IndexFunc(t.entries, func(candidate entry) bool { return matches(candidate.drops[dropID]) })
}
