package deadlinechecker

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

// RecordBidAttempt follows each attempt of a bid. It notes one that was refused, or whose client has not learned whether it was. response may be nil.
func (o *Observer) RecordBidAttempt(listingID uint64, response *sunreachv1.WriteResponse, invokedAt hlc.Timestamp) {
	if outcome := response.GetOutcome(); response == nil || outcome == sunreachv1.Outcome_OUTCOME_REFUSED || outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN {
		o.possibleRefusals[listingID] = append(o.possibleRefusals[listingID], invokedAt)
	}
}

// checkRefusedBids requires an earlier attempt of its own for each refusal that an auction has heard of, and may have been prolonged for.
func (o *Observer) checkRefusedBids(log *timeline) {
	heardCounts := map[uint64]int{}
	for index := range log.entries {
		current := &log.entries[index]
		for _, id := range current.refusedBidTargets {
			o.countCase("refused_bid")
			invocations := slices.Sorted(slices.Values(o.possibleRefusals[id]))
			if heardCounts[id]++; heardCounts[id] > len(invocations) || invocations[heardCounts[id]-1] > current.appliedAt {
				o.addViolation("long-auction", log, "listing=%d has heard of %d refused bids by %v, but clients had sent fewer that may have been refused", id, heardCounts[id], current)
				return
			}
		}
	}
}
