package load

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

func TestZipfMatchesItsDistribution(t *testing.T) {
	const count, drawCount = 1000, 400_000
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 1.1, 2} {
		random, ranks, observed := rand.New(rand.NewPCG(1, 2)), newZipf(count, exponent), make([]float64, count)
		for range drawCount {
			observed[ranks.draw(random)]++
		}
		expected := make(weights, count)
		for rank := range expected {
			expected[rank] = math.Pow(float64(rank+1), -exponent)
		}
		for _, rank := range []int{0, 1, 2, 10, 100, count - 1} {
			if mean := drawCount * expected[rank] / expected.getSum(); math.Abs(observed[rank]-mean) > 5*math.Sqrt(mean)+1 {
				t.Errorf("exponent %g drew rank %d %g times, expected about %.0f", exponent, rank, observed[rank], mean)
			}
		}
	}
}

func TestScheduleFollowsItsCurve(t *testing.T) {
	step := func(seconds time.Duration, rate float64) scenario.Step {
		return scenario.Step{Duration: scenario.Duration{Duration: seconds * time.Second}, RelativeRate: rate}
	}
	arrivals := newCurveSchedule(10*time.Second, []scenario.Step{step(1, 3), step(1, 0), step(2, 0.5)}, 1).withCount(4000)
	source := &traffic{schedule: arrivals, jitterSeed: 5}
	counts := make([]int, 14)
	for index := range arrivals.getCount() {
		counts[source.getArrivalTime(index)/time.Second]++
	}
	if expected := []int{3000, 0, 500, 500}; !slices.Equal(counts[10:], expected) {
		t.Errorf("arrivals per second = %v, expected %v from second 10", counts, expected)
	}
}

// emitAll returns the requests of a built-in scenario's load, from workers that send nothing.
func emitAll(t *testing.T, name string, overrides ...string) []*request {
	t.Helper()
	return slices.Concat(emitByPart(t, false, name, overrides...)...)
}

// emitByPart is emitAll for each of three parts. A region has three cells of two shards.
func emitByPart(t *testing.T, hasAffinity bool, name string, overrides ...string) [][]*request {
	t.Helper()
	described, err := scenario.Load(name, overrides...)
	if err != nil {
		t.Fatal(err)
	}
	described.ApplyScale()
	config := Config{Scenario: described, World: &topology.World{}, FirstAccount: 1 << 40}
	if config.Catalog, err = catalog.Parse(GenerateCatalog(described.Population.ItemTypeCount)); err != nil {
		t.Fatal(err)
	}
	config.HasPartAffinity = hasAffinity
	for index, region := range described.World.Regions {
		id := topology.RegionID(index)
		for cell := range 3 {
			shards := []topology.ShardID{topology.NewShardID(id, 2*cell), topology.NewShardID(id, 2*cell+1)}
			config.World.Cells = append(config.World.Cells, topology.Cell{Region: id, Shards: shards})
		}
		config.RegionParts = append(config.RegionParts, []int{0, 1, 2})
		config.World.Regions = append(config.World.Regions, topology.Region{Name: region.Name, ShardCount: 6})
		config.RoundTrips = append(config.RoundTrips, make([]time.Duration, len(described.World.Regions)))
	}
	planned, err := newPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	for _, region := range planned.regions {
		var listings []uint64
		for index := range 6 {
			listings = append(listings, topology.NewObjectID(topology.NewShardID(region.id, index), 1))
		}
		planned.fixtures.FixedListings[region.id], planned.fixtures.Auctions[region.id] = listings, listings
	}
	const partCount, workerCount = 3, 6
	requests := make([][]*request, partCount)
	for workerIndex := range workerCount * len(planned.regions) {
		config.PartIndex = workerIndex % partCount
		generator := &Generator{plan: planned, config: config, clock: measure.NewClock(0)}
		w := &worker{
			Generator: generator, region: topology.RegionID(workerIndex / workerCount), index: workerIndex % workerCount,
			count: workerCount, random: rand.New(rand.NewPCG(1, uint64(workerIndex))), history: history.NewRecorder(io.Discard).NewWriter(),
		}
		for w.startCursors(planned.loadTraffics); len(w.cursors) > 0; {
			w.emitDue(time.Hour)
		}
		for _, sent := range w.outgoing {
			if r := sent.request; described.Client.HasSessions && r.class <= classSearch && sent.Session != &w.findPlayer(r.player).session {
				t.Fatalf("%s of player %v has session %p, expected the player's", r.operation, r.player, sent.Session)
			}
			requests[config.PartIndex] = append(requests[config.PartIndex], sent.request)
		}
	}
	return requests
}

func TestDropParticipantsAreDistinctAtAnyScale(t *testing.T) {
	participants, regionCounts := map[topology.PlayerID]int{}, map[topology.RegionID]int{}
	for _, r := range emitAll(t, "drop-burst", "scale=0.00001", "drops.0.participant_count=20_000",
		"drops.0.unfunded_share=0.1", "drops.0.roaming_share=0.1") {
		if r.class == classDrop {
			participants[r.player]++
			regionCounts[r.player.Region]++
		}
	}
	const oceania = 4
	if len(participants) != 20_000 || regionCounts[oceania] != 5 {
		t.Errorf("%d distinct participants, by region %v; expected 20000, and 5 in oceania", len(participants), regionCounts)
	}
}

func TestAffinityDividesTheSameTrafficByCell(t *testing.T) {
	type arrival struct {
		scheduled time.Duration
		player    topology.PlayerID
		isRead    bool
	}
	overrides := []string{"scale=0.002", "drops.0.participant_count=2000", "drops.0.auction_count=0", "probes={hot_shard_writes_per_second=10}"}
	counts := map[arrival]int{}
	for _, r := range emitAll(t, "drop", overrides...) {
		counts[arrival{r.scheduled, r.player, r.read != nil}]++
	}
	for partIndex, requests := range emitByPart(t, true, "drop", overrides...) {
		for _, r := range requests {
			counts[arrival{r.scheduled, r.player, r.read != nil}]--
			if r.route.HomeShard.Index()/2 != partIndex {
				t.Fatalf("part %d sent %s to shard %v of another part's cell", partIndex, r.operation, r.route.HomeShard)
			}
		}
	}
	for key, difference := range counts {
		if difference != 0 {
			t.Fatalf("arrival %+v occurs %d times more often without affinity", key, difference)
		}
	}
	if len(counts) < 20_000 {
		t.Errorf("compared %d arrivals, expected at least 20000", len(counts))
	}
}

func TestBackgroundHasTheScenarioMix(t *testing.T) {
	counts := map[string]float64{}
	for _, r := range emitAll(t, "steady", "scale=0.01", "probes={}") {
		counts[r.operation]++
		if r.read != nil {
			counts["reads"]++
		} else if r.route.OwnerShard.Region() != r.player.Region {
			counts["remote"]++
		}
	}
	const writeCount = 1500 * 23
	// Without responses there is no listing to cancel, so those requests list instead.
	for operation, expectedShare := range map[string]float64{
		"loot": 0.35, "vendor": 0.2, "transfer": 0.18, "list": 0.13, "buy": 0.09, "bid": 0.05, "remote": 0.07, "reads": 2.4,
	} {
		if share := counts[operation] / writeCount; math.Abs(share-expectedShare) > 0.01 {
			t.Errorf("%s per write = %.3f, expected %g", operation, share, expectedShare)
		}
	}
}

func TestHotShardProbeUsesOtherPlayersOfTheHotShard(t *testing.T) {
	var hot *request
	var probes []*request
	for _, r := range emitAll(t, "hot-player", "scale=0.00001", "hot_keys.0.requests_per_second=10", "hot_keys.0.shard_index=4") {
		if r.operation == "hot_transfer_out" {
			hot = r
		} else if r.class == classHotShardProbe {
			probes = append(probes, r)
		}
	}
	if len(probes) != 1000*28 || hot.route.HomeShard.Index() != 4 {
		t.Fatalf("%d probes and hot shard %v, expected 1000 a second and shard index 4", len(probes), hot.route.HomeShard)
	}
	for _, probe := range probes {
		if probe.route.HomeShard != hot.route.HomeShard || probe.player == hot.player {
			t.Fatalf("probe by %v on shard %v, with hot player %v", probe.player, probe.route.HomeShard, hot.player)
		}
	}
}

func TestRemovalIsNoBystander(t *testing.T) {
	counts := map[bool]int{}
	for _, r := range emitAll(t, "all-operations", "scale=0.01") {
		if r.operation == "remove_listing" {
			counts[r.class == classLoad]++
		}
	}
	if counts[true] == 0 || counts[false] > 0 {
		t.Errorf("load_count=%d bystander_count=%d, expected only load", counts[true], counts[false])
	}
}
