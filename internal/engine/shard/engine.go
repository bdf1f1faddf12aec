// Package shard is a node's event loop without its I/O. It runs the cycle, and connects the parts: a router.Router,
// and for each local replica a worker.Worker, a divergence.Check and, while the node leads it, a sequencer.Sequencer.
//
// An Engine is deterministic. It has no goroutine, clock or socket of its own,
// so a node and the simulator drive the same code. One cycle is Advance, any
// number of inputs (Submit, Receive, executor callbacks), then Flush.
package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/chainindex"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/buydate"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/divergence"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/keyprobe"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/router"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/engine/standby"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// tickInterval is the resolution of timeouts, and the longest that a shard
// goes without an entry, so that its timestamp keeps advancing.
const tickInterval = health.TickInterval

// Config configures an Engine.
type Config struct {
	// Replication has the node's identity, storage and executor. The Engine sets
	// its Send, LoadMachine, OnMachine and BeforeTurns.
	Replication replication.Config
	// CommitInterval is the time between rounds of proposals while the node has
	// concurrent calls. A lone call does not wait for it. Zero adapts it to the load.
	CommitInterval time.Duration
	// GetAffordableInterval is that of a sequencer.IntervalSelector. Without it, CPU time counts as scarce.
	GetAffordableInterval func() time.Duration
	// MaxDirectNodeCount is the size above which a region is reached through
	// gateways. Zero means the default. All nodes of a world must use the same.
	MaxDirectNodeCount int
	// Send takes ownership of frame and must not block. It may lose, delay and
	// reorder frames, but must not duplicate one of transport.ClassLive.
	Send func(to topology.NodeID, class transport.Class, frame []byte)
	// FillEntropy fills a buffer with bytes that no earlier state of the node determines. A draw's seed has them.
	FillEntropy func(buffer []byte)
	// OnWorld, if set, is called when the Engine adopts a later topology.
	OnWorld func(*topology.World)
	// OnRevocations, if set, is called with a peer's argument of SetRevocations that differs from this node's.
	OnRevocations func(encoded []byte)
	// UploadEntries is standby.Config.Upload. It must be set before SetStandbys.
	UploadEntries func(shard topology.ShardID, entries []*raftpb.Entry, done func(isStored bool))
	// OnLeader, if set, is called when the presumed leader of a shard changes.
	OnLeader func(topology.ShardID, topology.NodeID)
	// OnForwardedCall is that of router.Config.
	OnForwardedCall func(call *rpc.Call, now time.Duration)
	// OnCommit is that of sequencer.Shared.
	OnCommit func(shard topology.ShardID, entry []byte, proposedAt, now time.Duration)
	// OnCatalog, if set, is called with each catalog that a local replica loads or applies.
	OnCatalog func(*catalog.Catalog)
	Observers []worker.Observer
	// Scratch is that of worker.Config.
	Scratch chainindex.Scratch
}

// Engine runs one node's shards. It is not safe for concurrent use.
type Engine struct {
	config     Config
	node       *local.Node
	host       *replication.Host
	health     *health.Reachability
	peers      *peer.Set
	router     *router.Router
	workers    worker.Set
	sequencers sequencer.Shared
	divergence *divergence.Detector
	buyDates   *buydate.Dater
	standbys   *standby.Service
	// replicas is sorted by shard.
	replicas []*replica

	revocations  revocationGossip
	encodedWorld []byte
	// isWorldConfirmed is set once a peer has reported no later topology than this node has.
	isWorldConfirmed   bool
	nextWorldRequestAt time.Duration
	// receivedWorldRank is zero, or that of the last ping in the frame that is being read.
	receivedWorldRank uint64
	// dueClockRequests has the regions whose next ping carries a peer.RecordClockRequest.
	dueClockRequests topology.RegionSet

	nextCommitAt, nextTickAt, nextReportAt time.Duration
	tickCount                              int
	cycleCount                             uint64
	received                               peer.ReceiveCounts
	// roundStartedAt is the time of the latest steady round.
	roundStartedAt time.Duration
	// hasTurnEnded says that a turn has ended since the last collectOutputs.
	hasTurnEnded bool
	// decodedCommand is the buffer of checkCommandVersion.
	decodedCommand command.Command
}

// NewEngine returns an Engine that recovers the replicas in config's storage.
// Its monotonic time starts at zero.
func NewEngine(config Config) (*Engine, error) {
	hostConfig := config.Replication
	if err := hostConfig.World.GetClusterVersion().CheckServing(); err != nil {
		return nil, err
	}
	_, cell := hostConfig.World.FindNode(hostConfig.Node)
	node := &local.Node{ID: hostConfig.Node, Region: cell.Region, Executor: hostConfig.Executor, Logger: hostConfig.Logger}
	e := &Engine{config: config, node: node, health: health.NewReachability(node.ID, hostConfig.World, 0), peers: peer.NewSet(node, config.Send)}
	e.router = router.New(router.Config{
		Node: node, Peers: e.peers, Health: e.health, Random: hostConfig.Random, MaxDirectNodeCount: config.MaxDirectNodeCount,
		PrepareCall: e.prepareCall, ReviseCall: e.reviseCall, SuspendCall: e.suspendCall, OnLeader: config.OnLeader,
		OnForwardedCall: config.OnForwardedCall,
	})
	e.buyDates = buydate.NewDater(node, e.peers, e.router.HasReplica)
	e.installWorld(hostConfig.World)
	hostConfig.Send, hostConfig.OnMachine = e.peers.SendReplicationFrame, e.installReplica
	hostConfig.BeforeTurns = e.prepareTurns
	hostConfig.History = economy.HistoryLayout{}
	hostConfig.LoadMachine = func(shard topology.ShardID, reader kv.Reader, appliedIndex uint64) (replication.Machine, error) {
		return worker.Load(shard, reader, appliedIndex, config.Observers)
	}
	var err error
	if e.host, err = replication.NewHost(hostConfig); err != nil {
		return nil, err
	}
	e.config.Replication.RebuiltReplicas = nil // They hold whole states.
	node.Time = celltime.NewSource(e.host.Clock(), node.Region)
	e.sequencers = sequencer.Shared{Node: node, Log: e.host, Router: e.router, Workers: &e.workers, FillEntropy: config.FillEntropy, OnCommit: config.OnCommit}
	e.divergence = divergence.NewDetector(divergence.Config{Node: node, Peers: e.peers, Router: e.router, Log: e.host})
	e.standbys = standby.NewService(standby.Config{Node: node, Peers: e.peers, Log: e.host, Router: e.router, Upload: config.UploadEntries})
	e.router.SetGate(&e.standbys.Gate)
	return e, nil
}

// Host returns the replication layer, for captures, draining and overrides.
func (e *Engine) Host() *replication.Host { return e.host }

// Advance begins a cycle at the given monotonic and wall times.
func (e *Engine) Advance(now time.Duration, wall hlc.Timestamp) {
	e.node.Now = now
	e.host.Advance(now, wall)
	e.node.Time.BeginCycle(e.workers.GetLatestCellTime())
}

// Submit starts calls. It does not retain the slice.
func (e *Engine) Submit(calls []*rpc.Call) {
	if len(calls) > 0 {
		e.host.StallDetector().RecordWork()
	}
	e.router.Submit(calls)
}

// prepareCall is router.Config.PrepareCall.
func (e *Engine) prepareCall(call *rpc.Call) bool {
	if call.Command == nil {
		return true
	}
	if !e.checkCommandVersion(call) {
		return false
	}
	e.buyDates.DateCall(call)
	return true
}

func (e *Engine) reviseCall(call *rpc.Call) bool {
	if e.buyDates.CorrectDate(call) {
		return true
	}
	needsRepetition := keyprobe.ReviseCall(call, e.GetWorld().Regions)
	if needsRepetition {
		call.ResumedAt = e.node.Now
	}
	return needsRepetition
}

func (e *Engine) suspendCall(call *rpc.Call) bool {
	return keyprobe.SuspendCall(call, e.node.World.Regions, e.node.World.GetClusterVersion(), e.router, e.node.Now)
}

// Flush ends a cycle: it proposes, replicates, applies, answers and sends.
func (e *Engine) Flush() {
	e.cycleCount++
	isTick := e.node.Now >= e.nextTickAt
	if isTick {
		e.runTick()
	}
	if isTick || !e.IsBatching() {
		e.runCommitRound(isTick)
	}
	e.visitSequencers((*sequencer.Sequencer).ProposeMissedRound)
	if e.node.Now >= e.nextReportAt {
		e.nextReportAt = e.node.Now + sequencer.ReportInterval
		e.visitSequencers((*sequencer.Sequencer).ScheduleReport)
	}
	if e.host.Flush(); e.hasTurnEnded {
		e.collectOutputs()
	}
	e.router.ObserveVerdicts(e.host.StallDetector().ListStalledNodes())
	e.standbys.Flush()
	e.sendFrames()
	e.router.DeliverCompletions()
}

// prepareTurns is replication.Config.BeforeTurns.
func (e *Engine) prepareTurns() {
	e.collectOutputs()
	e.workers.SubmitReads()
}

// collectOutputs follows the replicas' leadership, and sends what the idle leaders have produced.
func (e *Engine) collectOutputs() {
	e.hasTurnEnded = false
	for _, replica := range e.replicas {
		e.observeReplica(replica)
	}
	e.router.RetryDeferred()
	for _, replica := range e.replicas {
		if replica.sequencer != nil && replica.Worker.IsIdle() {
			replica.sequencer.SendMessages()
			replica.sequencer.StartLookups()
		}
	}
}

// GetTurnDelay is that of worker.Set.
func (e *Engine) GetTurnDelay() time.Duration { return e.workers.GetTurnDelay() }

func (e *Engine) runTick() {
	e.nextTickAt = e.node.Now + e.node.Time.GetDelayUntilMultiple(tickInterval)
	e.tickCount++
	e.observeReplicaTimestamps()
	e.checkHealth()
	e.router.Tick()
	e.standbys.Tick()
	e.runDateCheck()
	e.runClockComparison()
	for _, replica := range e.replicas {
		replica.Worker.RunWhenIdle(func() { replica.Worker.ExpireWaiters(e.node.Now) })
		if replica.sequencer != nil {
			replica.sequencer.SendProbes()
		}
		replica.divergence.Tick()
	}
}

// GetNextDeadline returns the monotonic time of the next cycle, if no input comes first.
func (e *Engine) GetNextDeadline() time.Duration {
	if e.workers.HasUnservedReads() {
		return e.node.Now
	}
	deadline := min(e.nextTickAt, e.host.GetNextDeadline(), e.peers.GetNextDeadline())
	if e.IsBatching() {
		deadline = min(deadline, e.nextCommitAt)
	}
	e.visitSequencers(func(leader *sequencer.Sequencer) {
		if leader.HasWork() {
			deadline = min(deadline, e.nextCommitAt)
		}
		if leader.NeedsReport() && e.node.SteadyInterval == 0 { // Otherwise the next round's cycle reports.
			deadline = min(deadline, e.nextReportAt)
		}
	})
	return deadline
}
