package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// publishWorld gives the topology to one running node, which spreads it.
func (f *faultInjector) publishWorld(world *topology.World) {
	f.world = world
	if running := f.listMachines(func(candidate *machine) bool { return candidate.process != nil }); len(running) > 0 {
		process := drawElement(f.random, running).process
		process.post(func() { process.engine.PublishWorld(world) })
	}
}

// republishWorld is an operator who repeats a topology command, but only for a
// node that gossip cannot reach: no node that it knows has the latest version.
func (f *faultInjector) republishWorld() {
	hasLatest := func(node topology.Node) bool {
		peer := f.machines[node.ID-1]
		return !peer.isReplaced && peer.disk.world.Version == f.world.Version
	}
	for _, member := range f.machines {
		if process := member.process; process != nil && !slices.ContainsFunc(member.disk.world.ListNodes(), hasLatest) {
			f.result.EventCounts["topology_republished"]++
			process.post(func() { process.engine.PublishWorld(f.world) })
			f.scheduleAfter(time.Second, f.republishWorld)
			return
		}
	}
}

// moveShard moves a shard of the first region to its other cell, if it has two.
// The previous move need not have finished.
func (f *faultInjector) moveShard(*machine) func() {
	cells := f.world.Cells
	if len(cells) < 2 || cells[1].Region != 0 {
		return nil
	}
	move := topology.Move{Shard: topology.NewShardID(0, f.random.IntN(f.world.Regions[0].ShardCount)), Cell: cells[0].Name}
	if slices.Contains(cells[0].Shards, move.Shard) {
		move.Cell = cells[1].Name
	}
	next, err := f.world.MoveShard(move)
	f.requireNoError(err)
	f.logger.Info("moving a shard", "shard", move.Shard, "cell", move.Cell)
	f.publishWorld(next)
	return func() {}
}

// replaceMachine destroys a machine, and starts an empty one with a new ID
// instead. While one replica is gone for good, the restart of another one blocks
// its cell until an operator overrides the quarantine, as the guarantees say.
func (f *faultInjector) replaceMachine(target *machine) func() {
	node, _ := f.world.FindNode(target.id)
	next, err := f.world.ReplaceNode(node.Name, topology.Machine{Host: fmt.Sprintf("spare-%d.invalid", len(f.machines))})
	f.requireNoError(err)
	if !f.beginDamage(target) {
		return nil
	}
	target.isReplaced, target.refusesConnections = true, false
	f.publishWorld(next)
	replacement := f.addMachine(next.LastNodeID)
	f.damaged[target.region] = replacement
	f.overrideBlockedReplicas(replacement)
	return replacement.startProcess
}

// overrideBlockedReplicas is an operator who follows the advice of status for as
// long as the replaced machine is its region's only damage.
func (f *faultInjector) overrideBlockedReplicas(replacement *machine) {
	if f.damaged[replacement.region] != replacement {
		return
	}
	for _, peer := range f.listRegionPeers(replacement) {
		process := peer.process
		if process == nil {
			continue
		}
		for _, status := range process.engine.Host().GetStatus().Replicas {
			if status.IsBlocked && !slices.ContainsFunc(status.WaitingFor, func(id topology.NodeID) bool { return !f.machines[id-1].isReplaced }) {
				process.post(func() {
					err := process.engine.Host().OverrideQuarantine(status.Shard)
					f.logger.Info("overriding a quarantine", "node", peer.id, "shard", status.Shard, "error", err)
					f.result.EventCounts["quarantine_override"]++
				})
			}
		}
	}
	f.scheduleAfter(time.Second, func() { f.overrideBlockedReplicas(replacement) })
}
