package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// setupInFlightCount is the number of concurrent set-up requests for each cell
// of a region, up to maxSetupCellCount.
const setupInFlightCount, maxSetupCellCount = 8192, 8

// plan is a run's traffic, as a deterministic function of the scenario and the seed.
type plan struct {
	scenario   *scenario.Scenario
	layout     topology.Layout
	catalog    *catalog.Catalog
	nodes      []topology.NodeID
	cellCounts [topology.MaxRegionCount]int
	// cellIndexes has the position of each shard's cell within its region.
	cellIndexes   map[topology.ShardID]int
	roundTrips    [][]time.Duration
	hasNodeFaults bool
	// seeds gives each traffic its own random values.
	seeds                     *rand.Rand
	firstAccount, nextAccount uint64

	population    history.Population
	itemNames     []string
	itemRanks     *zipf
	uniqueItems   []catalog.Asset
	regionWeights weights
	regions       []*regionPlan
	hotShards     []topology.ShardID

	// The traffics of each phase, in the order of the phases.
	playerTraffics, listingTraffics, eventTraffics, loadTraffics []*traffic
	replays                                                      []replayPlan
	// fixtures is filled between the phases.
	fixtures Fixtures
}

func newPlan(config Config) (*plan, error) {
	p := &plan{
		scenario: config.Scenario, layout: config.World.Regions, catalog: config.Catalog, roundTrips: config.RoundTrips,
		hasNodeFaults: slices.ContainsFunc(config.Scenario.ListFaultKinds(), scenario.FaultKind.IsNodeFault),
		seeds:         rand.New(rand.NewPCG(config.Seed, 0)),
		cellIndexes:   map[topology.ShardID]int{},
		firstAccount:  config.FirstAccount,
		nextAccount:   config.FirstAccount,
	}
	for _, node := range config.World.ListNodes() {
		p.nodes = append(p.nodes, node.ID)
	}
	for _, cell := range config.World.Cells {
		for _, shard := range cell.Shards {
			p.cellIndexes[shard] = p.cellCounts[cell.Region]
		}
		p.cellCounts[cell.Region]++
	}
	for _, region := range p.scenario.World.Regions {
		p.regionWeights = append(p.regionWeights, region.Weight)
	}
	if err := p.describePopulation(); err != nil {
		return nil, err
	}
	if !config.ReusesPlayers {
		p.planGrants()
	}
	p.planListings()
	p.planBackground()
	p.planClosedLoop()
	for index, drop := range p.scenario.Drops {
		if err := p.planDrop(index, drop); err != nil {
			return nil, fmt.Errorf("drops.%d: %w", index, err)
		}
	}
	for index, hotKey := range p.scenario.HotKeys {
		if err := p.planHotKey(hotKey); err != nil {
			return nil, fmt.Errorf("hot_keys.%d: %w", index, err)
		}
	}
	p.planOpenDrops()
	for index, backlog := range p.scenario.Backlogs {
		p.planBacklog(index, backlog)
	}
	for _, expiry := range p.scenario.Expiries {
		p.planExpiry(expiry)
	}
	for _, replay := range p.scenario.Replays {
		p.planReplay(replay)
	}
	p.planProbes()
	return p, nil
}

// findRegion returns the region with a validated name, or the first for an empty name.
func (p *plan) findRegion(name string) *regionPlan {
	region, _ := p.layout.FindRegion(name)
	return p.regions[region]
}

// getRunSchedule returns a constant rate through the warm-up and the measured time.
func (p *plan) getRunSchedule(rate float64) schedule {
	return newConstantSchedule(-p.scenario.Warmup.Duration, p.scenario.Warmup.Duration+p.scenario.Duration.Duration, rate)
}

func (p *plan) newTraffic(region topology.RegionID, arrivals schedule, emit emitFunc) *traffic {
	return &traffic{region: region, count: arrivals.getCount(), schedule: arrivals, jitterSeed: p.seeds.Uint64(), emit: emit}
}

// addLoad adds open-loop traffic to the run.
func (p *plan) addLoad(region topology.RegionID, arrivals schedule, emit emitFunc) *traffic {
	added := p.newTraffic(region, arrivals, emit)
	p.loadTraffics = append(p.loadTraffics, added)
	return added
}

// newSetup returns traffic that sends count requests as fast as they complete.
func (p *plan) newSetup(region topology.RegionID, count int, emit func(w *worker, index int)) *traffic {
	return &traffic{
		region: region, count: count, schedule: schedule{start: math.MinInt64}, inFlightCount: setupInFlightCount * min(max(p.cellCounts[region], 1), maxSetupCellCount),
		emit: func(w *worker, index int, _ time.Duration) { emit(w, index) },
	}
}

// sendRequired sends a set-up write. Any final result but ok ends the run.
func (w *worker) sendRequired(r *request, onOK func(response *sunreachv1.WriteResponse)) {
	r.operation, r.class = "setup", max(r.class, classSetup)
	r.onDecided = func(response *sunreachv1.WriteResponse) {
		switch {
		case !isOK(response):
			w.err = fmt.Errorf("request %v was rejected: %v", r.write, response.GetError())
		case onOK != nil:
			onOK(response)
		}
	}
	w.sendWrite(r)
}

// accountRange is consecutive accounts of one region that nothing else uses.
type accountRange struct {
	first topology.PlayerID
	count int
}

func (r accountRange) getPlayer(index int) topology.PlayerID {
	return topology.PlayerID{Region: r.first.Region, Account: r.first.Account + uint64(index)}
}

// addAccountRange plans the creation of count consecutive players, each by one write from newGrant.
func (p *plan) addAccountRange(region topology.RegionID, count int, newGrant func() *sunreachv1.WriteRequest) accountRange {
	accounts := accountRange{topology.PlayerID{Region: region, Account: p.nextAccount}, count}
	p.nextAccount += uint64(count)
	p.addPlayers(region, count, accounts.getPlayer, newGrant)
	return accounts
}

// addShardPlayers plans the creation of count players on shard, each by one write from newGrant.
func (p *plan) addShardPlayers(shard topology.ShardID, count int, newGrant func() *sunreachv1.WriteRequest) []topology.PlayerID {
	players := make([]topology.PlayerID, 0, count)
	for ; len(players) < count; p.nextAccount++ {
		if player := (topology.PlayerID{Region: shard.Region(), Account: p.nextAccount}); p.layout.GetShardMap().GetPlayerShard(player) == shard {
			players = append(players, player)
		}
	}
	p.addPlayers(shard.Region(), count, func(index int) topology.PlayerID { return players[index] }, newGrant)
	return players
}

func (p *plan) addPlayers(region topology.RegionID, count int, getPlayer func(int) topology.PlayerID, newGrant func() *sunreachv1.WriteRequest) {
	p.playerTraffics = append(p.playerTraffics, p.newSetup(region, count, func(w *worker, index int) {
		w.sendRequired(&request{player: getPlayer(index), write: newGrant()}, nil)
	}))
}

// addHotObject plans the write that creates the drop or listing of a hot key.
func (p *plan) addHotObject(hotKeyIndex int, owner topology.PlayerID, newWrite func(w *worker) *sunreachv1.WriteRequest) {
	p.eventTraffics = append(p.eventTraffics, p.newSetup(owner.Region, 1, func(w *worker, _ int) {
		w.sendRequired(&request{player: owner, write: newWrite(w)}, func(response *sunreachv1.WriteResponse) {
			w.created.Merge(&Fixtures{HotObjects: map[int]uint64{hotKeyIndex: response.GetId()}})
		})
	}))
}

// getOtherWeights returns the regions' weights with that of region set to zero.
func (p *plan) getOtherWeights(region topology.RegionID) weights {
	others := slices.Clone(p.regionWeights)
	others[region] = 0
	return others
}

// drawRegion returns another region than home with the given probability, if there is one.
func (w *worker) drawRegion(home *regionPlan, crossRegionShare float64) *regionPlan {
	return w.drawRegionWith(w.random, home, crossRegionShare)
}

func (p *plan) drawRegionWith(random *rand.Rand, home *regionPlan, crossRegionShare float64) *regionPlan {
	if len(p.regions) > 1 && drawChance(random, crossRegionShare) {
		return p.regions[home.otherWeights.draw(random)]
	}
	return home
}
