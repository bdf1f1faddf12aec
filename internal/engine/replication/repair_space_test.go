package replication_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

func TestNearlyFullCellRepairsDisjointDamage(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.restartAllWith(func(index int, n *node) {
		n.isDiskNearlyFull = true
		n.damageTable(kv.NewPrefixRange(agedPagePrefix...), kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, byte(index)), isAnyKey)
	})
	c.requireRecoveredHistory()
}

// limitedStore fails a write once it has stored freePageCount records of addHistoryPages.
type limitedStore struct {
	storage.Store
	freePageCount int
}

func (s *limitedStore) Write(prefix []byte, batches ...*kv.Batch) error {
	pages := kv.Ranges{kv.NewPrefixRange(agedPagePrefix...)}
	for _, batch := range batches {
		for mutation := range batch.All() {
			if mutation.Kind == kv.MutationSet && pages.Contains(mutation.Key) {
				s.freePageCount--
			}
		}
	}
	if s.freePageCount < 0 {
		return syscall.ENOSPC
	}
	return s.Store.Write(prefix, batches...)
}

// Only the first node's copy has the last pages, and its disk has space for half of the others.
func TestNodeThatKeepsItsCopyDoesNotFillItsDisk(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	full, lost := c.nodes[0], kv.Range{Lower: formatAgedPageKey(agedPageCount - 100), Upper: formatAgedPageKey(agedPageCount)}
	c.wrapStore = func(n *node) storage.Store {
		if n != full {
			return n.disk.store
		}
		return &limitedStore{n.disk.store, agedPageCount / 2}
	}
	full.isDiskNearlyFull, c.isFatalExpected = true, true
	c.damageStateAndPeerHistory(lost, kv.NewPrefixRange(kv.SpaceState, 0), 1, 2)
	process := full.process
	c.runFor(20 * time.Second)
	if process.fatal != nil && !errors.Is(process.fatal, syscall.ENOSPC) {
		t.Fatalf("the node stopped with error=%v, expected none or a full disk", process.fatal)
	}
	expectedfailure.Require(t, "kept-copy-fills-the-disk", process.fatal)
}
