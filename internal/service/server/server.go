// Package server is a node's client API: the gRPC batch stream, unary gRPC and
// HTTP/JSON. All three turn a request into a rpc.Call in the same way
// (calls.go), and HTTP reaches the gRPC handlers in process (gateway.go).
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	goruntime "runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/reactor"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/tracing"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// maxConnectionCount bounds the connections of each listener.
	maxConnectionCount      = 16384
	maxStreamsPerConnection = 1024
	maxHeaderSizeBytes      = 16 << 10
	// streamWindowBytes bounds what gRPC buffers for a stream that is not being
	// read. A static window also disables gRPC's bandwidth probes.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 8 << 20
	handshakeTimeout      = 10 * time.Second
	httpReadTimeout       = 30 * time.Second
	idleTimeout           = 2 * time.Minute
	// anonymousTimeout is how long a connection may stay open without presenting a valid token.
	anonymousTimeout     = 30 * time.Second
	anonymousGracePeriod = 100 * time.Millisecond
	// lowConnectionCount is the connection limit below which the server logs a warning.
	lowConnectionCount = 1024
)

// Backend is the node behind the API. It is safe for concurrent use.
type Backend interface {
	// Submit passes each call to its Receiver exactly once. It does not retain the slice.
	Submit(calls []*rpc.Call)
	// GetQueueDelay returns how long inputs have recently waited for the event loop.
	GetQueueDelay() time.Duration
	GetCellTime() time.Time
	GetWorld() *topology.World
	GetUnreachableRegions() topology.RegionSet
	// GetCatalog returns nil until the node has a catalog, and never after.
	GetCatalog() *catalog.Catalog
	// GetLeader returns the last known leader of a shard, or zero.
	GetLeader(id topology.ShardID) topology.NodeID
	GetStatus(ctx context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error)
	// CaptureShard returns the local replica's records and applied index at cut. They may lack history unless needsHistory is set.
	CaptureShard(ctx context.Context, id topology.ShardID, cut hlc.Timestamp, needsHistory bool) (kv.Snapshot, uint64, error)
	UpdateWorld(world *topology.World) error
	PromiseClusterVersion(version format.Version) error
	RaiseClusterVersion(version format.Version) error
	OverrideQuarantine(ctx context.Context, id topology.ShardID, lostCellNames []string) error
	// AcceptClock confirms the node's wall clock.
	AcceptClock(ctx context.Context) error
	RevokeTokens(revocation auth.Revocation) error
}

// Config is the configuration of a Server.
type Config struct {
	Node    topology.NodeID
	Backend Backend
	Logger  *slog.Logger
	// Tracer, if set, reports slow and sampled requests.
	Tracer *tracing.Tracer
	// Verifier authenticates every request. Serve keeps its keys up to date.
	Verifier *auth.Verifier
	// TLS has the node's certificate. Without it, only loopback clients can connect.
	TLS *tls.Config
	// PlayerRequestsPerSecond limits the requests with each player's tokens. The default is 20.
	PlayerRequestsPerSecond int
	// IsImpaired, if set, reports whether clients should prefer other nodes.
	IsImpaired func() bool
	// HasStallBacklog, if set, returns that field of scheduler.Load.
	HasStallBacklog func() bool
	// MayCellTimeLag, if set, reports whether the Backend's time may be early by a network delay.
	MayCellTimeLag func() bool
	// Poller, if set, defers the reads of the batch streams whose requests wait for a commit round.
	Poller *reactor.Poller
	// StreamWorkerCount goroutines run until Shutdown, and keep their stacks between RPCs. Growing a new one is a tenth of a unary write.
	StreamWorkerCount uint32
	// Rounds, if set, is announced to the clients of batch streams.
	Rounds *reactor.RoundSchedule
}

// Server serves one node's API.
type Server struct {
	// getCellTime is the Backend's method, bound once.
	getCellTime func() time.Time
	// announcedDrops has the IDs of the drops that checkDropVisibility has found.
	announcedDrops sync.Map
	// operatorSubjects caches the answers of isInTrail.
	operatorSubjects *lru.Cache[string, bool]
	config           Config
	grpcServer       *grpc.Server
	httpServer       *http.Server
	healthServer     *health.Server
	gateway          *runtime.ServeMux
	httpRoutes       *http.ServeMux
	// localConnection carries the gateway's calls to the gRPC handlers.
	localConnection *localConnection
	framedStreams   framedStreams
	openCalls       openCalls
	readHandlers    map[reflect.Type]*ReadHandler
	accounts        *limits.Accounts
	scheduler       *scheduler.Scheduler
	goroutines      goroutinePool
	keys            keySketch
	shedCount       atomic.Uint64
	catalogCheck    *freshnessCheck
	layoutCheck     *freshnessCheck
	assetNames      encodedAssetNames
	// nodeDrops shares a drop's reads between the node's viewers, and regionDrops between the region's nodes.
	nodeDrops, regionDrops *sharedReader
	// surveyPhases is dropquery.Reader.SurveyPhases.
	surveyPhases readFunc
	// forwarding has the calls for the region's other nodes, and heldStreams the streams that hold answers for a round.
	forwarding    roundTask[*rpc.Call]
	heldStreams   roundTask[heldStream]
	sharedAnswers roundTask[*rpc.Call]
	// getRegion returns the node's, which never changes. Call it only while serving.
	getRegion func() topology.RegionID
	// market is nil until RegisterMarket.
	market Market
	// startedAt is the origin of the scheduler's time.
	startedAt time.Time
	// serving is cancelled when Shutdown begins.
	serving    context.Context
	beginDrain context.CancelFunc
	// topologySignal is closed and replaced by AnnounceTopology.
	topologySignal atomic.Pointer[chan struct{}]
	stalledNodeIDs atomic.Pointer[[]uint32]
}

// New returns a Server with the economy, admin, health and reflection services.
func New(config Config) *Server {
	s := &Server{
		getCellTime: config.Backend.GetCellTime,

		config: config, startedAt: time.Now(), healthServer: health.NewServer(), httpRoutes: http.NewServeMux(),
		readHandlers: map[reflect.Type]*ReadHandler{},
		scheduler:    scheduler.New(goruntime.GOMAXPROCS(0)),
		accounts:     limits.NewAccounts(limits.Config{PlayerRequestsPerSecond: config.PlayerRequestsPerSecond}),
	}
	s.serving, s.beginDrain = context.WithCancel(context.Background())
	s.getRegion = sync.OnceValue(func() (region topology.RegionID) {
		if _, cell := config.Backend.GetWorld().FindNode(config.Node); cell != nil {
			region = cell.Region
		}
		return region
	})
	s.forwarding.handle, s.heldStreams.handle, s.sharedAnswers.handle = s.submitCalls, s.releaseLateStreams, completeByStream
	s.operatorSubjects, _ = lru.New[string, bool](cachedSubjectCount) // It fails only for a size that is not positive.
	s.AnnounceStalledNodes(nil)
	s.framedStreams.open = map[net.Conn]struct{}{}
	s.openCalls.calls = map[*openCall]struct{}{}
	s.AnnounceTopology()
	s.grpcServer = grpc.NewServer(
		grpc.ForceServerCodecV2(isolatingCodec{}),
		grpc.InTapHandle(s.admitPublicCall),
		grpc.StreamInterceptor(s.interceptStream),
		grpc.NumStreamWorkers(config.StreamWorkerCount),
		grpc.MaxRecvMsgSize(grpccodec.MaxMessageSizeBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderSizeBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, MaxConnectionIdle: idleTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	)
	s.localConnection = &localConnection{methods: map[string]localMethod{}, interceptStream: s.interceptStream}
	s.gateway = s.newGateway()
	s.registerHTTPRoutes()
	s.httpServer = &http.Server{
		Handler: isolateHTTPHandler(s.serveHTTP), MaxHeaderBytes: maxHeaderSizeBytes,
		// The server clears the read deadline when it has read the body, so that does not end a stream.
		ReadHeaderTimeout: handshakeTimeout, ReadTimeout: httpReadTimeout, IdleTimeout: idleTimeout,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return peer.NewContext(context.WithValue(ctx, connectionKey{}, connection), &peer.Peer{Addr: connection.RemoteAddr()})
		},
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	s.registerSharedReads()
	s.registerControlReads()
	s.catalogCheck, s.layoutCheck = s.newFreshnessChecks()
	economy := &economyService{server: s}
	sunreachv1.RegisterEconomyServiceServer(s, economy)
	RegisterHTTPRoutes(s, sunreachv1.RegisterEconomyServiceHandlerClient, sunreachv1.NewEconomyServiceClient)
	// The later handler of a route takes precedence.
	if err := s.gateway.HandlePath(http.MethodPost, "/v1/batch", s.serveHTTPBatch); err != nil {
		panic(fmt.Sprintf("register the constant route of a batch: %v", err))
	}
	sunreachv1.RegisterAdminServiceServer(s, &adminService{logger: config.Logger, backend: config.Backend, verifier: config.Verifier, accounts: s.accounts, serving: s.serving, readCatalog: s.readCatalog})
	RegisterHTTPRoutes(s, sunreachv1.RegisterAdminServiceHandlerClient, sunreachv1.NewAdminServiceClient)
	grpc_health_v1.RegisterHealthServer(s, s.healthServer)
	reflection.Register(s.grpcServer)
	return s
}

// RegisterService adds a gRPC service, as grpc.ServiceRegistrar specifies. Like
// the other registration methods, it must be called before Serve.
func (s *Server) RegisterService(description *grpc.ServiceDesc, implementation any) {
	guarded := *description
	guarded.Methods = nil
	for _, method := range description.Methods {
		method.Handler = s.guardUnary("/"+description.ServiceName+"/"+method.MethodName, method.Handler)
		guarded.Methods = append(guarded.Methods, method)
	}
	s.grpcServer.RegisterService(&guarded, implementation)
	s.localConnection.addService(&guarded, implementation)
}

// Serve accepts connections until Shutdown, or until a listener fails.
func (s *Server) Serve(grpcListener, httpListener net.Listener) error {
	if limit := getConnectionLimit(); limit < lowConnectionCount {
		s.config.Logger.Warn("RLIMIT_NOFILE is low, so each client port accepts few connections", "connection_limit", limit)
	}
	s.goroutines.open()
	defer s.goroutines.close()
	group, ctx := errgroup.WithContext(s.serving)
	group.Go(func() error {
		s.config.Verifier.WatchFile(ctx, s.config.Logger)
		return nil
	})
	group.Go(func() error {
		s.openCalls.watchTokens(ctx)
		return nil
	})
	group.Go(func() error {
		if err := s.grpcServer.Serve(s.newProtocolListener(grpcListener)); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
			return errors.Join(fmt.Errorf("serve gRPC: %w", err), s.httpServer.Close())
		}
		return nil
	})
	group.Go(func() error {
		if err := s.httpServer.Serve(newSecureListener(httpListener, s.config.TLS, "http/1.1")); !errors.Is(err, http.ErrServerClosed) {
			s.grpcServer.Stop()
			return fmt.Errorf("serve HTTP: %w", err)
		}
		return nil
	})
	return group.Wait()
}

// Shutdown tells clients to move to other nodes, and returns once every
// accepted request is answered or ctx ends. The Backend must run until then.
func (s *Server) Shutdown(ctx context.Context) {
	s.healthServer.Shutdown()
	s.beginDrain()
	defer context.AfterFunc(ctx, s.grpcServer.Stop)()
	var group errgroup.Group
	group.Go(func() error {
		s.grpcServer.GracefulStop()
		return ctx.Err()
	})
	group.Go(func() error {
		s.framedStreams.drainStreams(ctx)
		return ctx.Err()
	})
	group.Go(func() error { return errors.Join(s.httpServer.Shutdown(ctx), s.httpServer.Close()) })
	if err := group.Wait(); err != nil {
		s.config.Logger.Warn("closed client connections that did not drain in time", "error", err)
	}
}

func (s *Server) isImpaired() bool { return s.config.IsImpaired != nil && s.config.IsImpaired() }
