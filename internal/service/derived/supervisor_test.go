package derived

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
)

func TestPanicOfABackgroundTaskReloadsTheListings(t *testing.T) {
	for _, source := range []string{"index", "periodic task", "publisher"} {
		t.Run(source, func(t *testing.T) {
			layout := topology.Layout{{Name: "east", ShardCount: 1}}
			w := economytest.NewWorld(t, layout, 1)
			seller := w.AddPlayer(0, 1000)
			w.MintAsset(seller, "ore", 1)
			listingID := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' unit_price: 5 duration_ms: 3600000}").Reference
			world := &topology.World{ClusterVersion: format.Latest, Regions: layout, Cells: []topology.Cell{{Shards: layout.ListShards(), Nodes: []topology.Node{{ID: 1}}}}}
			supervisor := NewSupervisor(layout, connectedBackend{catalogBackend{assets: catalog.GetDefault()}}, slog.New(slog.DiscardHandler))
			first, previousPanicCount := supervisor.current.Load(), panics.GetCount()
			var hasPanicked atomic.Bool
			panicOnce := func(current string) {
				if current == source && !hasPanicked.Swap(true) {
					panic("injected by the test")
				}
			}
			first.index = search.NewIndex(func(properties []search.Property, _ []byte) []search.Property {
				panicOnce("index")
				return properties
			})
			first.mirror = first.newMirror(layout, first.index, feedLogSizeBytes)
			supervisor.OnLoad(0, 1, w.Shards[0].Leader.State)()
			t.Cleanup(supervisor.Start(feed.Config{
				Node: 1, GetWorld: func() *topology.World { return world },
				GetUnreachableRegions: func() topology.RegionSet {
					panicOnce("periodic task")
					return 0
				},
				Listener: bufconn.Listen(1 << 16), Logger: slog.New(slog.DiscardHandler),
				Dial: func(context.Context, topology.NodeID) (net.Conn, error) { return nil, net.ErrClosed },
			}))
			if source == "publisher" {
				supervisor.OnApply(0, 2, nil)
			}
			for index, deadline := uint64(2), time.Now().Add(time.Minute); ; index++ {
				supervisor.OnApply(0, index, &economy.Output{Timestamp: w.Now + hlc.Timestamp(index)})
				if current := supervisor.current.Load(); current != first {
					if _, exists := current.index.FindDocument(listingID); exists {
						break
					}
				}
				if time.Sleep(5 * time.Millisecond); time.Now().After(deadline) {
					t.Fatalf("no new index has listing_id=%d", listingID)
				}
			}
			economytest.RequireEqual(t, "reported panics", panics.GetCount()-previousPanicCount, 1)
		})
	}
}
