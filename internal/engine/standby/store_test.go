package standby

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// countingRouter panics at any other call than DeliverSegment.
type countingRouter struct {
	Router
	segmentCount int
}

func (r *countingRouter) DeliverSegment(relay.Segment) { r.segmentCount++ }

func TestRestoredLogReleasesNoMessageOfTheLostOne(t *testing.T) {
	t.Parallel()
	for messageLife, expectedCount := range []int{0, 1} {
		router, world := &countingRouter{}, &topology.World{Regions: topology.Layout{{ShardCount: 1}, {ShardCount: 1}}, Cells: []topology.Cell{{Shards: []topology.ShardID{0}}}}
		store := &NewService(Config{Node: &local.Node{ID: 1, Region: 1, World: world}, Router: router}).Store
		store.isEnabled = true
		store.holdMessage(0, heldMessage{from: 1, life: uint64(messageLife), timestamp: 5})
		restored := store.getStream(0)
		restored.last.Index, restored.timestamp = replicastore.GetNextLifeIndex(9), 6
		if store.releaseMessages(); router.segmentCount != expectedCount || restored.held.Len() != 0 {
			t.Errorf("a message of life=%d is delivered %d times, and held_count=%d; expected %d and 0", messageLife, router.segmentCount, restored.held.Len(), expectedCount)
		}
	}
}

func TestDisabledStoreKeepsItsEntriesUntilTheyAreStored(t *testing.T) {
	t.Parallel()
	node, isStored := &local.Node{}, false
	store := &NewService(Config{Node: node, Upload: func(_ topology.ShardID, _ []*raftpb.Entry, done func(bool)) { done(isStored) }}).Store
	silent := store.getStream(0)
	silent.entries, silent.last.Index = []*raftpb.Entry{{}}, 9
	for _, expectedCount := range []int{1, 0} {
		node.Now += uploadDelay
		if store.tick(); len(silent.entries) != expectedCount {
			t.Errorf("is_stored=%t: entry_count=%d, expected %d", isStored, len(silent.entries), expectedCount)
		}
		isStored = true
	}
}
