package simulator

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

var lostCellSeedCount = flag.Uint64("lost-cell-seed-count", 4, "the seeds of TestLostCellsAreRestored")

func TestLostCellsAreRestored(t *testing.T) {
	t.Parallel()
	for seed := range *lostCellSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runScript(getLostCellOptions(Options{Seed: seed}), drawLostCellRegions, (*simulation).runLostCells)
			if reportFailures(t, result.Failures); result.EventCounts["cell_restored"] == 0 {
				t.Error("no cell was restored")
			}
		})
	}
}

// Each weakened protocol must lead to a refusal, and without the restore's verification to a broken world.
func TestWeakenedOutputCommitFails(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 8
	for name, weakened := range map[string]archiveModel{"no gate": {omitsGate: true}, "no upload by standbys": {dropsStandbyUploads: true}} {
		for _, omitsVerification := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, omits_verification=%t", name, omitsVerification), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(maxSeedCount) {
					options, model := getLostCellOptions(Options{Seed: seed}), weakened
					options.archive = &model
					failures := runScript(options, drawLostCellRegions, func(s *simulation) { s.loseAndRestoreCells(omitsVerification) }).Failures
					if len(failures) > 0 && strings.Contains(failures[0], "the restore is refused") != omitsVerification {
						return
					}
				}
				t.Errorf("none of %d seeds failed as expected", maxSeedCount)
			})
		}
	}
}

// runStandbyCase runs body in a world with standbys, whose sender and receiver are in different regions.
func runStandbyCase(t *testing.T, body func(*script)) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 6, 2), newRegion(1, 3, 1)}
	}
	reportFailures(t, runScript(getLostCellOptions(Options{}), getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
		current.sender, current.receiver = current.createPlayer(0, 0), current.createPlayer(topology.NewShardID(1, 0), 1000)
		s.runFor(3 * time.Second)
		body(current)
	}).Failures)
}

// requireDelivery sends a transfer, and requires its acknowledgement within timeout.
func (s *script) requireDelivery(recipient string, timeout time.Duration) {
	s.requireWrite(s.sender, transferFormat, recipient, 1)
	s.requireWithin(timeout, "a transfer", func() string {
		if leader := s.findLeader(s.shard); leader != nil {
			if acknowledged, last := leader.process.engine.GetState(s.shard).Outbox().GetRange(s.getShard(recipient), outbox.LaneTransfer); last > 0 && acknowledged == last {
				return ""
			}
		}
		return "the transfer is not acknowledged"
	})
}

func (s *script) requireProtection(isExpected bool) {
	if problem := s.findUnprotectedNode(); (problem == "") != isExpected {
		s.failRun("problem=%q, expected is_protected=%t", problem, isExpected)
	}
}

func TestStandbyFailsOverWithoutOpeningTheGate(t *testing.T) {
	runStandbyCase(t, func(s *script) {
		gates := s.findLeader(s.shard).process.engine.GetStandbyStatus().GetGates()
		standby := s.machines[gates[1].StandbyNodeId-1]
		standby.cutPower()
		s.requireDelivery(s.receiver, 4*time.Second)
		s.runFor(5 * time.Second)
		s.requireProtection(true)
		standby.startProcess()
		s.requireGold(s.receiver, 1001)
	})
}

func TestStandbysOutlastAnOutageOfTheArchive(t *testing.T) {
	runStandbyCase(t, func(s *script) {
		s.archive.isDown = true
		s.runFor(8 * time.Second)
		s.scheduleAfter(time.Second, s.terminateNode(s.findLeader(s.shard)))
		s.runFor(8 * time.Second)
		s.requireDelivery(s.receiver, 6*time.Second)
		s.archive.isDown = false
		s.requireWithin(10*time.Second, "the outage", s.findUnprotectedNode)
	})
}

func TestIsolatedRegionTradesBetweenItsCells(t *testing.T) {
	runStandbyCase(t, func(s *script) {
		neighbor, heal := s.createPlayer(1, 2000), s.cutRegions()
		s.runFor(10 * time.Second)
		s.requireDelivery(neighbor, time.Second)
		s.requireProtection(true)
		heal()
	})
}

func TestGateOpensWhileACellIsDown(t *testing.T) {
	runStandbyCase(t, func(s *script) {
		stopped := slices.Clone(s.listShardMachines(1))
		for _, member := range stopped {
			member.cutPower()
		}
		s.requireDelivery(s.receiver, 7*time.Second)
		s.requireProtection(false)
		for _, member := range stopped {
			member.startProcess()
		}
		s.requireWithin(10*time.Second, "the cell's start", s.findUnprotectedNode)
	})
}

// The region is isolated, so only its own standbys have the lost cell's last entries. With two shards, the move leaves the source without any.
func TestCellIsRestoredAfterItsLossDuringAMove(t *testing.T) {
	t.Parallel()
	for _, phase := range []movePhase{phaseCopying, phaseJoint, phaseArrived} {
		for lostIndex, lostName := range []string{"source", "destination"} {
			for _, shardCount := range []int{2, 4} {
				t.Run(fmt.Sprintf("%s, lost %s, shard_count=%d", phase, lostName, shardCount), func(t *testing.T) {
					t.Parallel()
					getRegions := func(source) []topology.RegionSpecification {
						return []topology.RegionSpecification{newRegion(0, 6, shardCount), newRegion(1, 3, 1)}
					}
					reportFailures(t, runScript(getLostCellOptions(Options{}), getRegions, func(s *simulation) {
						requests := newWorkload(s)
						s.runFor(3 * time.Second)
						s.requireWithin(recoveryTimeout, "the start", s.findUnprotectedNode)
						requests.issueRequests(requestKinds, 2*time.Second+unansweredTime, 5*time.Millisecond)
						loss := newFaultInjector(s).newCellLoss(func(cell topology.Cell) bool { return cell.Name == s.world.Cells[lostIndex].Name })
						loss.move = &topology.Move{Shard: s.world.Cells[0].Shards[0], Cell: s.world.Cells[1].Name}
						s.runFor(time.Second)
						s.unansweredShards = append(slices.Clone(loss.shards), loss.move.Shard)
						s.runFor(unansweredTime / 2)
						heal := loss.isolateRegion()
						s.runFor(unansweredTime / 2)
						release := loss.startMove(phase)
						loss.disconnectMachines(0, false)
						release()
						heal()
						loss.restoreCells()
					}).Failures)
				})
			}
		}
	}
}

func TestMoveIsUnprotectedUntilTheDestinationsStandbyHasTheShardsLog(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 6, 4)} }
	reportFailures(t, runScript(getLostCellOptions(Options{}), getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s)}
		requests := newWorkload(s)
		s.runFor(3 * time.Second)
		s.archive.isDown = true
		requests.issueRequests(marketKinds, 3*time.Second, 5*time.Millisecond)
		s.runFor(3 * time.Second)
		current.requireProtection(true)
		current.faultInjector.publishMove(topology.Move{Shard: 0, Cell: s.world.Cells[1].Name})
		s.runFor(time.Second)
		current.requireProtection(false)
		s.archive.isDown = false
		s.requireWithin(10*time.Second, "the outage", s.findUnprotectedNode)
	}).Failures)
}

func TestLostLinkBetweenOneLeaderAndItsStandbyKeepsTheProtection(t *testing.T) {
	runStandbyCase(t, func(s *script) {
		leader := s.findLeader(s.shard)
		standby := s.machines[leader.process.engine.GetStandbyStatus().GetGates()[1].StandbyNodeId-1]
		heal := s.network.cutLinks([]*machine{leader}, []*machine{standby}, false)
		s.requireDelivery(s.receiver, 10*time.Second)
		s.runFor(10 * time.Second)
		var failure error
		if problem := s.findUnprotectedNode(); problem != "" {
			failure = errors.New(problem)
		}
		expectedfailure.Require(t, "operator17-3", failure)
		heal()
		s.requireWithin(10*time.Second, "the heal", s.findUnprotectedNode)
	})
}
