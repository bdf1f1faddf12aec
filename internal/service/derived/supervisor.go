package derived

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/feed"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// viewerDrainDuration is how long a replaced Service still ends its watches. It exceeds a read of a watch's owner.
const viewerDrainDuration = 10 * time.Second

// Supervisor is a Service that survives a panic. It replaces the failed one with an empty one, which
// loads as after a start of the node. It is a worker.Observer, and is safe for concurrent use.
type Supervisor struct {
	newService func() *Service
	current    atomic.Pointer[supervisedService]
	// replicas has an element for each shard of the initial layout, and is never modified.
	replicas map[topology.ShardID]*observedReplica
}

type supervisedService struct {
	*Service
	// health ends with the Service's first panic.
	health     context.Context
	markFailed context.CancelFunc
}

// runIsolated calls run unless the Service has failed, and fails it if run panics.
func (s *supervisedService) runIsolated(run func()) {
	if s.health.Err() == nil && panics.Catch(run) != nil {
		s.markFailed()
	}
}

type observedReplica struct {
	mutex sync.Mutex
	state *economy.State
	// publisher is nil, or the Service that has loaded state.
	publisher *supervisedService
}

// NewSupervisor has the parameters of New.
func NewSupervisor(layout topology.Layout, backend Backend, logger *slog.Logger) *Supervisor {
	s := &Supervisor{newService: func() *Service { return New(layout, backend, logger) }, replicas: map[topology.ShardID]*observedReplica{}}
	for _, shard := range layout.ListShards() {
		s.replicas[shard] = &observedReplica{}
	}
	s.current.Store(s.createService())
	return s
}

func (s *Supervisor) createService() *supervisedService {
	created := &supervisedService{Service: s.newService()}
	created.health, created.markFailed = context.WithCancel(context.Background())
	return created
}

// Start is that of Service.
func (s *Supervisor) Start(config feed.Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	streams := make(chan net.Conn)
	startService := func(started *supervisedService) (stop func()) {
		listening, stopListening := context.WithCancel(ctx)
		serviceConfig := config
		serviceConfig.OnPanic, serviceConfig.Listener = started.markFailed, &sharedListener{kindListener{config.Listener, streams, listening.Done()}, stopListening}
		return started.Start(serviceConfig)
	}
	var group sync.WaitGroup
	group.Go(func() { passStreams(ctx, config.Listener, streams) })
	running := s.current.Load()
	stopService := startService(running)
	group.Go(func() {
		panics.RunWithRestarts(ctx, func(ctx context.Context) {
			if running == nil {
				next, failed := s.createService(), s.current.Load()
				next.SetDropReaders(failed.readDropForNode, failed.readDropForRegion)
				stopService, running = startService(next), next
				s.current.Store(next)
			}
			select {
			case <-ctx.Done():
				stopService()
			case <-running.health.Done():
				// Nothing waits for the failed Service, in case the panic has left a mutex locked.
				failed := running
				running = nil
				panics.Go(stopService)
				panics.Go(func() { s.drainViewers(ctx, failed) })
				failed.logger.Error("replacing the search index and the feeds after a panic")
				panic(&panics.Error{Value: "the derived data has failed"})
			}
		})
	})
	return func() {
		cancel()
		_ = config.Listener.Close()
		group.Wait()
	}
}

// sharedListener leaves its source open for the next Service.
type sharedListener struct {
	kindListener
	stop context.CancelFunc
}

func (l *sharedListener) Close() error {
	l.stop()
	return nil
}

func passStreams(ctx context.Context, source net.Listener, streams chan<- net.Conn) {
	for {
		stream, err := source.Accept()
		if err != nil {
			return
		}
		select {
		case streams <- stream:
		case <-ctx.Done():
			_ = stream.Close()
		}
	}
}

// drainViewers refuses the watches of a failed Service, which runs no more rounds.
func (s *Supervisor) drainViewers(ctx context.Context, failed *supervisedService) {
	refusal := protocol.BuildReadError(command.CodeUnavailable, "the node is restarting its watches; its log has the cause")
	for currentAt := time.Now(); ctx.Err() == nil && time.Since(currentAt) < viewerDrainDuration; time.Sleep(watchInterval) {
		if s.current.Load() == failed {
			currentAt = time.Now()
		}
		for _, waiting := range failed.watches.takeViewers() {
			waiting.answer(refusal)
		}
	}
}

// takeViewers removes the viewers that wait for a round.
func (h *watchHub) takeViewers() (viewers []*viewer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, watched := range h.topics {
		viewers, watched.viewers = append(viewers, watched.viewers...), nil
	}
	h.viewerCount -= len(viewers)
	return viewers
}

// OnLoad implements worker.Observer.
func (s *Supervisor) OnLoad(shard topology.ShardID, appliedIndex uint64, state *economy.State) (onInstall func()) {
	var install func()
	service, replica := s.current.Load(), s.replicas[shard]
	service.runIsolated(func() { install = service.OnLoad(shard, appliedIndex, state) })
	return func() {
		replica.mutex.Lock()
		defer replica.mutex.Unlock()
		replica.state, replica.publisher = state, service
		service.runIsolated(install)
	}
}

// OnApply implements worker.Observer. A new Service gets the whole replica with its next entry.
func (s *Supervisor) OnApply(shard topology.ShardID, index uint64, output *economy.Output) {
	service, replica := s.current.Load(), s.replicas[shard]
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	service.runIsolated(func() {
		if replica.publisher == service {
			service.OnApply(shard, index, output)
		} else {
			replica.publisher = service
			service.OnLoad(shard, index, replica.state)()
		}
	})
}

// OnReset implements worker.Observer.
func (s *Supervisor) OnReset(shard topology.ShardID) {
	service, replica := s.current.Load(), s.replicas[shard]
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	replica.state, replica.publisher = nil, nil
	service.runIsolated(func() { service.OnReset(shard) })
}

// SetDropReaders is that of Service.
func (s *Supervisor) SetDropReaders(readForNode, readForRegion func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
	s.current.Load().SetDropReaders(readForNode, readForRegion)
}

// AnswerSearches is that of the current Service.
func (s *Supervisor) AnswerSearches(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver) {
	s.current.Load().AnswerSearches(ctx, calls, receiver)
}

// SearchListings is that of the current Service.
func (s *Supervisor) SearchListings(ctx context.Context, request *sunreachv1.SearchListingsRequest) *sunreachv1.ReadResponse {
	return s.current.Load().SearchListings(ctx, request)
}

// GetPriceHistory is that of the current Service.
func (s *Supervisor) GetPriceHistory(ctx context.Context, request *sunreachv1.GetPriceHistoryRequest) *sunreachv1.ReadResponse {
	return s.current.Load().GetPriceHistory(ctx, request)
}

// GetLeaderboard is that of the current Service.
func (s *Supervisor) GetLeaderboard(ctx context.Context, request *sunreachv1.GetLeaderboardRequest) *sunreachv1.ReadResponse {
	return s.current.Load().GetLeaderboard(ctx, request)
}

// StartWatch is that of the current Service.
func (s *Supervisor) StartWatch(request *sunreachv1.ReadRequest, admitter scheduler.Admitter, isCancelled func() bool, answer func(*sunreachv1.ReadResponse)) {
	s.current.Load().StartWatch(request, admitter, isCancelled, answer)
}

// RelayDropRead is that of the current Service.
func (s *Supervisor) RelayDropRead(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	return s.current.Load().RelayDropRead(ctx, request)
}

// GetWatermarks is that of the current Service.
func (s *Supervisor) GetWatermarks(ctx context.Context, shards []topology.ShardID) map[topology.ShardID]hlc.Timestamp {
	return s.current.Load().GetWatermarks(ctx, shards)
}

// AddStatus is that of the current Service.
func (s *Supervisor) AddStatus(status *sunreachv1.NodeStatus) {
	s.current.Load().AddStatus(status)
}
