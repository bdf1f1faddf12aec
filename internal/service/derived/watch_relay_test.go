package derived

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestRelaysOfWatchesAreBounded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		layout := topology.Layout{{Name: "europe", ShardCount: 1}}
		silentPeer := newRelayPeer(1, func(ctx context.Context, _ topology.NodeID) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		current := &role{world: &topology.World{Regions: layout, ClusterVersion: format.Latest}, peers: []*relayPeer{silentPeer}}
		defer current.closePeers(nil)
		service := New(layout, connectedBackend{}, slog.New(slog.DiscardHandler))
		service.role.Store(current)
		var relays sync.WaitGroup
		var endedCount atomic.Int64
		for range 3 * maxPeerObservationCount {
			relays.Go(func() {
				service.observePeerIndex(watchTarget{id: 1}, &sunreachv1.Error{Code: "region_unreachable"})
				endedCount.Add(1)
			})
		}
		if time.Sleep(relayTimeout + time.Millisecond); endedCount.Load() != maxPeerObservationCount {
			t.Errorf("%d relays have timed out together, expected %d", endedCount.Load(), maxPeerObservationCount)
		}
		// The last third is still waiting, and must use this role, whose calls fail at once.
		service.role.Store(&role{world: current.world})
		if time.Sleep(relayTimeout); endedCount.Load() != 3*maxPeerObservationCount {
			t.Errorf("%d relays have ended after a change of the peers, expected all %d", endedCount.Load(), 3*maxPeerObservationCount)
		}
		relays.Wait()
	})
}
