package history

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// testWorld is a Backend of unreplicated shards whose messages move on request.
type testWorld struct {
	t       testing.TB
	world   *topology.World
	catalog *catalog.Catalog
	service *Service

	catalogReadCount atomic.Int64
	// laterWorld, if set, replaces world in GetWorld.
	laterWorld atomic.Pointer[topology.World]

	mutex       sync.Mutex
	now         hlc.Timestamp
	states      map[topology.ShardID]*economy.State
	readers     map[topology.ShardID]*queries.Reader
	stores      map[topology.ShardID]*kv.Memory
	unreachable topology.RegionSet
	// clockLags has how far each region's clocks are behind now.
	clockLags  [topology.MaxRegionCount]time.Duration
	recentStep time.Duration
	// watermarks has the timestamp of each unreachable shard as of its cut.
	watermarks map[topology.ShardID]hlc.Timestamp
	writeCount int
	readCount  int
	// readSizeBytes is the size of all requests and responses.
	readSizeBytes int

	isTimeUnconfirmed atomic.Bool
}

func newTestWorld(t testing.TB) *testWorld {
	w := &testWorld{
		t: t, catalog: catalog.GetDefault(), now: 1_800_000_000_000_000,
		world:  &topology.World{Epoch: 7, Regions: topology.Layout{{Name: "europe", ShardCount: 2}, {Name: "oceania", ShardCount: 1}}},
		states: map[topology.ShardID]*economy.State{}, stores: map[topology.ShardID]*kv.Memory{}, readers: map[topology.ShardID]*queries.Reader{},
	}
	for _, id := range w.world.Regions.ListShards() {
		w.stores[id] = kv.NewMemory()
		w.stores[id].Apply(economy.NewGenesis(id, w.world.Regions, w.catalog))
		w.loadShard(id)
	}
	w.service = NewService(w, w, w.readQuery)
	return w
}

func (w *testWorld) loadShard(id topology.ShardID) {
	var err error
	if w.states[id], err = economy.Load(id, w.stores[id]); err != nil {
		w.t.Fatal(err)
	}
	w.readers[id] = queries.NewReader(w.states[id])
}

func (w *testWorld) GetWorld() *topology.World { return cmp.Or(w.laterWorld.Load(), w.world) }

func (w *testWorld) GetCatalog() *catalog.Catalog {
	w.catalogReadCount.Add(1)
	return w.catalog
}

// GetCellTime is that of a node in europe.
func (w *testWorld) GetCellTime() time.Time { return time.Now().Add(-w.clockLags[0]) }

func (w *testWorld) IsCellTimeConfirmed() bool { return !w.isTimeUnconfirmed.Load() }

func (w *testWorld) newReader(id topology.ShardID) *queries.Reader {
	reader := w.readers[id]
	reader.CellTime, reader.RecentStep = hlc.FromTime(time.Now().Add(-w.clockLags[id.Region()])), w.recentStep
	return reader
}

func (w *testWorld) Submit(calls []*rpc.Call) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, call := range calls {
		w.readCount++
		if w.unreachable.Contains(call.Shard.Region()) {
			call.Result = command.Result{Code: command.CodeRegionUnreachable, Region: call.Shard.Region()}
		} else if response, readStore := w.newReader(call.Shard).Query(call.Query); readStore == nil {
			call.Response = response
		} else if response, err := readStore(w.stores[call.Shard]); err == nil {
			call.Response = response
		} else {
			w.t.Error(err)
		}
		w.readSizeBytes += call.Query.SizeVT() + call.Response.SizeVT()
		call.Receiver.Complete([]*rpc.Call{call})
	}
}

func (w *testWorld) readQuery(ctx context.Context, query *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	translator := protocol.Translator{Layout: w.world.Regions, Catalog: w.catalog}
	if _, _, failure := translator.ValidateRead(query); failure != nil {
		return nil, failure
	}
	id, hasShard := routing.GetReadKey(query).FindShard(w.world.Regions)
	if !hasShard {
		return w.service.ReadItemHistory(ctx, query)
	}
	call := &rpc.Call{Shard: id, Query: query, Receiver: make(callQueue, 1)}
	w.Submit([]*rpc.Call{call})
	if detail := call.Response.GetError(); detail != nil {
		return nil, &protocol.Error{Code: protocol.FindCode(detail.GetCode()), Message: detail.GetMessage()}
	}
	return call.Response, nil
}

func (w *testWorld) setUnreachable(regions topology.RegionSet) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watermarks, w.unreachable = w.collectWatermarks(), regions
}

func (w *testWorld) collectWatermarks() map[topology.ShardID]hlc.Timestamp {
	watermarks := map[topology.ShardID]hlc.Timestamp{}
	for id, state := range w.states {
		if watermarks[id] = max(1, state.GetTimestamp()); w.unreachable.Contains(id.Region()) {
			watermarks[id] = w.watermarks[id]
		}
	}
	return watermarks
}

func (w *testWorld) GetWatermarks(context.Context, []topology.ShardID) map[topology.ShardID]hlc.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.collectWatermarks()
}

func (w *testWorld) applyEntry(id topology.ShardID, builder *economy.EntryBuilder) (output economy.Output) {
	w.now++
	w.states[id].Apply(0, builder.Finish(w.now.Add(-w.clockLags[id.Region()]), 0), &output)
	return output
}

// executeWrite applies request, which must succeed or become pending, and leaves its messages undelivered.
func (w *testWorld) executeWrite(request *sunreachv1.WriteRequest) command.Result {
	w.t.Helper()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeCount++
	milliseconds := uint64(w.now / 1000)
	request.IdempotencyKey = fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, w.writeCount)
	translator := protocol.Translator{Layout: w.world.Regions, Catalog: w.catalog}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		w.t.Fatal(failure)
	}
	translated.Caller = []byte("zone-1")
	if request.GetMovePlayer() != nil {
		translated.KeyProbe = command.MoveIsAnnounced // This world has no router.
	}
	var builder economy.EntryBuilder
	var evidence []byte
	id, encoded := w.world.GetShardMap().GetPlayerShard(translated.Player), translated.Append(nil)
	if lookup := w.states[id].PrepareLookup(command.Peek(encoded)); lookup != nil {
		var err error
		if evidence, err = lookup(w.stores[id]); err != nil {
			w.t.Fatal(err)
		}
	}
	builder.AddCommand(encoded, evidence)
	w.applyEntry(id, &economy.EntryBuilder{})
	result := w.applyEntry(id, &builder).Results[0]
	if result.Code != command.CodeOK && result.Code != command.CodePending {
		w.t.Fatalf("%v has code=%s", request, result.Code)
	}
	return result
}

// deliverMessages delivers messages until there are none.
func (w *testWorld) deliverMessages() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for hasDelivered := true; hasDelivered; {
		hasDelivered = false
		for _, id := range w.world.Regions.ListShards() {
			for channel := range w.states[id].Outbox().NonEmptyChannels() {
				var delivery, acknowledgement economy.EntryBuilder
				batch := w.states[id].Outbox().Read(channel.Destination, channel.Lane, 0, 1<<20)
				delivery.AddMessages(batch)
				w.applyEntry(channel.Destination, &delivery)
				acknowledgement.AddAcknowledgement(channel.Destination, channel.Lane, batch.GetLastSequence())
				w.applyEntry(id, &acknowledgement)
				hasDelivered = true
			}
		}
	}
}

// restartShards advances the time, and then checkpoints and reloads every shard.
func (w *testWorld) restartShards(elapsed time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.now = w.now.Add(elapsed)
	for _, id := range w.world.Regions.ListShards() {
		w.applyEntry(id, &economy.EntryBuilder{})
		w.stores[id].Apply(w.states[id].TakeCheckpoint())
		w.loadShard(id)
	}
}

func (w *testWorld) mintAsset(player, asset string, quantity int64) command.Result {
	w.t.Helper()
	return w.executeWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{
		Mint: &sunreachv1.Mint{Amounts: []*sunreachv1.Amount{{Asset: asset, Quantity: quantity}}, Reason: "loot"},
	}})
}

func (w *testWorld) transferAmount(sender, recipient string, amount *sunreachv1.Amount) {
	w.t.Helper()
	w.executeWrite(&sunreachv1.WriteRequest{Player: sender, Operation: &sunreachv1.WriteRequest_Transfer{
		Transfer: &sunreachv1.Transfer{Recipient: recipient, Amounts: []*sunreachv1.Amount{amount}},
	}})
}
