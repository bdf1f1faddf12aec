// Package records keeps a shard's records in memory, and writes the changed
// ones to incremental checkpoints.
package records

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// stepRowCount bounds one WriteDirtyRows to about 0.3 ms.
const stepRowCount = 512

// Set is the records of one type. Its owner registers it with the Store.
type Set interface {
	// LoadRecord decodes one record, and fails decoder if it is malformed. key
	// is what follows the record type. Keys arrive in ascending order.
	LoadRecord(key []byte, decoder *wire.Decoder)
	// BeginCheckpoint adds the records that changed since the last checkpoint,
	// unless the set has already added them to Store.Next.
	BeginCheckpoint(batch *kv.Batch)
	// VisitRecords visits every record with its full key, in any order.
	VisitRecords(visit func(key, value []byte))
}

// rowWriter is a Set that writes its checkpoint in steps.
type rowWriter interface {
	// writeDirtyRows returns the number of rows that it wrote, which is zero once
	// the running checkpoint has all.
	writeDirtyRows(queue *prefetch.Queue) int
}

type registeredSet struct {
	Set
	recordType byte
}

// Store has the record sets of one shard, and the batches of its checkpoints.
type Store struct {
	// Next collects deletions and immutable records as they happen. Rows are
	// added once it is running, so a row that is removed and inserted again is
	// written after its deletion.
	Next    *kv.Batch
	running *kv.Batch
	// sets is in the order of registration, which is that of loading.
	sets []registeredSet
	// nextArchive and runningArchive have the archived records of the batches of the same names.
	nextArchive, runningArchive archiveGeneration
	archiveCache                *ArchiveCache
	// dirtyRowBytes is the stored size of the rows that have changed since BeginCheckpoint.
	dirtyRowBytes int
	// evictedHash is the sum of the HashRecord of the rows that are only in the store.
	evictedHash uint64
	// rowSum is the row checksum. removedRowSum has the terms of the rows that Next deletes.
	rowSum, removedRowSum uint64

	keyBuffer   [10]byte
	valueBuffer []byte
}

// NewStore returns a store without sets.
func NewStore() Store { return Store{Next: new(kv.Batch)} }

// Register adds the set whose keys have recordType, a lowercase letter, as their second byte.
func (s *Store) Register(recordType byte, set Set) {
	if slices.Contains(s.ListRecordTypes(), recordType) {
		panic(fmt.Sprintf("records: record type=%q is registered twice", recordType))
	}
	s.sets = append(s.sets, registeredSet{set, recordType})
}

// ListRecordTypes returns the type of every set.
func (s *Store) ListRecordTypes() (recordTypes []byte) {
	for _, set := range s.sets {
		recordTypes = append(recordTypes, set.recordType)
	}
	return recordTypes
}

// ListTableTypes returns the types of the sets that are a Table.
func (s *Store) ListTableTypes() (recordTypes []byte) {
	for _, set := range s.sets {
		if _, isTable := set.Set.(rowWriter); isTable {
			recordTypes = append(recordTypes, set.recordType)
		}
	}
	return recordTypes
}

// FormatKey returns a state key that is valid until the next call.
func (s *Store) FormatKey(recordType byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(s.keyBuffer[:0], kv.SpaceState, recordType), id)
}

// Load loads every set.
func (s *Store) Load(reader kv.Reader) error {
	var decoder wire.Decoder
	for _, set := range s.sets {
		err := kv.ScanPrefix(reader, []byte{kv.SpaceState, set.recordType}, func(key, value []byte) error {
			decoder = wire.NewDecoder(value)
			if set.LoadRecord(key, &decoder); decoder.Err() != nil || decoder.Len() != 0 {
				return fmt.Errorf("record with type=%q key=%x: %w", set.recordType, key, wire.ErrMalformed)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// GetUnwrittenBytes returns the size of Next, and a part of that of the changed rows. Those take
// further memory only while their checkpoint is being written, which a node does for one shard at a time.
func (s *Store) GetUnwrittenBytes() int {
	const dirtyRowDivisor = 4
	return s.Next.SizeBytes() + s.dirtyRowBytes/dirtyRowDivisor
}

// BeginCheckpoint starts a checkpoint of every set, and returns its batch.
func (s *Store) BeginCheckpoint() *kv.Batch {
	s.Next, s.running, s.dirtyRowBytes = new(kv.Batch), s.Next, 0
	s.rowSum, s.removedRowSum = s.rowSum-s.removedRowSum, 0
	s.nextArchive, s.runningArchive = s.runningArchive, s.nextArchive
	for _, set := range s.sets {
		set.BeginCheckpoint(s.running)
	}
	return s.running
}

// WriteDirtyRows does a bounded amount of work. It returns nil until the
// running checkpoint's batch has every row.
func (s *Store) WriteDirtyRows(queue *prefetch.Queue) *kv.Batch {
	rowCount := 0
	for _, set := range s.sets {
		for writer, hasRows := set.Set.(rowWriter); hasRows; {
			writtenCount := writer.writeDirtyRows(queue)
			if rowCount += writtenCount; rowCount >= stepRowCount {
				return nil
			}
			hasRows = writtenCount > 0
		}
	}
	return s.running
}

// FinishCheckpoint says that the running checkpoint is readable on disk.
func (s *Store) FinishCheckpoint() {
	if s.running = nil; s.runningArchive.hasDeletion {
		s.DiscardArchiveCache()
	}
	s.runningArchive = archiveGeneration{}
}

// GetEvictedHash returns the sum of the HashRecord of the rows that VisitRecords omits.
func (s *Store) GetEvictedHash() uint64 { return s.evictedHash }

// HashRecord returns one record's term of a sum of hashes.
func HashRecord(key, value []byte) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(key) // A Digest never fails.
	_, _ = digest.Write(value)
	return digest.Sum64()
}

// VisitRecords visits every record of every set, except the evicted rows.
func (s *Store) VisitRecords(visit func(key, value []byte)) {
	for _, set := range s.sets {
		set.VisitRecords(visit)
	}
}

// AppendIntegers appends each value as a uvarint.
func AppendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// ReadInteger reads one value that AppendIntegers wrote.
func ReadInteger[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](decoder *wire.Decoder, target *T) {
	*target = T(decoder.ReadUvarint())
}
