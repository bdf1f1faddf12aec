package simulator

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/engine/shard"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	logDirectory = "log"
	// supervisorDelay is how long a process that exited by itself stays down.
	supervisorDelay = 300 * time.Millisecond
)

// disk is everything that a machine stores.
type disk struct {
	files *fileSystem
	store *memory.Store
	world *topology.World
}

func newDisk(world *topology.World) disk { return disk{newFileSystem(), memory.NewStore(), world} }

func (d disk) copyAfterPowerLoss(random source) disk {
	return disk{d.files.copyAfterPowerLoss(random), d.store.CrashClone(), d.world}
}

// machine is a node's hardware.
type machine struct {
	*simulation
	id     topology.NodeID
	region topology.RegionID
	disk   disk
	// process is nil while the node is down.
	process *process
	// refusesConnections is false for a machine without power, which is silent.
	refusesConnections bool
	// isReplaced means that the machine has left the topology for good, alone or with its cell.
	isReplaced bool
	// isLost means that the machine's cell is restored elsewhere. It may still run, but answers no client.
	isLost bool
	// lacksDirectory is set for a machine of an added region until the operator has its directory.
	lacksDirectory bool
	// startCount is the number of processes that the machine has started.
	startCount int
	// initialVersion is that of the topology in the machine's first directory.
	initialVersion   uint64
	clockOffset      time.Duration
	isDiskStalled    bool
	isDiskNearlyFull bool
	isCPUBusy        bool
	withheldTime     health.WithheldTimeMeter
	maxSyncLatency   time.Duration
	// Each of cycleWatchers is called after every cycle, until it returns true.
	cycleWatchers []func(*replication.Host) (isDone bool)
}

// addMachine adds the machine of a node of the current topology, with an empty disk.
func (s *simulation) addMachine(id topology.NodeID) *machine {
	_, cell := s.world.FindNode(id)
	added := &machine{
		simulation: s, id: id, region: cell.Region, disk: newDisk(s.world), initialVersion: s.world.Version, refusesConnections: true,
		clockOffset:    s.random.drawDuration(-20*time.Millisecond, 20*time.Millisecond),
		maxSyncLatency: drawElement(s.random, []time.Duration{time.Millisecond, 5 * time.Millisecond, 30 * time.Millisecond}),
	}
	s.machines = append(s.machines, added)
	return added
}

func (m *machine) openLog() (*wal.Log, error) {
	return wal.Open(m.disk.files, logDirectory, wal.Options{SegmentSizeBytes: m.segmentSizeBytes})
}

func (m *machine) bootstrapDisk(world *topology.World, initialCatalog *catalog.Catalog) {
	log, err := m.openLog()
	m.requireNoError(err)
	m.requireNoError(replication.Bootstrap(log, m.disk.store, m.id, world, shard.NewGenesisSource(world, initialCatalog)))
}

// startProcess does what node.Run does, unless the node is running.
func (m *machine) startProcess() {
	if m.process != nil || m.isReplaced || m.lacksDirectory {
		return
	}
	m.startCount++
	m.logger.Info("starting", "node", m.id)
	started := &process{machine: m, startedAt: m.now, wakeAt: never}
	m.process, m.refusesConnections = started, true
	log, err := m.openLog()
	if err == nil {
		started.engine, err = shard.NewEngine(started.newConfig(log))
	}
	if err != nil {
		started.exitWithError(err)
		return
	}
	if started.scheduleCycle(m.now); m.archive != nil {
		started.startUploads()
	}
}

// killProcess ends the process as SIGKILL does: the page cache survives, and
// peers see their connections reset. The store has no log of its own.
func (m *machine) killProcess() {
	if m.process == nil {
		return
	}
	m.process.countEvents()
	m.process, m.disk.store, m.disk.files.beforeSync = nil, m.disk.store.CrashClone(), nil
	for _, observer := range m.machines {
		if m.refusesConnections && observer != m {
			m.network.resetConnection(m, observer)
		}
	}
}

// cutPower ends the process silently and drops what was not synced.
func (m *machine) cutPower() {
	m.refusesConnections = false
	m.killProcess()
	isFull := m.disk.files.isFull
	m.disk = m.disk.copyAfterPowerLoss(m.random)
	m.disk.files.isFull = isFull
}

// destroy ends the machine for good. It refuses no connection.
func (m *machine) destroy() {
	m.killProcess()
	m.isReplaced, m.refusesConnections = true, false
}

const never = time.Duration(1<<63 - 1)

// process is one run of a node's event loop, and its executor.
type process struct {
	*machine
	engine    *shard.Engine
	startedAt time.Duration
	// tasks and calls are the inputs of the next cycle.
	tasks []func()
	calls []*rpc.Call
	// wakeAt is the time of the next cycle, or never.
	wakeAt      time.Duration
	lastCycleAt time.Duration
	// isPaused stops the cycles and the executor, as SIGSTOP does.
	isPaused bool
	// blockedWork has the tasks that a pause or a stalled disk keeps from finishing.
	blockedWork []func()
	// queuedWork has the tasks of each ordered queue; the first is running.
	queuedWork [executor.QueueCount][]func()
}

func (p *process) isAlive() bool { return p.process == p }

func (p *process) newConfig(log *wal.Log) shard.Config {
	return shard.Config{
		Replication: replication.Config{
			Node: p.id, World: p.disk.world, Log: log, Store: faultyStore{p.disk.store, p.disk.files, p.random}, Executor: p,
			Random: rand.New(rand.NewPCG(p.random.Uint64(), 0)), Logger: p.logger.With("node", p.id), Tuning: p.tuning, Fatal: p.exitWithError,
			WithheldTime: &p.withheldTime,
			IsCPUBusy:    func() bool { return p.isCPUBusy },
			HasSpareCPU: func() bool {
				return len(p.affordableIntervals) > 0 && p.getAffordableInterval() < sequencer.LongRoundInterval
			},
			IsDiskNearlyFull: func() bool { return p.isDiskNearlyFull },
		},
		FillEntropy:           func(buffer []byte) { binary.LittleEndian.PutUint64(buffer, p.random.Uint64()) },
		MaxDirectNodeCount:    p.maxDirectNodeCount,
		GetAffordableInterval: p.getAffordableInterval,
		UploadEntries:         p.uploadStandbyEntries,
		Send: func(to topology.NodeID, class transport.Class, frame []byte) {
			if p.isAlive() {
				p.network.sendFrame(p.machine, p.machines[to-1], class, frame)
			}
		},
		OnWorld: func(world *topology.World) {
			p.Run(executor.QueueStore, func() { p.disk.world = world }, func() {})
		},
		Observers: []worker.Observer{replicaComparer{p, map[topology.ShardID]*economy.State{}}},
	}
}

// getAffordableInterval changes every few seconds, at another time on each node.
func (p *process) getAffordableInterval() time.Duration {
	if len(p.affordableIntervals) == 0 {
		return 0
	}
	return p.affordableIntervals[int(p.now/time.Second+time.Duration(p.id))/3%len(p.affordableIntervals)]
}

// exitWithError ends the process, which a supervisor then restarts. Only an
// injected fault may cause an error.
func (p *process) exitWithError(err error) {
	if !p.isAlive() {
		return
	}
	p.logger.Info("exiting", "node", p.id, "error", err)
	isCorrupt := errors.Is(err, storage.ErrCorrupt)
	if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) && (!isCorrupt || !p.disk.files.hasFlippedBit) {
		p.failRun("node=%d exited with an error that no fault explains: %v", p.id, err)
	}
	p.killProcess()
	if isCorrupt {
		p.result.EventCounts["corrupt_disk_set_aside"]++
		p.disk = newDisk(p.disk.world)
	}
	p.scheduleAfter(supervisorDelay, p.startProcess)
}

func (p *process) countEvents() {
	if p.engine != nil {
		status := p.engine.Host().GetStatus()
		p.result.EventCounts["election"] += int(status.ElectionCount)
		p.result.EventCounts["snapshot_installed"] += int(status.SnapshotCount)
		p.result.EventCounts["history_reused"] += int(status.HistoryReuseCount)
	}
}

// post runs task in the next cycle.
func (p *process) post(task func()) {
	p.tasks = append(p.tasks, task)
	p.scheduleCycle(p.now + p.random.drawDuration(10*time.Microsecond, 400*time.Microsecond))
}

func (p *process) submit(call *rpc.Call) {
	p.calls = append(p.calls, call)
	p.scheduleCycle(p.now + p.random.drawDuration(10*time.Microsecond, time.Millisecond))
}

func (p *process) scheduleCycle(deadline time.Duration) {
	if p.isPaused || deadline >= p.wakeAt {
		return
	}
	p.wakeAt = deadline
	p.scheduleAt(deadline, func() {
		if p.isAlive() && p.wakeAt == deadline {
			p.wakeAt = never
			p.runCycle()
		}
	})
}

// resume ends a pause. The goroutines that read the sockets resume in any
// order, so the clients' calls may be handled before the peers' frames.
func (p *process) resume() {
	if p.isPaused = false; !p.isAlive() {
		return
	}
	p.resumeWork()
	if p.random.drawBool(0.5) {
		tasks := p.tasks
		p.tasks = nil
		p.runCycle()
		p.tasks = append(tasks, p.tasks...)
	}
	p.scheduleCycle(p.now + time.Microsecond)
}

func (p *process) resumeWork() {
	for _, finish := range p.blockedWork {
		p.scheduleAfter(0, finish)
	}
	p.blockedWork = nil
}

func (p *process) runCycle() {
	if p.isPaused {
		return
	}
	tasks, calls := p.tasks, p.calls
	p.tasks, p.calls = nil, nil
	p.withheldTime.SleepDuration, p.lastCycleAt = p.now-p.lastCycleAt, p.now
	p.engine.Advance(p.now-p.startedAt, p.getWallTime().Add(p.clockOffset))
	for _, task := range tasks {
		task()
	}
	p.engine.Submit(calls)
	p.engine.Flush()
	p.cycleWatchers = slices.DeleteFunc(p.cycleWatchers, func(watch func(*replication.Host) bool) bool { return watch(p.engine.Host()) })
	const minCycleDuration = 20 * time.Microsecond
	p.scheduleCycle(max(p.startedAt+p.engine.GetNextDeadline(), p.now+minCycleDuration))
}

// Run implements executor.Executor. work takes effect at the end of its
// latency, so a crash before then loses it.
func (p *process) Run(queue executor.Queue, work, done func()) {
	isOrdered := queue == executor.QueueLog || queue == executor.QueueStore
	var finish func()
	finish = func() {
		if !p.isAlive() {
			return
		}
		if p.isPaused || p.isDiskStalled && queue != executor.QueueApply {
			p.blockedWork = append(p.blockedWork, finish)
			return
		}
		if work(); !p.isAlive() {
			return
		}
		p.post(done)
		if isOrdered {
			if p.queuedWork[queue] = p.queuedWork[queue][1:]; len(p.queuedWork[queue]) > 0 {
				p.scheduleAfter(p.drawLatency(queue), p.queuedWork[queue][0])
			}
		}
	}
	if isOrdered {
		p.queuedWork[queue] = append(p.queuedWork[queue], finish)
	}
	if len(p.queuedWork[queue]) <= 1 {
		p.scheduleAfter(p.drawLatency(queue), finish)
	}
}

func (p *process) drawTurnDuration() time.Duration {
	limit := 300 * time.Microsecond
	if p.random.drawBool(0.02) {
		limit = p.maxTurnDuration
	} else if p.random.drawBool(0.25) {
		limit = p.maxTurnDuration / 8
	}
	return p.random.drawDuration(0, limit)
}

func (p *process) drawLatency(queue executor.Queue) time.Duration {
	if queue == executor.QueueApply {
		return p.drawTurnDuration()
	}
	if queue != executor.QueueLog && p.random.drawBool(0.05) && (queue != executor.QueueLookup || !p.hasFastLookups) {
		return p.random.drawDuration(0, 200*time.Millisecond)
	}
	return p.random.drawDuration(100*time.Microsecond, p.maxSyncLatency)
}

// faultyStore fails when the disk is full, and sometimes flushes by itself, as Pebble does.
type faultyStore struct {
	*memory.Store
	files  *fileSystem
	random source
}

func (f faultyStore) Write(prefix []byte, batches ...*kv.Batch) error {
	if f.random.drawBool(0.2) {
		if err := f.Flush(); err != nil {
			return err
		}
	}
	return f.Store.Write(prefix, batches...)
}

func (f faultyStore) Flush() error {
	if f.files.isFull {
		return syscall.ENOSPC
	}
	return f.Store.Flush()
}
