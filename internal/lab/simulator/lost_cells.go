package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/operator/audit"
	"github.com/sulvane/sunreach/internal/operator/recovery"
)

// isLostCellSeed reports whether seed loses and restores cells.
func isLostCellSeed(seed uint64) bool { return seed%29 == 28 }

// unansweredTime exceeds what a protected cell loses here. Its clients get no answers for that long
// before the loss, so that every acknowledged write must survive, and the usual check of the history applies.
const unansweredTime = 2 * time.Second

func drawLostCellRegions(random source) []topology.RegionSpecification {
	regions := []topology.RegionSpecification{newRegion(0, 6, 2+random.IntN(3)), newRegion(1, 3, 2)}
	if random.drawBool(0.5) {
		regions = append(regions, newRegion(2, 3, 1))
	}
	return regions
}

// cellLoss loses cells under load, and runs the steps of `sunreach restore --cell` or `--region`.
type cellLoss struct {
	*faultInjector
	cellNames    []string
	shards       []topology.ShardID
	lostMachines []*machine
	// move, if not nil, starts before the loss.
	move *topology.Move
	// heals reconnect the lost machines that keep running.
	heals []func()
	// omitsVerification weakens the restore, to show what a weakened protocol leads to.
	omitsVerification bool
}

// runLostCells is the script of a lost-cell seed.
func (s *simulation) runLostCells() { s.loseAndRestoreCells(false) }

func (s *simulation) loseAndRestoreCells(omitsVerification bool) {
	requests := newWorkload(s)
	for range 1 + s.random.IntN(2) {
		const faultDuration = 4 * time.Second
		requests.issueRequests(requestKinds, faultDuration, 50*time.Millisecond)
		faults := newFaultInjector(s)
		for elapsed := time.Duration(0); elapsed < faultDuration; elapsed += time.Second {
			kind := drawElement(s.random, []faultKind{{"kill", (*faultInjector).killNode}, {"pause", (*faultInjector).pauseNode}, {"region_cut", (*faultInjector).cutRegion}})
			faults.injectFault(kind, faults.drawMachine(), s.random.drawDuration(0, time.Second))
			s.runFor(time.Second)
		}
		faults.healAll()
		s.awaitRecovery()
		s.runFor(3 * time.Second)
		s.requireWithin(recoveryTimeout, "the last fault", s.findUnprotectedNode)

		requests.issueRequests(requestKinds, 3*unansweredTime, 20*time.Millisecond)
		s.runFor(s.random.drawDuration(0, unansweredTime))
		loss := newFaultInjector(s).drawCellLoss()
		loss.omitsVerification = omitsVerification
		loss.loseCells()
		s.runFor(s.random.drawDuration(0, 8*time.Second))
		s.archive.isDown = false
		loss.restoreCells()
		requests.issueRequests(requestKinds, 2*time.Second, 20*time.Millisecond)
		s.runFor(2 * time.Second)
		s.awaitRecovery()
	}
}

func (s *simulation) findUnprotectedNode() string {
	for _, member := range s.machines {
		if member.process == nil {
			continue
		}
		for _, gate := range member.process.engine.GetStandbyStatus().GetGates() {
			if !gate.Protected {
				return fmt.Sprintf("node=%d has bypassed its standby in region %s", member.id, gate.Region)
			}
		}
	}
	return ""
}

func (f *faultInjector) drawCellLoss() *cellLoss {
	drawn, isRegionLost := drawElement(f.random, f.world.Cells), f.random.drawBool(0.5)
	loss := f.newCellLoss(func(cell topology.Cell) bool {
		return cell.Name == drawn.Name || isRegionLost && cell.Region == drawn.Region
	})
	if drawn.Region == 0 && f.random.drawBool(0.5) {
		loss.move = f.drawMove()
	}
	return loss
}

func (f *faultInjector) newCellLoss(isLost func(topology.Cell) bool) *cellLoss {
	loss := &cellLoss{faultInjector: f}
	for _, cell := range f.world.Cells {
		if isLost(cell) {
			loss.cellNames, loss.shards = append(loss.cellNames, cell.Name), append(loss.shards, cell.Shards...)
			for _, node := range cell.Nodes {
				loss.lostMachines = append(loss.lostMachines, f.machines[node.ID-1])
			}
		}
	}
	return loss
}

// loseCells cuts the machines off one after another, so that their logs end at different times.
// In half of the losses they keep running and uploading, and are reconnected after the restore.
func (l *cellLoss) loseCells() {
	l.logger.Info("losing cells", "cells", l.cellNames, "move", l.move)
	l.result.FaultCounts["cell_loss"]++
	if l.unansweredShards = l.shards; l.move != nil {
		l.unansweredShards = append(slices.Clone(l.shards), l.move.Shard)
	}
	l.archive.isDown = l.random.drawBool(0.3)
	l.runFor(unansweredTime / 2)
	if l.random.drawBool(0.3) {
		// Only a standby of their own region, if they leave one, has the cells' last entries.
		defer l.isolateRegion()()
		if l.move == nil {
			// The standby gets nothing for less than its failover takes, so a message that has bypassed it depends on lost entries.
			defer l.cutOwnStandbys()()
		}
	} else if l.move == nil && l.random.drawBool(0.5) {
		// No standby gets the last entries of the shards that one machine leads, on which the other lost shards then depend.
		survivors := l.listMachines(func(member *machine) bool { return !slices.Contains(l.lostMachines, member) })
		l.archive.isDown = true
		defer l.network.cutLinks([]*machine{drawElement(l.random, l.lostMachines)}, survivors, false)()
	}
	if l.runFor(unansweredTime / 2); l.move != nil {
		defer l.startMove(drawElement(l.random, movePhases))()
		if l.archive.isDown && l.findUnprotectedNode() != "" {
			// The destination's standby has found neither the shard's last entries in memory, nor the archive.
			l.archive.isDown = false
			l.requireWithin(recoveryTimeout, "the outage", l.findUnprotectedNode)
		}
	}
	l.disconnectMachines(60*time.Millisecond, l.random.drawBool(0.5))
}

func (l *cellLoss) isolateRegion() (heal func()) {
	region := l.lostMachines[0].region
	return l.network.cutLinks(l.listMachines(func(member *machine) bool { return member.region == region }),
		l.listMachines(func(member *machine) bool { return member.region != region }), false)
}

// cutOwnStandbys disconnects the lost machines from their standbys in their own region.
func (l *cellLoss) cutOwnStandbys() (heal func()) {
	var standbys []*machine
	for _, member := range l.lostMachines {
		for _, gate := range member.process.engine.GetStandbyStatus().GetGates() {
			if standby := l.machines[gate.StandbyNodeId-1]; standby.region == member.region && !slices.Contains(l.lostMachines, standby) {
				standbys = append(standbys, standby)
			}
		}
	}
	return l.network.cutLinks(l.lostMachines, standbys, false)
}

func (l *cellLoss) disconnectMachines(maxInterval time.Duration, keepsRunning bool) {
	survivors := l.listMachines(func(member *machine) bool { return !slices.Contains(l.lostMachines, member) })
	for _, member := range l.lostMachines {
		l.runFor(l.random.drawDuration(0, maxInterval))
		if member.isLost = true; keepsRunning {
			l.heals = append(l.heals, l.network.cutLinks([]*machine{member}, survivors, false))
		} else {
			member.destroy()
		}
	}
}

// collectDependencies waits for the standbys' uploads, and for the survivors to have the current topology.
func (l *cellLoss) collectDependencies() map[topology.ShardID][]outbox.ChannelPosition {
	survivors := l.listMachines(func(member *machine) bool { return !member.isLost && member.process != nil })
	l.requireWithin(recoveryTimeout, "the loss", func() string {
		for _, member := range survivors {
			engine := member.process.engine
			if engine.GetWorld().Version != l.world.Version || slices.ContainsFunc(engine.GetStandbyStatus().GetStoredShards(), func(shard uint32) bool {
				return slices.Contains(l.shards, topology.ShardID(shard))
			}) {
				return fmt.Sprintf("node=%d has an old topology, or entries of a lost shard", member.id)
			}
		}
		return ""
	})
	positions := map[topology.ShardID][]outbox.ChannelPosition{}
	for _, member := range survivors {
		for _, shard := range l.shards {
			positions[shard] = append(positions[shard], member.process.engine.ListChannelPositions(shard)...)
		}
	}
	return positions
}

func (l *cellLoss) publishToSurvivors(world *topology.World) {
	l.world = world
	for _, member := range l.listMachines(func(member *machine) bool { return !member.isLost }) {
		member.process.post(func() { member.process.engine.PublishWorld(world) })
	}
}

func (l *cellLoss) restoreCells() {
	l.publishToSurvivors(l.world)
	next, err := l.world.ReplaceCells(l.cellNames, nil, l.findInterruptedMoves()...)
	l.requireNoError(err)
	l.shards = nil
	for _, name := range l.cellNames {
		l.shards = append(l.shards, next.FindCellByName(name).Shards...)
	}
	l.collectDependencies()
	l.publishToSurvivors(next)
	firstAddedIndex := len(l.machines)
	for id := topology.NodeID(firstAddedIndex + 1); id <= next.LastNodeID; id++ {
		l.addMachine(id)
	}
	positions := l.collectDependencies()
	cuts, states, checkpoints := l.replayShards()
	lastDropIDs := recovery.ListLastDropIDs(l.world, l.listSurvivorReports(), states)
	l.recorder.RecordCellRestore(history.CellRestore{Shards: l.shards, At: l.getWallTime()})
	for index, shard := range l.shards {
		cut := cuts[index].Timestamp
		mark, err := economy.MarkResumed(shard, checkpoints[index], cut, lastDropIDs)
		l.requireNoError(err)
		checkpoints[index].Apply(mark)
		l.archive.shards[shard] = &archivedShard{
			checkpoint: checkpoints[index], checkpointIndex: replicastore.GetNextLifeIndex(l.archive.shards[shard].getLastIndex()), checkpointTimestamp: cut, timestamp: cut,
		}
	}
	if err := economy.CheckDependencies(states, positions); err != nil && !l.omitsVerification {
		l.failRun("the restore is refused: %v", err)
	}
	l.startRestoredCells(l.machines[firstAddedIndex:])
	for _, heal := range l.heals {
		heal()
	}

	l.runFor(2 * time.Second)
	for _, member := range l.lostMachines {
		member.destroy()
	}
	l.result.EventCounts["cell_restored"] += len(l.cellNames)
}

// replayShards chooses each lost shard's cut as package recovery does. Each result has an element for each of shards.
func (l *cellLoss) replayShards() (cuts []recovery.ShardCut, states []*economy.State, checkpoints []*kv.Memory) {
	for _, shard := range l.shards {
		end := l.archive.shards[shard].timestamp
		cuts = append(cuts, recovery.ShardCut{Shard: shard, Timestamp: end, ArchivedEnd: end})
	}
	states, checkpoints = make([]*economy.State, len(cuts)), make([]*kv.Memory, len(cuts))
	l.requireNoError(recovery.SelectCuts(cuts, func(cuts []recovery.ShardCut, traces []*recovery.ChannelTrace) (err error) {
		for index, cut := range cuts {
			if traces[index] != nil && err == nil {
				states[index], checkpoints[index], err = l.archive.shards[cut.Shard].replay(cut.Shard, cut.Timestamp, traces[index])
			}
		}
		return err
	}))
	if slices.ContainsFunc(cuts, func(cut recovery.ShardCut) bool { return cut.Timestamp < cut.ArchivedEnd }) {
		l.result.EventCounts["cut_lowered"]++
	}
	if slices.ContainsFunc(cuts, func(cut recovery.ShardCut) bool { return cut.Timestamp != cuts[0].Timestamp }) {
		l.result.EventCounts["cuts_differ"]++
	}
	return cuts, states, checkpoints
}

func (l *cellLoss) startRestoredCells(machines []*machine) {
	for _, added := range machines {
		log, err := added.openLog()
		l.requireNoError(err)
		l.requireNoError(replication.Bootstrap(log, added.disk.store, added.id, l.world, func(shard topology.ShardID, write func(*kv.Batch) error) (uint64, error) {
			archived := l.archive.shards[shard]
			return archived.checkpointIndex, replicastore.CopyRanges(archived.checkpoint, kv.Ranges{replicastore.MachineKeys}, write)
		}))
		l.scheduleAfter(l.random.drawDuration(0, time.Second), added.startProcess)
	}
	l.unansweredShards = nil
}

// getLostCellOptions returns options for runLostCells.
func getLostCellOptions(options Options) Options {
	options.initialVersion, options.checksDeadlines, options.archive = format.Latest, false, &archiveModel{}
	return options
}

// checkState follows awaitRecovery. It audits the world, and requires that no request is left pending.
func (s *simulation) checkState() {
	isAudited := false
	s.startAudit(new(audit.Auditor), func(report *audit.Report, err error) {
		s.requireNoError(err)
		s.result.Failures, isAudited = append(s.result.Failures, report.Violations...), true
	})
	s.runUntil(never, func() bool { return isAudited })
	for _, shard := range s.world.Regions.ListShards() {
		for hold := range s.findLeader(shard).process.engine.GetState(shard).Holds() {
			if hold.IsPending {
				s.failRun("shard=%s has the pending hold %+v", shard, hold)
			}
		}
	}
}
