package derived

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// catalogBackend has a catalog. Its other methods panic.
type catalogBackend struct {
	Backend
	assets      *catalog.Catalog
	unreachable topology.RegionSet
}

func (b catalogBackend) GetCatalog() *catalog.Catalog              { return b.assets }
func (b catalogBackend) GetUnreachableRegions() topology.RegionSet { return b.unreachable }

func (catalogBackend) GetCellTime() time.Time { return time.Now() }

// unreachableLag stands for a node that accepts connections and answers nothing, as a paused one does.
const unreachableLag = -1

// regionLags has the age of an index's watermark for each region.
type regionLags [2]time.Duration

// startLaggingNodes starts index nodes whose feeds advance every 25 ms with the given lags.
// It runs in a synctest bubble, so all times are exact.
func startLaggingNodes(t *testing.T, lags ...regionLags) (nodes []*Service) {
	layout := topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}
	var listeners []*bufconn.Listener
	dial := func(ctx context.Context, node topology.NodeID) (net.Conn, error) {
		return listeners[node].DialContext(ctx)
	}
	for index, lag := range lags {
		node, listener := New(layout, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler)), bufconn.Listen(1<<16)
		nodes, listeners = append(nodes, node), append(listeners, listener)
		current := &role{isIndexNode: true}
		for peer := range lags {
			if peer != index {
				current.peers = append(current.peers, newRelayPeer(topology.NodeID(peer), dial))
			}
		}
		node.role.Store(current)
		t.Cleanup(func() { current.closePeers(nil) })
		if lag[0] == unreachableLag {
			continue
		}
		server := node.newRelayServer()
		go func() { _ = server.Serve(listener) }() // It fails only once the server has stopped.
		t.Cleanup(server.Stop)
		go runPeriodically(t.Context(), 25*time.Millisecond, func(now time.Time) {
			for region := range topology.RegionID(len(layout)) {
				position := feed.Position{Index: uint64(now.UnixMilli()), Timestamp: hlc.FromTime(now.Add(-lag[region]))}
				if err := node.mirror.Receive(feed.Update{Kind: feed.KindSnapshot, Shard: topology.NewShardID(region, 0), Position: position}); err != nil {
					t.Error(err)
				}
				if err := node.mirror.ApplyRegion(t.Context(), region, now); err != nil {
					t.Error(err)
				}
			}
		})
	}
	time.Sleep(110 * time.Millisecond)
	return nodes
}

func TestShardIsStaleWhileItsFeedAdvancesWithOldData(t *testing.T) {
	for lag, expected := range map[time.Duration]bool{0: false, 1900 * time.Millisecond: false, 2100 * time.Millisecond: true, time.Minute: true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			node := startLaggingNodes(t, regionLags{0, lag})[0]
			view := node.takeIndexView()
			isEastStale := view.isShardStale(topology.NewShardID(0, 0))
			if isWestStale := view.isShardStale(topology.NewShardID(1, 0)); isEastStale || isWestStale != expected {
				t.Errorf("the west has lag=%v: got stale=%t for the east and %t for the west, expected false and %t", lag, isEastStale, isWestStale, expected)
			}
		})
	}
}

func TestLaggingIndexRelaysOnlyToBetterPeer(t *testing.T) {
	const paused, partitioned, slow = 15 * time.Second, time.Minute, 600 * time.Millisecond
	unreachable := regionLags{unreachableLag}
	for _, test := range []struct {
		name string
		// The first node gets the search.
		lags                 []regionLags
		hasToken             bool
		isRelayed, isMissing bool
		maxDuration          time.Duration
	}{
		{"healthy", []regionLags{{}, {}, {}}, true, false, false, 30 * time.Millisecond},
		{"slightly_behind", []regionLags{{75 * time.Millisecond}, {}, {}}, true, false, false, 100 * time.Millisecond},
		{"behind_for_max_lead_wait", []regionLags{{140 * time.Millisecond}, {}, {}}, true, true, false, 130 * time.Millisecond},
		{"resumed", []regionLags{{paused, paused}, {}, {}}, true, true, false, 30 * time.Millisecond},
		{"resumed_without_token", []regionLags{{paused, paused}, {}, {}}, false, true, false, 30 * time.Millisecond},
		{"resumed_beside_paused_peer", []regionLags{{paused, paused}, unreachable, {}}, true, true, false, 30 * time.Millisecond},
		{"resumed_beside_resumed_peer", []regionLags{{paused, paused}, {paused / 2, paused / 2}, {}}, true, true, false, 30 * time.Millisecond},
		{"resumed_during_partition", []regionLags{{paused, partitioned}, {0, partitioned}, {0, partitioned}}, true, true, false, 30 * time.Millisecond},
		{"slow", []regionLags{{slow}, {}, {}}, true, true, false, 100 * time.Millisecond},
		{"partition_beside_paused_peer", []regionLags{{0, partitioned}, unreachable, {0, partitioned / 2}}, true, false, false, 30 * time.Millisecond},
		{"peer_lacks_another_region", []regionLags{{0, paused}, {paused, 0}, unreachable}, false, false, false, 30 * time.Millisecond},
		{"all_behind", []regionLags{{paused}, {paused / 2}, {paused / 3}}, true, false, true, maxTokenWait + peerCheckInterval},
	} {
		t.Run(test.name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				node, request := startLaggingNodes(t, test.lags...)[0], &sunreachv1.SearchListingsRequest{}
				for range 20 {
					startedAt := time.Now()
					if test.hasToken {
						request.ConsistencyToken = token.Format(0, int64(hlc.FromTime(startedAt)))
					}
					response := answerSearches(t, node, request)[0].response
					page, duration := response.GetListingPage(), time.Since(startedAt)
					if page == nil || response.GetRelayed() != test.isRelayed || (len(page.GetMissingRegions()) > 0) != test.isMissing || duration > test.maxDuration {
						t.Fatalf("response = %v after %v, expected relayed=%v and is_missing=%v within %v", response, duration, test.isRelayed, test.isMissing, test.maxDuration)
					}
					time.Sleep(70 * time.Millisecond)
				}
			})
		})
	}
}

func TestNodeWithoutIndexSkipsLaggingPeer(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// The first node has loaded nothing, and asks the second first.
		node := startLaggingNodes(t, regionLags{unreachableLag}, regionLags{15 * time.Second}, regionLags{})[0]
		startedAt := time.Now()
		response := node.SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{})
		if watermarks := response.GetListingPage().GetWatermarks(); len(watermarks) == 0 || startedAt.Sub(hlc.Timestamp(watermarks[0]).Time()) > maxIndexAge {
			t.Errorf("response = %v, expected one from the current index", response)
		}
	})
}

func TestSilentPeersDelayOnlyFirstSearch(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := startLaggingNodes(t, regionLags{0, time.Minute}, regionLags{unreachableLag}, regionLags{unreachableLag})[0]
		if response := node.SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{}); response.GetListingPage() == nil {
			t.Errorf("response = %v, expected a page", response)
		}
		time.Sleep(5 * time.Second)
		if answerSearches(t, node, &sunreachv1.SearchListingsRequest{})[0].hasFallenBack {
			t.Error("a later search had to wait for the silent peers again")
		}
	})
}
