// Package deadlinechecker checks a simulated run against the promises about deadlines and controls.
//
// An Observer records what each shard shows after each entry, and the clients' writes in true time. From the
// entries' times and the controls in force, it works out by itself when each listing and draw must close.
// It shares no code with package opentime, and reads none of its state. Each violation starts with the name of its invariant.
package deadlinechecker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
)

// Observer is not safe for concurrent use.
type Observer struct {
	layout    topology.Layout
	timelines map[topology.ShardID]*timeline
	// writes is in the order of their first invocation.
	writes          []*write
	writesByRequest map[*sunreachv1.WriteRequest]*write
	// frozenCandidates are the players whom a write has tried to freeze.
	frozenCandidates []topology.PlayerID
	// possibleRefusals has, for each listing, the invocation times of the attempts of bids that may have been refused.
	possibleRefusals map[uint64][]hlc.Timestamp
	// clockRanges is indexed by region.
	clockRanges [topology.MaxRegionCount]clockRange
	report      Report
}

// clockRange bounds the offsets from the true time that most clocks of a region have had.
type clockRange struct{ least, greatest time.Duration }

// write is one request, from its first attempt to its first final response.
type write struct {
	request                *sunreachv1.WriteRequest
	invokedAt, completedAt hlc.Timestamp
	// response is nil until an attempt is ok or rejected.
	response *sunreachv1.WriteResponse
}

func (w *write) isOK() bool { return w.response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK }

// Report is the result of Observer.Check.
type Report struct {
	Violations []string
	// CaseCounts counts the situations in which an invariant applied.
	CaseCounts map[string]int
}

// NewObserver returns an Observer that must see every entry of each shard of layout.
func NewObserver(layout topology.Layout) *Observer {
	o := &Observer{
		timelines: map[topology.ShardID]*timeline{}, writesByRequest: map[*sunreachv1.WriteRequest]*write{},
		possibleRefusals: map[uint64][]hlc.Timestamp{}, report: Report{CaseCounts: map[string]int{}},
	}
	o.ExtendLayout(layout)
	return o
}

// ExtendLayout precedes the first entry that has an added region.
func (o *Observer) ExtendLayout(layout topology.Layout) {
	for _, shard := range layout.ListShards()[o.layout.CountShards():] {
		o.timelines[shard] = &timeline{shard: shard, entries: []entry{{}}, listings: map[uint64][]listingChange{}}
	}
	o.layout = layout
}

// RecordEntry follows the first application of an entry of the Raft term, by any replica, at trueTime.
func (o *Observer) RecordEntry(state *economy.State, output *economy.Output, term uint64, trueTime hlc.Timestamp) {
	log := o.timelines[state.GetShard()]
	if log.appendEntry(state.GetView(), output, term, trueTime, o.frozenCandidates); log.joinedAt == 0 && o.layout[log.shard.Region()].IsAdded && !state.IsJoining() {
		log.joinedAt = trueTime
	}
}

// RecordInvocation precedes each attempt of request.
func (o *Observer) RecordInvocation(request *sunreachv1.WriteRequest, trueTime hlc.Timestamp) {
	if o.writesByRequest[request] != nil {
		return
	}
	added := &write{request: request, invokedAt: trueTime}
	o.writes, o.writesByRequest[request] = append(o.writes, added), added
	if player := o.getPlayer(added); request.GetFreezePlayer() != nil && !slices.Contains(o.frozenCandidates, player) {
		o.frozenCandidates = append(o.frozenCandidates, player)
	}
}

// RecordResponse follows each attempt of request. response may be nil.
func (o *Observer) RecordResponse(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse, trueTime hlc.Timestamp) {
	outcome := response.GetOutcome()
	if recorded := o.writesByRequest[request]; recorded.response == nil && (outcome == sunreachv1.Outcome_OUTCOME_OK || outcome == sunreachv1.Outcome_OUTCOME_REJECTED) {
		recorded.response, recorded.completedAt = response, trueTime
	}
}

// RecordClockOffset precedes a change of all clocks of region to offset from the true time.
func (o *Observer) RecordClockOffset(region topology.RegionID, offset time.Duration) {
	bounds := &o.clockRanges[region]
	bounds.least, bounds.greatest = min(bounds.least, offset), max(bounds.greatest, offset)
}

// Check requires a world that has delivered all of its messages.
func (o *Observer) Check() Report {
	durations := map[uint64]time.Duration{}
	for _, candidate := range o.writes {
		if listing := candidate.request.GetCreateListing(); listing != nil && candidate.isOK() {
			durations[candidate.response.Id] = time.Duration(listing.DurationMs) * time.Millisecond
		}
	}
	for _, shard := range o.layout.ListShards() {
		log := o.timelines[shard]
		o.checkEntryTimes(log)
		o.checkRefusedBids(log)
		for _, id := range slices.Sorted(maps.Keys(log.listings)) {
			o.checkListing(log, id, durations[id])
		}
		for _, id := range slices.Sorted(maps.Keys(log.getLast().drops)) {
			o.checkEntryWindow(log, id)
			o.checkAnnouncement(log, id)
			o.checkFinalOpening(log, id)
			o.checkConfirmedState(log, id)
		}
	}
	for _, candidate := range o.writes {
		o.checkDropRequest(candidate)
	}
	o.checkControls()
	return o.report
}

// getPlayer returns the zero value for the default operator account.
func (o *Observer) getPlayer(source *write) topology.PlayerID {
	player, _ := o.layout.ParsePlayer(source.request.Player)
	return player
}

func (o *Observer) addViolation(invariant string, log *timeline, format string, arguments ...any) {
	o.report.Violations = append(o.report.Violations, fmt.Sprintf("%s: shard=%s: %s", invariant, log.shard, fmt.Sprintf(format, arguments...)))
}

func (o *Observer) countCase(name string) { o.report.CaseCounts[name]++ }
