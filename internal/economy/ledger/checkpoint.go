package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

var (
	// headerKey maps to the header, the open segment's totals and the open page.
	headerKey = []byte{kv.SpaceState, 'L'}
	// prunedTotalsKey maps to the totals of the pruned entries.
	prunedTotalsKey = []byte{kv.SpaceState, 'B'}
	// segmentPrefix and a last sequence number map to a closed segment.
	segmentPrefix = []byte{kv.SpaceState, 'G'}
	// pagePrefix and a last sequence number map to a sealed page.
	pagePrefix = []byte{kv.SpaceHistory, 'L'}
	// itemPrefix, a serial and a sequence number map to an itemRecord's page.
	itemPrefix = []byte{kv.SpaceHistory, 'U'}
)

// The tags of the header's optional fields.
const (
	// gapsTag is that of the number of gaps, which the gaps follow.
	gapsTag = iota + 1
	prunedTimestampTag
	itemRecordCountTag
	// clockStepsTag is that of the number of clock steps, which the steps follow.
	clockStepsTag
)

const (
	pagesPerCheckpointStep = 32
	itemsPerCheckpointStep = 1024
)

func makeKey(prefix []byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 18), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// checkpointWriter is the progress of the running checkpoint, and what this
// replica's store has.
type checkpointWriter struct {
	batch *kv.Batch
	// The checkpoint covers the first pageCount pages and itemCount items.
	pageCount, itemCount int
	unwrittenPages       []page
	unwrittenItems       []itemRecord

	// The store has the pages from storedFirstSequence on, and the segments
	// that end at or before storedSegmentEnd.
	storedFirstSequence, storedSegmentEnd uint64
	// cachedPageCount is the number of Ledger.pages that the store has too.
	cachedPageCount int
}

// GetUnwrittenBytes returns the memory that only the next checkpoint can release.
func (l *Ledger) GetUnwrittenBytes() int { return l.unwrittenBytes }

// BeginCheckpoint starts writing the changes since the previous checkpoint to batch.
func (l *Ledger) BeginCheckpoint(batch *kv.Batch) {
	writer := &l.writer
	writer.batch, l.unwrittenBytes = batch, 0
	batch.Set(headerKey, l.encodeHeader())
	if writer.storedFirstSequence < l.firstSequence {
		for _, prefix := range [...][]byte{pagePrefix, segmentPrefix} {
			batch.DeleteRange(makeKey(prefix, writer.storedFirstSequence), makeKey(prefix, l.firstSequence))
		}
		batch.Set(prunedTotalsKey, appendTotals(nil, l.prunedTotals.assets))
		writer.storedFirstSequence = l.firstSequence
	}
	for _, closed := range l.segments {
		if closed.lastSequence > writer.storedSegmentEnd {
			batch.Set(makeKey(segmentPrefix, closed.lastSequence), closed.encode())
			writer.storedSegmentEnd = closed.lastSequence
		}
	}
	writer.pageCount, writer.itemCount = len(l.pages), len(l.items)
	writer.unwrittenPages, writer.unwrittenItems = l.pages[max(writer.cachedPageCount, findPage(l.pages, l.firstSequence)):], l.items
}

// ContinueCheckpoint does a bounded amount of work, and reports whether the
// batch has the whole state as of BeginCheckpoint.
func (l *Ledger) ContinueCheckpoint() (isComplete bool) {
	writer := &l.writer
	pageCount := min(len(writer.unwrittenPages), pagesPerCheckpointStep)
	for _, sealed := range writer.unwrittenPages[:pageCount] {
		writer.batch.SetShared(makeKey(pagePrefix, sealed.lastSequence), sealed.data)
	}
	itemCount := min(len(writer.unwrittenItems), itemsPerCheckpointStep)
	for _, item := range writer.unwrittenItems[:itemCount] {
		writer.batch.SetShared(makeKey(itemPrefix, item.serial, item.sequence), item.page)
	}
	writer.unwrittenPages, writer.unwrittenItems = writer.unwrittenPages[pageCount:], writer.unwrittenItems[itemCount:]
	if len(writer.unwrittenPages)+len(writer.unwrittenItems) > 0 {
		return false
	}
	writer.batch, writer.unwrittenPages, writer.unwrittenItems = nil, nil, nil
	return true
}

// SetCachedPageCount keeps the newest pageCount stored pages in memory, from the next checkpoint on. No result depends on it.
func (l *Ledger) SetCachedPageCount(pageCount int) { l.maxCachedPageCount = pageCount }

// FinishCheckpoint releases or caches the pages of the batch, now that the store has it.
func (l *Ledger) FinishCheckpoint() {
	evictedCount := max(l.writer.pageCount-l.maxCachedPageCount, findPage(l.pages[:l.writer.pageCount], l.firstSequence))
	l.pages, l.writer.cachedPageCount = slices.Clone(l.pages[evictedCount:]), l.writer.pageCount-evictedCount
	l.items, l.itemFilters = slices.Clone(l.items[l.writer.itemCount:]), new(itemFilters)
	l.writer.pageCount, l.writer.itemCount = 0, 0
}

func (s *segment) encode() []byte {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, s.lastSequence), uint64(s.lastTimestamp))
	return appendTotals(binary.AppendUvarint(value, uint64(s.sizeBytes)), s.totals)
}

func (l *Ledger) loadSegment(_, value []byte) error {
	decoder := wire.NewDecoder(value)
	closed := segment{
		lastSequence: decoder.ReadUvarint(), lastTimestamp: hlc.Timestamp(decoder.ReadUvarint()),
		sizeBytes: int64(decoder.ReadUvarint()), totals: decodeTotals(&decoder),
	}
	l.segments = append(l.segments, closed)
	l.writer.storedSegmentEnd = closed.lastSequence
	return decoder.Err()
}

func (l *Ledger) encodeHeader() []byte {
	var value []byte
	for _, field := range [...]uint64{
		uint64(l.now), uint64(l.retention), uint64(l.sizeLimitBytes), l.firstSequence, l.nextSequence,
		uint64(l.sizeBytes), uint64(l.openSegmentBytes), uint64(l.openSegmentStart), uint64(l.lastTimestamp), uint64(l.checksum),
	} {
		value = binary.AppendUvarint(value, field)
	}
	value = appendRanges(wire.AppendBytes(appendTotals(value, l.openTotals.assets), l.openPage.data), gapsTag, l.gaps)
	value = wire.AppendOptional(value, prunedTimestampTag, uint64(l.prunedTimestamp))
	return appendRanges(wire.AppendOptional(value, itemRecordCountTag, l.itemRecordCount), clockStepsTag, l.clockSteps)
}

func (l *Ledger) loadHeader(_, value []byte) error {
	decoder := wire.NewDecoder(value)
	read := decoder.ReadUvarint
	l.header = header{
		now: hlc.Timestamp(read()), retention: time.Duration(read()), sizeLimitBytes: int64(read()),
		firstSequence: read(), nextSequence: read(), sizeBytes: int64(read()), openSegmentBytes: int64(read()),
		openSegmentStart: hlc.Timestamp(read()), lastTimestamp: hlc.Timestamp(read()), checksum: uint32(read()),
	}
	l.writer.storedFirstSequence = l.firstSequence
	l.openTotals.AddTotals(decodeTotals(&decoder))
	openPage := decoder.ReadBytes()
	l.gaps = readRanges[uint64](&decoder, gapsTag)
	l.prunedTimestamp, l.itemRecordCount = hlc.Timestamp(decoder.ReadOptional(prunedTimestampTag)), decoder.ReadOptional(itemRecordCountTag)
	l.clockSteps = readRanges[hlc.Timestamp](&decoder, clockStepsTag)
	if len(openPage) == 0 || decoder.Err() != nil {
		return decoder.Err()
	}
	// Encoding the entries again restores the page and the encoder's context.
	return VisitPage(openPage, func(entry *Entry) {
		if l.openPage.data == nil {
			l.openPageSequence = entry.Sequence
			l.openPage.startPage(entry.Sequence, l.pageCapacityBytes)
		}
		l.openPage.appendEntry(entry)
	})
}

func (l *Ledger) loadPrunedTotals(_, value []byte) error {
	decoder := wire.NewDecoder(value)
	l.addPrunedTotals(decodeTotals(&decoder))
	return decoder.Err()
}

// Load reads a ledger from its checkpoints. It reads only kv.SpaceState. An
// empty reader gives an empty ledger.
func Load(reader kv.Reader) (*Ledger, error) {
	loaded := New()
	for _, source := range [...]struct {
		prefix []byte
		load   func(suffix, value []byte) error
	}{{headerKey, loaded.loadHeader}, {prunedTotalsKey, loaded.loadPrunedTotals}, {segmentPrefix, loaded.loadSegment}} {
		if err := kv.ScanPrefix(reader, source.prefix, source.load); err != nil {
			return nil, fmt.Errorf("load ledger: %w", err)
		}
	}
	return loaded, nil
}

// IsPageKey reports whether key is the store key of a sealed page. Such keys
// sort in sequence order; the entries that follow them are in VisitOpenPage.
func IsPageKey(key []byte) bool { return bytes.HasPrefix(key, pagePrefix) }

// VisitOpenPage calls visit for each entry that is in no sealed page.
func (l *Ledger) VisitOpenPage(visit func(*Entry)) error {
	if l.openPage.data == nil {
		return nil
	}
	return VisitPage(l.openPage.data, visit)
}
