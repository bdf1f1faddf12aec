package records

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// The archive holds closed listings and trades. They are only read, so they
// leave memory with the next checkpoint.

// ArchivePrefix precedes the big-endian ID in the key of an archived record.
var ArchivePrefix = []byte{kv.SpaceHistory, 'a'}

type archiveGeneration struct {
	// offsets locates each length-prefixed record in data.
	offsets map[uint64]int
	data    []byte
	// hasDeletion says that the batch deletes archived records.
	hasDeletion bool
}

// reset keeps the memory, unless a burst made it far larger than usual.
func (g *archiveGeneration) reset() {
	const maxRetainedSizeBytes = 4 << 20
	if cap(g.data) > maxRetainedSizeBytes {
		*g = archiveGeneration{}
	}
	clear(g.offsets)
	g.data, g.hasDeletion = g.data[:0], false
}

// ArchiveObject stores a copy of the last record of a closed object.
func (s *Store) ArchiveObject(id uint64, record []byte) {
	generation := &s.nextArchive
	if generation.offsets == nil {
		generation.offsets = map[uint64]int{}
	}
	generation.offsets[id] = len(generation.data)
	generation.data = wire.AppendBytes(generation.data, record)
	s.Next.Set(FormatArchiveKey(id), record)
}

// FindArchived returns nil unless the archived record of id is still in memory.
func (s *Store) FindArchived(id uint64) []byte {
	for _, generation := range [...]*archiveGeneration{&s.nextArchive, &s.runningArchive} {
		if offset, isFound := generation.offsets[id]; isFound {
			decoder := wire.NewDecoder(generation.data[offset:])
			return decoder.ReadBytes()
		}
	}
	return nil
}

// DeleteArchived deletes the archived records from firstID up to, but excluding, endID.
func (s *Store) DeleteArchived(firstID, endID uint64) {
	s.nextArchive.hasDeletion = true
	s.Next.DeleteRange(FormatArchiveKey(firstID), FormatArchiveKey(endID))
}

// FormatArchiveKey returns the key of an archived record.
func FormatArchiveKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), ArchivePrefix...), id)
}
