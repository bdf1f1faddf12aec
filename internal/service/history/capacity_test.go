package history

import (
	"fmt"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// remoteBackend answers each read after a round trip of simulated time.
type remoteBackend struct{ *testWorld }

const remoteRoundTrip = 250 * time.Millisecond

func (b remoteBackend) Submit(calls []*rpc.Call) {
	time.AfterFunc(remoteRoundTrip, func() { b.testWorld.Submit(calls) })
}

// waitForReads lets the polls of cancelled streams end, in simulated time.
func waitForReads() { time.Sleep(readTimeout) }

func TestStreamFollowsABusyRemoteShard(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		t.Cleanup(waitForReads)
		w := newFinalizedWorld(t)
		events := openStream(t, NewService(remoteBackend{w}, w, w.readQuery).StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		for account := range 200 {
			w.mintAsset(fmt.Sprint("oceania:", account+2), "sunblade", 1000)
			events.receiveEntries(20 * time.Millisecond)
		}
		w.mintAsset("oceania:1", "gold", 1)
		// The ledger has had 50,000 entries/s for 4 s.
		checkQuantities(t, events.receiveEntries(3*remoteRoundTrip), 1)
	})
}

func TestResumedStreamsShareTheirReads(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		t.Cleanup(waitForReads)
		w := newTestWorld(t)
		for account := range 50 {
			w.mintAsset(fmt.Sprint("oceania:", account+2), "sunblade", 1000)
		}
		service := NewService(remoteBackend{w}, w, w.readQuery)
		countResumeReads := func(streamCount int) int {
			for range streamCount {
				request := &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, Cursor: formatCursor(cursor{positions: shardPositions{oceaniaShard: 1}}, w.world)}
				events := openStream(t, service.StreamEvents, request)
				defer events.cancel()
				go events.receiveEntries(time.Hour)
			}
			return w.countReads(10 * time.Second)
		}
		if one, all := countResumeReads(1), countResumeReads(20); all > 2*one {
			t.Errorf("20 streams that resume from one cursor make %d reads, and one stream %d", all, one)
		}
	})
}

func (w *testWorld) takeReadSizeBytes() (sizeBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sizeBytes, w.readSizeBytes = w.readSizeBytes, 0
	return sizeBytes
}

func TestLeaderSendsOnlyTheSelectedEntries(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		w, request := newFinalizedWorld(t), &sunreachv1.StreamEventsRequest{}
		for account := range 2000 {
			request.Players = append(request.Players, fmt.Sprint("oceania:", account))
		}
		first := openStream(t, w.service.StreamEvents, request)
		first.receiveEntries(time.Second)
		second := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:5000"}})
		// In the second pass, the reloaded shard lacks the filter at first.
		for range 2 {
			w.takeReadSizeBytes()
			w.mintRepeatedly("oceania:6000", 5000)
			w.mintAsset("oceania:7", "gold", 1)
			w.mintAsset("oceania:5000", "gold", 2)
			checkQuantities(t, first.receiveEntries(200*time.Millisecond), 1)
			checkQuantities(t, second.receiveEntries(100*time.Millisecond), 2)
			if sizeBytes := w.takeReadSizeBytes(); sizeBytes > 2000 {
				t.Errorf("the reads had %d bytes, expected neither the 5,000 other entries nor the 2,000 accounts", sizeBytes)
			}
			w.restartShards(0)
			w.mintAsset("oceania:7", "gold", 3)
			checkQuantities(t, first.receiveEntries(time.Second), 3)
			second.receiveEntries(time.Millisecond)
		}
	})
}

func TestBusyStreamBatchesAndQuietStreamDoesNotWait(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const duration = 4 * time.Second
		w := newFinalizedWorld(t)
		busy := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		quiet := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:2"}})
		batchCount := make(chan int)
		go func() {
			count := 0
			for range busy.batches {
				count++
			}
			batchCount <- count
		}()
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
			w.mintRepeatedly("oceania:1", 40)
			w.mintAsset("oceania:2", "gold", 1)
			checkQuantities(t, quiet.receiveEntries(minPollInterval+collectionDelay+time.Millisecond), 1)
		}
		busy.cancel()
		if count, limit := <-batchCount, int(duration/maxBatchDelay+duration/heartbeatInterval)+2; count > limit {
			t.Errorf("the busy stream got %d batches in %v, expected at most %d", count, duration, limit)
		}
	})
}

func TestStreamsThatResumeAtDifferentCursorsReadTheLedgerAboutOnce(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const streamCount = 30
		t.Cleanup(waitForReads)
		w := newFinalizedWorld(t)
		var cursors []string
		for index := range streamCount {
			cursors = append(cursors, formatCursor(cursor{positions: shardPositions{oceaniaShard: uint64(1 + index*10_001)}}, w.world))
			for account := range 10 {
				w.mintAsset(fmt.Sprint("oceania:", 1000+10*index+account), "sunblade", 1000)
			}
			w.mintAsset("oceania:1", "gold", int64(index+1))
		}
		service := NewService(remoteBackend{w}, w, w.readQuery)
		var consumers sync.WaitGroup
		for index, text := range cursors {
			events := openStream(t, service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, Cursor: text})
			consumers.Go(func() {
				// Each stream by itself would need two reads on average.
				quantities := listQuantities(events.receiveEntries(streamCount / 2 * remoteRoundTrip))
				if len(quantities) != streamCount-index || quantities[0] != int64(index+1) {
					t.Errorf("stream %d has quantities=%v, expected %d to %d", index, quantities, index+1, streamCount)
				}
			})
		}
		consumers.Wait()
	})
}
