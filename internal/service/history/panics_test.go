package history

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestPanicOfAShardsReadEndsItsStreamsResumably(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newTestWorld(t)
		request := &sunreachv1.StreamEventsRequest{Players: []string{"europe:1"}}
		events := openStream(t, w.service.StreamEvents, request)
		w.mintAsset("europe:1", "gold", 1)
		checkQuantities(t, events.receiveEntries(time.Second), 1)
		w.mintAsset("europe:1", "gold", 2)
		w.mutex.Lock()
		readers := w.readers
		w.readers = nil // Each read dereferences nil.
		w.mutex.Unlock()
		if checkQuantities(t, events.receiveEntries(time.Second)); !hasCode(events.err, command.CodeUnavailable) {
			t.Fatalf("error=%v, expected code=unavailable", events.err)
		}
		w.mutex.Lock()
		w.readers = readers
		w.mutex.Unlock()
		request.Cursor = events.last.GetCursor()
		checkQuantities(t, openStream(t, w.service.StreamEvents, request).receiveEntries(time.Second), 2)
	})
}
