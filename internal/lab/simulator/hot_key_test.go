package simulator

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// twoRegionsVariant is the index of runCaseVariant that puts the receiver in another region.
const twoRegionsVariant = 2

func (s *script) createSenders(count uint64) (senders []string) {
	for index := range count {
		senders = append(senders, s.createPlayer(s.shard, 2000+100*index))
	}
	return senders
}

// cutCongestedShard slows the commits of the sender's shard, cuts the regions and waits for the detection.
func (s *script) cutCongestedShard() (heal func()) {
	for _, member := range s.listShardMachines(s.shard) {
		member.maxSyncLatency = 20 * time.Millisecond
	}
	s.awaitRecovery()
	heal = s.cutRegions()
	s.runFor(2 * time.Second)
	return heal
}

// sendTransfers has the senders, which share a shard, take turns in sending 1 gold. In each
// millisecond hotCount go to the receiver and one to bystander. It returns how many were refused.
func (s *script) sendTransfers(senders []string, bystander string, hotCount int, duration time.Duration) (refusedCount int) {
	entry := s.findLeader(s.shard)
	var hot, cold []*firstAttempt
	beginTransfer := func(recipient string) *firstAttempt {
		index := len(hot) + len(cold)
		request := s.newRequest(senders[index%len(senders)], transferFormat, recipient, 1)
		request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), fmt.Sprint(s.now, index))
		return s.beginAttempt(write{request: request, entry: entry, acceptsRefusal: true})
	}
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		for range hotCount {
			hot = append(hot, beginTransfer(s.receiver))
		}
		cold = append(cold, beginTransfer(bystander))
	}
	for _, first := range cold {
		s.requireOutcome(first, outcomeOK, "")
	}
	for _, first := range hot {
		if s.runUntil(s.now+recoveryTimeout, func() bool { return first.isFinished }); first.response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
			continue
		}
		if s.requireOutcome(first, outcomeRefused, "overloaded"); first.response.GetError().GetRetryAfterMs() == 0 {
			s.failRun("the refusal {%v} has no retry_after_ms", first.response)
		}
		refusedCount++
	}
	return refusedCount
}

func TestStatusListsHotRecipientButNotItsSenders(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const senderCount, hotCount = 23, 2
		senders := s.createSenders(senderCount)
		bystander := s.createPlayer(s.shard, 100_000)
		s.awaitRecovery()
		s.runFor(2 * time.Second) // Leaders are balanced after the start, and a new leader has no counts.
		s.sendTransfers(senders, bystander, hotCount, 2100*time.Millisecond)
		rates := map[string]float64{}
		for _, replica := range s.findLeader(s.shard).process.engine.GetStatus().Replicas {
			for _, hotKey := range replica.HotKeys {
				rates[fmt.Sprintf("%s recipient=%t", hotKey.Key, hotKey.Recipient)] = hotKey.RequestsPerSecond
			}
		}
		// The bystander gets 1,000 transfers/s, and each sender makes 130.
		if rate := rates[s.receiver+" recipient=true"]; rate < 1500 || rate > 2500 || rates[bystander+" recipient=true"] == 0 || len(rates) != 2 {
			s.failRun("hot keys = %v, expected the recipients %s with about 2000 requests/s and %s", rates, s.receiver, bystander)
		}
	})
}

func TestTransfersToHotRecipientAreShedOnlyWhileItsShardIsCongested(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		// 48,000/s exceeds the 30,000/s that each of the region's two shards guarantees.
		const senderCount, hotCount, durationMilliseconds = 101, 48, 800
		senders := s.createSenders(senderCount)
		bystander := s.createPlayer(s.getShard(s.receiver), 100_000)
		for _, member := range s.machines {
			member.maxSyncLatency = 500 * time.Microsecond
		}
		s.awaitRecovery()
		s.runFor(2 * time.Second)
		if refusedCount := s.sendTransfers(senders, bystander, hotCount, durationMilliseconds*time.Millisecond); refusedCount != 0 {
			s.failRun("refused_count=%d without congestion, expected 0", refusedCount)
		}
		for _, member := range s.listShardMachines(s.getShard(s.receiver)) {
			member.maxSyncLatency = 20 * time.Millisecond
		}
		refusedCount := s.sendTransfers(senders, bystander, hotCount, durationMilliseconds*time.Millisecond)
		if maxCount := (hotCount - 30) * durationMilliseconds; refusedCount == 0 || refusedCount > maxCount {
			s.failRun("refused_count=%d under congestion, expected 1 to %d", refusedCount, maxCount)
		}
		s.requireGold(s.receiver, int64(1000+2*hotCount*durationMilliseconds-refusedCount))
	})
}

func TestTransfersToHotRecipientAreQueuedDuringCut(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(twoRegionsVariant, func(s *script) {
		// 48,000/s exceeds the 30,000/s that each of the region's two shards guarantees.
		const senderCount, hotCount, durationMilliseconds = 101, 48, 800
		senders := s.createSenders(senderCount)
		heal := s.cutCongestedShard()
		if refusedCount := s.sendTransfers(senders, s.sender, hotCount, durationMilliseconds*time.Millisecond); refusedCount != 0 {
			s.failRun("refused_count=%d during the cut, expected 0", refusedCount)
		}
		heal()
		s.requireGold(s.receiver, 1000+hotCount*durationMilliseconds)
	}))
}

func TestShedBidsAcrossCutNameTheUnreachableRegion(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(twoRegionsVariant, func(s *script) {
		const bidsPerMillisecond, durationMilliseconds = 48, 800
		const auctionFormat = `create_listing{item{asset:"ore" quantity:1} currency:"gold" auction{starting_bid:10} duration_ms:3600000}`
		listingID, bidders := s.requireWrite(s.receiver, auctionFormat).Id, s.createSenders(101)
		defer s.cutCongestedShard()()
		var bids []*firstAttempt
		for range durationMilliseconds {
			for range bidsPerMillisecond {
				request := s.newRequest(bidders[len(bids)%len(bidders)], `bid{listing_id:%d currency:"gold" amount:10}`, listingID)
				request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), fmt.Sprint(len(bids)))
				bids = append(bids, s.beginAttempt(write{request: request, entry: s.findLeader(s.shard), acceptsRefusal: true}))
			}
			s.runFor(time.Millisecond)
		}
		countsByDelay := map[uint32]int{}
		for _, first := range bids {
			s.requireOutcome(first, outcomeRefused, "region_unreachable")
			countsByDelay[first.response.GetError().GetRetryAfterMs()]++
		}
		if len(countsByDelay) != 2 || countsByDelay[100] == 0 || countsByDelay[4000] < len(bids)*9/10 {
			s.failRun("refusals by retry_after_ms = %v, expected 100 until the listing is found to be hot, and 4000 for nine tenths", countsByDelay)
		}
	}))
}
