package derived

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// testHub watches one target, whose version the test sets separately for the index and the owner.
type testHub struct {
	watchHub
	indexVersion, ownerVersion, ownerReadCount atomic.Uint64
	isClosed                                   atomic.Bool
}

func newObservation(version uint64) *observation {
	drop := &sunreachv1.Drop{Version: version}
	return &observation{response: &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}}, version: version, watermark: 100}
}

// runWithHub calls test while rounds run, and then checks that the hub has released everything.
func runWithHub(t *testing.T, test func(*testing.T, *testHub)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		hub := &testHub{}
		hub.topics = map[watchTarget]*topic{}
		hub.readIndex = func(watchTarget) *observation {
			if version := hub.indexVersion.Load(); version != 0 {
				return newObservation(version)
			}
			return nil
		}
		hub.readOwner = func(watchTarget) *observation {
			hub.ownerReadCount.Add(1)
			current := newObservation(hub.ownerVersion.Load())
			current.isFinal = hub.isClosed.Load()
			time.Sleep(30 * time.Millisecond)
			return current
		}
		go runPeriodically(t.Context(), watchInterval, hub.runRound)
		test(t, hub)
		time.Sleep(3 * watchInterval)
		synctest.Wait()
		if len(hub.topics) != 0 || hub.viewerCount != 0 {
			t.Errorf("%d topics and viewer_count=%d remain", len(hub.topics), hub.viewerCount)
		}
	})
}

// poll returns the answered version, or zero after a cancellation.
func (h *testHub) poll(template viewer) uint64 {
	answered := make(chan *sunreachv1.ReadResponse, 1)
	template.deadline, template.answer = time.Now().Add(time.Second), func(response *sunreachv1.ReadResponse) { answered <- response }
	if template.isCancelled == nil {
		template.isCancelled = func() bool { return false }
	}
	h.addViewer(watchTarget{id: 1}, &template, time.Now())
	return (<-answered).GetDrop().GetVersion()
}

func TestViewersShareFreshOwnerReads(t *testing.T) {
	runWithHub(t, func(t *testing.T, hub *testHub) {
		const viewerCount, duration = 2000, 2 * time.Second
		var viewers sync.WaitGroup
		for range viewerCount {
			written := hub.ownerVersion.Add(1)
			viewers.Go(func() {
				if version := hub.poll(viewer{}); version < written {
					t.Errorf("version=%d is older than %d, which was written before the poll", version, written)
				}
			})
			time.Sleep(duration / viewerCount)
		}
		viewers.Wait()
		if limit := uint64(duration/watchInterval) + 2; hub.ownerReadCount.Load() > limit {
			t.Errorf("%d owner reads, expected at most %d", hub.ownerReadCount.Load(), limit)
		}
	})
}

func TestViewerGetsTheIndexOnlyIfItIsRecentEnough(t *testing.T) {
	runWithHub(t, func(t *testing.T, hub *testHub) {
		hub.indexVersion.Store(5)
		hub.ownerVersion.Store(8)
		for name, testCase := range map[string]struct {
			viewer                          viewer
			expectedVersion, ownerReadCount uint64
		}{
			"first poll":        {viewer{required: 100}, 5, 0},
			"changed":           {viewer{afterVersion: 4}, 5, 0},
			"unchanged":         {viewer{afterVersion: 5}, 5, 0},
			"newer token":       {viewer{required: 101}, 8, 1},
			"newer version":     {viewer{afterVersion: 6}, 8, 1},
			"cancelled waiting": {viewer{afterVersion: 5, isCancelled: func() bool { return true }}, 0, 0},
		} {
			version := hub.poll(testCase.viewer)
			if readCount := hub.ownerReadCount.Swap(0); version != testCase.expectedVersion || readCount != testCase.ownerReadCount {
				t.Errorf("%s: version=%d after %d owner reads, expected %d after %d", name, version, readCount, testCase.expectedVersion, testCase.ownerReadCount)
			}
		}
	})
}

func TestClosedListingIsReadOnceWhileItHasViewers(t *testing.T) {
	runWithHub(t, func(t *testing.T, hub *testHub) {
		hub.ownerVersion.Store(3)
		hub.isClosed.Store(true)
		startedAt := time.Now()
		if version := hub.poll(viewer{afterVersion: 3}); version != 3 || time.Since(startedAt) < time.Second || hub.ownerReadCount.Load() != 1 {
			t.Errorf("version=%d after %v and %d owner reads, expected 3 at the deadline after one", version, time.Since(startedAt), hub.ownerReadCount.Load())
		}
	})
}

func TestIsolatedNodeRefusesViewersOfAStaleListing(t *testing.T) {
	for _, testCase := range []struct {
		isIsolated, isStale bool
		expectedCode        string
	}{{true, true, "unavailable"}, {true, false, ""}, {false, true, ""}} {
		listing := &sunreachv1.ReadResponse_Listing{Listing: &sunreachv1.Listing{Unreachable: testCase.isStale}}
		indexed := &observation{response: &sunreachv1.ReadResponse{Result: listing}, version: 1}
		refusal := &observation{response: &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: "unavailable"}}}
		hub := watchHub{
			readIndex: func(watchTarget) *observation { return indexed }, readOwner: func(watchTarget) *observation { return refusal },
			isIsolated: func() bool { return testCase.isIsolated }, topics: map[watchTarget]*topic{},
		}
		now, codes := time.Now(), make(chan string, 1)
		hub.addViewer(watchTarget{id: 1}, &viewer{
			afterVersion: 1, deadline: now.Add(time.Minute), isCancelled: func() bool { return false },
			answer: func(response *sunreachv1.ReadResponse) { codes <- response.GetError().GetCode() },
		}, now)
		hub.runRound(now)
		hub.runRound(now.Add(time.Minute))
		if code := <-codes; code != testCase.expectedCode {
			t.Errorf("%+v: code=%q", testCase, code)
		}
	}
}

func TestPanicOfAWatchedReadFailsOnlyItsViewers(t *testing.T) {
	read := func(watchTarget) *observation { panic("injected") }
	hub := watchHub{readIndex: read, readOwner: read, topics: map[watchTarget]*topic{}}
	for afterVersion := range uint64(2) {
		now, codes := time.Now(), make(chan string, 1)
		hub.addViewer(watchTarget{id: afterVersion}, &viewer{
			afterVersion: afterVersion, deadline: now.Add(time.Minute), isCancelled: func() bool { return false },
			answer: func(response *sunreachv1.ReadResponse) { codes <- response.GetError().GetCode() },
		}, now)
		if hub.runRound(now); <-codes != "internal" {
			t.Errorf("after_version=%d: expected code=internal", afterVersion)
		}
	}
}
