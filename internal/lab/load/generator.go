// Package load generates a scenario's traffic through the public client, times
// it, and records every call in a history.
//
// The load is open-loop: each request has a scheduled time that does not depend
// on earlier responses. Every process of a run derives the same plan from the
// scenario and the seed, and executes the share of the workers that it owns.
package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// workerPeakRate is the rate of calls, duplicates included, of one worker.
	workerPeakRate = 40_000
	// maxSeedAddressCount bounds the nodes that a client asks for the routes at once.
	maxSeedAddressCount = 6
)

// Config describes a Generator. All but PartIndex and Recorder is the same in every part.
type Config struct {
	// Scenario has been scaled, and lists the regions in the order of World.
	Scenario *scenario.Scenario
	World    *topology.World
	Catalog  *catalog.Catalog
	// CatalogFile is what Catalog was parsed from.
	CatalogFile []byte
	// RoundTrips is indexed by two regions.
	RoundTrips [][]time.Duration
	// ClientOptions has the token and TLS configuration.
	ClientOptions client.Options
	// OperatorToken, if set, replaces that token for the writes that only an operator may make.
	OperatorToken string
	// ReadOnlyToken, if set, is for the heavy callers of that role, and Admin for their exports.
	ReadOnlyToken string
	Admin         *admin.Client
	Seed          uint64
	// FirstAccount starts the range of accounts that the run creates for its own
	// purposes. It must be unused, and above the population.
	FirstAccount uint64
	// ReusesPlayers skips the population's grants, which an earlier run has made.
	ReusesPlayers bool
	// RegionParts has, for each region, the indexes of the processes that share its load.
	RegionParts [][]int
	// HasPartAffinity divides a region's traffic among its parts by cell instead of by index.
	HasPartAffinity bool
	PartIndex       int
	Clock           measure.Clock
	Recorder        *history.Recorder
	Timeline        *measure.Timeline
	// LatencyLimit is the latency above which a bystander request is counted as slow.
	LatencyLimit time.Duration
}

// Generator runs one part of a scenario. Its phases are Seed, PrepareHeavyCallers, CreateEvents and
// Run, and each needs the Fixtures that all parts created in the earlier ones.
type Generator struct {
	*plan
	config       Config
	clock        measure.Clock
	timeline     *measure.Timeline
	workers      []*worker
	heavyCallers []*heavyCaller
	// clientGroups has the workers of each client.
	clientGroups [][]*worker
	// operatorClients has a client with the OperatorToken for each region that has workers.
	operatorClients      map[topology.RegionID]*client.Client
	operatorClientsMutex sync.Mutex
	// scheduleEnd is the time after which the current phase starts no new request.
	scheduleEnd time.Duration
	// remotePurchases maps the *client.Call of each remote buy or bid to its
	// remotePurchase, for as long as all of its attempts have been refused.
	remotePurchases sync.Map
}

// NewGenerator plans the traffic and connects this part's clients.
func NewGenerator(ctx context.Context, config Config) (*Generator, error) {
	planned, err := newPlan(config)
	if err != nil {
		return nil, err
	}
	g := &Generator{plan: planned, config: config, clock: config.Clock, timeline: config.Timeline, operatorClients: map[topology.RegionID]*client.Client{}}
	if err := g.checkAffinity(); err != nil {
		return nil, err
	}
	g.addWorkers()
	g.addHeavyCallers()
	connections, ctx := errgroup.WithContext(ctx)
	for _, workers := range g.clientGroups {
		connections.Go(func() error { return g.connectClient(ctx, workers) })
	}
	if err := connections.Wait(); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func (g *Generator) addWorkers() {
	var workerCount uint64
	addClient := func(owner int, workers ...*worker) {
		for _, w := range workers {
			if workerCount++; owner == g.config.PartIndex {
				w.Generator, w.history, w.measurements = g, g.config.Recorder.NewWriter(), measure.NewMeasurements()
				w.attemptMeasurements = measure.NewMeasurements()
				if g.hasPlayerState() {
					w.allocatePlayers(g.regions[w.region])
				}
				w.random, w.groupSize = rand.New(rand.NewPCG(g.config.Seed, workerCount)), len(workers)
			}
		}
		if owner == g.config.PartIndex {
			g.workers, g.clientGroups = append(g.workers, workers...), append(g.clientGroups, workers)
		}
	}
	settings := &g.scenario.Client
	callsPerRequest := 1 + settings.LostResponseShare + settings.FanOutShare*float64(settings.FanOutCount) + settings.LateDuplicateShare
	for _, region := range g.regions {
		parts, peakRate := g.config.RegionParts[region.id], g.getPeakRate(region.id)
		clientCount := cmp.Or(settings.CountPerRegion, int(math.Ceil(peakRate/settings.PeakRequestsPerSecond)))
		if g.layout[region.id].Name == g.scenario.World.FindLargestRegion() {
			clientCount = cmp.Or(settings.LargestRegionCount, clientCount)
		}
		clientCount = (clientCount + len(parts) - 1) / len(parts) * len(parts)
		groupSize := int(math.Ceil(peakRate * callsPerRequest / workerPeakRate / float64(clientCount)))
		for clientIndex := range clientCount {
			workers := make([]*worker, groupSize)
			for offset := range workers {
				workers[offset] = &worker{region: region.id, index: offset*clientCount + clientIndex, count: groupSize * clientCount}
			}
			addClient(parts[clientIndex%len(parts)], workers...)
		}
	}
	for _, replay := range g.replays {
		owner := g.config.RegionParts[replay.original.region][0]
		addClient(owner, &worker{region: replay.original.region, count: 1, ownTraffic: replay.original, isCrashing: true})
		addClient(owner, &worker{region: replay.repeated.region, count: 1, ownTraffic: replay.repeated})
	}
}

func (g *Generator) getPeakRate(region topology.RegionID) float64 {
	// A closed loop's rate is its requests in flight over a typical latency.
	const closedLoopLatencySeconds = 0.05
	peakRate := 1.0
	for _, source := range g.loadTraffics {
		if source.region == region {
			peakRate += source.schedule.getPeakRate() + float64(source.inFlightCount)/closedLoopLatencySeconds
		}
	}
	return peakRate
}

// connectClient gives workers, which are of one region, a client to share.
func (g *Generator) connectClient(ctx context.Context, workers []*worker) error {
	options, first := g.config.ClientOptions, workers[0]
	options.Region, options.Addresses = g.layout[first.region].Name, nil
	nodes := g.config.World.ListRegionNodes(first.region)
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), maxSeedAddressCount)] {
		options.Addresses = append(options.Addresses, nodes[index].GRPCAddress)
	}
	options.SendWindow, options.OnAttempt = g.scenario.Client.SendWindow.Duration, first.observeAttempt
	options.DirectRequestsPerSecond = g.scenario.Client.DirectRequestsPerSecond
	connected, err := client.Connect(ctx, options)
	if err != nil {
		return fmt.Errorf("region %s: %w", options.Region, err)
	}
	for _, w := range workers {
		w.client = connected
	}
	g.operatorClientsMutex.Lock()
	defer g.operatorClientsMutex.Unlock()
	if g.operatorClients[first.region] == nil {
		options.Token, options.OnAttempt = cmp.Or(g.config.OperatorToken, options.Token), nil
		if connected, err = client.Connect(ctx, options); err != nil {
			return fmt.Errorf("region %s: %w", options.Region, err)
		}
		g.operatorClients[first.region] = connected
	}
	for _, w := range workers {
		w.operatorClient = g.operatorClients[first.region]
	}
	return nil
}

// Close closes the clients, which ends outstanding calls, and flushes the history.
// A second call does nothing.
func (g *Generator) Close() {
	for _, operatorClient := range g.operatorClients {
		operatorClient.Close()
	}
	for _, workers := range g.clientGroups {
		if workers[0].client != nil {
			workers[0].client.Close()
		}
		for _, w := range workers {
			w.mutex.Lock()
			for w.handleCompletion() {
			}
			w.handleWatches(math.MaxInt)
			w.history.Flush()
			w.mutex.Unlock()
		}
	}
	g.clientGroups = nil
}

// GetPopulation returns the players that Seed creates without recording them.
func (g *Generator) GetPopulation() history.Population {
	if g.config.ReusesPlayers {
		return history.Population{}
	}
	return g.population
}

// GetPeakRate returns this part's highest planned rate of requests.
func (g *Generator) GetPeakRate() (rate float64) {
	for _, w := range g.workers {
		rate += g.getPeakRate(w.region) / float64(w.count)
	}
	return rate
}

// GetHotShards returns the shard of each of Scenario.ListHotKeyNames.
func (g *Generator) GetHotShards() []topology.ShardID { return g.hotShards }

// Seed creates this part's players and listings.
func (g *Generator) Seed(ctx context.Context) (*Fixtures, error) {
	if err := g.runSetup(ctx, g.playerTraffics); err != nil {
		return nil, fmt.Errorf("seed players: %w", err)
	}
	return g.createFixtures(ctx, g.listingTraffics)
}

// CreateEvents creates this part's drops and hot listings. From now on the
// generator uses clock, whose origin is the end of the warm-up.
func (g *Generator) CreateEvents(ctx context.Context, clock measure.Clock) (*Fixtures, error) {
	g.clock = clock
	fixtures, err := g.createFixtures(ctx, g.eventTraffics)
	if err != nil {
		return nil, err
	}
	return fixtures, g.findDropAuctions(ctx, fixtures)
}

func (g *Generator) createFixtures(ctx context.Context, traffics []*traffic) (*Fixtures, error) {
	if err := g.runSetup(ctx, traffics); err != nil {
		return nil, fmt.Errorf("create listings and drops: %w", err)
	}
	fixtures := &Fixtures{}
	for _, w := range g.workers {
		fixtures.Merge(&w.created)
		w.created = Fixtures{}
	}
	return fixtures, nil
}

// AddFixtures makes the objects that a part has created known to this one.
func (g *Generator) AddFixtures(fixtures *Fixtures) { g.fixtures.Merge(fixtures) }

func (g *Generator) runSetup(ctx context.Context, traffics []*traffic) error {
	g.scheduleEnd = g.clock.Now()
	workers, ctx := errgroup.WithContext(ctx)
	for _, w := range g.workers {
		if w.ownTraffic == nil {
			workers.Go(func() error { return w.run(ctx, traffics) })
		}
	}
	return workers.Wait()
}

// Run sends the warm-up and the measured load, and then repeats every key with
// an uncertain outcome until it has a final result.
func (g *Generator) Run(ctx context.Context) error {
	g.scheduleEnd = g.scenario.Duration.Duration
	workers, ctx := errgroup.WithContext(ctx)
	for _, caller := range g.heavyCallers {
		workers.Go(func() error { caller.run(ctx); return nil })
	}
	for _, w := range g.workers {
		workers.Go(func() error {
			if w.ownTraffic == nil {
				defer w.startEventStreams(ctx)()
				return w.run(ctx, g.loadTraffics)
			}
			defer w.client.Close()
			return w.run(ctx, []*traffic{w.ownTraffic})
		})
	}
	return workers.Wait()
}

// GetMeasurements returns what this part has measured so far.
func (g *Generator) GetMeasurements() *measure.Measurements {
	return g.mergeMeasurements((*measure.Measurements).Merge)
}

// GetWindow returns one window of GetMeasurements, as window 0.
func (g *Generator) GetWindow(window int) *measure.Measurements {
	return g.mergeMeasurements(func(sum, own *measure.Measurements) { sum.MergeWindow(own, window) })
}

func (g *Generator) mergeMeasurements(merge func(sum, own *measure.Measurements)) *measure.Measurements {
	sum := measure.NewMeasurements()
	for _, w := range g.workers {
		w.mutex.Lock()
		merge(sum, w.measurements)
		w.mutex.Unlock()
		w.attemptMutex.Lock()
		merge(sum, w.attemptMeasurements)
		w.attemptMutex.Unlock()
	}
	for _, caller := range g.heavyCallers {
		caller.mutex.Lock()
		merge(sum, caller.measurements)
		caller.mutex.Unlock()
	}
	return sum
}

// GetSeededShare returns the share of this part's players and listings that Seed has sent.
func (g *Generator) GetSeededShare() float64 {
	var sentCount, totalCount float64
	for _, w := range g.workers {
		if w.ownTraffic != nil {
			continue
		}
		w.mutex.Lock()
		sentCount += float64(w.emittedCount)
		w.mutex.Unlock()
		for _, source := range slices.Concat(g.playerTraffics, g.listingTraffics) {
			if source.region == w.region {
				totalCount += float64(source.count) / float64(w.count)
			}
		}
	}
	return min(sentCount/max(totalCount, 1), 1)
}
