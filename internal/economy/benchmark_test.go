package economy_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/process/heap"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const (
	goldID, firstStackID   = 1, 100
	benchmarkPlayerCount   = 1_000_000
	benchmarkStackCount    = 20
	saturatedEntryLength   = 256
	entriesPerCheckpoint   = 2000
	benchmarkEntryInterval = 2 * time.Millisecond
)

// cell is the shards of one region, one replica each, with a clock that runs
// only while they apply entries or write checkpoints.
type cell struct {
	layout   topology.Layout
	states   []*economy.State
	builders []economy.EntryBuilder
	output   economy.Output
	random   *rand.Rand
	now      hlc.Timestamp

	commandsPerEntry int
	// evictionBuffer is written before each entry, to displace the processor's cache.
	evictionBuffer []byte

	cycleCount                 int
	applyTime, checkpointTime  time.Duration
	longestApply, longestSlice time.Duration
	// entryTimes has the time that each entry took to apply.
	entryTimes      []time.Duration
	checkpointBytes int
	// store, if set, receives the checkpoints of a single shard.
	store *kv.Memory
	// createdIDs has the listings that the commands created.
	createdIDs []uint64
}

func newCell(b testing.TB, shardCount int) *cell {
	c := &cell{
		layout: topology.Layout{{Name: "east", ShardCount: shardCount}}, builders: make([]economy.EntryBuilder, shardCount),
		random: rand.New(rand.NewPCG(1, 2)), now: economytest.StartTime, commandsPerEntry: saturatedEntryLength,
	}
	for _, shard := range c.layout.ListShards() {
		store := kv.NewMemory()
		store.Apply(economy.NewGenesis(shard, c.layout, catalog.GetDefault()))
		state, err := economy.Load(shard, store)
		economytest.RequireNoError(b, err)
		c.states = append(c.states, state)
	}
	return c
}

func (c *cell) queueCommand(request *command.Command) {
	request.Key = command.KeyID{High: uint64(c.now/1000)<<15 | c.random.Uint64N(1<<15), Low: c.random.Uint64()}
	request.Caller = []byte("zone-1")
	builder := &c.builders[c.layout.GetShardMap().GetPlayerShard(request.Player)]
	builder.AddCommand(request.Append(nil), nil)
}

// RunCycle applies one entry on each shard, and queues their messages for the next.
func (c *cell) runCycle() {
	c.now = c.now.Add(benchmarkEntryInterval)
	for index, state := range c.states {
		entry := c.builders[index].Finish(c.now, 0)
		c.builders[index].Reset()
		for offset := 0; offset < len(c.evictionBuffer); offset += 64 {
			c.evictionBuffer[offset]++
		}
		start := time.Now()
		state.Apply(1, entry, &c.output)
		elapsed := time.Since(start)
		c.applyTime, c.longestApply = c.applyTime+elapsed, max(c.longestApply, elapsed)
		c.entryTimes = append(c.entryTimes, elapsed)
		for _, result := range c.output.Results {
			if result.Operation == command.OperationCreateListing && result.Code == command.CodeOK {
				c.createdIDs = append(c.createdIDs, result.Reference)
			}
		}
		state.Outbox().DrainChanged(func(destination topology.ShardID, lane outbox.Lane) {
			sequence, last := state.Outbox().GetRange(destination, lane)
			for sequence < last {
				batch := state.Outbox().Read(destination, lane, sequence+1, 1<<20)
				c.builders[destination].AddMessages(batch)
				sequence = batch.GetLastSequence()
			}
			c.builders[index].AddAcknowledgement(destination, lane, last)
		})
	}
	if c.cycleCount++; c.cycleCount%entriesPerCheckpoint == 0 {
		c.writeCheckpoints()
	}
}

func (c *cell) writeCheckpoints() {
	for _, state := range c.states {
		var batch *kv.Batch
		for isFirst := true; batch == nil; isFirst = false {
			start := time.Now()
			if isFirst {
				state.BeginCheckpoint()
			}
			batch = state.ContinueCheckpoint()
			elapsed := time.Since(start)
			c.checkpointTime, c.longestSlice = c.checkpointTime+elapsed, max(c.longestSlice, elapsed)
		}
		if c.checkpointBytes += batch.SizeBytes(); c.store != nil {
			c.store.Apply(batch)
		}
		state.FinishCheckpoint()
	}
}

// runCommands applies count commands and all their messages, and checkpoints.
func (c *cell) runCommands(count int, generate func(index int, request *command.Command)) {
	c.applyTime, c.checkpointTime, c.longestApply, c.longestSlice, c.checkpointBytes = 0, 0, 0, 0, 0
	c.entryTimes = c.entryTimes[:0]
	var request command.Command
	for index := range count {
		request.Reset()
		generate(index, &request)
		if c.queueCommand(&request); (index+1)%(c.commandsPerEntry*len(c.states)) == 0 {
			c.runCycle()
		}
	}
	for range 4 {
		c.runCycle()
	}
	c.writeCheckpoints()
}

func (c *cell) seedPlayers(playerCount int) {
	c.runCommands(playerCount, func(index int, request *command.Command) {
		request.Operation, request.Player.Account, request.Reason = command.OperationMint, uint64(index), []byte("seed")
		request.Credits = append(request.Credits, command.Amount{Asset: goldID, Quantity: 1_000_000_000})
		for stack := range benchmarkStackCount - 1 {
			asset := firstStackID + catalog.AssetID(stack*10+index%10)
			request.Credits = append(request.Credits, command.Amount{Asset: asset, Quantity: 1_000_000})
		}
	})
}

func (c *cell) generateListing(_ int, request *command.Command) {
	request.Operation, request.Player.Account = command.OperationCreateListing, c.random.Uint64N(benchmarkPlayerCount)
	request.Debits = append(request.Debits, command.Amount{Asset: firstStackID + catalog.AssetID(request.Player.Account%10), Quantity: 1})
	request.Currency, request.Price, request.DurationMilliseconds = goldID, 200, 3_600_000
}

func (c *cell) reportCosts(b *testing.B, count int) {
	b.ReportMetric(float64(c.applyTime.Nanoseconds())/float64(count), "ns/op")
	// Unlike the mean, the median is not affected by preemption on a busy machine.
	slices.Sort(c.entryTimes)
	b.ReportMetric(float64(c.entryTimes[len(c.entryTimes)/2].Nanoseconds())/float64(c.commandsPerEntry), "median-ns/op")
	b.ReportMetric(float64(c.checkpointTime.Nanoseconds())/float64(count), "checkpoint-ns/op")
	b.ReportMetric(float64(c.checkpointBytes)/float64(count), "checkpoint-B/op")
	b.ReportMetric(float64(c.longestApply.Microseconds()), "max-entry-µs")
	b.ReportMetric(float64(c.longestSlice.Microseconds()), "max-checkpoint-step-µs")
}

// BenchmarkApply reports the time that one replica of each shard spends on an
// operation, with its messages, among a million players on six shards.
func BenchmarkApply(b *testing.B) {
	heap.StartTuning(b.Context()) // As in a node, which has huge pages.
	c := newCell(b, 6)
	c.seedPlayers(benchmarkPlayerCount)
	zipf := rand.NewZipf(c.random, 1.1, 1, benchmarkPlayerCount-1)
	getUniform := func() uint64 { return c.random.Uint64N(benchmarkPlayerCount) }
	newTransfer := func(getAccount func() uint64) func(int, *command.Command) {
		return func(_ int, request *command.Command) {
			request.Operation, request.Player.Account = command.OperationTransfer, getAccount()
			for request.Counterparty = request.Player; request.Counterparty == request.Player; {
				request.Counterparty.Account = getAccount()
			}
			request.Debits = append(request.Debits, command.Amount{Asset: goldID, Quantity: 1})
		}
	}
	runBenchmark := func(name string, prepare func(count int), generate func(int, *command.Command)) {
		b.Run(name, func(b *testing.B) {
			if c.createdIDs, c.commandsPerEntry, c.evictionBuffer = nil, saturatedEntryLength, nil; prepare != nil {
				prepare(b.N)
			}
			c.runCommands(b.N, generate)
			c.reportCosts(b, b.N)
		})
	}
	runBenchmark("transfer_zipf", nil, newTransfer(zipf.Uint64))
	runBenchmark("transfer_uniform", nil, newTransfer(getUniform))
	runBenchmark("loot", nil, func(_ int, request *command.Command) {
		request.Operation, request.Player.Account, request.Reason = command.OperationExchange, zipf.Uint64(), []byte("loot")
		request.Credits = append(request.Credits, command.Amount{Asset: firstStackID + catalog.AssetID(c.random.IntN(200)), Quantity: 1})
	})
	runBenchmark("list", nil, c.generateListing)
	runBenchmark("buy", func(count int) { c.runCommands(count, c.generateListing) }, func(index int, request *command.Command) {
		request.Operation, request.Player.Account, request.Target = command.OperationBuy, getUniform(), c.createdIDs[index]
		request.Currency, request.Price, request.Quantity = goldID, 200, 1
	})
	// The mix of the background load, at the entry size of 40,000 writes/s in a
	// cell. A node does other work between entries, so each starts with a cold cache.
	mixedPlayers, mixedItems := rand.NewZipf(c.random, 1.01, 1, benchmarkPlayerCount-1), rand.NewZipf(c.random, 1.01, 1, 199)
	generateTransfer := newTransfer(mixedPlayers.Uint64)
	runBenchmark("mixed", func(count int) {
		c.runCommands(count/4+1, c.generateListing)
		c.random.Shuffle(len(c.createdIDs), reflect.Swapper(c.createdIDs))
		c.commandsPerEntry, c.evictionBuffer = 32, make([]byte, 2<<20)
	}, func(index int, request *command.Command) {
		request.Player.Account = mixedPlayers.Uint64()
		switch percentile := c.random.IntN(100); {
		case percentile < 35:
			request.Operation, request.Reason = command.OperationExchange, []byte("loot")
			request.Credits = append(request.Credits, command.Amount{Asset: firstStackID + catalog.AssetID(mixedItems.Uint64()), Quantity: 1})
		case percentile < 55:
			request.Operation, request.Reason = command.OperationExchange, []byte("vendor")
			request.Debits = append(request.Debits, command.Amount{Asset: firstStackID + catalog.AssetID(request.Player.Account%10), Quantity: 1})
			request.Credits = append(request.Credits, command.Amount{Asset: goldID, Quantity: 1})
		case percentile < 73:
			generateTransfer(index, request)
		case percentile < 86:
			c.generateListing(index, request)
		default:
			request.Operation, request.Target = command.OperationBuy, c.createdIDs[0]
			request.Currency, request.Price, request.Quantity, c.createdIDs = goldID, 200, 1, c.createdIDs[1:]
		}
	})
	runBenchmark("hot_bid", func(int) {
		c.runCommands(1, func(index int, request *command.Command) {
			c.generateListing(index, request)
			request.Price, request.Auction = 0, command.AuctionTerms{StartingBid: 1, MinIncrement: 1}
		})
	}, func(index int, request *command.Command) {
		request.Operation, request.Player.Account, request.Target = command.OperationBid, getUniform(), c.createdIDs[0]
		request.Currency, request.Price = goldID, int64(index+1)
	})
	runBenchmark("expire", nil, func(index int, request *command.Command) {
		c.generateListing(index, request)
		request.DurationMilliseconds = 1
	})
}

// BenchmarkQuery reports the time of the most frequent reads, in groups of 64,
// among a million players and 200,000 listings on one shard.
func BenchmarkQuery(b *testing.B) {
	heap.StartTuning(b.Context())
	c := newCell(b, 1)
	c.seedPlayers(benchmarkPlayerCount)
	c.runCommands(benchmarkPlayerCount/5, c.generateListing)
	reader := queries.NewReader(c.states[0])
	newPlayerQuery := func(assets ...string) func(*sunreachv1.ReadRequest) {
		return func(request *sunreachv1.ReadRequest) {
			player := c.layout.FormatPlayer(topology.PlayerID{Account: c.random.Uint64N(benchmarkPlayerCount)})
			request.Query = &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, Assets: assets}}
		}
	}
	runBenchmark := func(name string, generate func(*sunreachv1.ReadRequest)) {
		requests := make([]sunreachv1.ReadRequest, 1<<19)
		for index := range requests {
			generate(&requests[index])
		}
		b.Run(name, func(b *testing.B) {
			const groupLength = 64
			b.ReportAllocs()
			var encoded []byte
			for index := 0; b.Loop(); index = (index + 1) % len(requests) {
				if index%groupLength == 0 {
					reader.PrefetchQueries(groupLength, func(offset int) *sunreachv1.ReadRequest { return &requests[index+offset] })
				}
				response, _ := reader.Query(&requests[index])
				if response.GetResult() == nil || response.SizeVT() == 0 {
					b.Fatalf("response = %v, expected a result", response)
				}
				// As a node does, it measures the response for its cost, and encodes it.
				encoded = grpccodec.AppendMessage(encoded[:0], response)
			}
		})
	}
	runBenchmark("wallet", newPlayerQuery("gold"))
	runBenchmark("inventory", newPlayerQuery())
	runBenchmark("listing", func(request *sunreachv1.ReadRequest) {
		request.Query = &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: economytest.ChooseValue(c.random, c.createdIDs...)}}
	})
}

func measureHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// advancePastKeyWindow lets the idempotency keys leave memory.
func (c *cell) advancePastKeyWindow() {
	c.now = c.now.Add(2 * time.Minute)
	c.runCycle()
	c.writeCheckpoints()
}

func measurePlayerBytes(t testing.TB, playerCount int) (*cell, float64) {
	c := newCell(t, 1)
	before := measureHeapBytes()
	c.seedPlayers(playerCount)
	c.advancePastKeyWindow()
	return c, (measureHeapBytes() - before) / float64(playerCount)
}

func TestPlayerFitsMemoryBudget(t *testing.T) {
	c, sizeBytes := measurePlayerBytes(t, 30_000)
	if runtime.KeepAlive(c); sizeBytes > 350 {
		t.Errorf("a player with %d stacks takes %.0f bytes, expected at most 350", benchmarkStackCount, sizeBytes)
	}
}

// BenchmarkPlayerSize reports the memory of a player with 20 stacks, and the
// longest entry while the tables grow to a million players.
func BenchmarkPlayerSize(b *testing.B) {
	for b.Loop() {
		c, sizeBytes := measurePlayerBytes(b, benchmarkPlayerCount)
		b.ReportMetric(sizeBytes, "B/player")
		b.ReportMetric(float64(c.longestApply.Microseconds()), "max-entry-µs")
	}
}

// BenchmarkLoad reports the time to load a player with 20 stacks from an in-memory store.
func BenchmarkLoad(b *testing.B) {
	c := newCell(b, 1)
	c.store = kv.NewMemory()
	c.store.Apply(economy.NewGenesis(0, c.layout, catalog.GetDefault()))
	c.seedPlayers(benchmarkPlayerCount)
	c.advancePastKeyWindow()
	for b.Loop() {
		_, err := economy.Load(0, c.store)
		economytest.RequireNoError(b, err)
	}
	stateBytes := 0
	economytest.RequireNoError(b, kv.ScanPrefix(c.store, []byte{kv.SpaceState}, func(suffix, value []byte) error {
		stateBytes += 1 + len(suffix) + len(value)
		return nil
	}))
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/benchmarkPlayerCount, "ns/player")
	b.ReportMetric(float64(stateBytes)/benchmarkPlayerCount, "stored-B/player")
}

// BenchmarkDropBurst runs a drop of 200 copies in virtual time: five regions of
// six shards, the default round trips, 5 ms per commit, and 100,000 requests/s
// for a second, of which the last region sends only ten.
func BenchmarkDropBurst(b *testing.B) {
	for b.Loop() {
		runDropBurst(b)
	}
}

func runDropBurst(b *testing.B) {
	const cycleTime, requestsPerCycle, requestCount = 5 * time.Millisecond, 500, 100_000
	roundTripMilliseconds := [5][5]time.Duration{{0, 80, 90, 220, 200}, {0, 0, 140, 170, 150}, {0, 0, 0, 160, 250}, {0, 0, 0, 0, 100}}
	var layout topology.Layout
	for _, name := range []string{"east", "west", "europe", "asia", "oceania"} {
		layout = append(layout, topology.Region{Name: name, ShardCount: 6})
	}
	w := economytest.NewWorld(b, layout, 1)
	w.HasFollowers = false
	buyers := make([]topology.PlayerID, requestCount)
	for index := range buyers {
		buyers[index] = topology.PlayerID{Account: uint64(index + 1), Region: economytest.ChooseValue[topology.RegionID](w.Random, 0, 0, 1, 2, 2, 2, 3)}
		if index%(requestCount/10) == 0 {
			buyers[index].Region = 4
		}
		w.QueueCommand(&command.Command{
			Operation: command.OperationMint, Player: buyers[index], Key: command.NewKeyID(buyers[index], w.NewKey()),
			Credits: []command.Amount{{Asset: goldID, Quantity: 100}},
		})
	}
	id := w.CreateDrop("stock_count: 200")
	w.RemoteMessageCount = 0
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		return roundTripMilliseconds[min(source.Region(), destination.Region())][max(source.Region(), destination.Region())] * time.Millisecond / 2
	}

	var keys []command.KeyID
	openedAt := w.Now
	for ; w.Now < openedAt.Add(4*time.Second); w.Now = w.Now.Add(cycleTime) {
		for _, buyer := range buyers[len(keys):min(len(keys)+requestsPerCycle, requestCount)] {
			keys = append(keys, command.NewKeyID(buyer, w.NewKey()))
			w.QueueCommand(&command.Command{Operation: command.OperationBuyDrop, Player: buyer, Key: keys[len(keys)-1], Target: id, ReceivedAt: w.Now})
		}
		w.RunCycle()
	}
	economytest.RequireEqual(b, "codes", w.CountCodes(keys), fmt.Sprintf("ok:200 sold_out:%d", requestCount-200))

	var latencies []float64
	var slowCount, heldCount float64
	for _, key := range keys {
		latencies = append(latencies, float64(w.DecidedAt[key].Add(cycleTime)-key.GetTimestamp())/1000)
		if latencies[len(latencies)-1] > 150 {
			slowCount++
		}
		if !w.Results[key].IsFromFact {
			heldCount++
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[requestCount*99/100], "p99-ms")
	b.ReportMetric(latencies[requestCount-1], "max-ms")
	b.ReportMetric(slowCount, "over-150-ms")
	b.ReportMetric(heldCount, "held-requests")
	b.ReportMetric(float64(w.RemoteMessageCount), "wan-messages")
}
