package simulator

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// stepTimeout is how long a fault waits for the step that it aims at.
const stepTimeout = 3 * time.Second

// protocolStep is a moment in a replica's life that lasts too briefly for a fault
// at a random time to hit it.
type protocolStep struct {
	name       string
	isComplete func(before, after *replication.ReplicaStatus) bool
	// causes are the faults that lead to the step.
	causes []faultKind
}

var (
	restartCauses    = []faultKind{killFault, oldDiskFault}
	membershipCauses = []faultKind{emptyDiskFault, replacementFault, moveFault}

	quarantineEnd = protocolStep{"quarantine_end", func(before, after *replication.ReplicaStatus) bool {
		return before.State == replication.StateQuarantined && after.State != replication.StateQuarantined
	}, restartCauses}

	historyCopy = protocolStep{"history_copy", func(before, after *replication.ReplicaStatus) bool {
		return !before.LacksHistory && after.LacksHistory
	}, membershipCauses}

	protocolSteps = []protocolStep{
		quarantineEnd,
		{"new_term", func(before, after *replication.ReplicaStatus) bool { return after.Term > before.Term }, restartCauses},
		{"new_leader", func(before, after *replication.ReplicaStatus) bool {
			return before.State != replication.StateLeader && after.State == replication.StateLeader
		}, restartCauses},
		{"readiness", func(before, after *replication.ReplicaStatus) bool {
			return !before.IsReady && after.IsReady
		}, []faultKind{oldDiskFault, emptyDiskFault}},
		{"first_snapshot", func(before, after *replication.ReplicaStatus) bool {
			return before.State == replication.StateJoining && after.State != replication.StateJoining
		}, membershipCauses},
		historyCopy,
		{"full_history", func(before, after *replication.ReplicaStatus) bool {
			return before.LacksHistory && !after.LacksHistory
		}, membershipCauses},
		{"membership_change", func(before, after *replication.ReplicaStatus) bool {
			return !slices.Equal(before.Voters, after.Voters) || !slices.Equal(before.Learners, after.Learners)
		}, membershipCauses},
		{"checkpoint", func(before, after *replication.ReplicaStatus) bool {
			return after.CheckpointIndex > before.CheckpointIndex
		}, nil},
	}
)

// watchStep calls onStep after each cycle in which a replica on watched completes
// step, until onStep returns true or stepTimeout has passed.
func (f *faultInjector) watchStep(watched *machine, step protocolStep, onStep func(topology.ShardID) (isDone bool)) {
	deadline := f.now + stepTimeout
	var previous []replication.ReplicaStatus
	watched.cycleWatchers = append(watched.cycleWatchers, func(host *replication.Host) bool {
		if f.isStopped || f.now > deadline {
			return true
		}
		earlier := previous
		previous = host.GetStatus().Replicas
		for index := range min(len(earlier), len(previous)) {
			if before, after := &earlier[index], &previous[index]; before.Shard == after.Shard && step.isComplete(before, after) && onStep(after.Shard) {
				return true
			}
		}
		return false
	})
}

// aimAtStep causes a step in target's region. Right after one of its occurrences,
// it injects one or two faults, into that node, the shard's leader or another peer.
func (f *faultInjector) aimAtStep(target *machine) func() {
	step, hasFired := drawElement(f.random, protocolSteps), false
	if len(step.causes) > 0 {
		f.injectFault(drawElement(f.random, step.causes), target, f.random.drawDuration(0, 500*time.Millisecond))
	}
	for _, watched := range f.listMachines(func(other *machine) bool { return other.region == target.region }) {
		f.watchStep(watched, step, func(shard topology.ShardID) bool {
			if !hasFired && f.random.drawBool(0.4) {
				hasFired = true
				f.result.EventCounts["fault_at_"+step.name]++
				for range 1 + f.random.IntN(2) {
					victim := drawElement(f.random, []*machine{watched, watched, f.findLeader(shard), drawElement(f.random, f.listRegionPeers(watched))})
					f.scheduleStep(0, func() {
						if victim != nil && !victim.isReplaced {
							f.injectFault(drawElement(f.random, abruptFaults), victim, f.drawFaultDuration())
						}
					})
				}
			}
			return hasFired
		})
	}
	return func() {}
}
