package main

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// findWrite returns the first write with outcome ok that matches, and its result.
func findWrite(t *testing.T, recorded *record, matches func(*sunreachv1.WriteRequest) bool) (*write, *sunreachv1.WriteResponse) {
	for _, current := range recorded.writes {
		if result, _ := current.getResult(); result.GetOutcome() == outcomeOK && matches(current.request) {
			return current, result
		}
	}
	t.Fatal("the record has no such write")
	return nil, nil
}

func isTransfer(request *sunreachv1.WriteRequest) bool {
	return request.GetTransfer() != nil && request.GetTransfer().Recipient != unknownPlayer
}

// repeatWrite forges a second execution of a write.
func repeatWrite(matches func(*sunreachv1.WriteRequest) bool) func(*testing.T, *record) {
	return func(t *testing.T, recorded *record) {
		original, _ := findWrite(t, recorded, matches)
		recorded.writes = append(recorded.writes, original)
	}
}

// appendAttempt forges a last attempt of a transfer.
func appendAttempt(kind attemptKind, response *sunreachv1.WriteResponse) func(*testing.T, *record) {
	return func(t *testing.T, recorded *record) {
		original, _ := findWrite(t, recorded, isTransfer)
		forged := *original
		forged.attempts = append(slices.Clone(forged.attempts), attempt{kind: kind, start: never, end: never, response: response})
		recorded.writes[slices.Index(recorded.writes, original)] = &forged
	}
}

// freezeThroughout forges a freeze, for the whole run, of a player whom selectPlayer derives from a successful write.
func freezeThroughout(matches func(*sunreachv1.WriteRequest) bool, selectPlayer func(*record, *write) string) func(*testing.T, *record) {
	return func(t *testing.T, recorded *record) {
		original, _ := findWrite(t, recorded, matches)
		action := &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{Frozen: true}}
		recorded.writes = append(recorded.writes, &write{
			request:  &sunreachv1.WriteRequest{Player: selectPlayer(recorded, original), Operation: action},
			attempts: []attempt{{kind: attemptWrite, end: 1, response: &sunreachv1.WriteResponse{Outcome: outcomeOK}}},
		})
	}
}

func findSeller(recorded *record, purchase *write) string {
	index := slices.IndexFunc(recorded.writes, func(current *write) bool {
		result, _ := current.getResult()
		return result.GetId() == getTarget(purchase.request)
	})
	return recorded.writes[index].request.Player
}

func deleteFirstEntry(entries []*sunreachv1.LedgerEntry, kind string) []*sunreachv1.LedgerEntry {
	index := slices.IndexFunc(entries, func(entry *sunreachv1.LedgerEntry) bool { return entry.Kind == kind })
	return slices.Delete(slices.Clone(entries), index, index+1)
}

// addEventStream adds a falsified copy of the first region's stream.
func addEventStream(falsify func(*eventStream)) func(*testing.T, *record) {
	return func(_ *testing.T, recorded *record) {
		stream := *recorded.eventStreams[0]
		falsify(&stream)
		recorded.eventStreams = append(slices.Clone(recorded.eventStreams), &stream)
	}
}

// loadFixture reads a real run's record; README.md has the command that made it.
var loadFixture = sync.OnceValues(func() (*record, error) { return loadRecord("testdata/record.json.gz") })

// loadOrderFixture reads the record of a run with orders, item updates, packed inventories and a demotion.
var loadOrderFixture = sync.OnceValues(func() (*record, error) { return loadRecord("testdata/orders.json.gz") })

// expectViolations falsifies a copy of the fixture, and expects a violation of a rule with each of rulePrefixes.
func expectViolations(t *testing.T, falsify func(*testing.T, *record), rulePrefixes ...string) {
	expectViolationsIn(t, loadFixture, falsify, rulePrefixes...)
}

func expectViolationsIn(t *testing.T, load func() (*record, error), falsify func(*testing.T, *record), rulePrefixes ...string) {
	t.Parallel()
	original, err := load()
	if err != nil {
		t.Fatal(err)
	}
	falsified := *original
	falsified.writes, falsified.reads = slices.Clone(original.writes), slices.Clone(original.reads)
	falsify(t, &falsified)
	for rule, result := range checkRecord(&falsified).verdicts {
		rulePrefixes = slices.DeleteFunc(rulePrefixes, func(prefix string) bool { return strings.HasPrefix(rule, prefix) && result.violationCount > 0 })
	}
	if len(rulePrefixes) > 0 {
		t.Errorf("the rules %q report no violation", rulePrefixes)
	}
}

func TestFixtureHasNoViolation(t *testing.T) {
	t.Parallel()
	for _, load := range []func() (*record, error){loadFixture, loadOrderFixture, loadAccountFixture} {
		recorded, err := load()
		if err == nil {
			err = checkRecord(recorded).printVerdicts()
		}
		if err != nil {
			t.Error(err)
		}
	}
}

// TestRealRunKeepsValue runs the recorder. It asserts only rules whose verdict no delay can change.
func TestRealRunKeepsValue(t *testing.T) {
	t.Parallel()
	recorded, err := recordRun(t.Context(), options{
		Seed: 1, Duration: time.Second, Rate: 100, ReplicaCount: 3, CellCounts: []int{2, 1, 1},
		Faults: []string{"kill"}, Executable: clustertest.BuildExecutable(t),
	})
	if err != nil {
		t.Fatal(err)
	}
	verdicts := checkRecord(recorded).verdicts
	for _, rule := range []string{
		"G1 a recorded key is never forgotten", "G3 a read equals the ledger at its version", "G3 ledger balances add up and are never negative",
		"G4 every final answer of a key is the same", "G6 versions follow real time",
	} {
		if result := verdicts[rule]; result == nil || result.violationCount > 0 {
			t.Errorf("rule %q: verdict=%+v, expected cases and no violation", rule, result)
		}
	}
}

func TestPlantedDefectsAreFound(t *testing.T) {
	t.Parallel()
	for rulePrefix, plant := range map[string]func(*testing.T, *record){
		"G1 a recorded key":       appendAttempt(attemptStatus, &sunreachv1.WriteResponse{Outcome: outcomeError, Error: &sunreachv1.Error{Code: "key_not_found"}}),
		"G2 a drop sells":         repeatWrite(func(request *sunreachv1.WriteRequest) bool { return request.GetBuyDrop() != nil }),
		"G3 each final inventory": repeatWrite(isTransfer),
		"G4 every final answer":   appendAttempt(attemptWrite, &sunreachv1.WriteResponse{Outcome: outcomeRejected}),
		"G4 another payload":      appendAttempt(attemptConflict, &sunreachv1.WriteResponse{Outcome: outcomeOK}),
		"G5 an accepted bid":      repeatWrite(func(request *sunreachv1.WriteRequest) bool { return request.GetBid() != nil }),
		"G2 a player enters":      repeatWrite(func(request *sunreachv1.WriteRequest) bool { return request.GetEnterDraw() != nil }),
		"G3 a frozen player":      freezeThroughout(isTransfer, func(_ *record, sent *write) string { return sent.request.Player }),
		"G3 nobody obtains":       freezeThroughout(func(request *sunreachv1.WriteRequest) bool { return request.GetBuy() != nil }, findSeller),
		"G4 only abandon_key": func(_ *testing.T, recorded *record) {
			abandoned := &sunreachv1.WriteResponse{Outcome: outcomeRejected, Error: &sunreachv1.Error{Code: "key_abandoned"}}
			recorded.writes = append(recorded.writes, &write{request: recorded.writes[0].request, attempts: []attempt{{kind: attemptWrite, end: 1, response: abandoned}}})
		},
		"G6 event streams deliver": addEventStream(func(stream *eventStream) { stream.entries = slices.Concat(stream.entries, stream.entries[:1]) }),
		"G6 event streams start": addEventStream(func(stream *eventStream) {
			stream.afterVersions = map[string]uint64{stream.entries[0].Player: 0}
			stream.entries = stream.entries[1:]
		}),
		"G6 event streams skip": addEventStream(func(stream *eventStream) { stream.entries = nil }),
		"G6 event streams mark": addEventStream(func(stream *eventStream) { stream.requestedAt, stream.openedAt = never, never }),
		"G7 each transfer":      func(_ *testing.T, recorded *record) { recorded.ledger = deleteFirstEntry(recorded.ledger, "received") },
		"G6 versions follow": func(_ *testing.T, recorded *record) {
			stale := *recorded.reads[slices.IndexFunc(recorded.reads, func(current *read) bool { return current.response.GetPlayer() != nil })]
			stale.response = proto.CloneOf(stale.response)
			stale.response.GetPlayer().Version = 0
			recorded.reads = append(recorded.reads, &stale)
		},
		"G6 no read reports": func(_ *testing.T, recorded *record) {
			recorded.failedReads = []*read{{request: newGetListing(1), response: &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: "listing_not_found"}}}}
		},
		"G6 a search includes": func(t *testing.T, recorded *record) {
			created, result := findWrite(t, recorded, func(request *sunreachv1.WriteRequest) bool {
				return request.GetCreateListing().GetDurationMs() > 3000 && request.GetCreateListing().GetAuction() != nil
			})
			// The creation moves before the forged search, which omits it.
			early := write{request: created.request, attempts: []attempt{{kind: attemptWrite, response: result, end: result.Timestamp - 2*second}}}
			recorded.writes[slices.Index(recorded.writes, created)] = &early
			search := &sunreachv1.SearchListingsRequest{Assets: []string{created.request.GetCreateListing().Item.Asset}, ConsistencyToken: result.ConsistencyToken}
			recorded.reads = append(recorded.reads, &read{
				start: result.Timestamp - second, end: result.Timestamp - second,
				request:  &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: search}},
				response: &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_ListingPage{ListingPage: &sunreachv1.ListingPage{}}},
			})
		},
		"G8 refused attempts": func(t *testing.T, recorded *record) {
			executed, result := findWrite(t, recorded, isTransfer)
			recorded.writes[slices.Index(recorded.writes, executed)] = &write{request: executed.request, attempts: []attempt{
				{kind: attemptWrite, end: 1, response: &sunreachv1.WriteResponse{Outcome: outcomeRefused}},
				{kind: attemptStatus, start: 2, end: never, response: result},
			}}
		},
	} {
		t.Run(rulePrefix, func(t *testing.T) { expectViolations(t, plant, rulePrefix) })
	}
}

// changeWrites replaces each write with a changed copy. change gets its request, and its result or nil.
func changeWrites(change func(*sunreachv1.WriteRequest, *sunreachv1.WriteResponse)) func(*testing.T, *record) {
	return func(_ *testing.T, recorded *record) {
		for index, original := range recorded.writes {
			forged := *original
			result, end := original.getResult()
			if result != nil {
				result = proto.CloneOf(result)
				forged.attempts = []attempt{{kind: attemptWrite, start: original.start, end: end, response: result}}
			}
			forged.request, recorded.writes[index] = proto.CloneOf(original.request), &forged
			change(forged.request, result)
		}
	}
}

func changeListingTerms(change func(*sunreachv1.CreateListing)) func(*testing.T, *record) {
	return changeWrites(func(request *sunreachv1.WriteRequest, _ *sunreachv1.WriteResponse) {
		change(cmp.Or(request.GetCreateListing(), &sunreachv1.CreateListing{}))
	})
}

func changeDropTerms(change func(*sunreachv1.CreateDrop)) func(*testing.T, *record) {
	return changeWrites(func(request *sunreachv1.WriteRequest, _ *sunreachv1.WriteResponse) {
		change(cmp.Or(request.GetCreateDrop(), &sunreachv1.CreateDrop{}))
	})
}

// changeReads replaces each read for which getResult is not nil with a changed copy.
func changeReads[T any](getResult func(*sunreachv1.ReadResponse) *T, change func(*T)) func(*testing.T, *record) {
	return func(_ *testing.T, recorded *record) {
		for index, original := range recorded.reads {
			if getResult(original.response) != nil {
				forged := *original
				forged.response, recorded.reads[index] = proto.CloneOf(original.response), &forged
				change(getResult(forged.response))
			}
		}
	}
}

func deleteControls(_ *testing.T, recorded *record) {
	recorded.writes = slices.DeleteFunc(recorded.writes, func(current *write) bool {
		return current.request.GetSetSwitch() != nil || current.request.GetControlDrop() != nil
	})
}

// addPrevailingControl forges a control with the highest version, which all regions have confirmed before the run.
func addPrevailingControl(recorded *record, request *sunreachv1.WriteRequest) {
	request.Player, request.ControlVersion = regionNames[0]+":0", never/2
	confirmation := attempt{kind: attemptWrite, start: 1, end: 2, response: &sunreachv1.WriteResponse{Outcome: outcomeOK}}
	recorded.writes = append(recorded.writes, &write{request: request, start: 1, attempts: []attempt{confirmation}})
}

func controlEveryDrop(action sunreachv1.DropAction) func(*testing.T, *record) {
	return func(_ *testing.T, recorded *record) {
		for _, current := range recorded.writes {
			if result, _ := current.getResult(); current.request.GetCreateDrop() != nil && result.GetId() != 0 {
				addPrevailingControl(recorded, newControlDrop(result.Id, action))
			}
		}
	}
}

func TestPlantedDefectsOfVersion4AreFound(t *testing.T) {
	t.Parallel()
	const hour = 3600 * second
	getListing, getDrop, getPage := (*sunreachv1.ReadResponse).GetListing, (*sunreachv1.ReadResponse).GetDrop, (*sunreachv1.ReadResponse).GetListingPage
	for name, defect := range map[string]struct {
		falsify      func(*testing.T, *record)
		rulePrefixes []string
	}{
		"listings close a second early": {changeListingTerms(func(terms *sunreachv1.CreateListing) { terms.DurationMs += 1000 }), []string{"G5 no listing closes early"}},
		"listings outlast their duration": {changeListingTerms(func(terms *sunreachv1.CreateListing) { terms.DurationMs = 1 }), []string{
			"G5 nothing is accepted after the deadline",
		}},
		"timers are late": {changeReads(getListing, func(shown *sunreachv1.Listing) {
			if shown.State != sunreachv1.ListingState_LISTING_STATE_OPEN && len(shown.History) > 0 {
				shown.History[0].Timestamp += hour
			}
		}), []string{
			"G5 a listing closes when it is due, if", "G5 a listing closes when it is due, with",
		}},
		"downtime counts as open time": {func(_ *testing.T, recorded *record) {
			downtime := episode{start: recorded.episodes[0].injectedAt, end: recorded.finalStart, hasNodeFault: true, downRegions: []int{0, 1, 2}}
			recorded.episodes = append(slices.Clone(recorded.episodes), downtime)
		}, []string{"G5 no listing closes early"}},
		"closes_at is late":     {changeReads(getListing, func(shown *sunreachv1.Listing) { shown.ClosesAt += second }), []string{"G5 closes_at"}},
		"suspended is inverted": {changeReads(getListing, func(shown *sunreachv1.Listing) { shown.Suspended = !shown.Suspended }), []string{"G5 suspended"}},
		"a switch is ignored": {func(_ *testing.T, recorded *record) {
			addPrevailingControl(recorded, newSetSwitch(featureTrading, false))
		}, []string{
			"EC a confirmed switch", "EC get_switches", "EC a superseded control is unconfirmed", "EC a superseded control has superseded_by",
		}},
		"superseded_by is invented": {changeWrites(func(_ *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
			cmp.Or(result, &sunreachv1.WriteResponse{}).SupersededBy = 1
		}), []string{"EC superseded_by"}},
		"controls appear by themselves": {deleteControls, []string{"EC feature_disabled", "DR drop_paused", "DR drop_closed", "DR a read shows no control"}},
		"a pause is ignored":            {controlEveryDrop(actionPause), []string{"DR a confirmed pause", "DR an unmarked read includes completed controls"}},
		"a cancellation is ignored": {controlEveryDrop(actionCancel), []string{
			"DR a confirmed close or cancellation", "DR a confirmed cancellation cancels", "DR a drop that ends unannounced",
		}},
		"drops open early": {changeDropTerms(func(terms *sunreachv1.CreateDrop) { terms.AnnouncesAt, terms.OpensAt = never/2, never/2 }), []string{
			"DR nothing is accepted before the opening", "DR no answer reveals", "DR no read reveals", "DR drop_announced",
		}},
		"drops open late": {changeDropTerms(func(terms *sunreachv1.CreateDrop) {
			terms.AnnouncesAt, terms.OpensAt = terms.AnnouncesAt-hour, terms.OpensAt-hour
		}), []string{
			"G1 an announced drop exists", "G6 no read reports",
		}},
		"open drops answer drop_not_open": {changeWrites(func(request *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
			if request.GetBuyDrop() != nil && result.GetError() != nil {
				result.Error.Code = "drop_not_open"
			}
		}), []string{"DR drop_not_open"}},
		"drops stay unannounced": {changeReads(getDrop, func(shown *sunreachv1.Drop) { shown.Unannounced = true }), []string{
			"DR a drop that is never announced", "DR a player token", "DR an announcement is never retracted",
		}},
		"reads precede the opening": {changeReads(getDrop, func(shown *sunreachv1.Drop) { shown.State = "scheduled" }), []string{"DR an unmarked read includes the opening"}},
		"stale is missing":          {changeReads(getDrop, func(shown *sunreachv1.Drop) { shown.UnconfirmedRegions = regionNames }), []string{"DR a drop with unconfirmed regions"}},
		"draws lack entropy":        {changeReads(getDrop, func(shown *sunreachv1.Drop) { cmp.Or(shown.Draw, &sunreachv1.Draw{}).Entropy = nil }), []string{"G2 a draw has entropy"}},
		"a draw's closes_at is late": {changeReads(getDrop, func(shown *sunreachv1.Drop) {
			if shown.Draw != nil && shown.State == "open" {
				shown.Draw.ClosesAt += hour
			}
		}), []string{"DR a draw's closes_at"}},
		"draws close early": {changeDropTerms(func(terms *sunreachv1.CreateDrop) { terms.EntryDurationMs += 60_000 }), []string{"DR every shard's entry window"}},
		"draws close late":  {changeDropTerms(func(terms *sunreachv1.CreateDrop) { terms.EntryDurationMs = 1 }), []string{"DR a draw accepts no entry after"}},
		"the index is silently behind": {changeReads(getPage, func(page *sunreachv1.ListingPage) { page.Listings, page.StaleRegions = nil, nil }), []string{
			"G6 stale_regions", "G6 a search is at most 2 s behind",
		}},
		"serials are consecutive": {changeWrites(func(_ *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
			if result.GetSerial() != 0 {
				result.Serial = 1<<60 + result.Version%2
			}
		}), []string{"EC a rounded ID"}},
		"a library invents a rejection": {func(t *testing.T, recorded *record) {
			appendAttempt(attemptWrite, &sunreachv1.WriteResponse{Outcome: outcomeRejected})(t, recorded)
			forged, _ := findWrite(t, recorded, isTransfer)
			forged.attempts[len(forged.attempts)-1].route = "csharp"
		}, []string{"G4 a library"}},
		"an upgrade changes a result": {func(t *testing.T, recorded *record) {
			appendAttempt(attemptWrite, &sunreachv1.WriteResponse{Outcome: outcomeRejected})(t, recorded)
			recorded.finalization = interval{recorded.finalStart, recorded.finalStart}
		}, []string{"G4 every final answer of a key is the same, but"}},
		"an unfinalized world executes control_version": {func(_ *testing.T, recorded *record) {
			recorded.finalization, recorded.versionProbes = interval{2, 3}, []attempt{{end: 1, response: &sunreachv1.WriteResponse{Outcome: outcomeOK}}}
		}, []string{"UP a request"}},
	} {
		t.Run(name, func(t *testing.T) { expectViolations(t, defect.falsify, defect.rulePrefixes...) })
	}
}
