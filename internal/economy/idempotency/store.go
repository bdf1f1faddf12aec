package idempotency

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// keyPrefix is a key space and a record type.
type keyPrefix [2]byte

var (
	watermarksKey = []byte{kv.SpaceState, 'K'}
	// pendingPrefix and a KeyID map to a Record.
	pendingPrefix = keyPrefix{kv.SpaceState, 'W'}
	// epochPrefix and a pageID map to the rows of an epoch that is in memory.
	epochPrefix = keyPrefix{kv.SpaceState, 'E'}
	// generationPrefix and a pageID map to the rows of one hash partition.
	generationPrefix = keyPrefix{kv.SpaceHistory, 'K'}
	// individualPrefix and a KeyID map to the Record of a key that is in no generation.
	individualPrefix = keyPrefix{kv.SpaceHistory, kv.KindProbed}
)

func makeRecordKey(prefix keyPrefix, id command.KeyID) (key [2 + fullKeySizeBytes]byte) {
	copy(key[:], prefix[:])
	binary.BigEndian.PutUint64(key[2:], id.High)
	binary.BigEndian.PutUint64(key[10:], id.Low)
	return key
}

// pageID locates a page. Each checkpoint that finds new rows in a set writes
// them as the set's next run.
type pageID struct {
	setNumber uint64
	run       uint32
	// position is, in a generation, the leading 16 bits of the greatest hash
	// that belongs in the page; in an epoch, the index of the page in its run.
	position uint16
}

const pageKeySizeBytes = 16

func makePageKey(prefix keyPrefix, id pageID) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, pageKeySizeBytes), prefix[:]...), id.setNumber)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(key, id.run), id.position)
}

func parsePageKey(key []byte) (pageID, error) {
	if len(key) != pageKeySizeBytes {
		return pageID{}, wire.ErrMalformed
	}
	return pageID{binary.BigEndian.Uint64(key[2:]), binary.BigEndian.Uint32(key[10:]), binary.BigEndian.Uint16(key[14:])}, nil
}

func (w *watermarks) encode() []byte {
	var value []byte
	for _, field := range [...]uint64{
		uint64(w.now), uint64(w.retention), w.firstInMemory, w.firstRetained, w.epoch, uint64(w.epochStart), w.hash,
	} {
		value = binary.AppendUvarint(value, field)
	}
	return w.keyCounts.append(value)
}

func (w *watermarks) decode(value []byte) error {
	decoder := wire.NewDecoder(value)
	w.now, w.retention = hlc.Timestamp(decoder.ReadUvarint()), time.Duration(decoder.ReadUvarint())
	w.firstInMemory, w.firstRetained = decoder.ReadUvarint(), decoder.ReadUvarint()
	w.epoch, w.epochStart, w.hash = decoder.ReadUvarint(), hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadUvarint()
	w.keyCounts = readKeyCounts(&decoder)
	return decoder.Err()
}

// Load reads a table from its checkpoints. An empty reader gives an empty table.
//
// The generations in memory are read from kv.SpaceHistory. A table loaded from
// kv.SpaceState alone has the right hash, but must not execute commands.
func Load(reader kv.Reader) (*Table, error) {
	table := New()
	if err := table.loadRecords(reader); err != nil {
		return nil, fmt.Errorf("load idempotency keys: %w", err)
	}
	return table, nil
}

func (t *Table) loadRecords(reader kv.Reader) error {
	value, err := reader.Get(watermarksKey)
	if err != nil || value == nil {
		return err
	}
	if err := t.decode(value); err != nil {
		return err
	}
	t.currentEpoch.number, t.previousEpoch.number = t.epoch, t.epoch-1
	t.writer.deletedGenerations = t.firstRetained
	if err := loadPages(reader, generationPrefix, t.firstInMemory, t.getOrCreateGeneration); err != nil {
		return err
	}
	for _, generation := range t.generations {
		t.generationKeyCount += generation.keyCount
	}
	err = loadPages(reader, epochPrefix, t.epoch-1, func(number uint64) *keySet {
		if !slices.Contains(t.writer.storedEpochs, number) {
			t.writer.storedEpochs = append(t.writer.storedEpochs, number)
		}
		if number == t.epoch {
			return t.currentEpoch
		}
		return t.previousEpoch
	})
	if err != nil {
		return err
	}
	return kv.ScanPrefix(reader, pendingPrefix[:], func(suffix, value []byte) error {
		if len(suffix) != fullKeySizeBytes {
			return wire.ErrMalformed
		}
		key := command.KeyID{High: binary.BigEndian.Uint64(suffix), Low: binary.BigEndian.Uint64(suffix[8:])}
		record, err := decodeRecord(value, key)
		t.pending.insertEntry(pendingEntry{key: key, record: record, isStored: true})
		return err
	})
}

func loadPages(reader kv.Reader, prefix keyPrefix, firstNumber uint64, getSet func(number uint64) *keySet) error {
	lower := makePageKey(prefix, pageID{setNumber: firstNumber})
	return kv.ScanRange(reader, lower, kv.GetPrefixEnd(prefix[:]), func(key, page []byte) error {
		id, err := parsePageKey(key)
		if err != nil {
			return err
		}
		return getSet(id.setNumber).loadPage(id.run, page)
	})
}

// readStoredValue returns the encoded record of key in the store, or nil.
func readStoredValue(reader kv.Reader, key command.KeyID) ([]byte, error) {
	if key.IsTimed() {
		if value, err := readGenerationValue(reader, key); value != nil || err != nil {
			return value, err
		}
	}
	storeKey := makeRecordKey(individualPrefix, key)
	return reader.Get(storeKey[:])
}

// readGenerationValue reads one page from each run of the generation of key.
func readGenerationValue(reader kv.Reader, key command.KeyID) ([]byte, error) {
	next := pageID{setNumber: getGeneration(key), position: uint16(key.Hash() >> 48)}
	upper := makePageKey(generationPrefix, pageID{setNumber: next.setNumber + 1})
	var value []byte
	var pageErr error
	for hasPage := true; hasPage && value == nil && pageErr == nil; {
		hasPage = false
		err := reader.Scan(makePageKey(generationPrefix, next), upper, func(pageKey, page []byte) bool {
			var id pageID
			if id, pageErr = parsePageKey(pageKey); pageErr == nil {
				value, pageErr = searchPage(page, key)
			}
			// Empty partitions have no page, so the scan may have reached a later run.
			hasPage, next.run = true, max(next.run+1, id.run)
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	return value, pageErr
}

// searchPage returns a copy of the encoded record of key in a generation's page, or nil.
func searchPage(page []byte, key command.KeyID) ([]byte, error) {
	encoded := encodeRowKey(key)
	for row := range iterateRows(page, generationKeySizeBytes) {
		if row == nil {
			return nil, wire.ErrMalformed
		}
		if getRowHash(row) == key.Hash() && bytes.HasPrefix(row, encoded[:generationKeySizeBytes]) {
			return bytes.Clone(row[generationKeySizeBytes+1:]), nil
		}
	}
	return nil, nil
}

func loadWatermarks(checkpoint kv.Reader) (stored watermarks, err error) {
	value, err := checkpoint.Get(watermarksKey)
	if value != nil {
		err = stored.decode(value)
	}
	return stored, err
}

// ListPrunedRanges returns the store keys that the checkpoints from format.Version3 up to this one have deleted. It divides no generation.
func ListPrunedRanges(checkpoint kv.Reader) (kv.Ranges, error) {
	stored, err := loadWatermarks(checkpoint)
	pruned := listExpiredRanges(stored.getFirstBucketStart())
	pruned[0].Upper = GetGenerationPrefix(pruned[0].Upper)
	return pruned, err
}

// GetLoadedRange returns the part of kv.SpaceHistory that Load reads from checkpoint.
// No later checkpoint adds to the generations below it.
func GetLoadedRange(checkpoint kv.Reader) (kv.Range, error) {
	stored, err := loadWatermarks(checkpoint)
	first := makePageKey(generationPrefix, pageID{setNumber: stored.firstInMemory})
	return kv.Range{Lower: GetGenerationPrefix(first), Upper: kv.GetPrefixEnd(generationPrefix[:])}, err
}

// GetGenerationKeys returns the store keys of the pages of all generations.
func GetGenerationKeys() kv.Range { return kv.NewPrefixRange(generationPrefix[:]...) }

// GetGenerationPrefix returns the prefix of all pages of the generation that key
// starts with, or nil. Replicas divide a generation into pages differently.
func GetGenerationPrefix(key []byte) []byte {
	const sizeBytes = len(generationPrefix) + 8
	if len(key) < sizeBytes || keyPrefix(key) != generationPrefix {
		return nil
	}
	return key[:sizeBytes:sizeBytes]
}
