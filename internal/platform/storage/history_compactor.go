package storage

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const (
	// A kind of history leaves level 0 once it has minAppendedTableCount tables there, unless one
	// overlaps more than maxAppendedOverlapCount of its successors.
	minAppendedTableCount   = 32
	maxAppendedOverlapCount = 3
)

// historyCompactor compacts the tables of level 0 that have only appended history, such as ledger pages.
// They hardly overlap, and Pebble always selects the deepest range. So they would stay until level 0
// reaches its limit of tables, from when each checkpoint would cause a compaction of the state.
type historyCompactor struct {
	database  *pebble.DB
	isEnabled bool
	// mutex is held for the duration of a run.
	mutex  sync.Mutex
	ctx    context.Context //nolint:containedctx // It is the lifetime of the store.
	cancel context.CancelFunc
}

func newHistoryCompactor(database *pebble.DB, options *pebble.Options) *historyCompactor {
	ctx, cancel := context.WithCancel(context.Background())
	return &historyCompactor{database: database, isEnabled: !options.DisableAutomaticCompactions, ctx: ctx, cancel: cancel}
}

// startRun compacts in the background, unless the previous run has not ended.
func (c *historyCompactor) startRun() {
	if !c.isEnabled || !c.mutex.TryLock() {
		return
	}
	go func() {
		defer c.mutex.Unlock()
		if c.database.Metrics().Levels[0].TablesCount < minAppendedTableCount {
			return
		}
		levels, _ := c.database.SSTables() // Without options it cannot fail.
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
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int {
		return bytes.Compare(left.Smallest.UserKey, right.Smallest.UserKey)
	})
	for len(tables) > 0 {
		first := tables[0].Smallest.UserKey
		_, end, _ := getSpanPolicy(first)
		count, last, isAppended := 0, first, len(first) >= kindEnd && first[spaceEnd-1] == kv.SpaceHistory
		for ; count < len(tables) && (count == 0 || bytes.Compare(tables[count].Smallest.UserKey, end) < 0); count++ {
			if earlier := count - maxAppendedOverlapCount - 1; earlier >= 0 {
				isAppended = isAppended && bytes.Compare(tables[earlier].Largest.UserKey, tables[count].Smallest.UserKey) < 0
			}
			if largest := tables[count].Largest.UserKey; bytes.Compare(largest, last) > 0 {
				last = largest
			}
		}
		if tables = tables[count:]; isAppended && count >= minAppendedTableCount {
			ranges = append(ranges, pebble.KeyRange{Start: first, End: last})
		}
	}
	return ranges
}
