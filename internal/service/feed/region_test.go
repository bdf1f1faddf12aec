package feed

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// observedView calls beforeApply before each ApplyChanges.
type observedView struct {
	*concatenatingView
	beforeApply func()
}

func (v *observedView) ApplyChanges(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	v.beforeApply()
	return v.concatenatingView.ApplyChanges(changes)
}

func (v *observedView) ApplyBacklog(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	return v.ApplyChanges(changes)
}

func TestBacklogIsAppliedInShortSteps(t *testing.T) {
	t.Parallel()
	const entryInterval, entryCount = 10 * time.Millisecond, 1000
	view := &observedView{concatenatingView: newConcatenatingView()}
	mirror := NewMirror(topology.Layout{{ShardCount: 2}}, view, 1<<20)
	var log committedLog
	for index := range entryCount {
		log.commitEntry(hlc.FromTime(time.Unix(1e9, 0).Add(time.Duration(index)*entryInterval)), []byte{byte(index)})
	}
	publishAndApply := func(shard topology.ShardID, start, end int) {
		for index := start; index < end; index++ {
			if err := log.publishEntry(mirror, shard, index, index == 0); err != nil {
				t.Fatal(err)
			}
		}
		if err := mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	publishAndApply(0, 0, 1)
	publishAndApply(1, 0, 1)
	// The second shard's backlog arrives once the region's timestamp is past it.
	for shard := range topology.ShardID(2) {
		stepCount := 0
		view.beforeApply = func() {
			stepCount++
			if lead := mirror.GetChangeTimestamp(0).Sub(mirror.GetStatus(0).regionTimestamp); lead > maxStepDuration+entryInterval {
				t.Errorf("a reader's token is %v ahead of the status during a step of shard %v", lead, shard)
			}
		}
		publishAndApply(shard, 1, entryCount)
		minStepCount, watermark := int(entryCount*entryInterval/(maxStepDuration+entryInterval)), mirror.GetStatus(0).Watermarks[shard.Index()]
		if stepCount < minStepCount || watermark != log.timestamps[entryCount-1] || string(view.EncodeSnapshot(shard)) != string(log.contents) {
			t.Errorf("shard %v reached watermark=%d in %d steps, expected all changes in at least %d", shard, watermark, stepCount, minStepCount)
		}
	}
}

// A node that stops during a catch-up must not wait for the rest of the backlog.
func TestCancellationEndsBacklogAfterCurrentStep(t *testing.T) {
	t.Parallel()
	const entryCount = 100
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stepCount := 0
	view := &observedView{concatenatingView: newConcatenatingView(), beforeApply: func() {
		stepCount++
		cancel()
	}}
	mirror := NewMirror(topology.Layout{{ShardCount: 1}}, view, 1<<20)
	var log committedLog
	for index := range entryCount {
		log.commitEntry(hlc.FromTime(time.Unix(1e9, 0).Add(time.Duration(index)*time.Second)), []byte{byte(index)})
		if err := log.publishEntry(mirror, 0, index, index == 0); err != nil {
			t.Fatal(err)
		}
		if index == 0 || index == entryCount-1 {
			if err := mirror.ApplyRegion(ctx, 0, time.Now()); err != nil {
				t.Fatal(err)
			}
		}
	}
	if stepCount != 1 {
		t.Errorf("step_count=%d, expected only the step that cancelled the context", stepCount)
	}
	if err := mirror.ApplyRegion(t.Context(), 0, time.Now()); err != nil || string(view.EncodeSnapshot(0)) != string(log.contents) {
		t.Errorf("the next ApplyRegion left changes unapplied, with error=%v", err)
	}
}
