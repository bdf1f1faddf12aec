package replication_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// loseTable moves the stopped node's records to a real store, the counted ones into three
// tables with overlapping bounds, and opens it without the table at missingIndex.
func (n *node) loseTable(missingIndex int) *storage.Disk {
	const tableCount, storeDirectory = 3, "data/replicas/store/"
	c, fileSystem := n.cluster, vfs.NewMem()
	disk, err := storage.Open("data", storage.Options{FileSystem: fileSystem})
	c.requireNoError(err)
	counted := kv.Ranges{kv.NewPrefixRange(formatBootstrapKey(c.shards[0], countedPrefix)...)}
	var batches [1 + tableCount]kv.Batch
	c.requireNoError(errors.Join(disk.Log.RaiseVersion(format.Latest), n.disk.store.Scan(nil, nil, func(key, value []byte) bool {
		if counted.Contains(key) {
			batches[1+key[len(key)-1]%tableCount].Set(key, value)
		} else {
			batches[0].Set(key, value)
		}
		return true
	})))
	for index := range batches {
		c.requireNoError(errors.Join(disk.Store.Write(nil, &batches[index]), disk.Store.Flush()))
	}
	c.requireNoError(disk.Close())
	names, err := fileSystem.List(storeDirectory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	slices.Sort(names)
	c.requireNoError(errors.Join(err, fileSystem.Remove(storeDirectory+names[len(names)-tableCount+missingIndex])))
	disk, err = storage.Open("data", storage.Options{FileSystem: fileSystem})
	c.requireNoError(err)
	c.t.Cleanup(func() { c.requireNoError(disk.Close()) })
	if n.salvageCopies = disk.ListSalvageReaders(); len(n.salvageCopies) != 1 {
		c.failf("node=%d has %d salvage copies; expected 1", n.id, len(n.salvageCopies))
	}
	return disk
}

func TestOpenStoresServeEveryRecordAfterLosingDifferentTables(t *testing.T) {
	t.Parallel()
	c, stores := newCountedCluster(t), map[*node]storage.Store{}
	c.wrapStore = func(n *node) storage.Store { return stores[n] }
	c.restartAllWith(func(index int, n *node) { stores[n] = n.loseTable(index).Store })
	c.requireRecoveredHistory()
}
