package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

func TestAuctionKeepsItsTimeWhileOverloadRefusesBids(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		const duration = 15 * time.Second
		cell, listingID := s.getCell(), s.requireAuction(duration)
		deadline := s.now + duration
		s.runFor(duration - 300*time.Millisecond)
		request := s.newRequest(s.receiver, `bid{listing_id:%d currency:"gold" amount:500}`, listingID)
		request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), "bid")
		bid := write{request: request, entry: s.findLeader(s.shard), acceptsRefusal: true}

		// Without followers nothing commits, so the leader sheds what exceeds its queue.
		var resumes []func()
		for _, member := range cell {
			if member != bid.entry {
				resumes = append(resumes, s.pauseNode(member))
			}
		}
		flooding := write{request: s.newRequest(s.receiver, `bid{listing_id:%d currency:"gold" amount:10}`, listingID), entry: bid.entry}
		flooding.request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), "flooding")
		for range floodCount {
			s.beginAttempt(flooding)
			flooding.isRepeat = true
		}
		s.requireOutcome(s.beginAttempt(bid), outcomeRefused, "overloaded")
		for _, resume := range resumes {
			resume()
		}

		s.runFor(deadline + 50*time.Millisecond - s.now)
		getResponse := s.beginWrite(s.receiver, `bid{listing_id:%d currency:"gold" amount:500}`, listingID)
		s.runUntil(s.now+recoveryTimeout, func() bool { return getResponse() != nil })
		if response := getResponse(); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
			t.Errorf("the retry of a refused bid has response {%v} 50 ms after the original deadline, expected OUTCOME_OK", response)
		}
	}))
}
