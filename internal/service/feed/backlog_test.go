package feed

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"net"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// backlogCountingView counts its calls of ApplyBacklog.
type backlogCountingView struct {
	*concatenatingView
	backlogCount int
}

func (v *backlogCountingView) ApplyBacklog(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	v.backlogCount++
	return v.ApplyChanges(changes)
}

// publishEntries commits an entry every 20 ms of log time for duration, and publishes and applies it in each of mirrors, for all shards of region 0.
func publishEntries(t *testing.T, log *committedLog, duration time.Duration, mirrors ...*Mirror) {
	t.Helper()
	const entryInterval = 20 * time.Millisecond
	for range duration / entryInterval {
		index := len(log.sizes)
		log.commitEntry(hlc.FromTime(time.Unix(1e9, 0).Add(time.Duration(index)*entryInterval)), bytes.Repeat([]byte{byte(index)}, 500))
		for _, mirror := range mirrors {
			for _, shard := range mirror.GetLayout().ListShards() {
				if err := log.publishEntry(mirror, shard, index, index == 0); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	for _, mirror := range mirrors {
		if err := mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyBacklogYieldsInView(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		view := &backlogCountingView{concatenatingView: newConcatenatingView()}
		mirror, log := NewMirror(topology.Layout{{ShardCount: 1}}, view, 1<<20), &committedLog{}
		publishEntries(t, log, time.Second, mirror)
		view.backlogCount = 0
		if publishEntries(t, log, MaxAwaitedLag, mirror); view.backlogCount != 0 {
			t.Errorf("backlog_count=%d for changes that readers wait for, expected 0", view.backlogCount)
		}
		startedAt := time.Now()
		if publishEntries(t, log, 20*time.Second, mirror); view.backlogCount < 80 || time.Since(startedAt) != 0 {
			t.Errorf("backlog_count=%d after %v of virtual time for 20 s of changes, expected at least 80 and no pause", view.backlogCount, time.Since(startedAt))
		}
	})
}

func TestShardsOfBacklogAreSentInOrderOfTimestamps(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		layout, view, log := topology.Layout{{ShardCount: 3}}, newConcatenatingView(), &committedLog{}
		source, receiver := NewMirror(layout, newConcatenatingView(), 16<<20), NewMirror(layout, view, 16<<20)
		publishEntries(t, log, time.Second, source, receiver)
		publishEntries(t, log, 20*time.Second, source)

		ctx, cancel := context.WithCancel(t.Context())
		local, remote := net.Pipe()
		world, request := buildWorld(1), subscription{}
		sending := &service{Config: Config{GetWorld: func() *topology.World { return world }}, mirror: source}
		sending.group.Go(func() { _ = sending.serveSubscriber(ctx, newConnection(remote, false)) })
		defer func() {
			cancel()
			_ = local.Close()
			sending.group.Wait()
		}()
		for _, shard := range layout.ListShards() {
			request.cursors = append(request.cursors, receiver.GetCursor(shard))
		}
		link, startedAt := newConnection(local, true), time.Now()
		link.writeMessage(nil, request.append(nil))
		if err := link.writer.Flush(); err != nil {
			t.Fatal(err)
		}
		end := log.timestamps[len(log.timestamps)-1]
		for receiver.GetStatus(0).Watermark < end {
			message, err := link.readMessage()
			if err == nil && len(message) > 0 {
				var update Update
				update, err = decodeUpdate(message)
				err = errors.Join(err, receiver.Receive(update))
			}
			if err = errors.Join(err, receiver.ApplyRegion(ctx, 0, time.Now())); err != nil {
				t.Fatal(err)
			}
			if changedAt := receiver.GetChangeTimestamp(0); changedAt > receiver.GetStatus(0).Watermark && end.Sub(changedAt) > minBacklogAge {
				t.Fatalf("a reader's token is %v ahead of the region's watermark", changedAt.Sub(receiver.GetStatus(0).Watermark))
			}
		}
		for _, shard := range layout.ListShards() {
			if !bytes.Equal(view.EncodeSnapshot(shard), log.contents) || time.Since(startedAt) != 0 {
				t.Errorf("shard %v has %d of %d bytes after %v of virtual time, expected all without a pause", shard, len(view.EncodeSnapshot(shard)), len(log.contents), time.Since(startedAt))
			}
		}
	})
}

func TestSnapshotRateRisesUntilQueueForms(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		hasSpareCapacity := true
		running := &service{Config: Config{HasSpareCapacity: func() bool { return hasSpareCapacity }}, snapshotLimiter: newSnapshotLimiter()}
		running.mirror = NewMirror(topology.Layout{{ShardCount: 1}}, newConcatenatingView(), 0)
		sending := &sender{service: running, partTimer: time.NewTimer(0), transfer: &snapshotTransfer{remainder: Update{Data: make([]byte, 1<<20)}}}
		sending.cursors = make([]Cursor, 1)
		requireFactor := func(expected int) {
			t.Helper()
			sizeBytes := 0
			for deadline := time.Now().Add(rateStepInterval); time.Now().Before(deadline); sizeBytes += snapshotPartSizeBytes {
				sending.scheduleSnapshotPart()
				<-sending.partTimer.C
			}
			if factor := float64(sizeBytes) / rateStepInterval.Seconds() / sentSnapshotBytesPerSecond; int(factor+0.5) != expected {
				t.Errorf("the rate is %.2f times the base rate, expected %d", factor, expected)
			}
		}
		for _, factor := range []int{3, 4, 5, 6, 7, 8, 8} {
			requireFactor(factor)
		}
		hasSpareCapacity = false
		requireFactor(1)
		hasSpareCapacity = true
		requireFactor(spareCapacityFactor)
	})
}
