package derived

import (
	"context"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/feed"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const (
	// dropReaderCandidateCount is the number of nodes that are asked for a drop, in order, before a node reads it itself.
	dropReaderCandidateCount = 3
	// dropReaderTimeout exceeds a read with its waits for a bucket and for a report. A node that has not answered by then is
	// avoided for dropReaderAvoidance, within which the connection's keepalive notices a silent path.
	dropReaderTimeout   = 2500 * time.Millisecond
	dropReaderAvoidance = 15 * time.Second
	// dropReaderCheckInterval is how often a waiting read checks whether its node has stalled.
	dropReaderCheckInterval = 50 * time.Millisecond
	// surveyHedgeDelay is the time after which the next node is also asked for a survey. It exceeds a survey of
	// far cells, and leaves time for a second one before dropquery marks all of the region's drops stale.
	surveyHedgeDelay = 600 * time.Millisecond
)

// dropRelay passes a node's reads of each drop to the one node of its region that reads that drop's shards.
// Any node can do so, and none keeps an answer, so nodes that disagree about the reader only cause more reads.
type dropRelay struct {
	config feed.Config

	mutex sync.Mutex
	// peers are dialed on their first use. It is nil once the Service has stopped.
	peers map[topology.NodeID]*dropPeer
}

type dropPeer struct {
	*relayPeer
	// avoidedUntil is guarded by the dropRelay's mutex.
	avoidedUntil time.Time
}

// RelayDropRead implements server.Market.
func (s *Service) RelayDropRead(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	relay, current := s.dropRelay.Load(), s.role.Load()
	// An isolated node's own read is refused, which moves its clients.
	if relay == nil || len(current.regionNodes) == 0 || !hasDropReaders(current.world) || s.backend.IsIsolated() {
		return nil
	}
	const multiplier = 0x9e3779b97f4a7c15
	// A survey of phases has no drop_id, so one node makes those of all drops.
	firstIndex := int(request.GetGetDrop().GetDropId() * multiplier >> 40)
	var surveys surveyCalls
	for offset := range dropReaderCandidateCount {
		node := current.regionNodes[(firstIndex+offset)%len(current.regionNodes)]
		if node == relay.config.Node || ctx.Err() != nil {
			return nil
		}
		peer := relay.findUsablePeer(current, node)
		if peer == nil {
			continue
		}
		var response *sunreachv1.ReadResponse
		if request.GetGetDrop() != nil {
			response = relay.readFromPeer(ctx, current, peer, request)
		} else {
			// The call outlasts another node's answer, because only its timeout makes the relay avoid a silent node.
			surveys.startCall(func() *sunreachv1.ReadResponse {
				return relay.readFromPeer(context.WithoutCancel(ctx), current, peer, request)
			})
			response = surveys.waitForResponse(ctx, time.After(surveyHedgeDelay))
		}
		if response != nil {
			return response
		}
	}
	// A slow survey must not make every node of the region run its own.
	return surveys.waitForResponse(ctx, nil)
}

// surveyCalls has the concurrent calls of one survey, at most dropReaderCandidateCount.
type surveyCalls struct {
	responses    chan *sunreachv1.ReadResponse
	pendingCount int
}

func (c *surveyCalls) startCall(call func() *sunreachv1.ReadResponse) {
	if c.responses == nil {
		c.responses = make(chan *sunreachv1.ReadResponse, dropReaderCandidateCount)
	}
	responses := c.responses
	c.pendingCount++
	panics.Go(func() { responses <- call() })
}

// waitForResponse returns the first response, or nil once all calls have failed, timeout has fired or ctx is done.
func (c *surveyCalls) waitForResponse(ctx context.Context, timeout <-chan time.Time) *sunreachv1.ReadResponse {
	for c.pendingCount > 0 {
		select {
		case response := <-c.responses:
			if c.pendingCount--; response != nil {
				return response
			}
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (r *dropRelay) findUsablePeer(current *role, node topology.NodeID) *dropPeer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peers == nil {
		return nil
	}
	if r.peers[node] == nil {
		r.peers[node] = &dropPeer{relayPeer: newRelayPeer(node, newStreamDialer(r.config.Dial, streamRelay))}
	}
	if peer := r.peers[node]; !time.Now().Before(peer.avoidedUntil) && !current.isPeerStalled(peer.relayPeer) {
		return peer
	}
	return nil
}

// readFromPeer returns nil if peer refuses, fails, stalls or times out.
func (r *dropRelay) readFromPeer(ctx context.Context, current *role, peer *dropPeer, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan *sunreachv1.ReadResponse, 1)
	panics.Go(func() { responses <- invokePeer[sunreachv1.ReadResponse](ctx, peer.relayPeer, methodReadDrop, request) })
	checks := time.NewTicker(dropReaderCheckInterval)
	defer checks.Stop()
	// Counting the checks, instead of the time, does not blame the peer for a pause of this node.
	for range dropReaderTimeout / dropReaderCheckInterval {
		select {
		case response := <-responses:
			return response
		case <-checks.C:
			if current.isPeerStalled(peer.relayPeer) {
				return nil
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer.avoidedUntil = time.Now().Add(dropReaderAvoidance)
	return nil
}

// closePeers closes the connections to all nodes but kept. With nil, the relay opens no further one.
func (r *dropRelay) closePeers(kept []topology.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for node, peer := range r.peers {
		if !slices.Contains(kept, node) {
			_ = peer.connection.Close() // It fails only if it is closed already.
			delete(r.peers, node)
		}
	}
	if kept == nil {
		r.peers = nil
	}
}

// answerRelayedDropRead returns nil if another node of the region is more likely to reach the drop's shards.
func (s *Service) answerRelayedDropRead(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	relay := s.dropRelay.Load()
	isSupported := request.GetGetDrop() != nil || queries.ParseDropPhasesRequest(request) != nil
	if !isSupported || relay == nil || s.backend.GetCatalog() == nil || s.backend.IsIsolated() || relay.config.IsImpaired != nil && relay.config.IsImpaired() {
		return nil
	}
	return s.readDropForRegion(request)
}
