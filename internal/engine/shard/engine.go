// Package shard is a node's event loop without its I/O: it routes calls to
// shard leaders, admits them, batches them into log entries, applies committed
// entries to the economy and relays the resulting messages.
//
// An Engine is deterministic. It has no goroutine, clock or socket of its own,
// so a node and the simulator drive the same code. One cycle is Advance, any
// number of inputs (Submit, Receive, executor callbacks), then Flush.
package shard

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	// tickInterval is the resolution of timeouts, and the longest that a shard
	// goes without an entry, so that its timestamp keeps advancing.
	tickInterval = health.TickInterval
	// maxCallCount bounds the calls that a node holds, in all states.
	maxCallCount = 1 << 20
)

// Observer follows the committed state of the local replicas. Calls for one
// shard are ordered; calls for different shards may be concurrent, and OnApply
// may be concurrent with the event loop.
type Observer interface {
	// OnLoad presents a state before its first entry, off the event loop.
	// The previous replica may still be applying, and the state may be discarded.
	// If it is not, onInstall runs on the loop, after the previous one's OnReset.
	OnLoad(shard topology.ShardID, appliedIndex uint64, state *economy.State) (onInstall func())
	// OnApply presents an entry's output, which is valid only during the call.
	OnApply(shard topology.ShardID, index uint64, output *economy.Output)
	// OnReset says that the replica is removed or is being replaced.
	OnReset(shard topology.ShardID)
}

// Config configures an Engine.
type Config struct {
	// Replication has the node's identity, storage and executor. The Engine sets
	// its Send, LoadMachine and OnMachine.
	Replication replication.Config
	// CommitInterval is the time between rounds of proposals while the node has
	// concurrent calls. A lone call does not wait for it. Zero adapts it to the load.
	CommitInterval time.Duration
	// MaxDirectNodeCount is the size above which a region is reached through
	// gateways. Zero means the default. All nodes of a world must use the same.
	MaxDirectNodeCount int
	// FillEntropy fills a buffer with bytes that no earlier state of the node determines. A draw's seed has them.
	FillEntropy func(buffer []byte)
	// Send takes ownership of frame and must not block. It may lose, delay and
	// reorder frames, but must not duplicate one of transport.ClassLive.
	Send func(to topology.NodeID, class transport.Class, frame []byte)
	// OnWorld, if set, is called when the Engine adopts a later topology.
	OnWorld func(*topology.World)
	// OnLeader, if set, is called when the presumed leader of a shard changes.
	OnLeader func(topology.ShardID, topology.NodeID)
	// OnCatalog, if set, is called with each catalog that a local replica loads or applies.
	OnCatalog func(*catalog.Catalog)
	Observers []Observer
}

// Engine runs one node's shards. It is not safe for concurrent use.
type Engine struct {
	config   Config
	self     topology.NodeID
	region   topology.RegionID
	executor executor.Executor
	random   *rand.Rand
	logger   *slog.Logger
	host     *replication.Host
	health   *health.Reachability

	world        *topology.World
	encodedWorld []byte
	worldRank    uint64
	// isWorldConfirmed is set once a peer has reported no later topology than this node has.
	isWorldConfirmed bool
	// cell is nil once the node has been removed from the topology.
	cell *topology.Cell
	// routes is indexed by region and shard index.
	routes [][]route
	peers  map[topology.NodeID]*peer
	// replicas is sorted by shard.
	replicas []*replica
	// unsentPeers have buffered records; forwardPeers have unanswered calls.
	unsentPeers, forwardPeers []*peer
	// awaitedPeers are those whose route is being checked, or is lost.
	awaitedPeers []*peer
	// gatewayRelayedAt is when each region's gateway was chosen, or last relayed another cell's answer.
	gatewayRelayedAt [topology.MaxRegionCount]time.Duration
	// gateways is indexed by region, and is nil for the regions of directPeers.
	gateways, directPeers []*peer
	largeRegions          topology.RegionSet
	// detours has, by region, the peer of the cell that carries this node's traffic there, if any does.
	detours [topology.MaxRegionCount]topology.NodeID
	// unroutedCalls and unroutedSegments wait for their shard to have a known leader.
	unroutedCalls    []*Call
	unroutedSegments []unroutedSegment
	hasRouteChange   bool

	now                                    time.Duration
	nextCommitAt, nextTickAt, nextSendAt   time.Duration
	nextReportAt, nextInterRegionSendingAt time.Duration
	tickCount                              int
	unreachable                            topology.RegionSet

	time *celltime.Source

	pacer        roundPacer
	entryBuilder economy.EntryBuilder
	// decodedCommand is the buffer of checkCommandVersion.
	decodedCommand command.Command
	completions    completions
	// readingLeaders is the buffer of serveReads.
	readingLeaders []*leader
	callCount      int
	statistics     statistics
}

// NewEngine returns an Engine that recovers the replicas in config's storage.
// Its monotonic time starts at zero.
func NewEngine(config Config) (*Engine, error) {
	hostConfig := config.Replication
	if err := hostConfig.World.GetClusterVersion().CheckServing(); err != nil {
		return nil, err
	}
	e := &Engine{
		config:      config,
		self:        hostConfig.Node,
		executor:    hostConfig.Executor,
		random:      hostConfig.Random,
		logger:      hostConfig.Logger,
		health:      health.NewReachability(hostConfig.Node, hostConfig.World, 0),
		peers:       map[topology.NodeID]*peer{},
		completions: completions{indexes: map[Receiver]int{}},
	}
	_, cell := hostConfig.World.FindNode(e.self)
	e.region = cell.Region
	e.installWorld(hostConfig.World)
	hostConfig.Send, hostConfig.OnMachine = e.sendReplicationFrame, e.installReplica
	hostConfig.History = economy.HistoryLayout{}
	hostConfig.LoadMachine = func(shard topology.ShardID, reader kv.Reader, appliedIndex uint64) (replication.Machine, error) {
		return loadReplica(shard, reader, appliedIndex, config.Observers)
	}
	var err error
	if e.host, err = replication.NewHost(hostConfig); err != nil {
		return nil, err
	}
	e.time = celltime.NewSource(e.host.Clock(), e.region)
	return e, nil
}

// Host returns the replication layer, for captures, draining and overrides.
func (e *Engine) Host() *replication.Host { return e.host }

// Advance begins a cycle at the given monotonic and wall times.
func (e *Engine) Advance(now time.Duration, wall hlc.Timestamp) {
	e.now = now
	e.host.Advance(now, wall)
	e.time.BeginCycle(e.getLogTime())
}

// Submit starts calls. It does not retain the slice.
func (e *Engine) Submit(calls []*Call) {
	for _, call := range rpc.IterateCalls(calls, true) {
		call.Attempt = rpc.Attempt{}
		e.startCall(call)
	}
}

func (e *Engine) startCall(call *Call) {
	call.SubmittedAt, call.Response, call.Leader = e.now, nil, 0
	e.callCount++
	e.pacer.workCount++
	switch {
	case !e.world.Regions.HasShard(call.Shard):
		e.failCall(call, command.CodeInvalidArgument)
	case e.callCount > maxCallCount:
		e.failCall(call, command.CodeOverloaded)
	case !e.checkCommandVersion(call):
		e.completeCall(call)
	default:
		e.dateBuy(call)
		e.routeCall(call)
	}
}

// failCall completes a call that was not executed.
func (e *Engine) failCall(call *Call, code command.Code) {
	call.Result = command.Result{Code: code, Region: call.Shard.Region()}
	e.completeCall(call)
}

// isTransient reports whether a later copy of a write that got result can still execute.
func isTransient(result *command.Result) bool {
	code, outcome := result.Code, result.GetOutcome()
	return outcome == command.OutcomeRefused || outcome == command.OutcomeError && code.IsTemporary() ||
		code == command.CodeStaleLease || code == command.CodeUnknownAsset || code == command.CodeKeyInFuture || code == command.CodeUpgradeNotFinalized
}

func (e *Engine) completeCall(call *Call) {
	if call.Result.Code == command.CodeKeyRedirect {
		call.Command, call.Result = command.ReplaceKey(call.Command, call.Result.GetRedirectKey()), command.Result{}
		e.repeatCall(call)
		return
	}
	if call.Result.NeedsDateCheck() && call.Origin == 0 {
		e.checkBuyDate(call)
		return
	}
	e.callCount--
	if call.MayHaveEffect && isTransient(&call.Result) {
		call.Result = command.Result{Code: command.CodeUnknown, Region: call.Shard.Region()}
	}
	if call.HasHotKey && call.Result.Code == command.CodeRegionUnreachable {
		call.Result.Value = unreachableHotKeyRetryDelay.Milliseconds()
	}
	switch call.Origin {
	case 0:
		e.statistics.recordCall(call, e.now)
		e.completions.add(call)
	case e.self:
		// The end of the cycle would be too late for what the Receiver routes or sends.
		call.Receiver.Complete([]*Call{call})
	default:
		e.sendResult(call)
	}
}

// Flush ends a cycle: it proposes, replicates, applies, answers and sends.
func (e *Engine) Flush() {
	e.statistics.cycleCount++
	isTick := e.now >= e.nextTickAt
	if isTick {
		e.runTick()
	}
	if isTick || e.now >= e.nextCommitAt {
		e.runCommitRound(isTick)
	}
	e.host.Flush()
	for _, replica := range e.replicas {
		e.collectOutputs(replica)
	}
	e.retryUnrouted()
	e.relayMessages()
	e.serveReads()
	e.sendFrames()
	e.completions.deliver()
}

// runCommitRound gives each shard that this node leads one entry and one read
// round. Doing so for all of them at once is what lets them share a log write
// and a frame per peer.
func (e *Engine) runCommitRound(isTick bool) {
	hasWork, commitLatency := false, time.Duration(0)
	for _, replica := range e.replicas {
		if leader := replica.leader; leader != nil {
			hasWork, commitLatency = hasWork || leader.hasWork(), max(commitLatency, leader.congestion.GetLatency())
			leader.propose(isTick)
			leader.requestReads()
		}
	}
	if hasWork && e.callCount > 1 {
		interval := cmp.Or(e.config.CommitInterval, e.pacer.recordRound(e.now, commitLatency))
		e.nextCommitAt = e.now + e.time.GetDelayUntilMultiple(interval)
	}
	if isTick || e.IsBatching() {
		e.host.DelayLogWrite()
	}
}

func (e *Engine) runTick() {
	e.nextTickAt = e.now + e.time.GetDelayUntilMultiple(tickInterval)
	e.tickCount++
	e.observeReplicaTimestamps()
	e.checkHealth()
	e.runDateCheck()
	e.expireForwardedCalls()
	e.hasRouteChange = true
	for _, replica := range e.replicas {
		replica.expireWaiters(e.now)
		if replica.leader != nil {
			replica.leader.sender.Probe(e.now)
		}
		e.checkReceipts(replica)
	}
}

// GetNextDeadline returns the monotonic time of the next cycle, if no input comes first.
func (e *Engine) GetNextDeadline() time.Duration {
	deadline := min(e.nextTickAt, e.host.GetNextDeadline())
	if e.IsBatching() {
		deadline = min(deadline, e.nextCommitAt)
	}
	if len(e.unsentPeers) > 0 {
		deadline = min(deadline, e.nextSendAt)
	}
	for _, replica := range e.replicas {
		if leader := replica.leader; leader != nil {
			if leader.hasWork() {
				deadline = min(deadline, e.nextCommitAt)
			}
			if leader.receiver.NeedsReport() {
				deadline = min(deadline, e.nextReportAt)
			}
			if leader.reads.confirmed.Len() > 0 {
				deadline = e.now
			}
		}
	}
	return deadline
}

// IsBatching reports whether the next commit round is in the future. Calls and
// live frames that arrive until then need not start a cycle of their own.
func (e *Engine) IsBatching() bool { return e.now < e.nextCommitAt }
