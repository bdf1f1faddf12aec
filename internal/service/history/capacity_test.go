package history

import (
	"errors"
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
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
		w := newTestWorld(t)
		events := openStream(t, NewService(remoteBackend{w}, w, w.readQuery).StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		for account := range 200 {
			w.mintAsset(fmt.Sprint("oceania:", account+2), "sunblade", 1000)
			events.receiveEntries(20 * time.Millisecond)
		}
		w.mintAsset("oceania:1", "gold", 1)
		var failure error
		if len(events.receiveEntries(8*remoteRoundTrip)) == 0 {
			failure = errors.New("after 4 s at 50,000 entries/s, an event takes over 8 round trips")
			checkQuantities(t, events.receiveEntries(time.Minute), 1)
		}
		expectedfailure.Require(t, "K37", failure)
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
		var failure error
		if one, all := countResumeReads(1), countResumeReads(20); all > 2*one {
			failure = fmt.Errorf("20 streams that resume from one cursor make %d reads, and one stream %d", all, one)
		}
		expectedfailure.Require(t, "K54", failure)
	})
}
