package derived

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestViewersShareFreshOwnerReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const viewerCount, duration = 2000, 2 * time.Second
		var readCount atomic.Int64
		coalescer := readCoalescer{readFromOwner: func(watchTarget) *sunreachv1.ReadResponse {
			readCount.Add(1)
			drop := &sunreachv1.Drop{Version: uint64(time.Now().UnixNano())}
			time.Sleep(30 * time.Millisecond)
			return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}}
		}}
		var viewers sync.WaitGroup
		deadline := time.Now().Add(duration)
		for viewer := range viewerCount {
			viewers.Go(func() {
				time.Sleep(time.Duration(viewer) * time.Millisecond)
				for arrivedAt := time.Now(); arrivedAt.Before(deadline); arrivedAt = time.Now() {
					if readAt := coalescer.read(t.Context(), watchTarget{id: 1}).GetDrop().GetVersion(); readAt < uint64(arrivedAt.UnixNano()) {
						t.Errorf("viewer %d got a read that began before it arrived", viewer)
					}
				}
			})
		}
		viewers.Wait()
		time.Sleep(watchInterval)
		synctest.Wait()
		if limit := int64(duration/watchInterval) + 1; readCount.Load() > limit || len(coalescer.next) != 0 {
			t.Errorf("%d owner reads and %d remaining targets, expected at most %d and none", readCount.Load(), len(coalescer.next), limit)
		}
	})
}

func TestChangeSignalWakesSubscribersAndReleasesMemory(t *testing.T) {
	var signal changeSignal
	changed, unsubscribeFirst := signal.subscribe(1)
	signal.notify(1)
	<-changed
	changed, unsubscribeSecond := signal.subscribe(1)
	unsubscribeFirst()
	signal.notify(1)
	<-changed
	unsubscribeSecond()
	_, unsubscribeUnchanged := signal.subscribe(2)
	unsubscribeUnchanged()
	if len(signal.subscriptions) != 0 || signal.totalCount.Load() != 0 {
		t.Errorf("%d subscriptions and total_count=%d remain", len(signal.subscriptions), signal.totalCount.Load())
	}
}
