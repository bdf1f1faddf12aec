package simulator

import (
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestReceiptThatHasLeftMemoryIsPaidOnce(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		const redeemFormat = `redeem_receipt{receipt_id:"store:1" reason:"store" amounts{asset:"gold" quantity:5}}`
		sendWrite := func(player, text string, outcome sunreachv1.Outcome, code string) {
			s.requireOutcome(s.beginAttempt(write{request: s.newRequest(player, "%s", text), entry: s.findLeader(s.getShard(player)), wait: 2 * time.Second}), outcome, code)
		}
		waitForEviction := func() {
			isEvicted := func() bool {
				return !slices.ContainsFunc(s.world.Regions.ListShards(), func(shard topology.ShardID) bool {
					return len(slices.Collect(s.getLeaderState(shard).GetView().Receipts.Keys)) > 0
				})
			}
			for deadline := s.now + 3*time.Minute; !isEvicted(); s.runFor(time.Second) {
				if s.now > deadline {
					s.failRun("a leader has the receipt in memory after 3 minutes")
				}
			}
		}
		sendWrite(s.sender, redeemFormat, outcomeOK, "")
		waitForEviction()
		sendWrite(s.receiver, redeemFormat, sunreachv1.Outcome_OUTCOME_REJECTED, "receipt_redeemed")
		s.restartAllAfterPowerLoss()
		s.awaitRecovery()
		sendWrite(s.sender, `reverse_receipt{receipt_id:"store:1" reason:"chargeback" shortfall_policy:SHORTFALL_POLICY_DEBT}`, outcomeOK, "")
		waitForEviction()
		sendWrite(s.receiver, redeemFormat, sunreachv1.Outcome_OUTCOME_REJECTED, "receipt_reversed")
		s.requireGold(s.sender, 1000)
		s.requireGold(s.receiver, 1000)
	}))
}
