package idempotency

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// A generation's number implies the leading 5 bytes of its keys.
	generationKeySizeBytes = 11
	fullKeySizeBytes       = 16
	// maxPlainRowSizeBytes exceeds the size of any row without a digest, and maxRowSizeBytes that of any row.
	maxPlainRowSizeBytes = 96
	maxRowSizeBytes      = maxPlainRowSizeBytes + 1 + command.DigestSizeBytes

	chunkOffsetBits   = 14
	minChunkSizeBytes = 256
	maxChunkSizeBytes = 1 << chunkOffsetBits
	minSlotCount      = 16
)

// slotMultiplier is random, so that clients cannot choose keys that collide in
// an index. No result depends on it.
var slotMultiplier = rand.Uint64() | 1

// keySet is an append-only set of decided keys: one generation or one epoch.
//
// It stores a key as a row: the key's low bytes in little-endian order, a
// length byte, and the encoded Record. Pages in the store are rows too.
type keySet struct {
	number       uint64
	keySizeBytes int
	keyCount     int
	// chunks hold rows. Their bytes are never overwritten, so a checkpoint aliases them.
	chunks [][]byte
	// slots is a hash table with linear probing. A slot has a key's tag in its
	// high half and the row's chunk index and offset in its low half.
	slots []uint64
	// expectedCount lets the index skip most of its doublings.
	expectedCount int

	// The rows before storedChunk and storedOffset are in a checkpoint.
	storedChunk, storedOffset int
	// runCount is the number of runs of pages that checkpoints wrote.
	runCount   uint32
	isUnstored bool
}

func newGenerationSet(number uint64) *keySet {
	return &keySet{number: number, keySizeBytes: generationKeySizeBytes}
}

func newEpochSet(number uint64) *keySet {
	return &keySet{number: number, keySizeBytes: fullKeySizeBytes}
}

func (s *keySet) isGeneration() bool { return s.keySizeBytes == generationKeySizeBytes }

func encodeRowKey(key command.KeyID) (encoded [fullKeySizeBytes]byte) {
	binary.LittleEndian.PutUint64(encoded[:], key.Low)
	binary.LittleEndian.PutUint64(encoded[8:], key.High)
	return encoded
}

// decodeRowKey reverses encodeRowKey. impliedHigh has the bits of KeyID.High that stored omits.
func decodeRowKey(stored []byte, impliedHigh uint64) command.KeyID {
	var encoded [fullKeySizeBytes]byte
	copy(encoded[:], stored)
	return command.KeyID{High: binary.LittleEndian.Uint64(encoded[8:]) | impliedHigh, Low: getRowHash(stored)}
}

// getRowHash returns the KeyID.Hash of a row's key.
func getRowHash(row []byte) uint64 { return binary.LittleEndian.Uint64(row) }

// iterateRows yields the rows of data, and then nil if data is malformed.
func iterateRows(data []byte, keySizeBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(data) > 0 {
			if len(data) <= keySizeBytes {
				yield(nil)
				return
			}
			size := keySizeBytes + 1 + int(data[keySizeBytes])
			if size > min(len(data), maxRowSizeBytes) {
				yield(nil)
				return
			}
			if !yield(data[:size]) {
				return
			}
			data = data[size:]
		}
	}
}

// getTag returns the non-zero high half of the slot of a key's hash.
func getTag(hash uint64) uint64 { return hash*slotMultiplier>>32 | 1 }

// getHomeIndex uses the tag's leading bits, so growth rewrites slots in order.
func (s *keySet) getHomeIndex(tag uint64) int { return int(tag * uint64(len(s.slots)) >> 32) }

// findValue returns the encoded record of key, or nil.
func (s *keySet) findValue(key command.KeyID) []byte {
	if s.keyCount == 0 {
		return nil
	}
	tag := getTag(key.Hash())
	for index := s.getHomeIndex(tag); s.slots[index] != 0; index = (index + 1) & (len(s.slots) - 1) {
		if s.slots[index]>>32 != tag {
			continue
		}
		location := uint32(s.slots[index])
		row := s.chunks[location>>chunkOffsetBits][location%maxChunkSizeBytes:]
		if encoded := encodeRowKey(key); bytes.HasPrefix(row, encoded[:s.keySizeBytes]) {
			return row[s.keySizeBytes+1:][:row[s.keySizeBytes]]
		}
	}
	return nil
}

func (s *keySet) insertSlot(slot uint64) {
	index := s.getHomeIndex(slot >> 32)
	for s.slots[index] != 0 {
		index = (index + 1) & (len(s.slots) - 1)
	}
	s.slots[index] = slot
}

func (s *keySet) growIndex() {
	previous := s.slots
	slotCount := max(2*len(previous), minSlotCount)
	// A generation that only has a few misdated keys stays small.
	if s.keyCount > minSlotCount {
		slotCount = max(slotCount, 1<<bits.Len(uint(s.expectedCount*8/5)))
	}
	s.slots = make([]uint64, slotCount)
	for _, slot := range previous {
		if slot != 0 {
			s.insertSlot(slot)
		}
	}
}

// reserveRow indexes a new row of at most maxSizeBytes, and returns the chunk to append that row to.
func (s *keySet) reserveRow(hash uint64, maxSizeBytes int) *[]byte {
	if 8*s.keyCount >= 5*len(s.slots) {
		s.growIndex()
	}
	last := len(s.chunks) - 1
	if last < 0 || cap(s.chunks[last])-len(s.chunks[last]) < maxSizeBytes {
		last++
		shift := min(last, bits.Len(maxChunkSizeBytes/minChunkSizeBytes)-1)
		s.chunks = append(s.chunks, make([]byte, 0, minChunkSizeBytes<<shift))
	}
	s.insertSlot(getTag(hash)<<32 | uint64(last<<chunkOffsetBits|len(s.chunks[last])))
	s.keyCount++
	return &s.chunks[last]
}

func (s *keySet) insertRecord(key command.KeyID, origin Origin, result *command.Result) {
	maxSizeBytes := maxPlainRowSizeBytes
	if origin.HasDigest() {
		maxSizeBytes = maxRowSizeBytes
	}
	chunk := s.reserveRow(key.Hash(), maxSizeBytes)
	lengthOffset := len(*chunk) + s.keySizeBytes
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(*chunk, key.Low), key.High)
	data = appendRecord(data[:lengthOffset+1], key, origin, result)
	data[lengthOffset] = byte(len(data) - lengthOffset - 1)
	*chunk = data
}

// loadPage inserts the rows of a page that run wrote to the store.
func (s *keySet) loadPage(run uint32, page []byte) error {
	for row := range iterateRows(page, s.keySizeBytes) {
		if row == nil {
			return wire.ErrMalformed
		}
		chunk := s.reserveRow(getRowHash(row), max(len(row), maxPlainRowSizeBytes))
		*chunk = append(*chunk, row...)
		s.storedChunk, s.storedOffset = len(s.chunks)-1, len(*chunk)
	}
	s.runCount = run + 1
	return nil
}

// takeUnstoredRows returns the rows that no checkpoint has, and marks them as stored.
func (s *keySet) takeUnstoredRows() [][]byte {
	rows := append([][]byte{s.chunks[s.storedChunk][s.storedOffset:]}, s.chunks[s.storedChunk+1:]...)
	s.storedChunk = len(s.chunks) - 1
	s.storedOffset = len(s.chunks[s.storedChunk])
	s.isUnstored = false
	return rows
}
