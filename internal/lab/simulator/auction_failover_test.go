package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestBidSentBeforeTheCloseSurvivesAFailoverOfTheAuctionShard(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		const duration = 15 * time.Second
		listingID := s.requireAuction(duration)
		s.runFor(duration - 50*time.Millisecond)
		resume := s.pauseNode(s.findLeader(s.shard))
		getResponse := s.beginWrite(s.receiver, `bid{listing_id:%d currency:"gold" amount:500}`, listingID)
		s.runUntil(s.now+recoveryTimeout, func() bool { return getResponse() != nil })
		resume()
		if response := getResponse(); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
			t.Errorf("a bid that was sent 50 ms before the deadline has response {%v}, expected OUTCOME_OK", response)
		}
	}))
}
