package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/lab/wan"
)

// recoveryTimeout bounds the wait for a healthy world or cell.
const recoveryTimeout = 5 * time.Minute

// addedRegionRoundTrip is that of every link of a region that is added during the run.
const addedRegionRoundTrip = 150 * time.Millisecond

// target is the world under test.
type target struct {
	// cluster is nil for a world that another process runs, and injector may be.
	cluster  *cluster.Cluster
	injector cluster.FaultInjector
	profile  *profile.Profile
	admin    *admin.Client
	// world is the topology at the start. Its regions never change.
	world *topology.World
	// latestWorld is the newest topology that getStatus has fetched.
	latestWorld atomic.Pointer[topology.World]
	catalog     *catalog.Catalog
	roundTrips  [][]time.Duration
	// isNew is set if the run started the world.
	isNew bool
	close func() error
}

func (r *run) openTarget(ctx context.Context) (_ *target, err error) {
	t := &target{cluster: r.Cluster, injector: r.Injector, profile: r.Profile, close: func() error { return nil }}
	if t.catalog, err = catalog.Parse(r.Catalog); err != nil {
		return nil, err
	}
	if t.isNew = r.Cluster == nil && r.Profile == nil; t.isNew {
		config := r.newClusterConfig(t.catalog)
		if entries, _ := os.ReadDir(config.Directory); len(entries) > 0 {
			return nil, fmt.Errorf("directory %q for the new world is not empty", config.Directory)
		}
		r.printf("Starting %d regions of real node processes", len(config.Regions))
		if t.cluster, err = cluster.Start(ctx, config); err != nil {
			return nil, err
		}
		t.close = t.cluster.Close
	}
	if t.cluster != nil {
		t.injector, t.profile, t.admin = t.cluster, t.cluster.GetProfile(), t.cluster.GetAdmin()
	} else {
		t.admin = admin.NewClient(t.profile)
		t.close = func() error { t.admin.Close(); return nil }
	}
	if t.world, err = t.admin.GetWorld(ctx); err == nil {
		err = orderRegions(r.scenario, t.world.Regions)
	}
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	t.latestWorld.Store(t.world)
	for _, first := range t.world.Regions {
		var roundTrips []time.Duration
		for _, second := range t.world.Regions {
			roundTrips = append(roundTrips, getLinkConditions(r.scenario.World, first.Name, second.Name).RoundTrip)
		}
		t.roundTrips = append(t.roundTrips, roundTrips)
	}
	return t, nil
}

func (r *run) newClusterConfig(worldCatalog *catalog.Catalog) cluster.Config {
	world, config := r.scenario.World, r.Local
	config.Catalog, config.CPUs, config.Seed, config.Regions = worldCatalog, world.NodeCPUs, r.Seed, nil
	config.Tunings = map[string]cluster.Tuning{}
	for _, region := range world.Regions {
		config.Tunings[region.Name] = cluster.Tuning{CoreCount: region.NodeCoreCount, CommitIntervalMilliseconds: region.CommitIntervalMilliseconds}
		cellCount := cmp.Or(region.CellCount, world.CellsPerRegion, 1)
		config.Regions = append(config.Regions, cluster.Region{
			Name: region.Name, CellCount: cellCount, ReplicaCount: world.NodesPerCell, ShardCount: cellCount * world.ShardsPerCell,
		})
	}
	if isAged(world) {
		config.BootstrapNode = newAgedBootstrap(world, worldCatalog)
	}
	config.GetConditions = func(first, second string) wan.Conditions { return getLinkConditions(world, first, second) }
	config.EmulateOwnRegion = config.EmulateOwnRegion || slices.ContainsFunc(r.scenario.ListFaultKinds(), func(kind scenario.FaultKind) bool {
		return kind == scenario.FaultIsolateNode || kind == scenario.FaultCutPeer || kind == scenario.FaultMuteNode || kind == scenario.FaultSlowNode
	})
	return config
}

func getLinkConditions(world scenario.World, first, second string) wan.Conditions {
	var conditions scenario.Conditions
	for _, link := range world.Links {
		if first != second && slices.Contains(link.Regions, first) && slices.Contains(link.Regions, second) {
			conditions = link.Conditions
		}
	}
	if slices.ContainsFunc([]string{first, second}, func(name string) bool {
		return !slices.ContainsFunc(world.Regions, func(region scenario.Region) bool { return region.Name == name })
	}) {
		return wan.Conditions{RoundTrip: addedRegionRoundTrip}
	}
	return convertConditions(conditions, wan.GetDefaultRoundTrip(first, second))
}

func convertConditions(conditions scenario.Conditions, defaultRoundTrip time.Duration) wan.Conditions {
	return wan.Conditions{
		RoundTrip: cmp.Or(conditions.RoundTrip.Duration, defaultRoundTrip), Jitter: conditions.Jitter.Duration,
		LossRatio: conditions.LossShare, BitsPerSecond: int64(conditions.BandwidthMbit * 1e6),
	}
}

// orderRegions puts the scenario's regions in the order of layout.
func orderRegions(described *scenario.Scenario, layout topology.Layout) error {
	ordered := make([]scenario.Region, len(layout))
	for _, region := range described.World.Regions {
		id, isFound := layout.FindRegion(region.Name)
		if !isFound || len(described.World.Regions) != len(layout) {
			return fmt.Errorf("world.regions=%v must name exactly the running world's regions, %v", described.World.Regions, layout)
		}
		ordered[id] = region
	}
	described.World.Regions = ordered
	return nil
}

// watchExits returns a context that ends when a local node exits without a request to.
func (t *target) watchExits(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := repeatUntilStopped(ctx, 200*time.Millisecond, func() {
		if t.cluster != nil && t.cluster.GetUnexpectedExits() != nil {
			cancel(t.cluster.GetUnexpectedExits())
		}
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// getWorld returns the current topology, which an action or an operator may have changed.
func (t *target) getWorld(ctx context.Context) (*topology.World, error) {
	if t.cluster != nil {
		return t.cluster.GetWorld(), nil
	}
	return t.admin.GetWorld(ctx)
}

// getKnownWorld is getWorld without a request.
func (t *target) getKnownWorld() *topology.World {
	if t.cluster != nil {
		return t.cluster.GetWorld()
	}
	return t.latestWorld.Load()
}

// getStatus fetches the topology, which is large in a large world, only if a node has a newer one.
func (t *target) getStatus(ctx context.Context) (*admin.WorldStatus, error) {
	world := t.getKnownWorld()
	status := t.admin.SampleStatus(ctx, world)
	isOutdated := slices.ContainsFunc(status.Nodes, func(node admin.NodeReport) bool { return node.Status.GetTopologyVersion() > world.Version })
	if !isOutdated {
		return status, nil
	}
	world, err := t.getWorld(ctx)
	if err != nil {
		return status, err
	}
	t.latestWorld.Store(world)
	return t.admin.SampleStatus(ctx, world), nil
}

// waitForStatus polls the world's status until check accepts it.
func (t *target) waitForStatus(ctx context.Context, check func(*admin.WorldStatus) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return admin.PollUntil(ctx, func() error {
		status, err := t.getStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// checkReadiness requires a healthy world whose search indexes have caught up with the seeding.
func checkReadiness(status *admin.WorldStatus) error {
	const maxFeedLagMilliseconds = 5000
	for _, node := range status.Nodes {
		for _, feed := range node.Status.GetFeeds() {
			if !feed.GetLoaded() || feed.GetLagMs() > maxFeedLagMilliseconds {
				return fmt.Errorf("the search index of node %s is behind: %v", node.Name, feed)
			}
		}
	}
	return status.CheckHealth()
}

func (t *target) waitUntilHealthy(ctx context.Context) error {
	if err := t.waitForStatus(ctx, (*admin.WorldStatus).CheckHealth); err != nil {
		return fmt.Errorf("wait for a healthy world: %w", err)
	}
	return nil
}

func (t *target) getNodeStatus(ctx context.Context, node topology.Node, timeout time.Duration) (*sunreachv1.NodeStatus, error) {
	service, err := t.admin.GetService(node.GRPCAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return service.GetNodeStatus(ctx, &sunreachv1.GetNodeStatusRequest{OmitTotals: true})
}
