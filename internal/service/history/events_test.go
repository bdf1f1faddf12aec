package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// newFinalizedWorld returns a world of the latest version, whose time is the simulated clock's.
func newFinalizedWorld(t *testing.T) *testWorld {
	w := newTestWorld(t)
	w.world = w.world.WithClusterVersion(format.Latest)
	time.Sleep(time.Until(w.now.Time()))
	return w
}

func (w *testWorld) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	w.restartShards(max(duration, time.Since(w.now.Time())))
}

func (w *testWorld) mintRepeatedly(player string, count int) {
	for range count {
		w.mintAsset(player, "gold", 1000)
	}
}

func TestStreamThatOpensDuringACutDelaysOnlyTheRemotePlayer(t *testing.T) {
	for _, counts := range [][2]int{{0, 0}, {0, 5000}, {5000, 0}, {3000, 9000}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.mintRepeatedly("oceania:1", counts[0])
			w.advanceTime(time.Second)
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(2 * time.Second)
			request := &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}}
			events := openStream(t, w.service.StreamEvents, request)
			if missing := events.last.GetMissingRegions(); !slices.Equal(missing, []string{"oceania"}) {
				t.Fatalf("the first batch has missing_regions=%v with err=%v, expected oceania", missing, events.err)
			}
			w.mintAsset("oceania:1", "gold", 1)
			w.mintAsset("europe:1", "gold", 2)
			w.mintRepeatedly("oceania:2", counts[1])
			w.mintAsset("oceania:1", "gold", 3)
			checkQuantities(t, events.receiveEntries(2*time.Second), 2)

			w.advanceTime(time.Minute)
			request.Cursor = events.last.GetCursor()
			resumed := openStream(t, w.service.StreamEvents, request)
			w.setUnreachable(0)
			for _, stream := range []*testStream{events, resumed} {
				checkQuantities(t, stream.receiveEntries(2*time.Second), 1, 3)
				if missing := stream.last.GetMissingRegions(); missing != nil || stream.err != nil {
					t.Errorf("after the heal, missing_regions=%v and err=%v, expected neither", missing, stream.err)
				}
			}
			request.Cursor = resumed.last.GetCursor()
			checkQuantities(t, openStream(t, w.service.StreamEvents, request).receiveEntries(time.Second))
		})
	}
}

func TestCutThatOutlastsTheRetentionExpiresTheCursor(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.setUnreachable(oceaniaOnly)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		w.mintAsset("oceania:1", "gold", 1)
		w.restartShards(pruningAge)
		w.mintAsset("oceania:1", "gold", 2)
		w.setUnreachable(0)
		checkQuantities(t, events.receiveEntries(time.Second))
		checkErrorCode(t, events.err, command.CodeCursorExpired, "shard 1.0")
	})
}

// A stream looks at a chunk with the node's catalog, so the calls of GetCatalog count those looks.
func TestStreamsWithoutEventsCostNothing(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const pollCount = 15
		w := newTestWorld(t)
		for account := range 200 {
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{fmt.Sprint("oceania:", account)}})
			go events.receiveEntries(time.Hour)
		}
		synctest.Wait()
		w.catalogReadCount.Store(0)
		for range pollCount {
			w.mintAsset("oceania:7", "gold", 1)
			w.mintRepeatedly("oceania:1000", 10)
			time.Sleep(minPollInterval)
		}
		time.Sleep(collectionDelay)
		synctest.Wait()
		if count := w.catalogReadCount.Load(); count != pollCount {
			t.Errorf("200 streams read the catalog %d times, expected once for each of the %d events", count, pollCount)
		}
	})
}

// The streams overlap in their players, and stall and reopen at random, so they join and leave the dispatchers.
func TestEveryStreamGetsEachEventOnceAndInOrder(t *testing.T) {
	t.Parallel()
	checkRandomStreams(t, format.Version3)
	checkRandomStreams(t, format.Latest)
}

func checkRandomStreams(t *testing.T, version format.Version) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const roundCount, streamCount = 60, 12
		w, random := newTestWorld(t), rand.New(rand.NewPCG(1, 1))
		w.world = w.world.WithClusterVersion(version)
		players := []string{"europe:1", "europe:2", "europe:3", "oceania:1", "oceania:2"}
		var consumers sync.WaitGroup
		var received [streamCount]map[string][]int64
		deadline := time.Now().Add(30 * time.Second)
		for index := range streamCount {
			request := &sunreachv1.StreamEventsRequest{Players: players[index%3 : 3+index%3]}
			events, random := openStream(t, w.service.StreamEvents, request), rand.New(rand.NewPCG(2, uint64(index)))
			received[index] = map[string][]int64{}
			consumers.Go(func() {
				for time.Now().Before(deadline) {
					for _, entry := range events.receiveEntries(time.Duration(random.IntN(400)) * time.Millisecond) {
						received[index][entry.GetPlayer()] = append(received[index][entry.GetPlayer()], entry.GetQuantity())
					}
					if time.Sleep(time.Duration(random.IntN(100*index+1)) * time.Millisecond); random.IntN(4) == 0 {
						events.cancel()
						events = openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: request.GetPlayers(), Cursor: events.last.GetCursor()})
					}
				}
			})
		}
		expected := map[string][]int64{}
		for range roundCount {
			player := players[random.IntN(len(players))]
			for range []int{1, 10, 100, 1500}[random.IntN(4)] {
				expected[player] = append(expected[player], int64(len(expected[player])+1))
				w.mintAsset(player, "gold", int64(len(expected[player])))
			}
			w.setUnreachable(oceaniaOnly * topology.RegionSet(random.IntN(4)/3))
			w.advanceTime(time.Duration(random.IntN(200)) * time.Millisecond)
			time.Sleep(time.Duration(random.IntN(2)) * 2 * minPollInterval) // A reloaded shard gets its filters again.
		}
		w.setUnreachable(0)
		consumers.Wait()
		for index, quantities := range received {
			for _, player := range players[index%3 : 3+index%3] {
				if !slices.Equal(quantities[player], expected[player]) {
					t.Errorf("stream %d has %d events of player=%s, expected the %d mints in order", index, len(quantities[player]), player, len(expected[player]))
				}
			}
		}
	})
}
