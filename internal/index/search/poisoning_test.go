package search

import (
	"errors"
	"testing"

	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestPanicOfAWriterLeavesNoUserOfTheIndexWaiting(t *testing.T) {
	t.Parallel()
	removal := AppendRemoval(nil, 1, 0)
	applyRemoval := func(index *Index) {
		index.ApplyBacklog(func(yield func(topology.ShardID, []byte) bool) { yield(0, removal) })
	}
	for name, fail := range map[string]func(*Index){
		"step": func(index *Index) { index.runSteps(t.Context(), func() bool { panic("injected by the test") }) },
		"change": func(index *Index) {
			index.arena.chunks = nil
			index.createShard(0).listings.Set(1, ^location(0))
			applyRemoval(index)
		},
		"helper": func(index *Index) {
			index.runSteps(t.Context(), func() bool {
				runTasks(8, 2, func(int) { panic("injected by the test") })
				return true
			})
		},
	} {
		index := NewPartitionIndex()
		if panics.Catch(func() { fail(index) }) == nil {
			t.Fatalf("the %s has not panicked", name)
		}
		for _, use := range []func(){index.lock.lockForReader, func() { applyRemoval(index) }, func() { index.runSteps(t.Context(), nil) }} {
			if err := panics.Catch(use); !errors.Is(err, errPoisoned) {
				t.Errorf("after the panic of a %s, a use has err=%v, expected %v", name, err, errPoisoned)
			}
		}
	}
}
