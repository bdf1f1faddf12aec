package server

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
)

const testRoundTrip = 200 * time.Millisecond

// remoteBackend answers after testRoundTrip, with the version from when the read was submitted.
type remoteBackend struct {
	Backend
	version, readCount atomic.Uint64
	isUnannounced      bool
}

func (*remoteBackend) GetCellTime() time.Time       { return time.Now() }
func (*remoteBackend) GetQueueDelay() time.Duration { return 0 }

func (*remoteBackend) GetCatalog() *catalog.Catalog { return catalog.GetDefault() }

func (*remoteBackend) GetWorld() *topology.World {
	return &topology.World{ClusterVersion: format.Latest, Regions: topology.Layout{{Name: "europe", ShardCount: 6}}}
}

func (b *remoteBackend) Submit(calls []*rpc.Call) {
	for _, call := range calls {
		b.readCount.Add(1)
		if call.Query.GetGetDrop() != nil {
			call.Response = newDropResponse(1, 1, 1, 1, 1)
			call.Response.GetDrop().Version, call.Response.GetDrop().Unannounced = b.version.Load(), b.isUnannounced
		} else if query := call.Query.GetGetOrderBook(); query != nil {
			call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_OrderBook{OrderBook: &sunreachv1.OrderBook{
				Timestamp: int64(b.version.Load()), Region: query.GetAsset(), Asks: []*sunreachv1.PriceLevel{{OrderCount: query.GetLevelCount()}},
			}}}
		} else {
			call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Listing{Listing: &sunreachv1.Listing{Version: b.version.Load()}}}
		}
		time.AfterFunc(testRoundTrip, func() { call.Receiver.Complete([]*rpc.Call{call}) })
	}
}

// runWithRemoteBackend gives test a function that reads as an operator.
func runWithRemoteBackend(t *testing.T, test func(*testing.T, *Server, *remoteBackend, func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse)) {
	principal := newTestPrincipal(t, auth.Claims{Role: auth.RoleOperator, Subject: "tester"})
	virtualtime.RunTest(t, func(t *testing.T) {
		backend := new(remoteBackend)
		server := New(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)})
		test(t, server, backend, func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
			response, err := server.Read(auth.NewContext(context.Background(), principal), request)
			if err != nil {
				t.Error(err)
			}
			return response
		})
		time.Sleep(time.Second)
		if count := server.scheduler.GetRunningCost(); count != 0 {
			t.Errorf("running_cost=%d at the end, expected 0", count)
		}
	})
}

func newTestPrincipal(t *testing.T, claims auth.Claims) *auth.Principal {
	keys, path := auth.NewKeyRing(), t.TempDir()+"/keys.toml"
	token, issueErr := keys.Issue(claims, time.Hour)
	saveErr := keys.Save(path)
	verifier, err := auth.NewVerifier(path)
	if err := errors.Join(issueErr, saveErr, err); err != nil {
		t.Fatal(err)
	}
	principal, err := verifier.Verify(token)
	if err != nil {
		t.Fatal(err)
	}
	return principal
}

var dropQuery = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: 1}}}

func newListingQuery(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}}
}

func newBookQuery(asset string, levelCount uint32) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrderBook{
		GetOrderBook: &sunreachv1.GetOrderBookRequest{Asset: asset, Currency: "gold", LevelCount: levelCount},
	}}
}

// remoteBackend echoes the asset as region, and level_count as order_count.
func TestDepthQueriesWithDifferentParametersShareNoRefresh(t *testing.T) {
	runWithRemoteBackend(t, func(t *testing.T, _ *Server, _ *remoteBackend, read func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
		var callers sync.WaitGroup
		for index := range uint32(100) {
			asset, levelCount := []string{"iron_ore", "copper_ore"}[index%2], 1+index%3
			callers.Go(func() {
				response := read(newBookQuery(asset, levelCount))
				if book := response.GetOrderBook(); book.GetRegion() != asset || book.GetAsks()[0].GetOrderCount() != levelCount {
					t.Errorf("asset=%s level_count=%d got the response {%v} of another query", asset, levelCount, response)
				}
			})
		}
		callers.Wait()
	})
}

func TestPollsOfAHotKeyShareARefreshThatStartsAfterThem(t *testing.T) {
	const callCount, duration = 5000, time.Second
	for _, testCase := range []struct {
		query        *sunreachv1.ReadRequest
		maxReadCount time.Duration
	}{
		{dropQuery, 6 * (duration/(50*time.Millisecond) + 1)},
		{newListingQuery(1), 3 * (duration/(20*time.Millisecond) + 1)},
		{newBookQuery("iron_ore", 20), 3 * (duration/(20*time.Millisecond) + 1)},
	} {
		runWithRemoteBackend(t, func(t *testing.T, server *Server, backend *remoteBackend, read func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
			var callers sync.WaitGroup
			var responses sync.Map
			for range callCount {
				written := backend.version.Add(1)
				callers.Go(func() {
					response := read(testCase.query)
					if version := response.GetDrop().GetVersion() + response.GetListing().GetVersion() + uint64(response.GetOrderBook().GetTimestamp()); version < written {
						t.Errorf("version=%d is older than %d, which was written before the read", version, written)
					}
					if _, isShared := responses.LoadOrStore(response, true); isShared {
						t.Error("two callers got the same message, so adapting it to one's rights would change the other's")
					}
				})
				time.Sleep(duration / callCount)
			}
			synctest.Wait() // A refresh ends at this instant, and its calls count while they are being answered.
			if count := server.scheduler.GetRunningCost(); count > 50 {
				t.Errorf("{%v}: running_cost=%d, expected only the unshared reads to be load", testCase.query, count)
			}
			callers.Wait()
			if count := backend.readCount.Load(); count > uint64(testCase.maxReadCount) {
				t.Errorf("{%v}: %d calls caused %d reads, expected at most %d", testCase.query, callCount, count, testCase.maxReadCount)
			}
		})
	}
}

// The read of an unused ID is one round trip to its creator.
func TestPlayerReadsOnlyTheCreatorOfAnUnannouncedDrop(t *testing.T) {
	player := newTestPrincipal(t, auth.Claims{Role: auth.RolePlayer, Subject: "europe:7"})
	runWithRemoteBackend(t, func(t *testing.T, server *Server, backend *remoteBackend, _ func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
		backend.isUnannounced = true
		ctx := auth.NewContext(t.Context(), player)
		_, getErr := server.readVisibleDrop(ctx, dropQuery)
		time.Sleep(time.Second)
		_, watchErr := server.watchVisibleDrop(ctx, &sunreachv1.WatchRequest{Id: 1})
		if count := backend.readCount.Load(); count != 2 || status.Code(getErr) != codes.NotFound || status.Code(watchErr) != codes.NotFound {
			t.Errorf("read_count=%d with errors %v and %v, expected 2 with drop_not_found", count, getErr, watchErr)
		}
	})
}

func TestKnownDropAndColdListingsTakeOneRoundTrip(t *testing.T) {
	runWithRemoteBackend(t, func(t *testing.T, _ *Server, _ *remoteBackend, read func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
		read(dropQuery)
		queries := []*sunreachv1.ReadRequest{dropQuery}
		for id := range uint64(1000) {
			queries = append(queries, newListingQuery(1+id/2))
		}
		var callers sync.WaitGroup
		for _, query := range queries {
			callers.Go(func() {
				startedAt := time.Now()
				if read(query); time.Since(startedAt) != testRoundTrip {
					t.Errorf("{%v} took %v of simulated time, expected %v", query, time.Since(startedAt), testRoundTrip)
				}
			})
			synctest.Wait()
		}
		callers.Wait()
	})
}

func newDropResponse(soldCounts ...uint32) *sunreachv1.ReadResponse {
	drop := &sunreachv1.Drop{Terms: &sunreachv1.CreateDrop{StockCount: 10}}
	for index, soldCount := range soldCounts {
		drop.SoldCount += soldCount
		drop.Buckets = append(drop.Buckets, &sunreachv1.DropBucket{Shard: uint32(index + 1), SoldCount: soldCount})
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}}
}
