// Package router takes calls and outbox messages to the leader of their shard, on
// this node or another, and takes the results and acknowledgements back.
//
// It never accesses a shard's state. Only the event loop may call it.
package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// Sequencer is a shard's leader on this node.
type Sequencer interface {
	AcceptCall(call *rpc.Call)
	// AcceptSegment returns false if the segment must be offered again later.
	AcceptSegment(segment relay.Segment, previousHop topology.NodeID) (isTaken bool)
	AcceptAcknowledgement(acknowledgement relay.Acknowledgement)
	// Rewind and RewindMatching are those of relay.Sender.
	Rewind(destination topology.ShardID)
	RewindMatching(matches func(destination topology.ShardID, lane outbox.Lane) bool)
}

// Config holds a Router's dependencies.
type Config struct {
	Node   *local.Node
	Peers  *peer.Set
	Health *health.Reachability
	Random *rand.Rand
	// MaxDirectNodeCount is the size above which a region is reached through gateways. Zero means the default.
	MaxDirectNodeCount int
	// PrepareCall runs when a call starts on this node, and may replace its command. If it returns false, it has set the call's Result.
	PrepareCall func(*rpc.Call) bool
	// ReviseCall runs when a submitted call has a Result, which it may change. If it returns true, it has replaced the command, and the call is repeated.
	ReviseCall func(*rpc.Call) bool
	// SuspendCall precedes ReviseCall. If it returns true, it has taken the call, and passes it to ResumeCall or CompleteCall.
	SuspendCall func(*rpc.Call) bool
	// OnLeader, if set, is called when the presumed leader of a shard changes.
	OnLeader func(topology.ShardID, topology.NodeID)
	// OnForwardedCall, if set, is called when a call that another node has sent is complete. It must not block.
	OnForwardedCall func(call *rpc.Call, now time.Duration)
}

// Router knows where each shard is led, and holds the calls that wait for another node.
type Router struct {
	gate   Gate
	config Config
	node   *local.Node
	peers  *peer.Set
	health *health.Reachability

	// routes is indexed by region and shard index.
	routes [][]route
	// sequencers has those of the routes.
	sequencers []Sequencer
	links      map[topology.NodeID]*link
	// openLinks may have unanswered calls. awaitedLinks are being checked, or are lost.
	openLinks, awaitedLinks []*link
	// regions is indexed by region.
	regions []regionPath
	// directPeers are the peers outside the regions that have a gateway.
	directPeers []*peer.Peer
	// unroutedCalls and unroutedSegments wait for their shard to have a known leader.
	unroutedCalls    []*rpc.Call
	unroutedSegments []unroutedSegment
	hasRouteChange   bool
	stalled          stalledNodes
	// failingShards may have an outage.
	failingShards []topology.ShardID

	callCount, startedCallCount int
	completions                 completions
	statistics                  statistics
}

// link is the Router's state for one peer.
type link struct {
	*peer.Peer
	// calls are the forwarded calls with IDs from firstCallID; nil if answered.
	// IDs start at a random value, so that a result that was meant for this
	// node's previous process matches nothing.
	calls       deque.Deque[*rpc.Call]
	firstCallID uint64
	// needsAcknowledgementsUntil suspends acknowledgementDelay after a probe or a large segment.
	needsAcknowledgementsUntil time.Duration
	// Whether the link is in Router.openLinks and Router.awaitedLinks.
	isOpen, isAwaited bool
	// hasAnswered is about the time since the last tick.
	hasAnswered         bool
	unansweredTickCount int
}

// New returns a Router that has no routes until InstallWorld.
func New(config Config) *Router {
	return &Router{
		config: config, node: config.Node, peers: config.Peers, health: config.Health,
		completions: completions{indexes: map[rpc.Receiver]int{}},
	}
}

// InstallWorld follows a change of the node's World and peers, and keeps what the routes and links have learned.
func (r *Router) InstallWorld() {
	for _, region := range r.node.World.Regions[len(r.routes):] {
		r.routes, r.regions = append(r.routes, make([]route, region.ShardCount)), append(r.regions, regionPath{})
		r.ScheduleRetry() // Deferred calls may wait for the region.
	}
	previousLinks, candidates := r.links, map[*topology.Cell][]topology.NodeID{}
	r.links = map[topology.NodeID]*link{}
	r.peers.Visit(func(to *peer.Peer) {
		candidates[to.Cell] = append(candidates[to.Cell], to.ID)
		if r.links[to.ID] = previousLinks[to.ID]; r.links[to.ID] == nil {
			r.links[to.ID] = &link{Peer: to, firstCallID: r.config.Random.Uint64()}
		}
	})
	for index := range r.node.World.Cells {
		cell := &r.node.World.Cells[index]
		for _, shard := range cell.Shards {
			route := r.getRoute(shard)
			if len(route.candidates) > 0 && !slices.ContainsFunc(route.candidates, func(id topology.NodeID) bool { return r.links[id] != nil }) {
				route.term = 0 // A restored cell counts its terms from the start.
			}
			route.candidates = candidates[cell]
		}
	}
	r.installGateways()
}

// ReceiveRecord handles a record whose kind has been read. It fails decoder if the kind is not one of the Router's.
func (r *Router) ReceiveRecord(from *peer.Peer, kind peer.RecordKind, decoder *wire.Decoder) {
	switch kind {
	case peer.RecordCall:
		r.receiveCall(from, decoder)
	case peer.RecordResult:
		r.receiveResult(r.links[from.ID], decoder)
	case peer.RecordSegment:
		r.receiveSegment(from, 0, 0, decoder)
	case peer.RecordChecksumSegment:
		r.receiveSegment(from, 0, decoder.ReadUint64(), decoder)
	case peer.RecordRelayedSegment:
		r.receiveSegment(from, decoder.ReadUint8(), decoder.ReadUint64(), decoder)
	case peer.RecordAcknowledgement:
		r.receiveAcknowledgement(from, 0, decoder)
	case peer.RecordChecksumAcknowledgement:
		r.receiveAcknowledgement(from, decoder.ReadUint64(), decoder)
	case peer.RecordLeader:
		r.receiveLeader(decoder)
	case peer.RecordVerdict:
		r.receiveVerdict(from, decoder)
	default:
		decoder.Fail()
	}
}

// Tick checks the awaited links, ends the waits that have timed out, and retries what has no route.
func (r *Router) Tick() {
	r.checkAwaitedLinks()
	r.expireForwardedCalls()
	r.advanceOutages()
	r.expireVerdicts()
	r.ScheduleRetry()
}

// AvoidPeer moves the routes and calls off a peer that has refused a connection.
func (r *Router) AvoidPeer(failed *peer.Peer) {
	for _, shard := range failed.Cell.Shards {
		if r.getRoute(shard).leader == failed.ID {
			r.beginOutage(shard)
		}
		r.rotateLeader(shard, failed.ID)
	}
	for _, shard := range r.node.World.Regions.ListShards() {
		if route := r.getRoute(shard); route.bypass == failed.ID {
			route.bypass = 0
		}
	}
	r.links[failed.ID].confirmRoute() // A refusal shows that the route works.
	r.updateGateways()
	r.recallForwardedCalls(r.links[failed.ID], matchAnyCall)
}

// ResendToPeer repeats the traffic of a class that has a new connection to restored.
func (r *Router) ResendToPeer(restored *peer.Peer, class transport.Class) {
	to := r.links[restored.ID]
	if class == transport.ClassLive {
		r.ConfirmRoute(restored)
		r.updateGateways()
		// Earlier calls may have been lost with a silent connection or a rejected spare session.
		r.redirectForwardedCalls(to, matchAnyCall)
	}
	r.rewindChannels(func(destination topology.ShardID, lane outbox.Lane) bool {
		return getLaneClass(lane) == class && r.getNextHop(destination, true) == to
	})
}
