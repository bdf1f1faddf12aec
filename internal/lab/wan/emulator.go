// Package wan emulates the network between nodes, in user space and without root.
//
// Each node connects through an HTTP CONNECT proxy of its own, which identifies
// the source of a connection. The proxy delays and rate-limits the bytes, and a
// cut stops them without a reset. It terminates TCP, so packet loss appears as
// a retransmission delay, and congestion control and retransmission backoff
// are not emulated.
package wan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// Conditions describe the link between two regions. The zero value is a perfect link.
type Conditions struct {
	RoundTrip time.Duration
	// Jitter is the maximum random addition to the round trip.
	Jitter time.Duration
	// LossRatio is the fraction of packets lost in each direction, from 0 to 1.
	LossRatio float64
	// BitsPerSecond caps each direction, shared by all connections. Zero means no cap.
	BitsPerSecond int64
}

var defaultRoundTripsMilliseconds = map[[2]string]int{
	{"americas-east", "americas-west"}:  80,
	{"americas-east", "europe"}:         90,
	{"americas-east", "southeast-asia"}: 220,
	{"americas-east", "oceania"}:        200,
	{"americas-west", "europe"}:         140,
	{"americas-west", "southeast-asia"}: 170,
	{"americas-west", "oceania"}:        150,
	{"europe", "southeast-asia"}:        160,
	{"europe", "oceania"}:               250,
	{"southeast-asia", "oceania"}:       100,
}

// GetDefaultRoundTrip returns the round trip between two of the default
// regions, and zero for other names.
func GetDefaultRoundTrip(first, second string) time.Duration {
	return time.Millisecond * time.Duration(
		defaultRoundTripsMilliseconds[[2]string{first, second}]+defaultRoundTripsMilliseconds[[2]string{second, first}])
}

type endpoint struct {
	node   topology.NodeID
	region topology.RegionID
	// The node's own links, which all of its traffic passes.
	outbound, inbound *link
}

// Emulator is a set of proxies and the links between them. It is safe for concurrent use.
type Emulator struct {
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	seed       uint64
	links      [topology.MaxRegionCount][topology.MaxRegionCount]link
	// heldBytes counts bytes that were due for delivery during a cut.
	heldBytes atomic.Uint64

	mutex sync.RWMutex
	// destinations are the only addresses that the proxies connect to.
	destinations map[string]endpoint
	regionCuts   map[[2]topology.RegionID]bool
	nodeCuts     map[[2]topology.NodeID]bool
	// cutsChanged is closed and replaced when a cut changes.
	cutsChanged chan struct{}
}

// New returns an Emulator with perfect links. The seed determines jitter and loss.
func New(seed uint64) *Emulator {
	e := &Emulator{
		seed: seed, destinations: map[string]endpoint{}, cutsChanged: make(chan struct{}),
		regionCuts: map[[2]topology.RegionID]bool{}, nodeCuts: map[[2]topology.NodeID]bool{},
	}
	e.context, e.cancel = context.WithCancel(context.Background())
	for from := range e.links {
		for to := range e.links[from] {
			e.links[from][to].recoveryDelay = lossDetectionDelay
			e.links[from][to].random = rand.New(rand.NewPCG(seed, uint64(from*topology.MaxRegionCount+to)))
		}
	}
	return e
}

// AddNode makes node's peer address reachable, and starts the proxy for its
// outgoing connections. It returns the proxy's address.
func (e *Emulator) AddNode(node topology.Node, region topology.RegionID, listenAddress string) (string, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return "", fmt.Errorf("start the proxy of node %s: %w", node.Name, err)
	}
	newLink := func(direction uint64) *link {
		return &link{random: rand.New(rand.NewPCG(e.seed, 1<<63|uint64(node.ID)<<1|direction)), recoveryDelay: minRetransmissionTimeout}
	}
	source := endpoint{node: node.ID, region: region, outbound: newLink(0), inbound: newLink(1)}
	e.mutex.Lock()
	e.destinations[node.PeerAddress] = source
	e.mutex.Unlock()
	e.goroutines.Go(func() {
		<-e.context.Done()
		CloseListener(listener)
	})
	e.goroutines.Go(func() { e.acceptConnections(listener, source) })
	return listener.Addr().String(), nil
}

// SetConditions changes both directions of a link, for existing connections too.
func (e *Emulator) SetConditions(first, second topology.RegionID, conditions Conditions) {
	e.links[first][second].setConditions(conditions)
	e.links[second][first].setConditions(conditions)
}

// SetNodeConditions adds conditions to all of a node's traffic, for existing connections
// too. Inside a region it affects only nodes that use their proxy there.
func (e *Emulator) SetNodeConditions(node topology.NodeID, conditions Conditions) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, destination := range e.destinations {
		if destination.node == node {
			destination.outbound.setConditions(conditions)
			destination.inbound.setConditions(conditions)
		}
	}
}

// GetConditions returns the conditions of a link.
func (e *Emulator) GetConditions(first, second topology.RegionID) Conditions {
	selected := &e.links[first][second]
	selected.mutex.Lock()
	defer selected.mutex.Unlock()
	return selected.conditions
}

// SetRegionCut cuts or heals one direction between two regions.
func (e *Emulator) SetRegionCut(from, to topology.RegionID, isCut bool) {
	e.changeCuts(func() { e.regionCuts[[2]topology.RegionID{from, to}] = isCut })
}

// SetNodeCut cuts or heals one direction between two nodes. Inside a region it
// affects only nodes that use their proxy there.
func (e *Emulator) SetNodeCut(from, to topology.NodeID, isCut bool) {
	e.changeCuts(func() { e.nodeCuts[[2]topology.NodeID{from, to}] = isCut })
}

// HealAll removes every cut.
func (e *Emulator) HealAll() {
	e.changeCuts(func() {
		clear(e.regionCuts)
		clear(e.nodeCuts)
	})
}

// GetHeldBytes returns the total bytes that cuts have held back, which shows that a cut took effect.
func (e *Emulator) GetHeldBytes() uint64 { return e.heldBytes.Load() }

func (e *Emulator) changeCuts(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	close(e.cutsChanged)
	e.cutsChanged = make(chan struct{})
}

func (e *Emulator) checkCut(from, to endpoint) (isCut bool, changed <-chan struct{}) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.regionCuts[[2]topology.RegionID{from.region, to.region}] ||
		e.nodeCuts[[2]topology.NodeID{from.node, to.node}], e.cutsChanged
}

// Close closes all proxies and connections.
func (e *Emulator) Close() {
	e.cancel()
	e.goroutines.Wait()
}
