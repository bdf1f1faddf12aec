// Package monitoring serves a node's Prometheus metrics, health checks and
// profiles. Its own metrics derive from the node's status at scrape time, so they
// add no work to the request path.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/platform/connlimit"
)

const (
	statusTimeout            = 5 * time.Second
	maxConcurrentScrapeCount = 4
	// A connection beyond maxConnectionCount replaces the oldest, once that is older than connectionGracePeriod.
	maxConnectionCount    = 256
	connectionGracePeriod = time.Second
)

// Source is the node.
type Source interface {
	// GetStatus and GetReadiness fail if the node's event loop does not answer before ctx ends.
	GetStatus(ctx context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error)
	// GetReadiness returns the fields that checkReadiness uses, at a cost that does not depend on the data.
	GetReadiness(ctx context.Context) (*sunreachv1.NodeStatus, error)
	GetWorld() *topology.World
}

// StartServer serves newHandler on address until the server is closed.
func StartServer(address string, source Source, otherCollectors ...prometheus.Collector) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen.monitoring_address: %w", err)
	}
	server := &http.Server{Handler: newHandler(source, otherCollectors...), ReadTimeout: statusTimeout, IdleTimeout: 5 * time.Minute}
	listener = connlimit.NewListener(listener, &connlimit.Pool{MaxCount: connlimit.GetDescriptorShare(32, maxConnectionCount), GracePeriod: connectionGracePeriod})
	go func() { _ = server.Serve(listener) }() // Serve retries failed accepts and returns on Close.
	return server, nil
}

// newHandler returns the handler of /metrics, /healthz, /readyz and /debug/pprof/.
func newHandler(source Source, otherCollectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(otherCollectors...)
	registry.MustRegister(&collector{source: source}, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapeCount}))
	mux.Handle("GET /healthz", newCheckHandler(source, func(*sunreachv1.NodeStatus) error { return nil }))
	mux.Handle("GET /readyz", newCheckHandler(source, func(status *sunreachv1.NodeStatus) error {
		return checkReadiness(source.GetWorld(), status)
	}))
	mux.Handle("GET /debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", requireLoopback(pprof.Trace))
	return mux
}

// requireLoopback keeps profiles, which slow the node down, from everyone who can scrape its metrics.
func requireLoopback(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if caller, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !caller.Addr().IsLoopback() {
			http.Error(response, fmt.Sprintf("profiles are served only on loopback, not to %s", request.RemoteAddr), http.StatusForbidden)
			return
		}
		next(response, request)
	}
}

func newCheckHandler(source Source, check func(*sunreachv1.NodeStatus) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
		defer cancel()
		status, err := source.GetReadiness(ctx)
		if err == nil {
			err = check(status)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}

// checkReadiness returns why the node cannot serve. It ignores links, because an isolated region keeps serving its own
// players, and whatever depends on another cell: unconfirmed shards, and the replicas of shards that have voters there.
func checkReadiness(world *topology.World, status *sunreachv1.NodeStatus) error {
	if status.Draining {
		return errors.New("the node is shutting down")
	}
	if self, _ := world.FindNode(topology.NodeID(status.NodeId)); self == nil || world.IsDeparting(self.ID) {
		return fmt.Errorf("node %d is not in topology version %d", status.NodeId, world.Version)
	}
	isOfOwnCell := func(replica *sunreachv1.ReplicaStatus) bool { return !replica.HasVoterInOtherCell }
	if !slices.ContainsFunc(status.Replicas, isOfOwnCell) && status.TopologyVersion == 0 {
		return fmt.Errorf("no peer has confirmed that topology version %d, which places no shard on this node, is current", world.Version)
	}
	for _, replica := range status.Replicas {
		// A shard that has failed on every node must not take the cell's other shards out of a load balancer.
		if !replica.Ready && isOfOwnCell(replica) && (replica.State != admin.StateFailed || replica.LeaderNodeId != 0) {
			return fmt.Errorf("shard %s is in state %s with leader %d",
				world.Regions.FormatShard(topology.ShardID(replica.Shard)), replica.State, replica.LeaderNodeId)
		}
	}
	return nil
}
