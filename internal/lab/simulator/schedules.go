package simulator

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// The faults in this file are sequences that independent faults would almost never form.

// addHeal makes healAll end a fault whose steps may not run. heal must be idempotent.
func (f *faultInjector) addHeal(heal func()) func() {
	f.heals = append(f.heals, heal)
	return heal
}

// cutFromRegion separates target from its region's machines, except reachable.
func (f *faultInjector) cutFromRegion(target *machine, reachable ...*machine) (heal func()) {
	others := slices.DeleteFunc(f.listRegionPeers(target), func(other *machine) bool { return slices.Contains(reachable, other) })
	return f.addHeal(f.network.cutLinks([]*machine{target}, others, false))
}

// restartOnDisk reports false if the fault model permits no damage now.
func (f *faultInjector) restartOnDisk(target *machine, replacement disk) bool {
	if !f.beginDamage(target) {
		return false
	}
	f.result.FaultCounts[oldDiskFault.name]++
	f.logger.Info("fault", "kind", oldDiskFault.name, "node", target.id)
	target.disk = replacement
	target.startProcess()
	return true
}

// damageDiskWithLaggingPeer is the schedule that loses acknowledged writes
// without a quarantine. One peer falls behind while target and the others
// commit. Then target loses those writes, and can reach only that peer.
func (f *faultInjector) damageDiskWithLaggingPeer(target *machine) func() {
	lagging := drawElement(f.random, f.listRegionPeers(target))
	oldDisk := target.disk.copyAfterPowerLoss(f.random)
	if f.random.drawBool(0.3) {
		oldDisk = newDisk(oldDisk.world)
	}
	healLag := f.cutFromRegion(lagging)
	f.scheduleStep(f.random.drawDuration(300*time.Millisecond, time.Second), func() {
		if f.restartOnDisk(target, oldDisk) {
			duration := f.random.drawDuration(time.Second, 2*time.Second)
			f.scheduleAfter(duration, f.cutFromRegion(target, lagging))
			f.scheduleAfter(duration, f.cutFromRegion(lagging, target))
		}
		healLag()
	})
	return func() {}
}

// damageDiskWithPausedLeader is the schedule that loses acknowledged writes if a
// quarantine does not wait for the leader. Only one follower receives the
// leader's last entries, and forgets them while the leader is paused. Another
// reports to that follower, takes no part in the next election, and is the only
// one that the leader reaches when it resumes.
func (f *faultInjector) damageDiskWithPausedLeader(target *machine) func() {
	shard := topology.NewShardID(target.region, f.random.IntN(f.world.Regions[target.region].ShardCount))
	leader := f.findLeader(shard)
	if leader == nil {
		return nil
	}
	followers := slices.DeleteFunc(f.listShardMachines(shard), func(member *machine) bool { return member == leader })
	order := f.random.Perm(len(followers))
	damaged, lagging := followers[order[0]], followers[order[1]]
	oldDisk := damaged.disk.copyAfterPowerLoss(f.random)
	healLeader := f.cutFromRegion(leader, damaged)
	f.scheduleStep(f.random.drawDuration(100*time.Millisecond, 300*time.Millisecond), func() {
		pauseDuration := f.random.drawDuration(time.Second, 3*time.Second)
		f.injectFault(pauseFault, leader, pauseDuration)
		if !f.restartOnDisk(damaged, oldDisk) {
			healLeader()
			return
		}
		healLag := f.cutFromRegion(lagging, damaged)
		f.watchStep(damaged, quarantineEnd, func(released topology.ShardID) bool {
			if released == shard {
				f.scheduleAfter(pauseDuration, f.cutFromRegion(lagging, leader))
			}
			return released == shard
		})
		f.scheduleStep(pauseDuration, func() {
			f.scheduleAfter(time.Second, f.cutFromRegion(leader, lagging))
			healLeader()
			healLag()
		})
	})
	return func() {}
}

// replaceSourcesDuringMove is the schedule that destroys a majority if replace-node
// judges by the topology. A destination node dies as a shard starts to move. The
// operator then tries to replace the source nodes in turn.
func (f *faultInjector) replaceSourcesDuringMove(*machine) func() {
	move := f.drawMove()
	if move == nil {
		return nil
	}
	sources := f.listShardMachines(move.Shard)
	f.publishMove(*move)
	f.injectFault(powerLossFault, drawElement(f.random, f.listShardMachines(move.Shard)), f.random.drawDuration(2*time.Second, 6*time.Second))
	f.repeatCommand(func() bool {
		if sources[0].isReplaced || f.replaceNode(sources[0]) {
			sources = sources[1:]
		}
		return len(sources) == 0
	})
	return func() {}
}

// pauseForLong outlasts every timeout of the replication protocol.
func (f *faultInjector) pauseForLong(target *machine) func() {
	f.injectFault(pauseFault, target, f.random.drawDuration(4*time.Second, 12*time.Second))
	return func() {}
}

// stepClocksInTurn stops a node while its clock is wrong, corrects that clock, and
// then makes a peer's clock wrong in the same direction.
func (f *faultInjector) stepClocksInTurn(target *machine) func() {
	step := f.drawClockStep()
	correctFirst := f.stepClockBy(target, step)
	if correctFirst == nil {
		return nil
	}
	f.addHeal(correctFirst)
	f.scheduleStep(f.random.drawDuration(100*time.Millisecond, time.Second), func() {
		f.injectFault(killFault, target, f.random.drawDuration(3*time.Second, 5*time.Second))
		correctFirst()
		f.scheduleStep(f.random.drawDuration(0, 3*time.Second), func() {
			second := faultKind{"clock_step", func(f *faultInjector, peer *machine) func() { return f.stepClockBy(peer, step) }}
			f.injectFault(second, drawElement(f.random, f.listRegionPeers(target)), f.drawFaultDuration())
		})
	})
	return func() {}
}
