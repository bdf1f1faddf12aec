package history

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// testStream is the receiving end of a stream. Send blocks until the test receives.
type testStream struct {
	grpc.ServerStream
	ctx     context.Context
	cancel  context.CancelFunc
	batches chan *sunreachv1.LedgerBatch
	// err is valid once batches is closed.
	err  error
	last *sunreachv1.LedgerBatch
}

func (s *testStream) Context() context.Context { return s.ctx }

func (s *testStream) Send(batch *sunreachv1.LedgerBatch) error {
	if err := protocol.DecodeRows(batch); err != nil {
		return err
	}
	select {
	case s.batches <- batch:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func openStream[Request any](t *testing.T, serve func(Request, grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error, request Request) *testStream {
	s := &testStream{batches: make(chan *sunreachv1.LedgerBatch)}
	s.ctx, s.cancel = context.WithCancel(t.Context())
	go func() {
		s.err = serve(request, s)
		close(s.batches)
	}()
	s.last = <-s.batches
	return s
}

// receiveEntries receives until the stream ends, or for duration of simulated time.
func (s *testStream) receiveEntries(duration time.Duration) (entries []*sunreachv1.LedgerEntry) {
	for timeout := time.After(duration); ; {
		select {
		case batch, isOpen := <-s.batches:
			if !isOpen {
				return entries
			}
			entries, s.last = append(entries, batch.GetEntries()...), batch
		case <-timeout:
			return entries
		}
	}
}

func checkQuantities(t *testing.T, entries []*sunreachv1.LedgerEntry, expected ...int64) {
	t.Helper()
	if quantities := listQuantities(entries); !slices.Equal(slices.Sorted(slices.Values(quantities)), expected) {
		t.Errorf("quantities = %v, expected %v", quantities, expected)
	}
}

func TestEventStreamResumesWithAnotherSetOfPlayers(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		w.mintAsset("europe:1", "gold", 1)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
		w.mintAsset("europe:1", "gold", 2)
		w.mintAsset("oceania:2", "gold", 3)
		w.mintAsset("oceania:1", "gold", 4)
		checkQuantities(t, events.receiveEntries(time.Second), 2, 4)
		events.cancel()

		w.mintAsset("oceania:1", "gold", 5)
		w.mintAsset("europe:1", "gold", 6)
		w.mintAsset("oceania:2", "gold", 7)
		w.restartShards(0)
		request := &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1", "oceania:2"}, Cursor: events.last.GetCursor()}
		checkQuantities(t, openStream(t, w.service.StreamEvents, request).receiveEntries(time.Second), 5, 7)

		w.restartShards(pruningAge)
		events = openStream(t, w.service.StreamEvents, request)
		checkQuantities(t, events.receiveEntries(time.Second))
		checkErrorCode(t, events.err, command.CodeCursorExpired, "shard 1.0")
	})
}

func TestUnreachableRegionDelaysOnlyItsOwnEvents(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		request := &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}}
		events := openStream(t, w.service.StreamEvents, request)
		w.setUnreachable(oceaniaOnly)
		w.mintAsset("oceania:1", "gold", 1)
		w.mintAsset("europe:1", "gold", 2)
		checkQuantities(t, events.receiveEntries(2*time.Second), 2)
		if missing := events.last.GetMissingRegions(); !slices.Equal(missing, []string{"oceania"}) {
			t.Errorf("missing_regions = %v, expected oceania", missing)
		}
		w.setUnreachable(0)
		checkQuantities(t, events.receiveEntries(time.Second), 1)
		if missing := events.last.GetMissingRegions(); missing != nil {
			t.Errorf("after the heal, missing_regions = %v", missing)
		}
	})
}

func (w *testWorld) countReads(duration time.Duration) int {
	synctest.Wait()
	w.mutex.Lock()
	w.readCount = 0
	w.mutex.Unlock()
	time.Sleep(duration)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.readCount
}

func TestStreamsSharePolls(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		for account := range 100 {
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{fmt.Sprint("oceania:", account)}})
			go events.receiveEntries(time.Hour)
		}
		if readCount := w.countReads(5 * time.Second); readCount > 101 {
			t.Errorf("100 idle streams made %d reads in 5 s, expected one every 50 ms", readCount)
		}
	})
}

func TestStalledConsumerStopsReadingAndLosesNothing(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const entryCount = 20_000
		w, request := newTestWorld(t), &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}}
		stalled, live := openStream(t, w.service.StreamEvents, request), openStream(t, w.service.StreamEvents, request)
		var liveEntries []*sunreachv1.LedgerEntry
		var expected []int64
		for quantity := int64(1); quantity <= entryCount; quantity++ {
			w.mintAsset("oceania:1", "gold", quantity)
			if expected = append(expected, quantity); quantity%1000 == 0 {
				liveEntries = append(liveEntries, live.receiveEntries(time.Second)...)
				w.restartShards(0)
			}
		}
		live.cancel()
		if readCount := w.countReads(time.Minute); readCount > 1 {
			t.Errorf("a stalled stream made %d reads, expected none", readCount)
		}
		for name, entries := range map[string][]*sunreachv1.LedgerEntry{"live": liveEntries, "stalled": stalled.receiveEntries(time.Second)} {
			if !slices.Equal(listQuantities(entries), expected) {
				t.Errorf("the %s stream has %d entries, expected the %d mints in order", name, len(entries), entryCount)
			}
		}
	})
}

func TestExportResumesAfterEveryBatch(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		w.mintAsset("oceania:1", "gold", 1_000_000)
		w.restartShards(pruningAge)
		var expected []int64
		for quantity := int64(1); quantity <= 12_000; quantity++ {
			w.mintAsset(fmt.Sprintf("%s:%d", w.world.Regions[quantity%2].Name, quantity%50), "gold", quantity)
			if expected = append(expected, quantity); quantity == 9000 {
				w.restartShards(0)
			}
		}
		var entries []*sunreachv1.LedgerEntry
		var openingTotals []*sunreachv1.OpeningTotals
		for request := (&sunreachv1.ExportLedgerRequest{}); len(entries) < len(expected); {
			export := openStream(t, w.service.ExportLedger, request)
			batch := <-export.batches
			if batch.GetCursor() == "" || batch.GetCursor() == request.GetCursor() {
				t.Fatalf("the export made no progress after %d entries, with err=%v", len(entries), export.err)
			}
			entries, request = append(entries, batch.GetEntries()...), &sunreachv1.ExportLedgerRequest{Cursor: batch.GetCursor()}
			openingTotals = append(openingTotals, batch.GetOpeningTotals()...)
			export.cancel()
			synctest.Wait()
		}
		checkQuantities(t, entries, expected...)
		pruned := &sunreachv1.OpeningTotals{Shard: "oceania/0", Asset: "gold", Minted: 1_000_000, Available: 1_000_000}
		if len(openingTotals) != 1 || !proto.Equal(openingTotals[0], pruned) {
			t.Errorf("opening_totals = %v, expected only {%v}", openingTotals, pruned)
		}

		export := openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{Regions: []string{"oceania"}})
		if entries = export.receiveEntries(time.Hour); len(entries) != len(expected)/2 || export.err != nil {
			t.Errorf("oceania has %d entries and err=%v, expected %d", len(entries), export.err, len(expected)/2)
		}
		export = openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{Regions: []string{"oceania"}, Cursor: export.last.GetCursor(), Follow: true})
		checkQuantities(t, export.receiveEntries(time.Second))
		w.mintAsset("oceania:1", "gold", 5)
		checkQuantities(t, export.receiveEntries(time.Second), 5)
	})
}

func TestStreamsRejectBadInput(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w, players := newTestWorld(t), []string{"oceania:1"}
		restored := &topology.World{Epoch: w.world.Epoch + 1}
		for _, test := range []struct {
			request     *sunreachv1.StreamEventsRequest
			code        command.Code
			messagePart string
		}{
			{&sunreachv1.StreamEventsRequest{}, command.CodeInvalidArgument, "players has 0"},
			{&sunreachv1.StreamEventsRequest{Players: slices.Repeat(players, MaxPlayerCount+1)}, command.CodeInvalidArgument, "players has 20001"},
			{&sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "mars:1"}}, command.CodeInvalidArgument, `players[1]="mars:1"`},
			{&sunreachv1.StreamEventsRequest{Players: players, Cursor: "?"}, command.CodeInvalidArgument, `cursor="?"`},
			{&sunreachv1.StreamEventsRequest{Players: players, Cursor: formatCursor(cursor{}, restored)}, command.CodeCursorExpired, "restore"},
			{&sunreachv1.StreamEventsRequest{Players: players, Cursor: formatCursor(cursor{positions: shardPositions{1 << 12: 9}}, w.world)}, command.CodeInvalidArgument, "sequence 9"},
			{&sunreachv1.StreamEventsRequest{Players: players, AfterVersions: map[string]uint64{"mars:1": 1}}, command.CodeInvalidArgument, `after_versions has key "mars:1"`},
			{&sunreachv1.StreamEventsRequest{Players: players, AfterVersions: map[string]uint64{"oceania:2": 1}}, command.CodeInvalidArgument, "not in players"},
			{&sunreachv1.StreamEventsRequest{Players: players, AfterVersions: map[string]uint64{"oceania:1": 1}}, command.CodeInvalidArgument, `after_versions["oceania:1"]=1 exceeds`},
		} {
			events := openStream(t, w.service.StreamEvents, test.request)
			events.receiveEntries(time.Second)
			checkErrorCode(t, events.err, test.code, test.messagePart)
		}
		export := openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{Regions: []string{"mars"}})
		checkErrorCode(t, export.err, command.CodeInvalidArgument, `regions[0]="mars"`)
	})
}

func TestStreamsAreRefusedUntilTheCatalogIsLoaded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		w.mintAsset("europe:1", "gold", 1)
		// A node with an empty disk has no catalog, but can read its peers' ledgers.
		w.catalog = nil
		for _, refused := range []*testStream{
			openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1"}}),
			openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{}),
		} {
			checkQuantities(t, refused.receiveEntries(time.Second))
			checkErrorCode(t, refused.err, command.CodeUnavailable, "catalog")
		}
	})
}

func TestNodeWithOlderCatalogStreamsNoUnnamedAsset(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		w.mintAsset("europe:1", "gems", 1)
		current := w.catalog
		var err error
		if w.catalog, err = catalog.Parse([]byte(`format_version = 1
assets = [{ id = 1, name = "gold", kind = "currency" }]`)); err != nil {
			t.Fatal(err)
		}
		export := openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{})
		checkQuantities(t, export.receiveEntries(time.Second))
		checkErrorCode(t, export.err, command.CodeUnavailable, "catalog")

		w.catalog = current
		export = openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{})
		if checkQuantities(t, export.receiveEntries(time.Second), 1); !export.last.GetIsLast() {
			t.Errorf("the export ended with {%v}, expected is_last", export.last)
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	world := &topology.World{Epoch: -3, Regions: topology.Layout{{Name: "europe", ShardCount: 200}}}
	seed := cursor{positions: shardPositions{0: 1, 199: 1 << 40}, markEnds: shardPositions{199: unknownMarkEnd}}
	f.Add(formatCursor(seed, world))
	seed.playerStarts = map[topology.ShardID]map[uint64]playerStart{3: {7: {afterVersion: 2, firstSequence: 9}}}
	f.Add(formatCursor(seed, world))
	f.Fuzz(func(t *testing.T, text string) {
		original, err := parseCursor("cursor", text, world)
		if err != nil {
			return
		}
		if parsed, err := parseCursor("cursor", formatCursor(original, world), world); err != nil || !reflect.DeepEqual(parsed, original) {
			t.Fatalf("round trip of %v gave %v and err=%v", original, parsed, err)
		}
	})
}
