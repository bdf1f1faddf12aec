package queries

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	// A filtered read ends once it has scanned maxScannedLedgerBytes or selected maxSelectionSizeBytes.
	// Across a round trip of 250 ms, that follows about 200,000 entries/s, of which 40,000 are selected.
	maxScannedLedgerBytes = 1 << 20
	maxSelectionSizeBytes = 256 << 10
	// maxFilterCacheWordCount is 16 MiB. It covers 8M accounts of all nodes' streams on one shard.
	maxFilterCacheWordCount = 2 << 20
	// filterOverheadWordCount is about the size of a filter's element in the map.
	filterOverheadWordCount = 8
)

// filterCache has the account filters of the nodes that follow a shard's ledger. It is no part of
// the replicated state: a node whose filter is missing gets whole pages, and sends it again.
// A filter is never modified, because a read may use it on another goroutine.
type filterCache struct {
	filters   map[uint64]ledger.AccountFilter
	wordCount int
}

// resolveFilter returns the filter that request names or describes, or nil.
func (c *filterCache) resolveFilter(request *sunreachv1.ShardLedgerFilter) ledger.AccountFilter {
	if known, isKnown := c.filters[request.GetId()]; isKnown || request == nil {
		return known
	}
	base, hasBase := c.filters[request.GetBaseId()]
	if hasBase {
		delete(c.filters, request.GetBaseId())
		c.wordCount -= len(base) + filterOverheadWordCount
	}
	filter := slices.Clone(base)
	if wordCount := request.GetWordCount(); wordCount > 0 {
		filter = make(ledger.AccountFilter, min(wordCount, maxFilterCacheWordCount))
	} else if !hasBase {
		return nil
	}
	for _, account := range request.GetAccounts() {
		filter.AddAccount(account)
	}
	// Abandoned filters accumulate, since no request removes one.
	if c.filters == nil || c.wordCount > maxFilterCacheWordCount {
		*c = filterCache{filters: map[uint64]ledger.AccountFilter{}}
	}
	c.filters[request.GetId()], c.wordCount = filter, c.wordCount+len(filter)+filterOverheadWordCount
	return filter
}

// selectEntries is readPages for the entries whose accounts filter may contain.
func (q *ledgerQuery) selectEntries(reader kv.Reader, sequence uint64, filter ledger.AccountFilter, result *sunreachv1.ShardLedger) error {
	var selection ledger.Selection
	var decodeErr error
	result.EndSequence, result.IsFiltered = q.view.NextSequence, true
	scannedBytes := 0
	err := q.view.ScanPages(reader, sequence, func(page []byte) bool {
		if scannedBytes >= maxScannedLedgerBytes || len(selection.GetData()) >= maxSelectionSizeBytes {
			result.EndSequence = ledger.GetFirstSequence(page)
			return false
		}
		scannedBytes, decodeErr = scannedBytes+len(page), selection.AddMatches(page, sequence, filter)
		return decodeErr == nil
	})
	result.Selection = selection.GetData()
	return cmp.Or(err, decodeErr)
}
