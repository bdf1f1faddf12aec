// Package transport carries frames between nodes over TCP.
//
// Delivery is best effort: a frame may be dropped, and frames sent around a
// redial may be reordered. Two nodes share one connection per class, which the
// first to send dials. Frames flow both ways on it, so that TCP's acknowledgements
// ride on the answers. An idle connection sends nothing.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/connlimit"
	"github.com/sulvane/sunreach/internal/platform/reactor"
)

// Class selects a connection, so that one kind of traffic does not queue behind another.
type Class uint8

const (
	// ClassRaft carries replication traffic, and between regions urgent pings.
	ClassRaft Class = iota
	// ClassLive carries forwarded requests and latency-sensitive outbox lanes.
	ClassLive
	// ClassBulk carries snapshots and backlog.
	ClassBulk

	frameClassCount = 3
	// classStream marks a connection opened by DialStream.
	classStream Class = frameClassCount
	// classSpare marks a connection that only prepares a spare session.
	classSpare = classStream + 1

	// A dialer may add one of these flags to the class in its
	// hello. They mark a connection that carries chunks, and a stripe of one.
	flagChunked Class = 1 << 7
	flagStripe  Class = 1 << 6
	flagMask          = flagChunked | flagStripe
)

const (
	// MaxFrameSizeBytes is the largest frame. Send drops a larger one.
	MaxFrameSizeBytes = 64 << 20
	// maxQueueSizeBytes bounds the unsent frames of one connection.
	maxQueueSizeBytes = 64 << 20

	// The intervals between the attempts of an unanswered dial. The one between
	// regions bounds how long a healed link goes unnoticed.
	localConnectInterval       = time.Second
	interRegionConnectInterval = 100 * time.Millisecond
	// maxFullRateDialCount covers the dials to a region of three nodes. More dials to one region have longer intervals.
	maxFullRateDialCount = 8

	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 3 * time.Second
	minRedialDelay   = 20 * time.Millisecond
	maxRedialDelay   = time.Second
	// warningInterval limits the log lines of a failure that repeats on each redial.
	warningInterval = 10 * time.Second
)

// Handler receives a Transport's events, concurrently from several goroutines.
type Handler interface {
	// OnFrame takes ownership of frame. It may block for backpressure, but it
	// must return for Close to complete.
	OnFrame(from topology.NodeID, class Class, frame []byte)
	// OnConnectionReset reports that node refused a connection, which is tried at
	// once when an established one closes. A timeout is not reported.
	OnConnectionReset(node topology.NodeID)
	// OnPathRestored reports that node has answered a connection attempt after it
	// left an earlier one unanswered. Frames sent from now on use the new connection.
	OnPathRestored(node topology.NodeID, class Class)
}

// Config configures a Transport.
type Config struct {
	Node  topology.NodeID
	World *topology.World
	// PromisedVersion is the initial argument of SetPromisedVersion.
	PromisedVersion format.Version
	// Listener accepts connections from peers. The Transport closes it.
	Listener net.Listener
	Proxy    Proxy
	// UsesHostCongestionControl keeps the host's algorithm for connections to other regions.
	UsesHostCongestionControl bool
	// TLS has this node's certificate and the world's authority, in both
	// RootCAs and ClientCAs. Nil means plaintext.
	TLS     *tls.Config
	Handler Handler
	// OnRemoval, if set, gets the nodes of a peer's topology that has removed this one. It is called concurrently.
	OnRemoval func(remaining []topology.NodeID)
	// Poller, if set, defers the reads from other regions, except those of ClassRaft.
	Poller *reactor.Poller
	Logger *slog.Logger
}

// Statistics are counters since the Transport started, and the current queue size.
type Statistics struct {
	SentBytes         uint64
	ReceivedBytes     uint64
	DroppedFrameCount uint64
	QueuedBytes       int64
	// InterRegionBytes is indexed by RegionID.
	InterRegionBytes [topology.MaxRegionCount]SentBytes
	// StripeCount is the number of open stripes that this node has dialed.
	StripeCount int64
	// LacksLossTolerance is set if connections to other regions do not use BBR.
	LacksLossTolerance bool
}

// SentBytes counts the TCP payload to one region, with TLS's overhead.
type SentBytes struct {
	Live, Bulk, Stream uint64
}

// Transport is one node's endpoint. It is safe for concurrent use.
type Transport struct {
	config     Config
	epoch      int64
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	streams    *streamListener

	startedAt          time.Time
	paths              [topology.MaxRegionCount]regionPath
	stripeSlots        *semaphore.Weighted
	stripeCount        atomic.Int64
	lacksLossTolerance atomic.Bool

	congestionWarning sync.Once
	handshakeWarnings rate.Sometimes
	// clusterVersion is the highest of any World and of any peer's hello.
	clusterVersion atomic.Uint32
	finalization   finalization

	// peers is replaced, never changed, so that Send takes no shared lock.
	peers atomic.Pointer[map[topology.NodeID]*peer]
	// mutex orders SetWorld, Close and the start of goroutines.
	mutex sync.Mutex
	// lastNodeID is the highest ID that the World has allocated. The mutex guards it.
	lastNodeID topology.NodeID

	sentBytes         atomic.Uint64
	receivedBytes     atomic.Uint64
	droppedFrameCount atomic.Uint64
	queuedBytes       atomic.Int64
}

// peer is the state for one remote node at one address.
type peer struct {
	id                topology.NodeID
	region            topology.RegionID
	address           string
	isRemoteRegion    bool
	hasProxy          bool
	keepsSpareSession bool
	// context ends when the node leaves the world or the Transport closes.
	context context.Context
	cancel  context.CancelFunc
	links   [frameClassCount]link
	spares  spareSessions
	// chunkedStreams maps a connection's ID to its *chunkedStream.
	chunkedStreams sync.Map
}

// New returns a Transport that is accepting connections.
func New(config Config) *Transport {
	t := &Transport{config: config, epoch: config.World.Epoch, streams: newStreamListener(config.Listener.Addr())}
	t.startedAt, t.stripeSlots = time.Now(), semaphore.NewWeighted(int64(connlimit.GetDescriptorShare(16, maxStripeCount)))
	t.handshakeWarnings.Interval = warningInterval
	t.context, t.cancel = context.WithCancel(context.Background())
	t.peers.Store(&map[topology.NodeID]*peer{})
	t.SetWorld(config.World)
	t.SetPromisedVersion(config.PromisedVersion)
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.monitorLinks)
	return t
}

// SetWorld replaces the set of peers. Connections with removed nodes are closed.
func (t *Transport) SetWorld(world *topology.World) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.raiseClusterVersion(uint32(world.GetClusterVersion()), nil)
	t.lastNodeID = max(world.LastNodeID, t.config.Node)
	previousPeers := *t.peers.Load()
	peers := map[topology.NodeID]*peer{}
	_, ownCell := world.FindNode(t.config.Node)
	for _, cell := range world.Cells {
		isRemoteRegion := ownCell == nil || cell.Region != ownCell.Region
		for _, node := range cell.ListPeers() {
			if previous := previousPeers[node.ID]; previous != nil && previous.address == node.PeerAddress {
				peers[node.ID] = previous
			} else {
				peers[node.ID] = t.newPeer(node, cell.Region, isRemoteRegion)
			}
		}
	}
	t.peers.Store(&peers)
	for id, previous := range previousPeers {
		if peers[id] != previous {
			previous.cancel()
		}
	}
}

// addLaterPeer admits an authenticated node that a later topology has added, until the next SetWorld,
// so that it can send that topology. It has no address to dial. The result is nil for a removed node.
func (t *Transport) addLaterPeer(id topology.NodeID) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.findPeer(id) == nil && id > t.lastNodeID {
		peers := maps.Clone(*t.peers.Load())
		peers[id] = t.newPeer(topology.Node{ID: id}, 0, false)
		peers[id].hasProxy = false
		t.peers.Store(&peers)
	}
	return t.findPeer(id)
}

func (t *Transport) newPeer(node topology.Node, region topology.RegionID, isRemoteRegion bool) *peer {
	proxy := t.config.Proxy
	remote := &peer{
		id: node.ID, region: region, isRemoteRegion: isRemoteRegion, address: node.PeerAddress, keepsSpareSession: isRemoteRegion && t.config.TLS != nil,
		hasProxy: proxy.Address != "" && (isRemoteRegion || proxy.IncludeOwnRegion),
	}
	remote.context, remote.cancel = context.WithCancel(t.context)
	for class := range remote.links {
		remote.links[class].initialize(t, remote, Class(class))
	}
	return remote
}

func (t *Transport) findPeer(id topology.NodeID) *peer { return (*t.peers.Load())[id] }

// getTime returns the monotonic time since the Transport started.
func (t *Transport) getTime() time.Duration { return time.Since(t.startedAt) }

// Send queues frame, which the caller must not change afterwards. It never
// blocks. It drops the frame if the node is unknown or the queue is full.
func (t *Transport) Send(to topology.NodeID, class Class, frame []byte) {
	remote := t.findPeer(to)
	if len(frame) > MaxFrameSizeBytes {
		t.config.Logger.Error("frame exceeds the size limit", "peer", to, "size_bytes", len(frame))
	} else if remote != nil && remote.links[class].enqueueFrame(frame) {
		return
	}
	t.droppedFrameCount.Add(1)
}

// GetStatistics returns the current counters.
func (t *Transport) GetStatistics() Statistics {
	statistics := Statistics{
		SentBytes: t.sentBytes.Load(), ReceivedBytes: t.receivedBytes.Load(),
		DroppedFrameCount: t.droppedFrameCount.Load(), QueuedBytes: t.queuedBytes.Load(),
		StripeCount: t.stripeCount.Load(), LacksLossTolerance: t.lacksLossTolerance.Load(),
	}
	for region := range t.paths {
		sent := &t.paths[region].sentBytes
		statistics.InterRegionBytes[region] = SentBytes{sent[ClassRaft].Load() + sent[ClassLive].Load(), sent[ClassBulk].Load(), sent[classStream].Load()}
	}
	return statistics
}

// startGoroutine runs function unless the Transport is closed.
func (t *Transport) startGoroutine(function func()) (isStarted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isStarted = t.context.Err() == nil; isStarted {
		t.goroutines.Go(function)
	}
	return isStarted
}

// Close closes the listener and all frame connections, and waits for running
// Handler calls. Queued frames are dropped. Streams inside the region belong to their users.
func (t *Transport) Close() error {
	// The listener closes first, so that a peer's redial is refused.
	err := t.config.Listener.Close()
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.streams.Close()
	t.goroutines.Wait()
	return err
}
