package ledger

import (
	"hash/crc32"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

const (
	// DefaultRetention applies until SetRetention is called.
	DefaultRetention = 7 * 24 * time.Hour

	// A player's entries lie in as many pages, and reading one reads and decodes
	// its page. journal/ledger.md compares the sizes.
	pageCapacityBytes         = 2 << 10
	version1PageCapacityBytes = 8 << 10
	// A page is sealed pageSlackBytes before its capacity, so the entry that
	// crosses that size almost always fits.
	pageSlackBytes = 128

	// The ledger is pruned by whole segments. A segment ends after this
	// fraction of the retention or of the size limit, or after maxSegmentAge.
	segmentsPerRetention = 32
	maxSegmentAge        = 24 * time.Hour
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// page is an immutable page.
type page struct {
	firstSequence, lastSequence uint64
	lastTimestamp               hlc.Timestamp
	data                        []byte
}

// segment is a range of whole pages that is pruned as a unit.
type segment struct {
	lastSequence  uint64
	lastTimestamp hlc.Timestamp
	sizeBytes     int64
	totals        []AssetTotals
}

// itemRecord is a copy of a unique item's entry, as a page of its own. These
// records are never pruned, so provenance always reaches back to the mint.
type itemRecord struct {
	serial, sequence uint64
	page             []byte
}

// header is the ledger's scalar state.
type header struct {
	now            hlc.Timestamp
	retention      time.Duration
	sizeLimitBytes int64
	// The entries in [firstSequence, nextSequence) are retained.
	firstSequence, nextSequence uint64
	// sizeBytes is the size of the retained sealed pages, of which
	// openSegmentBytes are in the open segment.
	sizeBytes, openSegmentBytes int64
	// openSegmentStart is the time of the open segment's first entry.
	openSegmentStart, lastTimestamp hlc.Timestamp
	// checksum covers every sealed page.
	checksum uint32
	// prunedTimestamp is not earlier than any pruned entry. It is zero before format.Version3.
	prunedTimestamp hlc.Timestamp
	// itemRecordCount has the itemRecords since format.Version3, so that an audit can tell whether a store has lost some.
	itemRecordCount uint64
}

// Ledger is one shard's ledger. It is not safe for concurrent use; a View is.
type Ledger struct {
	header
	// ListDebts returns the Debt of each asset that has one, in the order of their IDs. It is nil before format.Version5.
	ListDebts         func() []AssetTotals
	superseded        superseded.Rules
	pageCapacityBytes int
	// openPage starts at openPageSequence. Its data is nil until it has an entry.
	openPage         pageEncoder
	openPageSequence uint64
	// gaps is in ascending order. Its elements are never overwritten.
	gaps []gap
	// clockSteps has the cell's steps forward since format.Version3, oldest first.
	clockSteps []clockStep
	// segments are the closed, retained segments, in order.
	segments []segment
	// openTotals sums the open segment, and prunedTotals the pruned ones.
	openTotals, prunedTotals Totals
	itemEncoder              pageEncoder

	// pages has some stored pages, and then those that are not yet readable in the store, which items are
	// not either. The elements of both are never overwritten, so views and checkpoints alias them.
	pages []page
	items []itemRecord
	// itemFilters is replaced whenever items loses elements.
	itemFilters *itemFilters
	writer      checkpointWriter
	// maxCachedPageCount bounds the stored pages in pages.
	maxCachedPageCount int
	// unwrittenBytes is the memory of the pages and items since BeginCheckpoint.
	unwrittenBytes int
}

// New returns an empty ledger.
func New() *Ledger {
	return &Ledger{
		header: header{retention: DefaultRetention, firstSequence: 1, nextSequence: 1},
		writer: checkpointWriter{storedFirstSequence: 1}, itemFilters: new(itemFilters),

		pageCapacityBytes: version1PageCapacityBytes, superseded: superseded.SelectRules(format.Oldest),
	}
}

// SetRules selects the size of the following pages, and the fields of the header.
func (l *Ledger) SetRules(rules *superseded.Rules) {
	if l.superseded = *rules; !rules.HasShortLedgerPages {
		l.pageCapacityBytes = pageCapacityBytes
	}
}

// SetRetention makes Advance prune the entries that are older than retention,
// and the oldest ones while the ledger exceeds sizeLimitBytes, if that is positive.
func (l *Ledger) SetRetention(retention time.Duration, sizeLimitBytes int64) {
	l.retention, l.sizeLimitBytes = retention, sizeLimitBytes
}

// Advance sets the timestamp of the following entries to now, and prunes by
// retentionTime. Call it once for each log entry, before its commands.
func (l *Ledger) Advance(now, retentionTime hlc.Timestamp) {
	l.now = now
	if !l.superseded.OmitsLedgerCounts && l.firstSequence > 1 && l.prunedTimestamp == 0 {
		l.prunedTimestamp = l.lastTimestamp // An earlier version did the pruning.
	}
	isOld := now >= l.openSegmentStart.Add(min(l.retention/segmentsPerRetention, maxSegmentAge))
	isLarge := l.sizeLimitBytes > 0 && l.openSegmentBytes > l.sizeLimitBytes/segmentsPerRetention
	if len(l.openTotals.assets) > 0 && (isOld || isLarge) {
		l.closeSegment()
	}
	for len(l.segments) > 0 {
		oldest := l.segments[0]
		if oldest.lastTimestamp.Add(l.retention) >= retentionTime && !l.isAboveSizeLimit(oldest) {
			break
		}
		l.firstSequence = oldest.lastSequence + 1
		l.sizeBytes -= oldest.sizeBytes
		l.addPrunedTotals(oldest.totals)
		if l.segments = l.segments[1:]; !l.superseded.OmitsLedgerCounts {
			l.prunedTimestamp = oldest.lastTimestamp
		}
	}
}

func (l *Ledger) addPrunedTotals(assets []AssetTotals) {
	l.prunedTotals.AddTotals(assets)
	l.prunedTotals.replaceDebts(assets)
}

// isAboveSizeLimit reports whether the size limit prunes oldest. A segment from before that limit can be far larger than
// a step, so from format.Version3 it stays until the newer ones are within two steps of the limit.
func (l *Ledger) isAboveSizeLimit(oldest segment) bool {
	maxShortfallBytes := 2 * max(l.sizeLimitBytes/segmentsPerRetention, pageCapacityBytes)
	return l.sizeLimitBytes > 0 && l.sizeBytes > l.sizeLimitBytes &&
		(l.superseded.PrunesLargeSegmentsEarly || l.sizeBytes-oldest.sizeBytes >= l.sizeLimitBytes-maxShortfallBytes)
}

func (l *Ledger) closeSegment() {
	if l.openPage.data != nil {
		l.sealPage()
	}
	if l.ListDebts != nil {
		l.openTotals.replaceDebts(l.ListDebts())
	}
	l.segments = append(l.segments, segment{
		lastSequence: l.nextSequence - 1, lastTimestamp: l.lastTimestamp,
		sizeBytes: l.openSegmentBytes, totals: l.openTotals.assets,
	})
	l.openSegmentBytes, l.openTotals = 0, Totals{}
}

func (l *Ledger) getOpenPage() page {
	return page{firstSequence: l.openPageSequence, lastSequence: l.nextSequence - 1, lastTimestamp: l.lastTimestamp, data: l.openPage.data}
}

func (l *Ledger) sealPage() {
	sealed := l.getOpenPage()
	l.pages, l.unwrittenBytes = append(l.pages, sealed), l.unwrittenBytes+cap(sealed.data)
	l.checksum = crc32.Update(l.checksum, checksumTable, sealed.data)
	l.sizeBytes += int64(len(sealed.data))
	l.openSegmentBytes += int64(len(sealed.data))
	l.openPage.data = nil
}

// PrefetchSlot queues what Prefetch reads.
func (l *Ledger) PrefetchSlot(queue *prefetch.Queue, asset uint32) {
	prefetch.AddLine(queue, l.openTotals.positions.Find(asset))
}

// Prefetch queues the memory that an Append for asset uses.
func (l *Ledger) Prefetch(queue *prefetch.Queue, asset uint32) {
	if position := l.openTotals.positions.Find(asset); position != nil && *position != 0 {
		prefetch.AddValue(queue, &l.openTotals.assets[*position-1])
	}
}

// Append records entry and sets its Sequence, Previous and Timestamp. head is
// the sequence number of the player's latest entry, or zero; Append updates it,
// and the caller stores it with the player. head is nil for an entry that
// belongs in no player's history.
func (l *Ledger) Append(entry *Entry, head *uint64) {
	entry.Sequence, entry.Timestamp, entry.Previous = l.nextSequence, l.now, 0
	if head != nil {
		entry.Previous, *head = *head, entry.Sequence
	}
	if len(l.openTotals.assets) == 0 {
		l.openSegmentStart = l.now
	}
	l.openTotals.AddEntry(entry)
	if l.openPage.data == nil {
		l.openPageSequence = entry.Sequence
		l.openPage.startPage(entry.Sequence, l.pageCapacityBytes)
	}
	l.openPage.appendEntry(entry)
	l.nextSequence++
	l.lastTimestamp = l.now
	if len(l.openPage.data) >= l.pageCapacityBytes-pageSlackBytes {
		l.sealPage()
	}
	if entry.Serial != 0 {
		const itemCapacityBytes, itemRecordSizeBytes = 80, 40
		l.itemEncoder.startPage(entry.Sequence, itemCapacityBytes+len(entry.Details))
		l.itemEncoder.appendEntry(entry)
		l.items = append(l.items, itemRecord{serial: entry.Serial, sequence: entry.Sequence, page: l.itemEncoder.data})
		l.unwrittenBytes += itemRecordSizeBytes + cap(l.itemEncoder.data)
		if !l.superseded.OmitsLedgerCounts {
			l.itemRecordCount++
		}
	}
}

// GetRange returns the first retained sequence number and the next one to be assigned.
func (l *Ledger) GetRange() (firstSequence, nextSequence uint64) {
	return l.firstSequence, l.nextSequence
}

// GetPrunedTotals returns the sums of all pruned entries. Adding the retained
// entries gives the shard's totals.
func (l *Ledger) GetPrunedTotals() []AssetTotals { return l.prunedTotals.ListAssets() }

// GetPrunedTimestamp returns a timestamp that no pruned entry exceeds, or zero if none is known.
func (l *Ledger) GetPrunedTimestamp() hlc.Timestamp { return l.prunedTimestamp }

// GetRetainedTotals returns the running sums of the retained entries, without reading them.
func (l *Ledger) GetRetainedTotals() []AssetTotals {
	var totals Totals
	for _, closed := range l.segments {
		totals.AddTotals(closed.totals)
	}
	totals.AddTotals(l.openTotals.assets)
	return totals.ListAssets()
}

// GetHash returns a hash of every entry ever appended and of the retained
// range, equal on replicas that applied the same log entries.
func (l *Ledger) GetHash() uint64 {
	return uint64(crc32.Update(l.checksum, checksumTable, l.openPage.data))<<32 ^ l.nextSequence ^ l.firstSequence<<16
}
