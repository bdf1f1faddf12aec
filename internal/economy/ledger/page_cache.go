package ledger

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const (
	// The age limit makes a node's memory follow its write rate, whatever the number of its shards.
	maxCachedPageAge   = 5 * time.Minute
	maxCachedPageCount = 64 << 10
)

// pageCache keeps the latest stored pages in memory while players' ledgers are being read, so only
// on a leader. Players whose ledgers are read most also write most, so these pages have most of
// the entries that their reads need. It is not replicated, and no result depends on it.
type pageCache struct {
	// pageCount is the number of Ledger.pages that the store has too.
	pageCount int
	// isUsed is set by each View.WalkChain, and cleared by each checkpoint.
	isUsed *atomic.Bool
}

// evictPages takes the pages in memory that the store has, and returns how many of the first ones to release.
func (c *pageCache) evictPages(stored []page, firstSequence uint64, now hlc.Timestamp) (evictedCount int) {
	evictedCount = max(len(stored)-maxCachedPageCount, findPage(stored, firstSequence))
	expiredCount := slices.IndexFunc(stored[evictedCount:], func(candidate page) bool { return candidate.lastTimestamp.Add(maxCachedPageAge) >= now })
	if evictedCount += expiredCount; !c.isUsed.Swap(false) || expiredCount < 0 {
		evictedCount = len(stored)
	}
	c.pageCount = len(stored) - evictedCount
	return evictedCount
}
