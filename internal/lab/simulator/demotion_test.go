package simulator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func (s *script) waitUntilDemoted(demoted *machine) {
	s.requireWithin(recoveryTimeout, "the demotion", func() string {
		for _, shard := range s.world.Cells[0].Shards {
			leader := s.findLeader(shard)
			if leader == nil || !slices.Contains(leader.getReplicaStatus(shard).Demoted, demoted.id) || leader.getReplicaStatus(shard).IsChangingMembership {
				return fmt.Sprintf("shard=%s has not demoted node=%d", shard, demoted.id)
			}
		}
		return ""
	})
}

// Each restart follows a transfer to another region, which would halt a shard that had lost it.
func TestCellServesThroughRestartsOnAnyDiskWhileNodeIsDown(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			getRegions := func(source) []topology.RegionSpecification {
				return []topology.RegionSpecification{newRegion(0, nodeCount, 2), newRegion(1, 3, 1)}
			}
			reportFailures(t, runScript(Options{Seed: uint64(nodeCount)}, getRegions, func(world *simulation) {
				s := newFirstAndLastShardScript(world)
				dead, survivors := s.machines[0], s.machines[1:nodeCount]
				initialDisk := survivors[0].disk.copyAfterPowerLoss(s.random)
				dead.cutPower()
				s.waitUntilDemoted(dead)
				restart := func(target *machine, changeDisk func()) {
					s.requireTransfers(s.sender, 1)
					target.killProcess()
					changeDisk()
					target.startProcess()
					s.requireWithin(recoveryTimeout, "the restart", func() string {
						if !s.isRepaired(target) {
							return fmt.Sprintf("node=%d is not ready", target.id)
						}
						return ""
					})
				}
				restart(survivors[0], func() { survivors[0].disk = initialDisk })
				for _, target := range survivors {
					oldDisk := target.disk.copyAfterPowerLoss(s.random)
					restart(target, func() {})
					restart(target, func() { target.disk = oldDisk })
					restart(target, func() { target.disk = newDisk(s.world) })
				}
				dead.startProcess()
				s.requireGold(s.sender, int64(1000-1-3*len(survivors)))
			}).Failures)
		})
	}
}
