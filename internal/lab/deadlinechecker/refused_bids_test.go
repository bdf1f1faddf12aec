package deadlinechecker

import (
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// The auction hears of refusals in seconds 5 and 8. A client has seen one in second 4.
func TestEachProlongationNeedsItsOwnRefusal(t *testing.T) {
	t.Parallel()
	refused := &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED}
	for name, test := range map[string]struct {
		listingID   uint64
		second      int
		response    *sunreachv1.WriteResponse
		isViolation bool
	}{
		"refused bid":       {testListingID, 7, refused, false},
		"unanswered bid":    {testListingID, 7, nil, false},
		"accepted bid":      {testListingID, 7, &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}, true},
		"later refusal":     {testListingID, 9, refused, true},
		"another's refusal": {testListingID + 1, 7, refused, true},
	} {
		observer, log := NewObserver(nil), buildTimeline(func(int) int { return 0 })
		observer.RecordBidAttempt(testListingID, refused, toTimestamp(4))
		observer.RecordBidAttempt(test.listingID, test.response, toTimestamp(test.second))
		log.entries[5].refusedBidTargets, log.entries[8].refusedBidTargets = []uint64{testListingID}, []uint64{testListingID}
		observer.checkRefusedBids(log)
		if violations := strings.Join(observer.report.Violations, "\n"); strings.HasPrefix(violations, "long-auction") != test.isViolation {
			t.Errorf("%s: violations=%q", name, violations)
		}
	}
}
