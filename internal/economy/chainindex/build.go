package chainindex

import (
	"bytes"
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	// A run keeps at least the last maxPlayerEntryCount entries of each player, which exceeds a default page.
	maxPlayerEntryCount = 128
	// A read decodes whole pieces.
	maxPieceEntryCount = 32
	// typicalEntrySizeBytes includes an entry's share of its piece's header.
	typicalEntrySizeBytes = 32
)

// builder has the buffers that build a run of level 0.
type builder struct {
	decoder ledger.Decoder
	// pages backs the texts of the entries that were read from the store.
	pages   []byte
	entries []ledger.EncodedEntry
	// A key is the hash of an entry's account, and its index in entries.
	keys, spareKeys []uint64
	selection       ledger.Selection
	output          []byte
}

// buildRun returns the run of the retained entries in [first, end).
func (b *builder) buildRun(view *ledger.View, reader kv.Reader, first, end uint64) (*run, error) {
	defer func() { clear(b.entries) }() // They refer to pages.
	if err := b.readEntries(view, reader, max(first, view.FirstSequence), end); err != nil {
		return nil, err
	}
	b.sortKeys()
	writer := newRunWriter(&run{first: first, end: end}, int64(len(b.keys))*typicalEntrySizeBytes, b.output)
	for keys := b.keys; len(keys) > 0; {
		count := 1
		for count < len(keys) && keys[count]>>32 == keys[0]>>32 {
			count++
		}
		b.writePlayer(&writer, keys[max(0, count-maxPlayerEntryCount):count])
		keys = keys[count:]
	}
	writer.closeBuckets(writer.bucketCount)
	writer.data, b.output = bytes.Clone(writer.buffer), writer.buffer
	return writer.run, nil
}

// readEntries sets the keys of the entries in [first, end), in ascending order of their sequence numbers.
func (b *builder) readEntries(view *ledger.View, reader kv.Reader, first, end uint64) error {
	b.pages, b.entries, b.keys = b.pages[:0], b.entries[:0], b.keys[:0]
	var decodeErr error
	err := view.ScanPages(reader, first, func(page []byte) bool {
		pageFirst := ledger.GetFirstSequence(page)
		if pageFirst >= end {
			return false
		}
		if !view.IsInMemory(pageFirst) {
			b.pages = append(b.pages, page...)
			page = b.pages[len(b.pages)-len(page):]
		}
		decodeErr = b.decoder.VisitEncodedEntries(page, false, func(entry *ledger.EncodedEntry) {
			if entry.Sequence >= first && entry.Sequence < end {
				b.keys, b.entries = append(b.keys, uint64(hashAccount(entry.Account))<<32|uint64(len(b.entries))), append(b.entries, *entry)
			}
		})
		return decodeErr == nil
	})
	return errors.Join(err, decodeErr)
}

// sortKeys is a stable radix sort by hash, which takes a sixth of the time of slices.Sort.
func (b *builder) sortKeys() {
	const digitBits = 11
	b.spareKeys = slices.Grow(b.spareKeys[:0], len(b.keys))[:len(b.keys)]
	for shift := 32; shift < 64; shift += digitBits {
		var offsets [1 << digitBits]int32
		for _, key := range b.keys {
			offsets[key>>shift%(1<<digitBits)]++
		}
		var total int32
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, key := range b.keys {
			offset := &offsets[key>>shift%(1<<digitBits)]
			b.spareKeys[*offset] = key
			*offset++
		}
		b.keys, b.spareKeys = b.spareKeys, b.keys
	}
}

// writePlayer writes the pieces of keys, which have one hash.
func (b *builder) writePlayer(writer *runWriter, keys []uint64) {
	for hash := uint32(keys[0] >> 32); len(keys) > 0; {
		start := max(0, len(keys)-maxPieceEntryCount)
		b.selection.Reset()
		for _, key := range keys[start:] {
			b.selection.AddEntry(&b.entries[uint32(key)])
		}
		if !writer.prepareAppend(hash, pieceHeaderSizeBytes+len(b.selection.GetData())) {
			return
		}
		writer.buffer, keys = appendPiece(writer.buffer, hash, len(keys)-start, b.selection.GetData()), keys[:start]
	}
}
