package replication_test

import (
	"bytes"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// deletionCheckingStore fails the test for a range deletion across generations, for each of which Pebble's flush writes tables.
type deletionCheckingStore struct {
	storage.Store
	t *testing.T
}

func (s deletionCheckingStore) Write(prefix []byte, batches ...*kv.Batch) error {
	for _, batch := range batches {
		for mutation := range batch.All() {
			if mutation.Kind == kv.MutationDeleteRange && prefix == nil && bytes.Compare(mutation.Value, kv.GetPrefixEnd(mutation.Key[:kv.ReplicaPrefixSizeBytes])) > 0 {
				s.t.Errorf("the deletion from lower=%x to upper=%x spans several generations", mutation.Key, mutation.Value)
			}
		}
	}
	return s.Store.Write(prefix, batches...)
}

func TestStartDeletesEachUnusedGenerationByItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 3)
	restarted, batch := c.getNode(3), &kv.Batch{}
	restarted.kill()
	expectedCount := restarted.countStoredRecords()
	batch.Set([]byte("partial snapshot"), []byte("value"))
	for _, shard := range c.shards {
		for _, generation := range []uint16{7, 300} {
			c.requireNoError(restarted.disk.store.Write(replicastore.GetPrefix(shard, generation), batch))
		}
	}
	c.wrapStore = func(n *node) storage.Store { return deletionCheckingStore{n.disk.store, t} }
	if restarted.start(); restarted.countStoredRecords() != expectedCount {
		c.failf("the store has record_count=%d after the start; expected %d", restarted.countStoredRecords(), expectedCount)
	}
}
