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
		startRelays := func(relayCount int) {
			for range relayCount {
				relays.Go(func() {
					service.observePeerIndex(watchTarget{id: 1}, &sunreachv1.Error{Code: "region_unreachable"})
					endedCount.Add(1)
				})
			}
		}
		startedAt := time.Now()
		requireEndedCount := func(elapsed time.Duration, expectedCount int64, description string) {
			t.Helper()
			if time.Sleep(time.Until(startedAt.Add(elapsed + time.Millisecond))); endedCount.Load() != expectedCount {
				t.Errorf("%d relays have ended after %v, expected %d: %s", endedCount.Load(), elapsed, expectedCount, description)
			}
		}
		startRelays(3 * maxPeerObservationCount)
		requireEndedCount(maxPeerObservationWait, 2*maxPeerObservationCount, "the waiting relays time out, and only the others call a peer")
		// These get their slots when the first calls time out.
		time.Sleep(maxPeerObservationWait / 2)
		startRelays(maxPeerObservationCount)
		secondStart := time.Since(startedAt)
		requireEndedCount(relayTimeout, 3*maxPeerObservationCount, "the first calls time out")
		time.Sleep(time.Until(startedAt.Add(secondStart + relayTimeout - maxPeerObservationWait/2)))
		startRelays(maxPeerObservationCount)
		time.Sleep(time.Millisecond)
		service.role.Store(&role{world: current.world})
		requireEndedCount(secondStart+relayTimeout, 5*maxPeerObservationCount, "a call's timeout includes its wait, and a waiting relay uses the new role, whose calls fail at once")
		relays.Wait()
	})
}

func TestRelayOfAWatchWaitsLongerWhileAPeerAnswers(t *testing.T) {
	for _, answeredWaitCount := range []int{0, 1, 2 * maxPeerObservationWaitCount} {
		virtualtime.RunTest(t, func(t *testing.T) {
			service, peer := New(topology.Layout{{Name: "europe", ShardCount: 1}}, connectedBackend{}, slog.New(slog.DiscardHandler)), &relayPeer{}
			service.role.Store(&role{peers: []*relayPeer{peer}})
			for range maxPeerObservationCount {
				service.peerObservations <- struct{}{}
			}
			for index := range answeredWaitCount {
				defer time.AfterFunc(time.Duration(index)*maxPeerObservationWait+time.Millisecond, peer.recordAnswer).Stop()
			}
			startedAt, expectedWait := time.Now(), time.Duration(min(answeredWaitCount+1, maxPeerObservationWaitCount))*maxPeerObservationWait
			if _, isAcquired := service.acquireObservationSlot(); isAcquired || time.Since(startedAt) != expectedWait {
				t.Errorf("answered_wait_count=%d: is_acquired=%t after %v, expected a timeout after %v", answeredWaitCount, isAcquired, time.Since(startedAt), expectedWait)
			}
		})
	}
}
