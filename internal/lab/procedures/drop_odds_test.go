package procedures

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

const (
	oddsBuyerCount = 240
	oddsStockCount = 48
	oddsDropCount  = 24
	// A group's odds are unequal if they differ from everyone's by more than
	// oddsTolerance of those, plus oddsErrorCount standard errors.
	oddsTolerance  = 0.1
	oddsErrorCount = 4
)

// oddsWorld is a running world with funded buyers.
type oddsWorld struct {
	t      *testing.T
	layout topology.Layout
	client *client.Client
	// nodes has a direct connection to each node, by region.
	nodes  [][]sunreachv1.EconomyServiceClient
	buyers []topology.PlayerID
	// samples has each group's share of winners in each drop.
	samples map[string][]float64
}

// startOddsWorld gives the first region buyerShare of the buyers, and the second the rest.
func startOddsWorld(t *testing.T, config cluster.Config, buyerShare float64) *oddsWorld {
	running := clustertest.Start(t, config)
	connected, err := client.Connect(t.Context(), running.GetProfile().GetClientOptions())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	w := &oddsWorld{t: t, layout: running.GetWorld().Regions, client: connected, samples: map[string][]float64{}}
	for _, cell := range running.GetWorld().Cells {
		var nodes []sunreachv1.EconomyServiceClient
		for _, node := range cell.Nodes {
			connection, err := running.GetProfile().Dial(node.GRPCAddress)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = connection.Close() })
			nodes = append(nodes, sunreachv1.NewEconomyServiceClient(connection))
		}
		w.nodes = append(w.nodes, nodes)
	}
	var group sync.WaitGroup
	for index := range oddsBuyerCount {
		buyer := topology.PlayerID{Account: uint64(index + 1)}
		if float64(index) >= buyerShare*oddsBuyerCount {
			buyer.Region = 1
		}
		w.buyers = append(w.buyers, buyer)
		mint := &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1000}}}
		group.Go(func() {
			w.executeWrite(&sunreachv1.WriteRequest{Player: w.layout.FormatPlayer(buyer), Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}})
		})
	}
	group.Wait()
	return w
}

func (w *oddsWorld) executeWrite(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	response, err := w.client.Write(w.t.Context(), request)
	if err != nil {
		w.t.Error(err)
	}
	return response
}

func (w *oddsWorld) executeRead(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	response, err := w.client.Read(w.t.Context(), request)
	if err != nil {
		w.t.Error(err)
	}
	return response
}

func (w *oddsWorld) createDrop(terms *sunreachv1.CreateDrop) *sunreachv1.Drop {
	terms.Item, terms.Currency, terms.Price, terms.StockCount = "sunblade", "gold", 1, oddsStockCount
	id := w.executeWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: terms}}).GetId()
	return w.executeRead(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}).GetDrop()
}

// participant is one buyer's request in one drop.
type participant struct {
	player string
	groups []string
	isOK   bool
}

// sendTogether sends every buyer's request at once, in a random order, each through a random node with a random kind of key.
func (w *oddsWorld) sendTogether(drop *sunreachv1.Drop, setOperation func(*sunreachv1.WriteRequest)) []*participant {
	var participants []*participant
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(w.buyers)) {
		buyer := w.buyers[index]
		shard, nodeIndex := w.layout.GetShardMap().GetPlayerShard(buyer), rand.IntN(len(w.nodes[buyer.Region]))
		request := &sunreachv1.WriteRequest{Player: w.layout.FormatPlayer(buyer), IdempotencyKey: client.NewKey(), WaitMs: new(uint32(30_000))}
		keyKind := "uuidv7"
		if rand.IntN(2) == 0 {
			keyKind, request.IdempotencyKey = "uuidv4", fmt.Sprintf("%08x-0000-4000-8000-%012x", rand.Uint32(), rand.Uint64()>>16)
		}
		setOperation(request)
		isOnBucketShard := slices.ContainsFunc(drop.GetBuckets(), func(bucket *sunreachv1.DropBucket) bool { return bucket.GetShard() == uint32(shard) })
		added := &participant{player: request.GetPlayer(), groups: []string{
			"key=" + keyKind, fmt.Sprint("node=", nodeIndex), fmt.Sprint("shard=", shard.Index()),
			fmt.Sprint("on_bucket_shard=", isOnBucketShard), fmt.Sprint("region=", buyer.Region),
		}}
		participants = append(participants, added)
		group.Go(func() {
			response, err := w.nodes[buyer.Region][nodeIndex].Write(w.t.Context(), request)
			if outcome := response.GetOutcome(); err != nil || outcome != sunreachv1.Outcome_OUTCOME_OK && outcome != sunreachv1.Outcome_OUTCOME_REJECTED {
				response, _ = w.client.Write(w.t.Context(), request)
			}
			added.isOK = response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK
		})
	}
	group.Wait()
	return participants
}

// addSamples takes one sample of each group, because the requests of one drop are not independent.
func (w *oddsWorld) addSamples(participants []*participant, hasWon func(*participant) bool) {
	requestCounts, winCounts := map[string]float64{}, map[string]float64{}
	for _, current := range participants {
		for _, name := range append(current.groups, "all") {
			if requestCounts[name]++; hasWon(current) {
				winCounts[name]++
			}
		}
	}
	if winCounts["all"] != oddsStockCount {
		w.t.Fatalf("%v buyers won, expected stock_count=%d", winCounts["all"], oddsStockCount)
	}
	for name, count := range requestCounts {
		w.samples[name] = append(w.samples[name], winCounts[name]/count)
	}
}

// listUnequalGroups logs each group's odds, and returns the groups whose odds are not everyone's.
func (w *oddsWorld) listUnequalGroups() (names []string) {
	const expectedOdds = float64(oddsStockCount) / oddsBuyerCount
	for _, name := range slices.Sorted(maps.Keys(w.samples)) {
		var sum, squareSum float64
		for _, share := range w.samples[name] {
			sum, squareSum = sum+share, squareSum+share*share
		}
		count := float64(len(w.samples[name]))
		odds := sum / count
		standardError := math.Sqrt(max(squareSum/count-odds*odds, 0) / (count - 1))
		w.t.Logf("%s: odds %.3f with standard error %.3f, expected %.3f", name, odds, standardError, expectedOdds)
		if math.Abs(odds-expectedOdds) > oddsTolerance*expectedOdds+oddsErrorCount*standardError {
			names = append(names, name)
		}
	}
	return names
}

// listUnequalGroupsOfFirstCome calls adjustWinners with the participants of each drop before it counts them.
func listUnequalGroupsOfFirstCome(t *testing.T, adjustWinners func([]*participant)) []string {
	w := startOddsWorld(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 6}}}, 1)
	for range oddsDropCount {
		drop := w.createDrop(&sunreachv1.CreateDrop{})
		participants := w.sendTogether(drop, func(request *sunreachv1.WriteRequest) {
			request.Operation = &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: drop.GetDropId()}}
		})
		adjustWinners(participants)
		w.addSamples(participants, func(current *participant) bool { return current.isOK })
	}
	return w.listUnequalGroups()
}

// listUnequalGroupsOfDraw has five times as many entrants in one region as in the other.
func listUnequalGroupsOfDraw(t *testing.T) []string {
	w := startOddsWorld(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 3}, {Name: "oceania", ShardCount: 3}}}, 5.0/6)
	drops, participants := make([]*sunreachv1.Drop, oddsDropCount), make([][]*participant, oddsDropCount)
	var group sync.WaitGroup
	for index := range drops {
		group.Go(func() {
			drops[index] = w.createDrop(&sunreachv1.CreateDrop{Mode: sunreachv1.DropMode_DROP_MODE_DRAW, EntryDurationMs: 3_600_000})
		})
	}
	group.Wait()
	for index, drop := range drops {
		participants[index] = w.sendTogether(drop, func(request *sunreachv1.WriteRequest) {
			request.Operation = &sunreachv1.WriteRequest_EnterDraw{EnterDraw: &sunreachv1.EnterDraw{DropId: drop.GetDropId()}}
		})
	}
	serials := make([]map[string]uint64, oddsDropCount)
	for index, drop := range drops {
		group.Go(func() { serials[index] = w.finishDraw(drop.GetDropId()) })
	}
	group.Wait()
	for index := range drops {
		w.addSamples(participants[index], func(current *participant) bool { return serials[index][current.player] != 0 })
	}
	return w.listUnequalGroups()
}

// finishDraw closes and verifies a draw, and returns each entrant's serial.
func (w *oddsWorld) finishDraw(id uint64) map[string]uint64 {
	control := &sunreachv1.ControlDrop{DropId: id, Action: sunreachv1.DropAction_DROP_ACTION_CLOSE}
	w.executeWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: control}})
	session, serials := w.client.NewSession(), map[string]uint64{}
	var final *sunreachv1.Drop
	for drop, err := range session.WatchDrop(w.t.Context(), id) {
		if final = drop; err != nil {
			w.t.Error(err)
		}
	}
	entries, err := session.ListDrawEntries(w.t.Context(), id)
	if err = errors.Join(err, client.VerifyDraw(final, entries)); err != nil || len(entries) != oddsBuyerCount {
		w.t.Errorf("draw %d has %d entries, expected %d: %v", id, len(entries), oddsBuyerCount, err)
	}
	for _, entry := range entries {
		serials[entry.GetPlayer()] = entry.GetSerial()
	}
	return serials
}

// favorBucketShard gives other buyers' copies to the losers on the bucket's shard, which the first release served first.
func favorBucketShard(participants []*participant) {
	isFavored := func(current *participant) bool { return slices.Contains(current.groups, "on_bucket_shard=true") }
	for _, loser := range participants {
		index := slices.IndexFunc(participants, func(winner *participant) bool { return winner.isOK && !isFavored(winner) })
		if index >= 0 && !loser.isOK && isFavored(loser) {
			loser.isOK, participants[index].isOK = true, false
		}
	}
}

func TestDropOddsAreEqual(t *testing.T) {
	t.Run("draw", func(t *testing.T) {
		if names := listUnequalGroupsOfDraw(t); len(names) > 0 {
			t.Errorf("the odds of %s are unequal", strings.Join(names, ", "))
		}
	})
	t.Run("first_come", func(t *testing.T) {
		if names := listUnequalGroupsOfFirstCome(t, func([]*participant) {}); len(names) > 0 {
			t.Errorf("the odds of %s are unequal", strings.Join(names, ", "))
		}
	})
	t.Run("detects_an_advantage_of_the_bucket_shard", func(t *testing.T) {
		names := listUnequalGroupsOfFirstCome(t, favorBucketShard)
		if !slices.Contains(names, "on_bucket_shard=true") {
			t.Errorf("the unequal groups are %q, expected on_bucket_shard=true among them", names)
		}
	})
}
