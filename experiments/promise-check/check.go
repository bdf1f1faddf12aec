package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const maxExampleCount = 2

// decision is a key with its final result.
type decision struct {
	*write
	result *sunreachv1.WriteResponse
	// end is when a client first had the result.
	end int64
}

func (d decision) getCode() string { return d.result.GetError().GetCode() }

func (d decision) getInterval() interval { return interval{d.start, d.end} }

// verdict counts the cases of one rule.
type verdict struct {
	caseCount, violationCount int
	examples                  []string
}

type checker struct {
	*record
	// verdicts is keyed by the rule, which starts with its promise.
	verdicts  map[string]*verdict
	decisions []decision
	// byTarget has the decisions on each listing, drop and trade.
	byTarget map[uint64][]decision
	// expected is keyed by getOwner. It has each final inventory, less debts, as the results imply it.
	expected map[string]inventory
	// listingRegions has the owning region of each listing and trade.
	listingRegions map[uint64]int
	// bookRegions has the owning region of each asset's order book.
	bookRegions map[string]int
	items       map[uint64]itemHistory
	freezes     map[string]*freeze
	// previousIDs maps each ID to which a player has moved to the one that it left.
	previousIDs map[string]string
	// successfulMoves is keyed by the ID that the move has left.
	successfulMoves map[string]*write
	// finalListings has the last get_listing of each listing, and openListings every view of it while it was open.
	finalListings map[uint64]*sunreachv1.Listing
	openListings  map[uint64][]*sunreachv1.Listing
	// drops is keyed by the drop's ID, and auctionDrops by those of its auctions.
	drops, auctionDrops map[uint64]*dropModel
	switches            map[sunreachv1.Feature]controlHistory
	switchBlocks        map[sunreachv1.Feature]regionalBlocks
	playerShards        map[string]topology.ShardID
	possibleGaps        map[topology.ShardID]intervalSet
	// clockError bounds the difference between a shard's time and the recorded times.
	clockError int64
}

func checkRecord(recorded *record) *checker {
	c := &checker{
		record: recorded, verdicts: map[string]*verdict{}, byTarget: map[uint64][]decision{},
		expected: map[string]inventory{}, listingRegions: map[uint64]int{}, bookRegions: map[string]int{}, items: map[uint64]itemHistory{},
		freezes: map[string]*freeze{}, finalListings: map[uint64]*sunreachv1.Listing{}, openListings: map[uint64][]*sunreachv1.Listing{},
		drops: map[uint64]*dropModel{}, auctionDrops: map[uint64]*dropModel{},
		switches: map[sunreachv1.Feature]controlHistory{}, switchBlocks: map[sunreachv1.Feature]regionalBlocks{},
		playerShards: map[string]topology.ShardID{}, possibleGaps: map[topology.ShardID]intervalSet{},
	}
	c.collectFreezes()
	c.collectPreviousIDs()
	for _, current := range c.writes {
		c.checkKey(current)
		if result, end := current.getResult(); result != nil {
			decided := decision{current, result, end}
			c.decisions = append(c.decisions, decided)
			c.byTarget[getTarget(current.request)] = append(c.byTarget[getTarget(current.request)], decided)
		}
	}
	c.collectSwitches()
	c.collectGaps()
	c.collectDrops()
	c.checkMarket()
	c.checkOrders()
	c.checkItems()
	c.checkSwitches()
	c.checkRoundedIDs()
	c.checkVersionProbes()
	c.checkFrozenPlayers()
	c.checkFailedReads()
	c.checkReceipts()
	c.checkMail()
	c.checkMoves()
	c.checkPlayers()
	c.checkPartitions()
	c.checkAvailability()
	return c
}

// getTarget returns the listing, drop or trade of a request, or zero.
func getTarget(request *sunreachv1.WriteRequest) uint64 {
	return max(request.GetBuy().GetListingId(), request.GetBid().GetListingId(), request.GetCancelListing().GetListingId(),
		request.GetRemoveListing().GetListingId(), request.GetBuyDrop().GetDropId(), request.GetEnterDraw().GetDropId(),
		request.GetOfferTrade().GetTradeId(), request.GetConfirmTrade().GetTradeId(), request.GetCancelTrade().GetTradeId())
}

// findDecidingRegion returns the region of the listing, trade or order book that decides request.
func (c *checker) findDecidingRegion(request *sunreachv1.WriteRequest) (region int, isKnown bool) {
	if region, isKnown = c.bookRegions[request.GetCreateOrder().GetAsset()]; !isKnown {
		region, isKnown = c.listingRegions[getTarget(request)]
	}
	return region, isKnown
}

// expect counts one case of rule. details describes a violation.
func (c *checker) expect(rule string, isMet bool, details ...any) {
	current := c.verdicts[rule]
	if current == nil {
		current = &verdict{}
		c.verdicts[rule] = current
	}
	if current.caseCount++; isMet {
		return
	}
	if current.violationCount++; len(current.examples) < maxExampleCount {
		current.examples = append(current.examples, strings.TrimSpace(fmt.Sprintln(details...)))
	}
}

func (c *checker) printVerdicts() error {
	violationCount := 0
	for _, rule := range slices.Sorted(maps.Keys(c.verdicts)) {
		current := c.verdicts[rule]
		if violationCount += current.violationCount; current.violationCount == 0 {
			fmt.Printf("pass %8d  %s\n", current.caseCount, rule)
			continue
		}
		fmt.Printf("FAIL %8d  %s: violation_count=%d\n", current.caseCount, rule, current.violationCount)
		for _, example := range current.examples {
			fmt.Printf("    %.3000s\n", example)
		}
	}
	if violationCount > 0 {
		return fmt.Errorf("violation_count=%d", violationCount)
	}
	return nil
}

// checkKey compares the attempts of one key with each other.
func (c *checker) checkKey(current *write) {
	result, decidedAt := current.getResult()
	var recordedAt int64
	mayHaveEffect, mayBeAbandoned := false, false
	resultCode := result.GetError().GetCode()
	// An abandon_key under an old ID is recorded as player_moved.
	isAbandoned := resultCode == "key_abandoned" || resultCode == "player_moved" &&
		slices.ContainsFunc(current.attempts, func(sent attempt) bool { return sent.kind == attemptAbandon && sent.start < decidedAt })
	for _, sent := range current.attempts {
		if sent.kind == attemptRepeat {
			continue // checkMoves has its rule.
		}
		outcome, code := sent.response.Outcome, sent.response.GetError().GetCode()
		isRecorded := isFinal(sent.response) || outcome == outcomePending
		if recordedAt != 0 && sent.start > recordedAt {
			c.expect("G1 a recorded key is never forgotten", code != "key_not_found", current)
			// Only a forwarding node can name the player's own region as unreachable.
			isForwarded := getRegion(sent.response.GetError().GetRegion()) == getRegion(current.request.Player)
			// For another payload than the recorded one, a new ID asks the earlier ones.
			isProbed := code == "region_unreachable" && (sent.kind == attemptConflict || isAbandoned && sent.kind == attemptWrite) &&
				c.hasEarlierIDIn(current.request.Player, getRegion(sent.response.Error.Region))
			isFollowed := code == "region_unreachable" && sent.kind == attemptAbandon && resultCode == "player_moved" &&
				c.mayAbandonmentReach(current.request.Player, getRegion(sent.response.Error.Region), sent.end)
			c.expect("G4 a recorded key gets no refusal or error from its shard", isForwarded || isProbed || isFollowed ||
				!slices.Contains([]string{"region_unreachable", "outbox_full", "stale_lease", "key_expired"}, code), current)
		}
		switch {
		case sent.kind == attemptConflict:
			c.expect("G4 another payload is never executed", !isRecorded || isAbandoned && code == resultCode, current)
			continue
		case isFinal(sent.response) && sent.isPartial():
			c.expect("G4 a library reports the key's rejection", outcome == result.GetOutcome() && code == result.GetError().GetCode(), current)
		case isFinal(sent.response) && code == "receipt_redeemed" && resultCode == code:
			c.expect("G4 every receipt_redeemed of a key is the same, but for the redeemer's ID", proto.Equal(replaceRedeemerID(sent.response), replaceRedeemerID(result)), current)
		case isFinal(sent.response) && !c.isVersion4(current.start):
			// Two binaries may answer, and docs/errors.md calls only the code stable, not the message.
			c.expect("G4 every final answer of a key is the same, but for its message, across an upgrade", proto.Equal(clearMessage(sent.response), clearMessage(result)), current)
		case isFinal(sent.response):
			c.expect("G4 every final answer of a key is the same", proto.Equal(sent.response, result), current)
		case outcome == outcomePending:
			c.expect("G4 a decided key is not pending again", result == nil || sent.start < decidedAt, current)
			c.expect("G7 every pending key is decided after the last repair", result != nil, current)
		case outcome == outcomeRefused:
			c.expect("G8 a refusal has retry_after_ms", sent.response.Error.GetRetryAfterMs() > 0 || sent.isPartial(), current)
		case outcome == outcomeError && sent.kind != attemptStatus:
			isBlockedReceipt := code == "player_frozen" && current.request.GetMint() != nil && strings.HasPrefix(current.request.IdempotencyKey, receiptPrefix) &&
				c.mayBeFrozen(sent.start, sent.end, current.request.Player)
			// A time that is over a minute in the past is invalid.
			namedTime := cmp.Or(current.request.GetCreateDrop().GetAnnouncesAt(), current.request.GetControlDrop().GetOpensAt(), never)
			isOutdated := code == "invalid_argument" && sent.end > namedTime+59*second && (recordedAt == 0 || sent.start < recordedAt)
			c.expect("G4 a valid request gets no error", isOutdated || code == "stale_lease" || code == "key_expired" && current.isExpired || isBlockedReceipt, current)
		}
		if isRecorded && recordedAt == 0 {
			recordedAt = sent.end
		}
		// A later attempt cannot explain a record that has been observed.
		isEarly := recordedAt == 0 || sent.start < recordedAt
		if isEarly && outcome != outcomeRefused && outcome != outcomeError {
			mayHaveEffect, mayBeAbandoned = mayHaveEffect || sent.kind == attemptWrite, mayBeAbandoned || sent.kind == attemptAbandon
		}
	}
	if resultCode == "key_abandoned" {
		c.expect("G4 only abandon_key abandons a key", mayBeAbandoned, current)
	}
	if current.isExpired {
		c.expect("G4 an expired key is never executed", recordedAt == 0, current)
	} else if !mayHaveEffect && !isAbandoned {
		c.expect("G8 refused attempts leave no record", recordedAt == 0, current)
	}
}

// replaceRedeemerID returns a copy of a receipt_redeemed that is equal before and after the redeemer's moves.
func replaceRedeemerID(response *sunreachv1.WriteResponse) *sunreachv1.WriteResponse {
	response = clearMessage(response)
	response.Error.Player = getOwner(response.Error.Player)
	return response
}

// clearMessage returns a copy of response without its error's message.
func clearMessage(response *sunreachv1.WriteResponse) *sunreachv1.WriteResponse {
	if response = proto.CloneOf(response); response.GetError() != nil {
		response.Error.Message = ""
	}
	return response
}

// detectionTimeout is the documented 2 s, and slack for a loaded machine.
const detectionTimeout = 3 * second

// checkPartitions checks the requests that began during a cut between regions.
func (c *checker) checkPartitions() {
	for _, cut := range c.episodes {
		isCut := func(from, to int) bool { return slices.Contains(cut.cuts, [2]int{from, to}) }
		localCounts, queuedCounts := map[int]int{}, map[int]int{}
		for _, current := range c.writes {
			if current.start < cut.start || current.start > cut.end {
				continue
			}
			home, first := getRegion(current.request.Player), current.attempts[0]
			result, end := current.getResult()
			isAccepted := result.GetOutcome() == outcomeOK && end < cut.end
			isDetected := !cut.hasNodeFault && current.start > cut.start+detectionTimeout && first.end < cut.end
			if owner, isKnown := c.findDecidingRegion(current.request); isKnown && isCut(home, owner) {
				c.expect("G8 nothing is accepted across a cut", !isAccepted, current)
				if isDetected {
					c.expect("G8 a detected cut refuses instead of holding funds", first.response.Outcome != outcomePending, current)
				}
			}
			if isAccepted && isDetected {
				localCounts[home]++
				if transfer := current.request.GetTransfer(); transfer != nil && isCut(home, getRegion(transfer.Recipient)) {
					queuedCounts[home]++
				}
			}
		}
		if cut.hasNodeFault {
			continue
		}
		for _, pair := range cut.cuts {
			c.expect("G8 a cut-off region serves its players", localCounts[pair[0]] > 0, cut)
			if !c.switchBlocks[featureTransfers].possible[pair[0]].overlaps(interval{cut.start + detectionTimeout, cut.end}) {
				c.expect("G7 transfers across a cut are accepted", queuedCounts[pair[0]] > 0, cut)
			}
		}
		for _, current := range c.reads {
			home := slices.IndexFunc(regionNames, func(name string) bool { return strings.Contains(current.route, name) })
			for region, name := range regionNames {
				if current.start > cut.start+detectionTimeout && current.end < cut.end && isCut(home, region) {
					c.checkStaleMarks(current, name)
				}
			}
		}
	}
}

// checkAvailability expects a ledger entry of every shard in each episode of cellFaults.
func (c *checker) checkAvailability() {
	for _, current := range c.episodes {
		if !current.mustServe {
			continue
		}
		hasServed := map[topology.ShardID]bool{}
		for _, entry := range c.ledger {
			shard := getShard(entry.Id)
			hasServed[shard] = hasServed[shard] || current.start < entry.Timestamp && entry.Timestamp < current.end+c.clockError
		}
		for shard, isServing := range hasServed {
			c.expect("NO a cell serves with a demoted node, after restarts, damaged disks and stalls", isServing, shard, current)
		}
	}
}

// checkStaleMarks checks a read by a node that has been cut off from region for longer than detectionTimeout.
func (c *checker) checkStaleMarks(current *read, region string) {
	for _, shown := range current.response.GetLeaderboard().GetRegions() {
		if shown.Region == region {
			c.expect("G7 leaderboards mark an unreachable region", shown.Stale, current, shown)
		}
	}
	if page := current.response.GetListingPage(); page != nil && c.isVersion4(current.start) {
		c.expect("G6 stale_regions names an unreachable region", slices.Contains(page.StaleRegions, region), current, region, page.StaleRegions, page.MissingRegions)
	}
}
