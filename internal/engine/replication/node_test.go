package replication_test

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

const (
	logDirectory = "log"
	startWall    = hlc.Timestamp(1_800_000_000_000_000)
)

// disk is a node's durable state.
type disk struct {
	fileSystem *vfs.MemFS
	store      *memory.Store
}

func newDisk() disk { return disk{vfs.NewCrashableMem(), memory.NewStore()} }

// copySynced returns what a power loss would leave.
func (d disk) copySynced() disk {
	return disk{d.fileSystem.CrashClone(vfs.CrashCloneCfg{}), d.store.CrashClone()}
}

func (d disk) openLog() (*wal.Log, error) {
	return wal.Open(d.fileSystem, logDirectory, wal.Options{SegmentSizeBytes: 4096})
}

// node is a simulated machine. process is nil while it is down.
type node struct {
	// extraLatency delays each frame from or to the node.
	extraLatency time.Duration
	cluster      *cluster
	id           topology.NodeID
	disk         disk
	world        *topology.World
	clockOffset  time.Duration
	// The process does not run before pausedUntil, nor its disk before stalledUntil.
	pausedUntil, stalledUntil time.Duration
	process                   *process
	isDiskNearlyFull          bool
	// isDiskCriticallyFull, if set, is passed to each start.
	isDiskCriticallyFull func() bool
	// queueLatencies delay both the work of a queue's tasks and their completion.
	queueLatencies [executor.QueueCount]time.Duration
	// workLatencies delay only the work, as a real sync does: a log write's responses leave at its end.
	workLatencies [executor.QueueCount]time.Duration
	// If reopensInProcess is set, each start gets the previousRun.
	reopensInProcess bool
	previousRun      replication.RunSummary
	salvageCopies    []storage.SalvageReader
	salvagedLogs     [][]wal.Batch
	// rebuiltReplicas are passed to the next start.
	rebuiltReplicas []replication.RebuiltReplica
	// frameCount counts the frames sent to the node.
	frameCount int
	// If bulkBytesPerSecond is set, the bulk frames to the node share one queue of that rate, which is empty at bulkIdleAt.
	bulkBytesPerSecond, receivedBulkBytes int
	bulkIdleAt                            time.Duration
}

// process is one run of a node, and its executor.
type process struct {
	node      *node
	host      *replication.Host
	startedAt time.Duration
	wakeAt    time.Duration
	machines  map[topology.ShardID]*registerMachine
	queues    [executor.QueueCount][]func()
	reads     []pendingRead
	fatal     error
}

type pendingRead struct {
	shard                topology.ShardID
	ticket, minimumIndex uint64
}

func (n *node) start() {
	if n.process != nil {
		return
	}
	c := n.cluster
	log, err := n.disk.openLog()
	c.requireNoError(err)
	p := &process{node: n, startedAt: c.now, machines: map[topology.ShardID]*registerMachine{}}
	n.process, n.pausedUntil = p, 0
	p.host, err = replication.NewHost(replication.Config{
		Node: n.id, World: n.world, Log: log, Store: c.wrapStore(n), Executor: p, Tuning: c.tuning, Logger: c.newLogger(n.id),
		Random:      rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		Send:        func(to topology.NodeID, isBulk bool, frame []byte) { c.queueFrame(n, to, isBulk, frame) },
		LoadMachine: c.loadMachine, History: rowLayout{}, PreviousRun: n.previousRun, SalvageCopies: n.salvageCopies, RebuiltReplicas: n.rebuiltReplicas,
		OnMachine: func(shard topology.ShardID, machine replication.Machine) {
			p.machines[shard], _ = machine.(*registerMachine)
		},
		IsolatesPanics:       c.shouldPanic != nil,
		Fatal:                func(err error) { p.fatal = err },
		IsDiskCriticallyFull: n.isDiskCriticallyFull,
		IsDiskNearlyFull:     func() bool { return n.isDiskNearlyFull },
	})
	c.requireNoError(err)
	n.rebuiltReplicas = nil
	salvagedLogs, err := replication.DecodeSalvagedLogs(n.id, n.salvagedLogs)
	c.requireNoError(err)
	p.host.SetSalvagedLogs(salvagedLogs)
	p.runCycle(func() {})
}

// cutPower stops the node silently and drops its unsynced writes.
func (n *node) cutPower() {
	if n.reopensInProcess && n.process != nil {
		n.previousRun = n.process.host.SummarizeRun()
	}
	n.process, n.disk = nil, n.disk.copySynced()
}

// kill is cutPower with connection resets.
func (n *node) kill() {
	n.cutPower()
	for _, other := range n.cluster.nodes {
		n.cluster.transmit(n, other, func(host *replication.Host) { host.OnConnectionReset(n.id) })
	}
}

func (n *node) setWorld(world *topology.World) {
	if world.Version > n.world.Version {
		n.world = world
		if p := n.process; p != nil {
			p.runCycle(func() { p.host.SetWorld(n.world) })
		}
	}
}

// runCycle runs one cycle of the event loop, as soon as the process can.
func (p *process) runCycle(input func()) {
	n, c := p.node, p.node.cluster
	if n.process != p {
		return
	}
	if c.now < n.pausedUntil {
		c.schedule(n.pausedUntil-c.now, func() { p.runCycle(input) })
		return
	}
	p.host.Advance(c.now-p.startedAt, startWall.Add(c.now+n.clockOffset))
	input()
	p.host.Flush()
	p.checkInvariants()
	if deadline := p.startedAt + p.host.GetNextDeadline(); p.wakeAt <= c.now || deadline < p.wakeAt {
		wakeAt := max(deadline, c.now+50*time.Microsecond)
		p.wakeAt = wakeAt
		c.schedule(wakeAt-c.now, func() {
			if p.wakeAt == wakeAt {
				p.runCycle(func() {})
			}
		})
	}
}

func (p *process) checkInvariants() {
	c := p.node.cluster
	if p.fatal != nil && !c.isFatalExpected {
		c.failf("node=%d failed: %v", p.node.id, p.fatal)
	}
	for _, shard := range c.shards {
		if status := p.host.GetGroupStatus(shard); status.Leader == p.node.id {
			c.recordLeader(shard, status.Term, p)
		}
	}
	waiting := p.reads[:0]
	for _, read := range p.reads {
		switch status := p.host.GetGroupStatus(read.shard); {
		case status.ConfirmedReadTicket >= read.ticket:
			if c.readCount++; p.machines[read.shard].appliedIndex < read.minimumIndex {
				c.failf("node=%d confirmed a read of shard=%s at index=%d after index=%d was applied",
					p.node.id, read.shard, status.AppliedIndex, read.minimumIndex)
			}
		case status.IsServing:
			waiting = append(waiting, read)
		}
	}
	p.reads = waiting
}

// submitLoad proposes and reads on each shard that the process serves.
func (p *process) submitLoad() {
	c := p.node.cluster
	for _, shard := range c.shards {
		if !p.host.GetGroupStatus(shard).IsServing {
			continue
		}
		p.host.StallDetector().RecordWork()
		c.proposalCount++
		_, err := p.host.Propose(shard, encodeProposal(c.proposalCount))
		c.requireNoError(err)
		if c.random.IntN(2) == 0 {
			p.reads = append(p.reads, pendingRead{shard, p.host.RequestRead(shard), c.histories[shard].lastIndex})
		}
	}
}

// Run implements executor.Executor. A crash can fall before work or after it.
func (p *process) Run(queue executor.Queue, work, done func()) {
	c := p.node.cluster
	isOrdered := queue == executor.QueueLog || queue == executor.QueueStore
	var attempt func()
	attempt = func() {
		if p.node.process != p {
			return
		}
		if resumeAt := max(p.node.stalledUntil, p.node.pausedUntil); c.now < resumeAt {
			c.schedule(resumeAt-c.now, attempt)
			return
		}
		work()
		c.schedule(c.drawDuration(c.diskLatency)+p.node.queueLatencies[queue], func() {
			p.runCycle(func() {
				if done(); isOrdered {
					if p.queues[queue] = p.queues[queue][1:]; len(p.queues[queue]) > 0 {
						c.schedule(p.node.queueLatencies[queue]+p.node.workLatencies[queue], p.queues[queue][0])
					}
				}
			})
		})
	}
	if isOrdered {
		if p.queues[queue] = append(p.queues[queue], attempt); len(p.queues[queue]) > 1 {
			return
		}
	}
	c.schedule(c.drawDuration(c.diskLatency)+p.node.queueLatencies[queue]+p.node.workLatencies[queue], attempt)
}

func (c *cluster) loadMachine(shard topology.ShardID, reader kv.Reader, appliedIndex uint64) (replication.Machine, error) {
	registers, err := loadRegisters(reader)
	if err != nil {
		return nil, err
	}
	c.recordApply(shard, appliedIndex, computeDigest(registers), false)
	rows, err := loadRowWriter(reader)
	return &registerMachine{cluster: c, shard: shard, appliedIndex: appliedIndex, registers: registers, checkpointed: registers, rows: rows}, err
}
