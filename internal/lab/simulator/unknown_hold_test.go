package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// loseBid restarts the sender's cell on disks from before a bid, whose settlement the receiver's shard still has to deliver.
func (s *script) loseBid(beforeRestart func()) {
	s.requireWrite(s.sender, `mint{reason:"loot" amounts{asset:"gold" quantity:100}}`)
	s.requireWrite(s.receiver, `mint{reason:"loot" amounts{asset:"ore" quantity:1}}`)
	listingID := s.requireWrite(s.receiver, `create_listing{item{asset:"ore" quantity:1} currency:"gold" auction{starting_bid:10} duration_ms:600000}`).Id
	s.loseWrites(func() {
		heal := s.network.cutLinks(s.machines[3:], s.machines[:3], true)
		owner, encoded := s.encodeWrite(s.newRequest(s.sender, `bid{listing_id:%d currency:"gold" amount:20}`, listingID))
		s.submitCall(s.findLeader(owner), time.Second, &rpc.Call{Shard: owner, Command: encoded}, func(*rpc.Call) {}) // A retry would create the hold again.
		s.runFor(time.Second)
		beforeRestart()
		heal()
	})
}

func TestShardOnOldDisksHaltsAtASettlementOfALostHold(t *testing.T) {
	t.Parallel()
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

func stopAndGetDisks(cell []*machine) (disks []disk) {
	for _, member := range cell {
		member.killProcess()
		disks = append(disks, member.disk)
	}
	return disks
}

// The old disks close two auctions that the receiver leads. The first settlement has the sequence number of
// the lost refund, so its acknowledgement halts nothing. The second names the hold that the refund has released.
func TestSettlementFromOldDisksDoesNotCrashItsDestination(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		reportFailures(t, runScript(c.options, func(source) []topology.RegionSpecification { return c.regions }, func(world *simulation) {
			s := newFirstAndLastShardScript(world)
			rival, cell := s.createPlayer(s.shard, 2000), s.listShardMachines(s.shard)
			s.requireBid(s.receiver, s.requireAuction(15*time.Second), 20)
			listingID := s.requireAuction(15 * time.Second)
			s.requireBid(s.receiver, listingID, 20)
			var latestDisks []disk
			s.loseWrites(func() {
				s.requireBid(rival, listingID, 50)
				s.requireGold(s.receiver, 980)
				latestDisks = stopAndGetDisks(cell)
			})
			s.runFor(20 * time.Second)
			if s.getState(s.getShard(s.receiver)).IsHalted() {
				s.failRun("the receiver's shard has halted")
			}
			s.requireWrite(s.receiver, mintGoldFormat)
			s.restartOnDisks(cell, latestDisks)
			s.requireGold(s.receiver, 981)
		}).Failures)
	})
}

// A settlement names its hold only by ID, which the old disks assign again, here to a bid on a local auction.
func TestSettlementOfLostHoldLeavesOtherHolds(t *testing.T) {
	t.Parallel()
	for _, version := range allVersions {
		newRollbackCase(directSeed, version, newRegion(0, 3, 1), newRegion(1, 3, 1)).runWithoutAudit(t, func(s *script) {
			bidder, listingID := s.createPlayer(s.shard, 2000), s.requireAuction(time.Hour)
			var heal func()
			s.loseBid(func() { heal = s.isolateFirstCell() })
			s.requireBid(bidder, listingID, 30)
			countHolds := func() int { return len(slices.Collect(s.getState(s.shard).Holds())) }
			if holdCount := countHolds(); holdCount != 1 {
				s.failRun("the shard has %d holds before the heal, expected 1", holdCount)
			}
			heal()
			s.runFor(10 * time.Second)
			if countHolds() == 0 {
				s.failRun("the settlement of a lost bid of player=%s has released the leading bid of player=%s", s.sender, bidder)
			}
		})
	}
}
