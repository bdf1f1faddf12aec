package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// publishWorld gives the topology to one running node, which spreads it.
func (f *faultInjector) publishWorld(world *topology.World) {
	f.world = world
	if running := f.listMachines(func(candidate *machine) bool { return candidate.process != nil }); len(running) > 0 {
		process := drawElement(f.random, running).process
		process.post(func() { process.engine.PublishWorld(world) })
	}
}

// republishWorld is an operator who repeats a topology command, but only if the nodes that
// had accepted the latest version are lost. The nodes that it adds have it without a publication.
func (f *faultInjector) republishWorld() {
	hasAccepted := func(peer *machine) bool {
		return !peer.isReplaced && peer.disk.world.Version == f.world.Version && peer.initialVersion < f.world.Version
	}
	isOutdated := func(peer *machine) bool { return peer.process != nil && peer.disk.world.Version < f.world.Version }
	if outdated := f.listMachines(isOutdated); len(outdated) > 0 && !slices.ContainsFunc(f.machines, hasAccepted) {
		f.result.EventCounts["topology_republished"]++
		process := outdated[0].process
		process.post(func() { process.engine.PublishWorld(f.world) })
		f.scheduleAfter(time.Second, f.republishWorld)
	}
}

// getRegionStatus is what the operator's commands see of a region.
func (f *faultInjector) getRegionStatus(region topology.RegionID) *admin.WorldStatus {
	var reports []admin.NodeReport
	for _, node := range f.world.ListPeers() {
		report := admin.NodeReport{Node: node}
		if process := f.machines[node.ID-1].process; process != nil && !process.isPaused && process.region == region {
			report.Status = process.engine.GetStatus()
		}
		if f.machines[node.ID-1].region == region && (report.Status != nil || !f.world.IsDeparting(node.ID)) {
			reports = append(reports, report)
		}
	}
	return admin.SummarizeRegion(f.world, reports, region)
}

// repeatCommand polls as a topology command does, until it is done or the faults stop.
func (f *faultInjector) repeatCommand(attempt func() (isDone bool)) {
	if !attempt() {
		f.scheduleStep(pollInterval, func() { f.repeatCommand(attempt) })
	}
}

// drawMove returns the move of a shard of the first region, or nil if that has one cell.
func (f *faultInjector) drawMove() *topology.Move {
	shard := topology.NewShardID(0, f.random.IntN(f.world.Regions[0].ShardCount))
	cells := slices.DeleteFunc(slices.Clone(f.world.Cells), func(cell topology.Cell) bool {
		return cell.Region != 0 || slices.Contains(cell.Shards, shard)
	})
	if len(cells) == 0 {
		return nil
	}
	return &topology.Move{Shard: shard, Cell: drawElement(f.random, cells).Name}
}

func (f *faultInjector) publishMove(move topology.Move) {
	next, err := f.world.MoveShard(move)
	f.requireNoError(err)
	f.logger.Info("moving a shard", "shard", move.Shard, "cell", move.Cell)
	f.publishWorld(next)
}

// moveShard does not wait for the previous move or for a healthy region.
func (f *faultInjector) moveShard(*machine) func() {
	move := f.drawMove()
	if move == nil {
		return nil
	}
	f.publishMove(*move)
	return func() {}
}

// moveShards moves one shard at a time, and only while the first region has no
// problem. At such a moment without a move, it calls done.
func (f *faultInjector) moveShards(planMove func() *topology.Move, done func()) {
	f.repeatCommand(func() bool {
		if f.getRegionStatus(0).CheckHealth() != nil {
			return false
		}
		move := planMove()
		if move == nil {
			done()
		} else {
			f.publishMove(*move)
		}
		return move == nil
	})
}

func (f *faultInjector) newSpareMachine(offset int) topology.Machine {
	return topology.Machine{Host: fmt.Sprintf("spare-%d.invalid", len(f.machines)+offset)}
}

func (f *faultInjector) listSpareMachines(count int) (spares []topology.Machine) {
	for offset := range count {
		spares = append(spares, f.newSpareMachine(offset))
	}
	return spares
}

// runAddCell gives the first region a second cell, unless it has one. It then
// rebalances, or removes the first cell.
func (f *faultInjector) runAddCell(target *machine) func() {
	if f.drawMove() != nil {
		return f.runRemoveCell(target)
	}
	next, err := f.world.AddCell(0, f.listSpareMachines(drawElement(f.random, []int{3, 3, 5})))
	f.requireNoError(err)
	f.publishWorld(next)
	for _, node := range next.Cells[len(next.Cells)-1].Nodes {
		f.scheduleAfter(f.random.drawDuration(0, 300*time.Millisecond), f.addMachine(node.ID).startProcess)
	}
	if f.random.drawBool(0.5) {
		return f.runRemoveCell(target)
	}
	f.moveShards(func() *topology.Move { return f.world.PlanRebalance(0) }, func() { f.result.EventCounts["cells_rebalanced"]++ })
	return func() {}
}

// runRemoveCell drains the cell of the first shard, and removes it.
func (f *faultInjector) runRemoveCell(*machine) func() {
	name := f.world.FindShardCell(0).Name
	f.moveShards(func() *topology.Move {
		// After an error, such as another command's removal of a cell, RemoveCell fails too.
		move, _ := f.world.PlanDrain(name)
		return move
	}, func() {
		next, err := f.world.RemoveCell(name)
		if err != nil {
			return
		}
		for _, node := range f.world.FindCellByName(name).ListPeers() {
			f.machines[node.ID-1].destroy()
		}
		f.result.EventCounts["cell_removed"]++
		f.logger.Info("removing a cell", "cell", name)
		f.publishWorld(next)
	})
	return func() {}
}

// replaceMachine destroys a machine if the fault model permits a lost disk, and replaces it.
func (f *faultInjector) replaceMachine(target *machine) func() {
	if f.world.IsDeparting(target.id) || !f.beginDamage(target) {
		return nil
	}
	return f.publishReplacement(target).startProcess
}

// runReplaceNode replaces a running machine as soon as the command's own check permits it.
func (f *faultInjector) runReplaceNode(target *machine) func() {
	f.repeatCommand(func() bool { return target.isReplaced || f.replaceNode(target) })
	return func() {}
}

// replaceNode reports whether the command has accepted the replacement.
func (f *faultInjector) replaceNode(target *machine) bool {
	if f.world.IsDeparting(target.id) {
		return true
	}
	node, _ := f.world.FindNode(target.id)
	status := f.getRegionStatus(target.region)
	if !f.isRepaired(f.damaged[target.region]) || status.CheckNodeRemoval(node.Name) != nil {
		return false
	}
	f.result.EventCounts["node_replaced_by_command"]++
	// The other half has --immediately.
	if next, err := f.world.ReplaceRunningNode(node.Name, f.newSpareMachine(0)); err == nil && status.IsRunning(node.ID) && f.random.drawBool(0.5) {
		f.publishDeparture(target, next)
		return true
	}
	f.publishReplacement(target).startProcess()
	return true
}

// publishDeparture keeps target until it has left its shards, and starts its successor late.
func (f *faultInjector) publishDeparture(target *machine, next *topology.World) {
	f.logger.Info("replacing a running node", "node", target.id, "replacement", next.LastNodeID)
	f.publishWorld(next)
	f.scheduleAfter(f.random.drawDuration(0, 3*time.Second), f.addMachine(next.LastNodeID).startProcess)
	f.repeatCommand(func() bool {
		if target.isReplaced || f.getRegionStatus(target.region).CheckDeparture(target.id) != nil {
			return target.isReplaced
		}
		next, err := f.world.RemoveDepartingNode(target.id)
		f.requireNoError(err)
		f.result.EventCounts["departure_completed"]++
		target.destroy()
		f.publishWorld(next)
		return true
	})
}

// publishReplacement destroys target, and returns an empty machine with a new ID instead.
func (f *faultInjector) publishReplacement(target *machine) *machine {
	node, _ := f.world.FindNode(target.id)
	next, err := f.world.ReplaceNode(node.Name, f.newSpareMachine(0))
	f.requireNoError(err)
	f.logger.Info("replacing a node", "node", target.id, "replacement", next.LastNodeID)
	target.destroy()
	f.publishWorld(next)
	replacement := f.addMachine(next.LastNodeID)
	f.damaged[target.region], f.replacements[target.region] = nil, append(f.replacements[target.region], replacement)
	if !f.isOverriding {
		f.isOverriding = true
		f.overrideBlockedReplicas()
	}
	return replacement
}

// overrideBlockedReplicas is an operator who follows the advice of status for a
// replica that waits only for replaced machines, unless its disk may be an old copy.
// Like "override --cell", it includes the replica of that shard that reports a lost quorum.
func (f *faultInjector) overrideBlockedReplicas() {
	awaitsOnlyReplaced := func(status replication.ReplicaStatus) bool {
		return status.IsBlocked && !slices.ContainsFunc(status.WaitingFor, func(id topology.NodeID) bool { return !f.machines[id-1].isReplaced })
	}
	members := f.listMachines(func(member *machine) bool { return member.process != nil && member != f.damaged[member.region] })
	for _, member := range members {
		process := member.process
		for _, status := range process.engine.Host().GetStatus().Replicas {
			isBlockedPeer := func(peer *machine) bool { return awaitsOnlyReplaced(peer.getReplicaStatus(status.Shard)) }
			if awaitsOnlyReplaced(status) || status.HasLostQuorum && slices.ContainsFunc(members, isBlockedPeer) {
				process.post(func() {
					err := process.engine.Host().OverrideQuarantine(status.Shard)
					f.logger.Info("overriding a quarantine", "node", member.id, "shard", status.Shard, "error", err)
					f.result.EventCounts["quarantine_override"]++
				})
			}
		}
	}
	f.scheduleAfter(time.Second, f.overrideBlockedReplicas)
}

// continueDemotedShards is an operator who follows the advice of status in the one case of the fault model in which a shard loses its
// quorum. Of two voters, one is lost and the survivor has restarted. The lost one has been
// replaced. Or the world has started without tombstones, the region has several cells and the topology has changed since the demotion.
func (f *faultInjector) continueDemotedShards() {
	for _, member := range f.listMachines(func(member *machine) bool { return member.process != nil && member != f.damaged[member.region] }) {
		process := member.process
		for _, status := range process.engine.Host().GetStatus().Replicas {
			hasOtherCell := len(f.world.ListRegionNodes(member.region)) > len(f.world.FindShardCell(status.Shard).Nodes)
			// In joint consensus, the replica with the most complete log may be another than the survivor.
			isRestartedSurvivor := func(id topology.NodeID) bool {
				other := f.machines[id-1].getReplicaStatus(status.Shard)
				hasReplacedVoter := slices.ContainsFunc(other.PairedVoters, func(id topology.NodeID) bool { return f.machines[id-1].isReplaced })
				return other.LastIndex > 0 && !other.HasRecovered && f.machines[id-1].startCount > 1 && slices.Contains(other.PairedVoters, id) &&
					(hasReplacedVoter || f.initialVersion < format.Latest && hasOtherCell && f.world.Version > other.WorldVersion)
			}
			if status.HasLostQuorum && !status.IsPlaced && slices.ContainsFunc(status.Voters, isRestartedSurvivor) {
				process.post(func() {
					err := process.engine.Host().OverrideQuarantine(status.Shard)
					f.logger.Info("overriding a lost quorum", "node", member.id, "shard", status.Shard, "error", err)
					f.result.EventCounts["lost_quorum_override"]++
				})
			}
		}
	}
	f.scheduleAfter(time.Second, f.continueDemotedShards)
}
