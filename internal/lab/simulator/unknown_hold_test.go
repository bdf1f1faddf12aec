package simulator

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/shard"
)

// loseBid restarts the sender's cell on disks from before a bid, whose settlement the receiver's shard still has to deliver.
func (s *script) loseBid(beforeRestart func()) {
	s.requireWrite(s.sender, `mint{reason:"loot" amounts{asset:"gold" quantity:100}}`)
	s.requireWrite(s.receiver, `mint{reason:"loot" amounts{asset:"ore" quantity:1}}`)
	listingID := s.requireWrite(s.receiver, `create_listing{item{asset:"ore" quantity:1} currency:"gold" auction{starting_bid:10} duration_ms:600000}`).Id
	s.loseWrites(func() {
		heal := s.network.cutLinks(s.machines[3:], s.machines[:3], true)
		owner, encoded := s.encodeWrite(s.newRequest(s.sender, `bid{listing_id:%d currency:"gold" amount:20}`, listingID))
		s.submitCall(s.findLeader(owner), time.Second, &shard.Call{Shard: owner, Command: encoded}, func(*shard.Call) {}) // A retry would create the hold again.
		s.runFor(time.Second)
		beforeRestart()
		heal()
	})
}

func TestShardOnOldDisksHaltsAtASettlementOfALostHold(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"answering": 0, "restarted": time.Millisecond, "silent": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
				c.regions[1] = newRegion(1, 6, 2)
				c.runWithoutAudit(t, func(s *script) {
					var stopped []*machine
					s.loseBid(func() {
						if downtime > 0 {
							stopped = s.listShardMachines(s.getShard(s.receiver))
						}
						for _, member := range stopped {
							member.killProcess()
						}
					})
					s.runFor(downtime)
					for _, member := range stopped {
						member.startProcess()
					}
					s.runFor(20 * time.Second)
					if s.findLeader(s.shard).process.engine.GetStatus().Replicas[0].HaltReason == "" {
						s.failRun("the shard reports no halt")
					}
				})
			})
		})
	}
}
