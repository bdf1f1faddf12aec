package records

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/kv"
)

// The archive holds closed listings and trades. They are only read, so they
// leave memory with the next checkpoint.

// ArchivePrefix precedes the big-endian ID in the key of an archived record.
var ArchivePrefix = []byte{kv.SpaceHistory, 'a'}

// archiveChunkSizeBytes holds about 150 closed listings.
const archiveChunkSizeBytes = 16 << 10

type archivedRecord struct {
	id   uint64
	data []byte
}

type archiveGeneration struct {
	records deque.Deque[archivedRecord]
	// spare is the unused capacity of the last record's chunk. The batch shares the records' data.
	spare []byte
	// index has the records that a read has moved out of records. Only a leader is read.
	index map[uint64][]byte
	// hasDeletion says that the batch deletes archived records.
	hasDeletion bool
}

func (g *archiveGeneration) findRecord(id uint64) []byte {
	if g.index == nil && g.records.Len() > 0 {
		g.index = map[uint64][]byte{}
	}
	for g.records.Len() > 0 {
		record := g.records.PopFront()
		g.index[record.id] = record.data
	}
	return g.index[id]
}

// ArchiveObject stores a copy of the last record of a closed object.
func (s *Store) ArchiveObject(id uint64, record []byte) {
	generation := &s.nextArchive
	if cap(generation.spare) < len(record) {
		generation.spare = make([]byte, 0, max(len(record), archiveChunkSizeBytes))
	}
	data := append(generation.spare, record...)
	data, generation.spare = slices.Clip(data), data[len(data):]
	generation.records.PushBack(archivedRecord{id, data})
	s.Next.SetShared(FormatArchiveKey(id), data)
}

// FindArchived returns nil unless the archived record of id is still in memory.
func (s *Store) FindArchived(id uint64) []byte {
	if record := s.nextArchive.findRecord(id); record != nil {
		return record
	}
	return s.runningArchive.findRecord(id)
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
