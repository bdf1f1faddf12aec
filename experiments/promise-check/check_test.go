package main

import (
	"errors"
	"slices"
	"strings"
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
		forged.attempts = append(slices.Clone(forged.attempts), attempt{kind: kind, start: getTime(), end: getTime(), response: response})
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

// TestPlantedDefectsAreFound checks a short real run, and then falsified copies of its record.
func TestPlantedDefectsAreFound(t *testing.T) {
	original, err := recordRun(t.Context(), options{
		Seed: 1, Duration: 5 * time.Second, Rate: 300, ReplicaCount: 3, CellCounts: []int{2, 1, 1},
		Faults: []string{"kill"}, Executable: clustertest.BuildExecutable(t),
	})
	if err == nil {
		err = checkRecord(original).printVerdicts()
	}
	if err != nil {
		t.Fatal(errors.Join(err, checkClockStep(time.Now(), getTime())))
	}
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
		"G6 event streams mark": addEventStream(func(stream *eventStream) { stream.requestedAt, stream.openedAt = getTime(), getTime() }),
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
				{kind: attemptStatus, start: 2, end: getTime(), response: result},
			}}
		},
	} {
		t.Run(rulePrefix, func(t *testing.T) {
			falsified := *original
			falsified.writes, falsified.reads = slices.Clone(original.writes), slices.Clone(original.reads)
			plant(t, &falsified)
			for rule, result := range checkRecord(&falsified).verdicts {
				if strings.HasPrefix(rule, rulePrefix) && result.violationCount > 0 {
					return
				}
			}
			t.Error("the rule reports no violation")
		})
	}
}
