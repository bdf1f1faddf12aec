package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	outcomeOK       = sunreachv1.Outcome_OUTCOME_OK
	outcomeRejected = sunreachv1.Outcome_OUTCOME_REJECTED
	outcomeRefused  = sunreachv1.Outcome_OUTCOME_REFUSED
	outcomePending  = sunreachv1.Outcome_OUTCOME_PENDING
	outcomeUnknown  = sunreachv1.Outcome_OUTCOME_UNKNOWN
	outcomeError    = sunreachv1.Outcome_OUTCOME_ERROR

	// second is in the unit of all recorded times: microseconds since the Unix epoch.
	second = int64(1e6)
	// never is later than every recorded time, and leaves room for additions.
	never = int64(1) << 61
)

type attemptKind string

const (
	attemptWrite  attemptKind = "write"
	attemptStatus attemptKind = "status"
	// attemptAbandon sends abandon_key.
	attemptAbandon attemptKind = "abandon"
	// attemptConflict sends another payload under a key that is known to be recorded.
	attemptConflict attemptKind = "conflict"
	// attemptRepeat sends a successful write again, under an ID to which its player has moved.
	attemptRepeat attemptKind = "repeat"
)

type attempt struct {
	kind       attemptKind
	start, end int64
	// route names the interface and the node.
	route    string
	response *sunreachv1.WriteResponse
}

// getInterface returns the part of route that precedes the node.
func getInterface(route string) string {
	name, _, _ := strings.Cut(route, "/")
	return name
}

// isPartial reports whether response has only an outcome and a code, as a library's failure has.
func (a attempt) isPartial() bool {
	_, isLibrary := libraryCommands[a.route]
	return isLibrary && a.response.Outcome != outcomeOK
}

func isFinal(response *sunreachv1.WriteResponse) bool {
	return response.GetOutcome() == outcomeOK || response.GetOutcome() == outcomeRejected
}

// write is every attempt with one idempotency key.
type write struct {
	request *sunreachv1.WriteRequest
	// start precedes every attempt, and attempts is ordered by end.
	start     int64
	attempts  []attempt
	isExpired bool
}

// getResult returns the first final response and the time of its arrival, or nil.
func (w *write) getResult() (*sunreachv1.WriteResponse, int64) {
	for _, current := range w.attempts {
		if isFinal(current.response) && current.kind != attemptConflict && current.kind != attemptRepeat && !current.isPartial() {
			return current.response, current.end
		}
	}
	return nil, 0
}

func (w *write) String() string {
	text := fmt.Sprintf("{%v}", w.request)
	for _, current := range w.attempts {
		text += fmt.Sprintf("\n        %s %s %d..%d {%v}", current.kind, current.route, current.start, current.end, current.response)
	}
	return text
}

// read is one attempt at a read.
type read struct {
	start, end int64
	route      string
	request    *sunreachv1.ReadRequest
	response   *sunreachv1.ReadResponse
}

func (r *read) getInterval() interval { return interval{r.start, r.end} }

func (r *read) String() string {
	return fmt.Sprintf("%s %d..%d {%v}", r.route, r.start, r.end, r.request)
}

// episode is one interval with faults.
type episode struct {
	// All faults are in force from start to end. None is before injectedAt, and the world is healthy at recoveredAt.
	injectedAt, start, end, recoveredAt int64
	kinds                               []string
	// hasClockSkew is set if a cell's time has been off by followedClockStep.
	hasNodeFault, hasClockSkew bool
	// downRegions has the regions without a running node from start to end.
	downRegions []int
	// lostCanaryCount is the number of power losses that have demonstrably discarded unsynced data.
	lostCanaryCount int
	// mustServe is set if every shard is promised to serve at some time from start to end, when probePlayers runs.
	mustServe bool
	// stallElectionCount is the number of elections that the nodes have counted during stalls.
	stallElectionCount int
	// cuts has the pairs of regions with a direction cut from start to end.
	cuts [][2]int
}

// record is everything that the clients have observed.
type record struct {
	writes []*write
	reads  []*read
	// failedReads has the reads that were answered with an error.
	failedReads []*read
	episodes    []episode
	// finalStart separates the reads of the final state from those of the load.
	finalStart int64
	// ledger is the export.
	ledger []*sunreachv1.LedgerEntry
	// eventStreams begins with one stream for each region, which has all entries of the region's players.
	eventStreams []*eventStream
	// finalization is the raise to cluster version 4. It is zero without an upgrade.
	finalization interval
	// versionProbes has the attempts of probeFinalization.
	versionProbes []attempt
	// excludesFrozenOrders is false in a record of a build whose depth had the orders of frozen players.
	excludesFrozenOrders bool
}

// getRegion returns the index of a player's region.
func getRegion(player string) int {
	name, _, _ := strings.Cut(player, ":")
	return slices.Index(regionNames, name)
}

func (r *record) printSummary() {
	counts, faultCounts, writeCounts, readCounts := map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}
	lostCanaryCount, stallElectionCount := 0, 0
	for _, current := range r.episodes {
		lostCanaryCount += current.lostCanaryCount
		stallElectionCount += current.stallElectionCount
		for _, kind := range current.kinds {
			faultCounts[kind]++
		}
	}
	for _, current := range r.reads {
		readCounts[getInterface(current.route)]++
	}
	for _, current := range r.writes {
		for _, sent := range current.attempts {
			name := fmt.Sprint(sent.response.Outcome, " ", sent.response.GetError().GetCode())
			if sent.response.GetError().GetCode() == "overloaded" {
				name += ": " + sent.response.Error.Message // It tells a node's refusal from a shard's.
			}
			counts[strings.TrimSpace(name)]++
			writeCounts[getInterface(sent.route)]++
		}
	}
	fmt.Printf("keys=%d reads=%d ledger_entries=%d fault_episodes=%d lost_canaries=%d stall_elections=%d\n",
		len(r.writes), len(r.reads), len(r.ledger), len(r.episodes), lostCanaryCount, stallElectionCount)
	fmt.Printf("faults: %v\nreads: %v\nattempts: %v\n", faultCounts, readCounts, writeCounts)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%9d %s\n", counts[name], name)
	}
}
