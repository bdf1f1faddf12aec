package history

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
)

// reopenStreams opens a stream of oceania:1 every 50 ms, from each of sequences in turn, until the test ends. Each stays open for 400 ms.
func reopenStreams(t *testing.T, w *testWorld, service *Service, sequences ...uint64) {
	for index := range 400 {
		text := formatCursor(cursor{positions: shardPositions{oceaniaShard: sequences[index%len(sequences)]}}, w.world)
		timer := time.AfterFunc(time.Duration(index)*50*time.Millisecond, func() {
			events := openStream(t, service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, Cursor: text})
			defer events.cancel()
			events.receiveEntries(400 * time.Millisecond)
		})
		t.Cleanup(func() { timer.Stop() })
	}
}

func TestResumingStreamsDoNotStallLiveStreams(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		t.Cleanup(waitForReads)
		w, zone := newFinalizedWorld(t), &sunreachv1.StreamEventsRequest{}
		for account := range 30 {
			zone.Players = append(zone.Players, fmt.Sprint("oceania:", account+2))
			w.mintAsset(zone.GetPlayers()[account], "sunblade", 1000)
		}
		service := NewService(remoteBackend{w}, w, w.readQuery)
		live := openStream(t, service.StreamEvents, zone)
		live.receiveEntries(2 * time.Second)
		reopenStreams(t, w, service, 1, 5000)
		for quantity := range int64(4) {
			w.mintAsset("oceania:2", "gold", quantity+1)
			checkQuantities(t, live.receiveEntries(4*remoteRoundTrip), quantity+1)
		}
	})
}

func TestResumingStreamsDoNotStallACatchUp(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		t.Cleanup(waitForReads)
		w := newFinalizedWorld(t)
		for account := range 400 {
			w.mintAsset(fmt.Sprint("oceania:", account+3), "sunblade", 1000)
		}
		w.mintAsset("oceania:2", "gold", 7)
		service := NewService(remoteBackend{w}, w, w.readQuery)
		reopenStreams(t, w, service, 1, 2)
		time.Sleep(time.Second)
		text := formatCursor(cursor{positions: shardPositions{oceaniaShard: 300_000}}, w.world)
		resumed := openStream(t, service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:2"}, Cursor: text})
		checkQuantities(t, resumed.receiveEntries(15*time.Second), 7)
	})
}

func TestSubscriptionsOfTheSameAccountsCopyNoLists(t *testing.T) {
	accounts, table := map[uint64]struct{}{}, accountTable{subscriptions: map[uint64][]*subscription{}}
	for account := range uint64(1000) {
		accounts[account] = struct{}{}
	}
	for range 100 {
		table.addSubscription(&subscription{accounts: accounts})
	}
	allocationCount := testing.AllocsPerRun(10, func() {
		reopened := &subscription{accounts: accounts}
		table.addSubscription(reopened)
		table.removeSubscription(reopened)
	})
	if allocationCount > 10 || len(table.subscriptions[0]) != 100 {
		t.Errorf("allocationCount=%v and subscriptionCount=%d, expected at most 10, and 100", allocationCount, len(table.subscriptions[0]))
	}
}

func TestBackfillOfAPlayerTokenIsPacedByItsRate(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const entryCount = 20_000
		t.Cleanup(waitForReads)
		w := newFinalizedWorld(t)
		for range entryCount / 1000 {
			w.mintAsset("oceania:1", "sunblade", 1000)
		}
		// That is 2,000 entries a second, after a burst of 4,000.
		account := limits.NewAccounts(limits.Config{PlayerRequestsPerSecond: 1}).Open(auth.RolePlayer, "oceania:1")
		events := openStream(t, func(request *sunreachv1.StreamEventsRequest, output grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
			ctx := limits.NewContext(output.Context(), account)
			opened, err := newEventStream(ctx, w.service.reader, w, request)
			if err != nil {
				return err
			}
			return opened.run(ctx, output.Send)
		}, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, AfterVersions: map[string]uint64{"oceania:1": 0}})
		if earlyCount, lateCount := len(events.receiveEntries(4*time.Second)), len(events.receiveEntries(20*time.Second)); earlyCount != 0 || lateCount != entryCount {
			t.Errorf("the stream has %d entries in 4 s and %d later, expected 0 and %d", earlyCount, lateCount, entryCount)
		}
	})
}
