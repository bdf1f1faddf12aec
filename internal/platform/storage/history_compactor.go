package storage

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const (
	// A kind of history leaves level 0 once it has minAppendedTableCount appended tables there. Such
	// a table starts after all older ones, except for the last maxAppendedOverlapCount.
	minAppendedTableCount   = 32
	maxAppendedOverlapCount = 3
)

// historyCompactor compacts the tables of level 0 that have only appended history, such as ledger pages.
// They hardly overlap, and Pebble always selects the deepest range. So they would stay until level 0
// reaches its limit of tables, from when each checkpoint would cause a compaction of the state.
type historyCompactor struct {
	database  *pebble.DB
	merger    *blobMerger
	isEnabled bool
	// mutex is held for the duration of a run.
	mutex  sync.Mutex
	ctx    context.Context //nolint:containedctx // It is the lifetime of the store.
	cancel context.CancelFunc
}

func newHistoryCompactor(database *pebble.DB, options *pebble.Options, merger *blobMerger) *historyCompactor {
	ctx, cancel := context.WithCancel(context.Background())
	return &historyCompactor{database: database, merger: merger, isEnabled: !options.DisableAutomaticCompactions, ctx: ctx, cancel: cancel}
}

// startRun compacts in the background, unless the previous run has not ended.
func (c *historyCompactor) startRun() {
	if !c.isEnabled || !c.mutex.TryLock() {
		return
	}
	go func() {
		defer c.mutex.Unlock()
		level0 := c.database.Metrics().Levels[0]
		if level0.TablesCount < minAppendedTableCount {
			c.merger.isEnabled.Store(false)
			return
		}
		levels, _ := c.database.SSTables() // Without options it cannot fail.
		c.merger.updatePolicy(levels[0], level0.EstimatedReferencesSize)
		for _, keys := range findAppendedRanges(levels[0]) {
			// The event listener reports a failure, and the next run tries again.
			if c.ctx.Err() != nil || c.database.Compact(c.ctx, keys.Start, keys.End, false) != nil {
				return
			}
		}
	}()
}

// close waits for the current run, and prevents further ones.
func (c *historyCompactor) close() {
	c.cancel()
	c.mutex.Lock()
}

// findAppendedRanges takes the tables of level 0, and returns the inclusive ranges to compact.
func findAppendedRanges(tables []pebble.SSTableInfo) (ranges []pebble.KeyRange) {
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int { return cmp.Compare(left.FileNum, right.FileNum) })
	tablesByKind := map[string][]pebble.SSTableInfo{}
	for _, table := range tables {
		// A table that ends with a deletion has no new history.
		if key := table.Smallest.UserKey; len(key) >= kindEnd && key[spaceEnd-1] == kv.SpaceHistory && !table.Largest.IsExclusiveSentinel() {
			tablesByKind[string(key[:kindEnd])] = append(tablesByKind[string(key[:kindEnd])], table)
		}
	}
	for _, kindTables := range tablesByKind {
		if countAppendedTables(kindTables) >= minAppendedTableCount {
			// A table that also prunes starts at the oldest history. A range from there would rewrite all of it in every level.
			first, last := slices.MinFunc(kindTables, compareLargestKeys), slices.MaxFunc(kindTables, compareLargestKeys)
			ranges = append(ranges, pebble.KeyRange{Start: first.Largest.UserKey, End: last.Largest.UserKey})
		}
	}
	return ranges
}

func compareLargestKeys(left, right pebble.SSTableInfo) int {
	return bytes.Compare(left.Largest.UserKey, right.Largest.UserKey)
}

// countAppendedTables takes the tables of one kind, oldest first.
func countAppendedTables(tables []pebble.SSTableInfo) (count int) {
	var olderEnd []byte
	for index, table := range tables {
		if older := index - maxAppendedOverlapCount - 1; older >= 0 && bytes.Compare(tables[older].Largest.UserKey, olderEnd) > 0 {
			olderEnd = tables[older].Largest.UserKey
		}
		if bytes.Compare(table.Smallest.UserKey, olderEnd) > 0 {
			count++
		}
	}
	return count
}
