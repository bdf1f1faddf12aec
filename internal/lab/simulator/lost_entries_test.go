package simulator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

const (
	mintGoldFormat = `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`
	// directSeed gives a world without gateways, and allGatewaysSeed one in which every region has them.
	directSeed, allGatewaysSeed = 0, 2
)

// rollbackCase is a world in which the sender is on the first shard and the receiver on the last.
type rollbackCase struct {
	options Options
	regions []topology.RegionSpecification
}

func newRollbackCase(seed uint64, version format.Version, regions ...topology.RegionSpecification) rollbackCase {
	return rollbackCase{Options{Seed: seed, initialVersion: version}, regions}
}

func newFirstAndLastShardScript(world *simulation) *script {
	s, shards := &script{faultInjector: newFaultInjector(world), requests: &workload{simulation: world}}, world.world.Regions.ListShards()
	s.sender, s.receiver = s.createPlayer(0, 0), s.createPlayer(shards[len(shards)-1], 1000)
	return s
}

// runWithoutAudit runs body in a world that cannot recover, or whose history is not valid.
func (c rollbackCase) runWithoutAudit(t *testing.T, body func(*script)) {
	const success = "the script has ended"
	failures := runScript(c.options, func(source) []topology.RegionSpecification { return c.regions }, func(world *simulation) {
		s := newFirstAndLastShardScript(world)
		body(s)
		s.failRun(success)
	}).Failures
	if len(failures) != 1 || !strings.HasSuffix(failures[0], success) {
		t.Errorf("failures = %q", failures)
	}
}

// runUntilHalted requires the sender's shard to halt, and the receiver to have had one mint and creditCount transfers.
func (c rollbackCase) runUntilHalted(t *testing.T, creditCount uint64, body func(*script)) {
	c.runWithoutAudit(t, func(s *script) {
		body(s)
		s.requireWithin(recoveryTimeout, "the loss of entries", func() string {
			for _, member := range s.listShardMachines(s.shard) {
				if state := member.process.engine.GetState(s.shard); state == nil || !state.IsHalted() {
					return "the shard is running"
				}
			}
			return ""
		})
		s.runFor(5 * time.Second)
		if player, _ := s.getState(s.getShard(s.receiver)).FindPlayer(s.getAccount(s.receiver)); player.Version != 1+creditCount {
			s.failRun("the receiver has version=%d, expected one mint and %d transfers", player.Version, creditCount)
		}
	})
}

// runRollbackCases runs body in a world of two regions, with and without gateways, from each version.
func runRollbackCases(t *testing.T, versions []format.Version, body func(*testing.T, rollbackCase)) {
	for _, version := range versions {
		for _, seed := range []uint64{directSeed, allGatewaysSeed} {
			t.Run(fmt.Sprintf("version=%d seed=%d", version, seed), func(t *testing.T) {
				t.Parallel()
				body(t, newRollbackCase(seed, version, newRegion(0, 3, 2), newRegion(1, 3, 1)))
			})
		}
	}
}

func (s *script) getState(shard topology.ShardID) *economy.State {
	return s.findLeader(shard).process.engine.GetState(shard)
}

func (s *script) getAccount(name string) uint64 {
	id, err := s.world.Regions.ParsePlayer(name)
	s.requireNoError(err)
	return id.Account
}

func (s *script) isolateFirstCell() (heal func()) {
	return s.network.cutLinks(s.machines[:3], s.machines[3:], false)
}

// loseWrites restarts the sender's cell on disks from before write.
func (s *script) loseWrites(write func()) {
	s.runFor(3 * time.Second) // The verifier shards have the checksum probes of all earlier writes.
	s.loseWritesAtOnce(write)
}

func (s *script) loseWritesAtOnce(write func()) {
	cell := s.listShardMachines(s.shard)
	var oldDisks []disk
	for _, member := range cell {
		oldDisks = append(oldDisks, member.disk.copyAfterPowerLoss(s.random))
	}
	write()
	s.restartOnDisks(cell, oldDisks)
}

func (s *script) restartOnDisks(cell []*machine, disks []disk) {
	for index, member := range cell {
		member.killProcess()
		member.disk = disks[index]
	}
	clear(s.digests)
	for _, member := range cell {
		member.startProcess()
	}
}

func (s *script) requireTransfers(sender string, count int) {
	for range count {
		s.requireWrite(sender, transferFormat, s.receiver, 1)
	}
}

// loseThreeTransfers restarts the sender's cell on disks from before three transfers that the receiver has applied.
func (s *script) loseThreeTransfers(beforeRestart func()) {
	s.loseWrites(func() {
		s.requireTransfers(s.sender, 3)
		s.awaitRecovery()
		beforeRestart()
	})
}

// loseMint restarts the sender's cell on disks from before a write that has sent no message of its own.
func (s *script) loseMint(beforeRestart func()) {
	s.loseWrites(func() {
		s.requireWrite(s.sender, mintGoldFormat)
		s.runFor(2 * time.Second)
		beforeRestart()
	})
}

// checkWriteRefused returns an error if the sender's shard executes a write within 10 s.
func (s *script) checkWriteRefused() error {
	getResponse := s.beginWrite(s.sender, mintGoldFormat)
	if s.runFor(10 * time.Second); getResponse().GetOutcome() == outcomeOK {
		return fmt.Errorf("shard=%s has executed a write on old disks", s.shard)
	}
	return nil
}

func TestIdleShardOnOldDisksHalts(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runUntilHalted(t, 3, func(s *script) { s.loseThreeTransfers(func() {}) })
	})
}

func TestShardOnOldDisksHaltsBeforeItServes(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runUntilHalted(t, 3, func(s *script) {
			s.loseThreeTransfers(func() {})
			for range 100 {
				for _, member := range s.machines[:3] {
					s.startWrite(write{request: s.newRequest(s.sender, mintGoldFormat), entry: member})
				}
				s.runFor(20 * time.Millisecond)
			}
			if player, _ := s.getState(s.shard).FindPlayer(s.getAccount(s.sender)); player.Version != 1 {
				s.failRun("the sender has version=%d, expected only its first mint", player.Version)
			}
		})
	})
}

// Only the checksum shows the loss, and the receiver must not apply the fourth and fifth transfer.
// The cell is cut off from its own region, so its transfers take the same lane as before.
func TestShardOnOldDisksHaltsAfterPassingItsSequenceAgain(t *testing.T) {
	t.Parallel()
	for _, version := range allVersions {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			newRollbackCase(allGatewaysSeed, version, newRegion(0, 6, 2)).runUntilHalted(t, 3, func(s *script) {
				var heal func()
				s.loseThreeTransfers(func() { heal = s.isolateFirstCell() })
				s.requireTransfers(s.sender, 5)
				if _, last := s.getState(s.shard).Outbox().GetRange(s.getShard(s.receiver), outbox.LaneTransfer); last != 5 {
					s.failRun("the transfer lane is at sequence=%d, expected 5", last)
				}
				heal()
			})
		})
	}
}

// The shard serves during the cut. Those transfers take the backlog lane, whose checksum shows no loss.
func TestIsolatedShardOnOldDisksIsCreditedNothing(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runUntilHalted(t, 3, func(s *script) {
			var heal func()
			s.loseThreeTransfers(func() { heal = s.isolateFirstCell() })
			s.runFor(3 * time.Second)
			s.requireTransfers(s.sender, 5)
			// The next leader must withhold the messages too.
			leader := s.findLeader(s.shard)
			leader.killProcess()
			s.runFor(3 * time.Second)
			leader.startProcess()
			s.runFor(3 * time.Second)
			heal()
		})
	})
}

// The second shard of the cell has lost nothing, but what it sends comes from the forked one.
func TestForkedValueDoesNotLeaveThroughIdleShard(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runUntilHalted(t, 3, func(s *script) {
			var heal func()
			neighbor := s.createPlayer(1, 2000)
			s.loseThreeTransfers(func() { heal = s.isolateFirstCell() })
			s.requireWrite(s.sender, transferFormat, neighbor, 1000)
			s.runFor(time.Second)
			s.requireWrite(neighbor, transferFormat, s.receiver, 2000)
			heal()
		})
	})
}

// The lost transfer went to a region that stays unreachable, and the same gold then goes to a third.
func TestThirdRegionDoesNotCreditSpentValue(t *testing.T) {
	t.Parallel()
	newRollbackCase(directSeed, format.Latest, newRegion(0, 3, 1), newRegion(1, 3, 1), newRegion(2, 3, 1)).runUntilHalted(t, 0, func(s *script) {
		firstRecipient := s.createPlayer(topology.NewShardID(1, 0), 2000)
		s.loseWrites(func() {
			s.requireWrite(s.sender, transferFormat, firstRecipient, 1000)
			s.runFor(2 * time.Second)
			s.network.cutLinks(s.machines[3:6], slices.Concat(s.machines[:3], s.machines[6:]), false)
		})
		s.beginWrite(s.sender, transferFormat, s.receiver, 1000)
	})
}

func TestShardWithoutMessagesOnOldDisksHalts(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runUntilHalted(t, 0, func(s *script) {
			s.loseMint(func() {})
			s.requireNoError(s.checkWriteRefused())
		})
	})
}

// Only the receiver's cell knows of the loss: the transfer follows a mark, and the next one is not due.
func TestEveryCellOfLargeRegionIsAsked(t *testing.T) {
	t.Parallel()
	newRollbackCase(gatewaySeed, format.Latest, newRegion(0, 3, 1), newRegion(1, 24, 8)).runUntilHalted(t, 1, func(s *script) {
		s.runFor(3 * time.Second)
		s.requireWrite(s.sender, mintGoldFormat)
		s.runFor(250 * time.Millisecond)
		s.loseWritesAtOnce(func() {
			s.startWrite(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 1), entry: s.findLeader(s.shard)})
			s.runFor(500 * time.Millisecond)
		})
	})
}

func TestIsolatedRegionServesAfterRestartOnItsCurrentDisks(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		heal := s.cutRegions()
		s.restartAllAfterPowerLoss()
		s.requireTransfers(s.sender, 1)
		s.requireWrite(s.receiver, transferFormat, s.sender, 3)
		heal()
		s.requireGold(s.receiver, 998)
	}))
}

func TestRestartedRegionsExchangeMessagesWhileACellIsDown(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.restartAllAfterPowerLoss()
		for _, member := range s.machines[3:6] {
			member.killProcess()
		}
		s.requireBid(s.receiver, s.requireAuction(time.Hour), 50)
		for _, member := range s.machines[3:6] {
			member.startProcess()
		}
	}))
}

// The old disks have applied and acknowledged nothing, so no receipt contradicts the latest ones.
func TestLatestDisksServeAgainAfterStartOnOldDisks(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		var latestDisks []disk
		s.loseThreeTransfers(func() {
			latestDisks = stopAndGetDisks(s.machines[:3])
			s.requireWrite(s.receiver, transferFormat, s.sender, 10)
		})
		s.runFor(5 * time.Second)
		s.restartOnDisks(s.machines[:3], latestDisks)
		s.requireGold(s.sender, 1007)
	}))
}

// An isolated cell cannot tell old disks from a power loss, after which it must serve.
func TestIsolatedShardOnOldDisksRefusesWrites(t *testing.T) {
	t.Parallel()
	newRollbackCase(directSeed, format.Latest, newRegion(0, 3, 1), newRegion(1, 3, 1)).runWithoutAudit(t, func(s *script) {
		s.loseThreeTransfers(func() { s.isolateFirstCell() })
		expectedfailure.Require(t, "K2", s.checkWriteRefused())
	})
}
