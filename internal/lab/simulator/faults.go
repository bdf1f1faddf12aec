package simulator

import (
	"slices"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// faultKind injects one kind of fault at a machine. inject returns the function
// that ends the fault, or nil if the fault is not possible now.
type faultKind struct {
	name   string
	inject func(*faultInjector, *machine) (heal func())
}

var (
	killFault            = faultKind{"kill", (*faultInjector).killNode}
	pauseFault           = faultKind{"pause", (*faultInjector).pauseNode}
	powerLossFault       = faultKind{"power_loss", (*faultInjector).cutNodePower}
	emptyDiskFault       = faultKind{"empty_disk", (*faultInjector).wipeDisk}
	oldDiskFault         = faultKind{"old_disk", (*faultInjector).restoreOldDisk}
	replacementFault     = faultKind{"machine_replacement", (*faultInjector).replaceMachine}
	addCellFault         = faultKind{"add_cell_command", (*faultInjector).runAddCell}
	pausedLeaderFault    = faultKind{"old_disk_with_paused_leader", (*faultInjector).damageDiskWithPausedLeader}
	regionPowerLossFault = faultKind{"power_loss_of_region", (*faultInjector).cutRegionPower}
	regionPartitionFault = faultKind{"region_partition", (*faultInjector).cutRegion}
	terminationFault     = faultKind{"terminate", (*faultInjector).terminateNode}
	clockStepFault       = faultKind{"clock_step", (*faultInjector).stepClock}
	slowNodeFault        = faultKind{"slow_node", (*faultInjector).delayNode}
	moveFault            = faultKind{"shard_move", (*faultInjector).moveShard}
)

// abruptFaults take effect at once, so they can be aimed at a protocol step.
var abruptFaults = []faultKind{
	killFault, pauseFault, powerLossFault, emptyDiskFault, oldDiskFault,
	{"power_loss_during_write", (*faultInjector).tearWrite},
	regionPowerLossFault,
	{"stalled_disk", (*faultInjector).stallDisk},
	{"node_partition", (*faultInjector).isolateNode},
	{"one_way_partition", (*faultInjector).cutOneWay},
	{"partial_partition", (*faultInjector).cutPartially},
}

var faultKinds = slices.Concat(abruptFaults, []faultKind{
	replacementFault, pausedLeaderFault, addCellFault,
	terminationFault,
	{"long_pause", (*faultInjector).pauseForLong},
	{"flipped_bit", (*faultInjector).flipBit},
	{"disk_loss_with_lagging_peer", (*faultInjector).damageDiskWithLaggingPeer},
	{"full_disk", (*faultInjector).fillDisk},
	{"failed_fsync", (*faultInjector).failSync},
	clockStepFault,
	{"successive_clock_steps", (*faultInjector).stepClocksInTurn},
	regionPartitionFault,
	{"flapping_partition", (*faultInjector).flapLink},
	slowNodeFault,
	{"lossy_node", (*faultInjector).dropNodePackets},
	{"limited_bandwidth", (*faultInjector).limitBandwidth},
	{"repeated_pauses", (*faultInjector).pauseRepeatedly},
	{"short_pauses", (*faultInjector).pauseNearTheStallTimeout},
	{"node_without_other_regions", (*faultInjector).cutFromRegions},
	{"lossy_network", (*faultInjector).degradeNetwork},
	{"replace_node_command", (*faultInjector).runReplaceNode},
})

// faultInjector overlaps faults freely, with two exceptions that the guarantees
// exclude: a second damaged disk in a region before the first is repaired, and
// two wrong clocks at a time in a region.
type faultInjector struct {
	*simulation
	// heals has the function that ends each fault, or nil once it has run.
	heals                   []func()
	isStopped, isOverriding bool
	// damaged, wrongClocks and replacements are indexed by region.
	damaged, wrongClocks [topology.MaxRegionCount]*machine
	// regionClockOffsets is how far all clocks of each region have been moved.
	regionClockOffsets [topology.MaxRegionCount]time.Duration
	// replacements are the machines that replaced others since the last damage.
	replacements [topology.MaxRegionCount][]*machine
	// oldDisks has copies that were taken earlier in the run.
	oldDisks map[*machine][]disk
}

func newFaultInjector(s *simulation) *faultInjector {
	return &faultInjector{simulation: s, oldDisks: map[*machine][]disk{}}
}

// start injects a random subset of the kinds of fault for duration.
func (f *faultInjector) start(duration time.Duration) {
	kinds := []faultKind{drawElement(f.random, faultKinds)}
	for _, kind := range faultKinds {
		if f.random.drawBool(0.4) {
			kinds = append(kinds, kind)
		}
	}
	for range f.random.IntN(4) {
		kinds = append(kinds, faultKind{"aimed_at_step", (*faultInjector).aimAtStep})
	}
	// These need a healthy region, so one of them may start before the other faults.
	openings := []faultKind{addCellFault}
	// Few worlds have a cell of five or two cells in a region, so those get their own faults often.
	if len(f.world.Cells[0].Nodes) == 5 {
		kinds, openings = append(kinds, pausedLeaderFault), append(openings, pausedLeaderFault, pausedLeaderFault, pausedLeaderFault)
	}
	if len(f.world.Cells) > len(f.world.Regions) {
		replacements := faultKind{"replacements_during_move", (*faultInjector).replaceSourcesDuringMove}
		kinds = append(kinds, moveFault, moveFault, replacements, faultKind{"remove_cell_command", (*faultInjector).runRemoveCell})
		openings = append(openings, replacements)
	}
	for _, member := range f.listShardMachines(0) {
		f.saveDisk(member)
	}
	f.continueDemotedShards()
	maxInterval := drawElement(f.random, []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second})
	firstAt := time.Duration(0)
	if f.random.drawBool(0.12 * float64(len(openings))) {
		firstAt = f.random.drawDuration(500*time.Millisecond, 3*time.Second)
		f.injectFault(drawElement(f.random, openings), f.findLeader(0), 0)
	}
	for at := firstAt; at < duration; at += f.random.drawDuration(0, maxInterval) {
		f.scheduleAfter(at, func() {
			f.saveDisk(f.drawMachine())
		})
		f.scheduleAfter(at, func() { f.injectFault(drawElement(f.random, kinds), f.drawMachine(), f.drawFaultDuration()) })
	}
}

func (f *faultInjector) saveDisk(target *machine) {
	f.oldDisks[target] = append(f.oldDisks[target], target.disk.copyAfterPowerLoss(f.random))
}

func (f *faultInjector) drawFaultDuration() time.Duration {
	return f.random.drawDuration(0, drawElement(f.random, []time.Duration{50 * time.Millisecond, time.Second, time.Second, 4 * time.Second}))
}

func (f *faultInjector) injectFault(kind faultKind, target *machine, duration time.Duration) {
	heal := kind.inject(f, target)
	if heal == nil {
		return
	}
	f.result.FaultCounts[kind.name]++
	f.logger.Info("fault", "kind", kind.name, "node", target.id, "duration", duration)
	index := len(f.heals)
	f.heals = append(f.heals, heal)
	f.scheduleAfter(duration, func() { f.healFault(index) })
}

func (f *faultInjector) healFault(index int) {
	if heal := f.heals[index]; heal != nil {
		f.heals[index] = nil
		heal()
	}
}

// healAll ends every fault.
func (f *faultInjector) healAll() {
	f.logger.Info("healing all faults")
	f.isStopped = true
	for index := range f.heals {
		f.healFault(index)
	}
	for _, member := range f.machines {
		member.disk.files.beforeSync = nil
		member.startProcess()
	}
	f.republishWorld()
}

// scheduleStep runs a later step of a fault, unless the faults have stopped.
func (f *faultInjector) scheduleStep(delay time.Duration, step func()) {
	f.scheduleAfter(delay, func() {
		if !f.isStopped {
			step()
		}
	})
}

func (f *faultInjector) listMachines(matches func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(candidate *machine) bool {
		return candidate.isReplaced || candidate.lacksDirectory || !matches(candidate)
	})
}

func (f *faultInjector) listRegionPeers(target *machine) []*machine {
	return f.listMachines(func(other *machine) bool { return other != target && other.region == target.region })
}

// drawMachine favors leaders.
func (f *faultInjector) drawMachine() *machine {
	if leader := f.findLeader(drawElement(f.random, f.world.Regions.ListShards())); leader != nil && f.random.drawBool(0.5) {
		return leader
	}
	return drawElement(f.random, f.listMachines(func(*machine) bool { return true }))
}

func (f *faultInjector) killNode(target *machine) func() {
	if target.process == nil {
		return nil
	}
	target.killProcess()
	return target.startProcess
}

func (f *faultInjector) terminateNode(target *machine) func() {
	process := target.process
	if process == nil {
		return nil
	}
	process.post(process.engine.Host().BeginDrain)
	return func() {
		if process.isAlive() {
			target.killProcess()
			target.startProcess()
		}
	}
}

func (f *faultInjector) pauseNode(target *machine) func() {
	process := target.process
	if process == nil || process.isPaused {
		return nil
	}
	process.isPaused = true
	return process.resume
}

func (f *faultInjector) cutNodePower(target *machine) func() {
	target.cutPower()
	return target.startProcess
}

// tearWrite cuts the power between a write and its fsync.
func (f *faultInjector) tearWrite(target *machine) func() {
	if target.process == nil {
		return nil
	}
	files := target.disk.files
	files.beforeSync, files.marksFailedPagesClean = target.cutPower, false
	return func() {
		files.beforeSync = nil
		target.startProcess()
	}
}

func (f *faultInjector) cutRegionPower(target *machine) func() {
	isWorldWide := f.random.drawBool(0.3)
	victims := f.listMachines(func(other *machine) bool { return isWorldWide || other.region == target.region })
	for _, victim := range victims {
		victim.cutPower()
	}
	return func() {
		for _, victim := range victims {
			f.scheduleAfter(f.random.drawDuration(0, 300*time.Millisecond), victim.startProcess)
		}
	}
}

// isRepaired reports whether no shard depends on what damaged, which may be nil, has lost.
func (f *faultInjector) isRepaired(damaged *machine) bool {
	if damaged == nil {
		return true
	}
	if !damaged.isReplaced && (damaged.process == nil || len(damaged.process.engine.Host().GetStatus().UnconfirmedShards) > 0) {
		return false
	}
	for index := range f.world.Regions[damaged.region].ShardCount {
		shard := topology.NewShardID(damaged.region, index)
		if members := f.listShardMachines(shard); slices.Contains(members, damaged) {
			if !damaged.getReplicaStatus(shard).IsReady {
				return false
			}
		} else if slices.ContainsFunc(members, func(member *machine) bool { return !member.isReplicaReady(shard) }) {
			return false
		}
	}
	return true
}

// beginDamage stops target and reports true, if its region has repaired the previous damage.
func (f *faultInjector) beginDamage(target *machine) bool {
	region := target.region
	if target.isReplaced || !f.isRepaired(f.damaged[region]) || slices.ContainsFunc(f.replacements[region], func(added *machine) bool { return !f.isRepaired(added) }) {
		return false
	}
	f.damaged[region], f.replacements[region] = target, nil
	target.killProcess()
	return true
}

func (f *faultInjector) wipeDisk(target *machine) func() {
	if !f.beginDamage(target) {
		return nil
	}
	target.disk = newDisk(target.disk.world)
	return target.startProcess
}

func (f *faultInjector) restoreOldDisk(target *machine) func() {
	if len(f.oldDisks[target]) == 0 || !f.beginDamage(target) {
		return nil
	}
	target.disk = drawElement(f.random, f.oldDisks[target]).copyAfterPowerLoss(f.random)
	return target.startProcess
}

func (f *faultInjector) flipBit(target *machine) func() {
	if !f.beginDamage(target) {
		return nil
	}
	target.disk.files.flipBit(f.random)
	return target.startProcess
}

func (f *faultInjector) fillDisk(target *machine) func() {
	target.disk.files.isFull = true
	return func() { target.disk.files.isFull = false }
}

func (f *faultInjector) stallDisk(target *machine) func() {
	if target.isDiskStalled {
		return nil
	}
	target.isDiskStalled = true
	return func() {
		if target.isDiskStalled = false; target.process != nil {
			target.process.resumeWork()
		}
	}
}

func (f *faultInjector) failSync(target *machine) func() {
	if target.process == nil {
		return nil
	}
	files := target.disk.files
	files.beforeSync, files.marksFailedPagesClean = func() {}, true
	return func() { files.beforeSync = nil }
}

func (f *faultInjector) drawClockStep() time.Duration {
	bound := drawElement(f.random, []time.Duration{400 * time.Millisecond, 10 * time.Second, 48 * time.Hour})
	return f.random.drawDuration(-bound, bound)
}

func (f *faultInjector) stepClock(target *machine) func() {
	return f.stepClockBy(target, f.drawClockStep())
}

// stepClockBy returns an idempotent function that corrects the clock, or nil.
func (f *faultInjector) stepClockBy(target *machine, step time.Duration) func() {
	if f.wrongClocks[target.region] != nil {
		return nil
	}
	f.wrongClocks[target.region] = target
	target.clockOffset += step
	return sync.OnceFunc(func() {
		f.wrongClocks[target.region] = nil
		target.clockOffset -= step
	})
}

func (f *faultInjector) isolateNode(target *machine) func() {
	return f.network.cutLinks([]*machine{target}, f.listMachines(func(other *machine) bool { return other != target }), false)
}

func (f *faultInjector) cutOneWay(target *machine) func() {
	senders, receivers := []*machine{target}, f.listMachines(func(other *machine) bool { return other != target })
	if f.random.drawBool(0.5) {
		senders, receivers = receivers, senders
	}
	return f.network.cutLinks(senders, receivers, true)
}

// cutPartially separates target from one peer of its region and some remote machines.
func (f *faultInjector) cutPartially(target *machine) func() {
	others := f.listMachines(func(other *machine) bool { return other.region != target.region && f.random.drawBool(0.5) })
	return f.network.cutLinks([]*machine{target}, append(others, drawElement(f.random, f.listRegionPeers(target))), false)
}

// cutRegion separates the region of target from one other region or from all, in one direction or both.
func (f *faultInjector) cutRegion(target *machine) func() {
	remote := f.listMachines(func(other *machine) bool { return other.region != target.region })
	if len(remote) == 0 {
		return nil
	}
	if region := drawElement(f.random, remote).region; f.random.drawBool(0.5) {
		remote = slices.DeleteFunc(remote, func(other *machine) bool { return other.region != region })
	}
	return f.network.cutLinks(append(f.listRegionPeers(target), target), remote, f.random.drawBool(0.3))
}

func (f *faultInjector) flapLink(target *machine) func() {
	cut := drawElement(f.random, []func(*machine) func(){f.isolateNode, f.cutPartially, f.cutRegion})
	var healCut, toggle func()
	isHealed := false
	toggle = func() {
		if healCut != nil {
			healCut()
			healCut = nil
		} else if !isHealed {
			healCut = cut(target)
		}
		if !isHealed {
			f.scheduleAfter(f.random.drawDuration(20*time.Millisecond, 500*time.Millisecond), toggle)
		}
	}
	toggle()
	return func() {
		isHealed = true
		toggle()
	}
}

func (f *faultInjector) degradeNetwork(*machine) func() {
	n := f.network
	n.lossProbability, n.duplicationProbability, n.reorderingProbability = f.random.Float64()/5, f.random.Float64()/5, f.random.Float64()/5
	return func() { n.lossProbability, n.duplicationProbability, n.reorderingProbability = 0, 0, 0 }
}
