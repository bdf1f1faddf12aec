package simulator

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// At 0328a7b both tests end at the simulator's maxTimestampLead check. With that
// constant raised, they show key_expired and a pruned ledger in both regions.

const clockError = 30 * 24 * time.Hour

// checkWorldTime reports an error for each region that does not commit a
// current UUIDv7 key, or that has pruned its ledger.
func (s *script) checkWorldTime(t *testing.T) {
	s.runFor(time.Minute)
	for _, actor := range []string{s.sender, s.receiver} {
		request := s.newRequest(actor, `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
		request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), actor)
		var response *sunreachv1.WriteResponse
		s.startWrite(write{request: request, done: func(final *sunreachv1.WriteResponse) { response = final }})
		s.runUntil(s.now+recoveryTimeout, func() bool { return response != nil })
		if response.GetOutcome() != outcomeOK {
			t.Errorf("a mint for player=%s with a current UUIDv7 key has code=%s, expected ok", actor, response.GetError().GetCode())
		}
		shard := s.getShard(actor)
		state := s.findLeader(shard).process.engine.GetState(shard)
		if firstSequence, _ := state.Ledger().GetRange(); firstSequence > 1 {
			t.Errorf("shard=%s has pruned its ledger up to sequence=%d after %v, with retention.ledger=%v",
				shard, firstSequence, s.now, state.GetCatalog().GetRules().LedgerRetention)
		}
	}
}

// setDefaultLedgerRetention replaces the retention that the seed has drawn.
func (s *script) setDefaultLedgerRetention() {
	s.requireWrite("", "update_catalog{catalog_toml:%q}", fmt.Sprintf(catalogFormat, s.catalog.GetRules().InventoryCapacity, "168h"))
}

// startPeriodicTransfers sends gold between the regions every 500 ms, for duration.
func (s *script) startPeriodicTransfers(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += 500 * time.Millisecond {
		s.scheduleAfter(delay, func() { s.beginWrite(s.receiver, transferFormat, s.sender, 1) })
	}
}

// At no time do two nodes of the cell have a wrong clock. The first node's last
// sample stays in the median for as long as that node is down.
func TestClockOfStoppedNodeDoesNotCountTowardsMedian(t *testing.T) {
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.setDefaultLedgerRetention()
		cell := s.getCell()
		cell[2].clockOffset = clockError
		s.runFor(2 * time.Second)
		cell[2].killProcess()
		cell[2].clockOffset = 0
		s.runFor(time.Minute)
		s.startPeriodicTransfers(4 * time.Second)
		cell[1].clockOffset = clockError
		s.runFor(2 * time.Second)
		cell[1].clockOffset = 0
		cell[2].startProcess()
		s.checkWorldTime(t)
	}))
}

// One time server gives one cell a wrong date for two seconds.
func TestWorldRecoversFromTransientClockJumpOfOneCell(t *testing.T) {
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.setDefaultLedgerRetention()
		cell := s.getCell()
		s.startPeriodicTransfers(4 * time.Second)
		for _, offset := range []time.Duration{clockError, 0} {
			for _, member := range cell {
				member.clockOffset = offset
			}
			s.runFor(2 * time.Second)
		}
		s.checkWorldTime(t)
	}))
}
