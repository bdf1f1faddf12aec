package feed

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestPausedSubscriberResumesWithoutSnapshot(t *testing.T) {
	const retainedSizeBytes, entryInterval = 64 << 10, 10 * time.Millisecond
	for _, test := range []struct {
		name            string
		pause           time.Duration
		changeSizeBytes int
		needsSnapshot   bool
	}{
		{"pause_beyond_retained_size", 20 * time.Second, 200, false},
		{"long_pause_within_retained_size", 40 * time.Second, 1, false},
		{"long_pause_beyond_retained_size", 40 * time.Second, 200, true},
		{"pause_beyond_max_size", 20 * time.Second, 1000, true},
	} {
		layout, view := topology.Layout{{Name: "east", ShardCount: 1}}, newConcatenatingView()
		source, subscriber := NewMirror(layout, newConcatenatingView(), retainedSizeBytes), NewMirror(layout, view, retainedSizeBytes)
		var log committedLog
		var cursor Cursor
		publishEntries := func(count int) {
			for range count {
				index := len(log.sizes)
				log.commitEntry(hlc.Timestamp(1).Add(time.Duration(index)*entryInterval), bytes.Repeat([]byte{byte(index)}, test.changeSizeBytes))
				if err := errors.Join(log.publishEntry(source, 0, index, index == 0), source.ApplyRegion(t.Context(), 0, time.Time{})); err != nil {
					t.Fatal(err)
				}
			}
			for _, update := range source.AppendUpdates(nil, &cursor, true) {
				if err := errors.Join(subscriber.Receive(update), subscriber.ApplyRegion(t.Context(), 0, time.Time{})); err != nil {
					t.Fatal(err)
				}
			}
		}
		publishEntries(123)
		view.snapshotCount = 0
		publishEntries(int(test.pause / entryInterval))
		if !bytes.Equal(view.contents[0], log.contents) || (view.snapshotCount > 0) != test.needsSnapshot {
			t.Errorf("%s: the subscriber has %d of %d bytes after %d snapshots, expected needs_snapshot=%v",
				test.name, len(view.contents[0]), len(log.contents), view.snapshotCount, test.needsSnapshot)
		}
	}
}
