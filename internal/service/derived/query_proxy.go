package derived

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// The relay service runs on streams between nodes, which the transport has authenticated and encrypted.
const (
	relayServiceName = "sunreach.internal.Index"
	// methodReadComplete takes a ReadRequest, and fails unless the index is complete and no peer's is better for it.
	methodReadComplete = "ReadComplete"
	// methodReadPartial takes a ReadRequest, and fails unless the node is an index node.
	methodReadPartial = "ReadPartial"
	// methodSearchComplete and methodSearchPartial are the unarySearchMethods.
	methodSearchComplete = "SearchComplete"
	methodSearchPartial  = "SearchPartial"
	// methodReadDrop takes a get_drop or a survey of phases, which the node shares with those of other nodes. It fails if the node is impaired.
	methodReadDrop = "ReadDrop"
	// methodObserveListing takes a listing's ID, and returns its shard's watermark and a ReadResponse, or nothing if it is not open.
	methodObserveListing = "ObserveListing"
	// methodGetFloors returns the result of leaderboard.Rankings.EncodeFloors.
	methodGetFloors = "GetFloors"
)

// searchStreamMethods are methodReadComplete and methodReadPartial for several searches, by the peer's policy. The request has
// length-prefixed ReadRequests. Each response has the microseconds that some of them have computed for, and for each its index
// and its length-prefixed ReadResponse. That is empty if the peer declines the search.
var searchStreamMethods = [...]string{refuseForBetterPeer: "StreamSearchesComplete", ignorePeers: "StreamSearchesPartial"}

func getMethodPath(method string) string { return "/" + relayServiceName + "/" + method }

const (
	// relayHedgeDelay is how long a query waits for one peer before it may be sent to the next too.
	relayHedgeDelay = 50 * time.Millisecond
	// peerOverloadDuration is how long after a refusal a peer gets only the searches whose tokens the local index lacks.
	peerOverloadDuration = time.Second
	// relayWorkerCount is the number of goroutines that keep their grown stacks between relayed calls.
	relayWorkerCount = 16
	// relayTimeout covers the hedges and the longest wait for a consistency token.
	relayTimeout = maxRankingWait + relayPeerCount*relayHedgeDelay
	// minPeerSilence tells a call that no peer has answered from one that all have declined.
	minPeerSilence = relayTimeout / 2
	// relayKeepaliveInterval is gRPC's minimum.
	relayKeepaliveInterval = 10 * time.Second
	// relayWindowSizeBytes is static, which saves the pings that would estimate it.
	relayWindowSizeBytes = 4 << 20
)

var (
	errNoIndex      = status.Error(codes.Unavailable, "the node has no such index")
	errNoDropReader = status.Error(codes.Unavailable, "the node cannot read drops for its region")
)

func (s *Service) newRelayServer() *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.WaitForHandlers(true), grpc.NumStreamWorkers(relayWorkerCount), grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(relayWindowSizeBytes), grpc.StaticConnWindowSize(relayWindowSizeBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * relayKeepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: relayKeepaliveInterval / 2, PermitWithoutStream: true}))
	// waitUntilReady returns false to refuse a query.
	newReadHandler := func(waitUntilReady func(context.Context, *requirement) bool) grpc.MethodHandler {
		return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := &sunreachv1.ReadRequest{}
			if err := decode(request); err != nil {
				return nil, err
			}
			if s.backend.GetCatalog() == nil || !waitUntilReady(ctx, new(s.findRequirement(request))) {
				return nil, errNoIndex
			}
			return s.readLocally(ctx, request), nil
		}
	}
	methods := []grpc.MethodDesc{
		{MethodName: methodReadComplete, Handler: newReadHandler(func(ctx context.Context, required *requirement) bool {
			return s.isIndexComplete() && s.waitForIndex(ctx, required, refuseForBetterPeer) == nil
		})},
		{MethodName: methodReadPartial, Handler: newReadHandler(func(ctx context.Context, required *requirement) bool {
			return s.hasIndex() && s.waitForIndex(ctx, required, ignorePeers) == nil
		})},
		{MethodName: methodSearchComplete, Handler: s.newSearchHandler(refuseForBetterPeer)},
		{MethodName: methodSearchPartial, Handler: s.newSearchHandler(ignorePeers)},
		{MethodName: methodReadDrop, Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := &sunreachv1.ReadRequest{}
			if err := decode(request); err != nil {
				return nil, err
			}
			if response := s.answerRelayedDropRead(request); response != nil {
				return response, nil
			}
			return nil, errNoDropReader
		}},
		{MethodName: methodObserveListing, Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return s.answerListingObservation(decode)
		}},
		{MethodName: methodGetFloors, Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
			if !s.hasIndex() {
				return nil, errNoIndex
			}
			return &grpccodec.Frame{Data: s.encodeFloors()}, nil
		}},
	}
	for index := range methods {
		methods[index].Handler = isolateHandler(methods[index].Handler)
	}
	streams := []grpc.StreamDesc{s.describeSearchStream(refuseForBetterPeer), s.describeSearchStream(ignorePeers)}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: relayServiceName, Methods: methods, Streams: streams}, nil)
	return server
}

// isolateHandler keeps a query that panics from ending each node that it is relayed to.
func isolateHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (response any, err error) {
		err = panics.CatchError(func() error {
			response, err = handler(service, ctx, decode, nil)
			return err
		})
		return response, err
	}
}

// relayPeer is an index node, or the reader of a drop. Its connection stays open, so that a failover waits for no dial.
type relayPeer struct {
	node       topology.NodeID
	connection *grpc.ClientConn
	monitor    peerMonitor
	// answeredAt is the time of the peer's last response, and refusedAt that of its last refusal of a lagging index's search. Each may be nil.
	answeredAt, refusedAt atomic.Pointer[time.Time]
}

func (p *relayPeer) isOverloaded(now time.Time) bool {
	refusedAt := p.refusedAt.Load()
	return refusedAt != nil && now.Sub(*refusedAt) < peerOverloadDuration
}

func (p *relayPeer) recordAnswer() { p.answeredAt.Store(new(time.Now())) }

func (p *relayPeer) hasAnsweredSince(start time.Time) bool {
	answeredAt := p.answeredAt.Load()
	return answeredAt != nil && answeredAt.After(start)
}

// getHedgeDelay returns the time until the peer has sent nothing for relayHedgeDelay.
func (p *relayPeer) getHedgeDelay() time.Duration {
	if answeredAt := p.answeredAt.Load(); answeredAt != nil {
		return relayHedgeDelay - time.Since(*answeredAt)
	}
	return 0
}

func newRelayPeer(node topology.NodeID, dial dialFunction) *relayPeer {
	connection, err := grpc.NewClient(fmt.Sprint("passthrough:///node-", node),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, node) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(relayWindowSizeBytes), grpc.WithStaticConnWindowSize(relayWindowSizeBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: relayKeepaliveInterval, Timeout: 3 * time.Second, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 3 * time.Second,
		}))
	if err != nil {
		panic(fmt.Sprintf("the relay's constant gRPC options are invalid: %v", err))
	}
	return &relayPeer{node: node, connection: connection}
}

// invokePeer returns nil after a failure.
func invokePeer[Response any](ctx context.Context, peer *relayPeer, method string, request any) *Response {
	response := new(Response)
	if peer.connection.Invoke(ctx, getMethodPath(method), request, response) != nil {
		return nil
	}
	peer.recordAnswer()
	return response
}

// readIndex returns the answer of the peer's own index, or nil.
func (p *relayPeer) readIndex(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	return invokePeer[sunreachv1.ReadResponse](ctx, p, methodReadPartial, request)
}

// relayQueryToPeer is readIndex, with a timeout that covers the query's wait for its token.
func (r *role) relayQueryToPeer(ctx context.Context, peer *relayPeer, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	timeout := maxTokenWait + relayHedgeDelay
	if request.GetGetLeaderboard() != nil {
		timeout = relayTimeout
	}
	ctx, cancel := r.limitPeerCall(ctx, peer, timeout)
	defer cancel()
	return peer.readIndex(ctx, request)
}

// limitPeerCall returns a context that ends after timeout, or within relayHedgeDelay of a verdict that peer has stalled.
func (r *role) limitPeerCall(ctx context.Context, peer *relayPeer, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	timer := time.AfterFunc(relayHedgeDelay, func() {
		for ctx.Err() == nil && !r.isPeerStalled(peer) {
			select {
			case <-time.After(relayHedgeDelay):
			case <-ctx.Done():
			}
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func (r *role) isPeerStalled(peer *relayPeer) bool {
	return r.isNodeStalled != nil && r.isNodeStalled(peer.node)
}

// selectFirstPeer returns the index of the preferred peer, or of the next that has not stalled.
func (r *role) selectFirstPeer() int { return r.findRunningPeer(int(r.preferredIndex.Load())) }

// findRunningPeer returns the index of the first peer from startIndex on that has not stalled, or of any if all have.
func (r *role) findRunningPeer(startIndex int) int {
	for offset := range r.peers {
		if index := (startIndex + offset) % len(r.peers); !r.isPeerStalled(r.peers[index]) {
			return index
		}
	}
	return 0
}

// takeProbingHedge allows one hedge per relayHedgeDelay around a peer that still answers, which finds a faster peer.
// Hedging every call would triple the load of index nodes that are slow because of their load.
func (r *role) takeProbingHedge() bool {
	now, previous := time.Now(), r.hedgedAt.Load()
	return (previous == nil || now.Sub(*previous) >= relayHedgeDelay) && r.hedgedAt.CompareAndSwap(previous, &now)
}

// callPeers runs attempt with the peer at firstIndex, and with the next one after each failure, or relayHedgeDelay without any
// response of the last. It returns once an attempt has succeeded, whose peer it then prefers, or all have failed. It cancels the others.
func (r *role) callPeers(ctx context.Context, firstIndex int, attempt func(context.Context, *relayPeer) (hasSucceeded bool)) {
	type result struct {
		peerIndex    int
		hasSucceeded bool
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	results, preferredIndex, hedgeTimer := make(chan result, len(r.peers)), r.preferredIndex.Load(), time.NewTimer(relayHedgeDelay)
	defer hedgeTimer.Stop()
	var last *relayPeer
	startedAt := time.Now()
	for startedCount, failedCount, isNextDue := 0, 0, true; failedCount < len(r.peers); {
		if isNextDue && startedCount < len(r.peers) {
			finished := result{peerIndex: (firstIndex + startedCount) % len(r.peers)}
			startedCount, last = startedCount+1, r.peers[finished.peerIndex]
			go func() {
				_ = panics.Catch(func() { finished.hasSucceeded = attempt(ctx, r.peers[finished.peerIndex]) }) // It counts as the peer's failure.
				results <- finished
			}()
			hedgeTimer.Reset(relayHedgeDelay)
		}
		select {
		case finished := <-results:
			if finished.hasSucceeded {
				// A call that has started before a change of the preference does not undo it.
				r.preferredIndex.CompareAndSwap(preferredIndex, int32(finished.peerIndex))
				return
			}
			failedCount, isNextDue = failedCount+1, true
		case <-hedgeTimer.C:
			delay := last.getHedgeDelay()
			if isNextDue = startedCount < len(r.peers) && (delay <= 0 || r.takeProbingHedge()); delay > 0 {
				hedgeTimer.Reset(delay)
			}
		}
	}
	if time.Since(startedAt) >= minPeerSilence && !slices.ContainsFunc(r.peers, func(peer *relayPeer) bool { return peer.hasAnsweredSince(startedAt) }) {
		r.arePeersSilent.Store(true)
	}
}

// invokePeers is callPeers for a unary method, from the preferred peer on. It returns the first response, or nil.
func invokePeers[Response any](ctx context.Context, r *role, method string, request any) *Response {
	var first atomic.Pointer[Response]
	r.callPeers(ctx, r.selectFirstPeer(), func(ctx context.Context, peer *relayPeer) bool {
		response := invokePeer[Response](ctx, peer, method, request)
		first.CompareAndSwap(nil, response)
		return response != nil
	})
	return first.Load()
}

// relayQuery returns a peer's answer, or nil.
func (r *role) relayQuery(ctx context.Context, request *sunreachv1.ReadRequest, method string) *sunreachv1.ReadResponse {
	// A hedge may outlive the call, and the caller's request with it.
	return invokePeers[sunreachv1.ReadResponse](ctx, r, method, &grpccodec.Frame{Data: grpccodec.AppendMessage(nil, request)})
}

// fetchFloors returns a peer's encoded leaderboard floors, or nil.
func (r *role) fetchFloors(ctx context.Context) []byte {
	if floors := invokePeers[grpccodec.Frame](ctx, r, methodGetFloors, &grpccodec.Frame{}); floors != nil {
		return floors.Data
	}
	return nil
}

// connectPeers reopens the connections that have failed since their last use.
func (r *role) connectPeers() {
	for _, peer := range r.peers {
		peer.connection.Connect()
	}
}
