package replication_test

import (
	"syscall"
	"testing"
	"time"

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
	limited := &limitedStore{freePageCount: agedPageCount / 2}
	c.wrapStore = func(n *node) storage.Store {
		if n != full {
			return n.disk.store
		}
		limited.Store = n.disk.store
		return limited
	}
	full.isDiskNearlyFull, full.isDiskCriticallyFull = true, func() bool { return limited.freePageCount < agedPageCount/8 }
	c.damageStateAndPeerHistory(lost, kv.NewPrefixRange(kv.SpaceState, 0), 1, 2)
	if c.runFor(20 * time.Second); c.countFullCopies() != 2 || !full.pollPeerHistory(time.Minute) {
		c.failf("the shard has %d full copies; expected 2, and that the first node may delete the copy that has supplied them", c.countFullCopies())
	}
	limited.freePageCount, full.isDiskNearlyFull = agedPageCount*2, false
	c.requireRecoveredHistory()
}

func TestSalvageOfOwnCopyDoesNotFillTheDisk(t *testing.T) {
	t.Parallel()
	c, pages := newCountedCluster(t), kv.NewPrefixRange(agedPagePrefix...)
	full, limited := c.nodes[0], &limitedStore{freePageCount: agedPageCount / 2}
	c.wrapStore = func(n *node) storage.Store {
		if n != full {
			return n.disk.store
		}
		limited.Store = n.disk.store
		return limited
	}
	full.isDiskCriticallyFull = func() bool { return limited.freePageCount < agedPageCount/8 }
	c.restartAllWith(func(index int, n *node) {
		gap := pages
		if index == 0 {
			gap = kv.Range{}
		}
		n.damageTable(pages, gap, isAnyKey)
	})
	c.runFor(20 * time.Second)
	limited.freePageCount = agedPageCount * 2
	c.requireRecoveredHistory()
}
