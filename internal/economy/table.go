package economy

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// row is one record of a table. A pointer to it is valid until it is removed.
type row[V any] struct {
	key    uint64
	handle flat.Handle
	// isStored says that a checkpoint has the row, so removing it needs a deletion.
	isStored bool
	// markedIn is the table's epoch if the row is in dirty for the next checkpoint.
	markedIn uint8
	value    V
}

// table is a keyed set of pointer-free records with copy-on-write checkpoints.
// The caller calls edit before it changes anything that appendValue reads.
type table[V any] struct {
	recordType  byte
	checkpoint  *checkpointer
	appendValue func(buffer []byte, source *row[V]) []byte
	// prefetchValue, if set, queues what appendValue reads outside the row.
	prefetchValue func(source *row[V])
	// loadValue decodes a row and rebuilds the indexes and timers that refer to it.
	loadValue func(decoder *wire.Decoder, target *row[V])

	index flat.Map[uint64, flat.Handle]
	rows  flat.Slab[row[V]]
	dirty flat.DirtySet
	// epoch alternates between 1 and 2 with each checkpoint.
	epoch uint8
}

// storedTable is the part of a table that does not depend on its value type.
type storedTable interface {
	beginCheckpoint()
	// writeDirtyRows returns the number of rows that it wrote, which is zero once
	// the running checkpoint has all.
	writeDirtyRows(queue *prefetch.Queue) int
	loadRows(reader kv.Reader) error
	visitRecords(visit func(key, value []byte))
}

func registerTable[V any](s *State, target *table[V], recordType byte,
	appendValue func([]byte, *row[V]) []byte, loadValue func(*wire.Decoder, *row[V]),
) {
	*target = table[V]{epoch: 1, recordType: recordType, checkpoint: &s.checkpoint, appendValue: appendValue, loadValue: loadValue}
	s.tables = append(s.tables, target)
}

// find returns the row with key, or nil.
func (t *table[V]) find(key uint64) *row[V] {
	handle, isFound := t.index.Get(key)
	if !isFound {
		return nil
	}
	return t.rows.Get(handle)
}

// prefetchRow is find, and queues the row.
func (t *table[V]) prefetchRow(queue *prefetch.Queue, key uint64) *row[V] {
	found := t.find(key)
	if found != nil {
		prefetch.AddValue(queue, found)
	}
	return found
}

// prefetchDirtyMark queues what an edit of target needs besides the row.
func (t *table[V]) prefetchDirtyMark(queue *prefetch.Queue, target *row[V]) {
	if target.markedIn != t.epoch {
		t.dirty.Prefetch(queue, target.handle)
	}
}

func (t *table[V]) allocateRow(key uint64) *row[V] {
	handle, created := t.rows.Allocate()
	created.key, created.handle = key, handle
	t.index.Set(key, handle)
	return created
}

// insert adds a zero row, ready to be changed. key must be absent.
func (t *table[V]) insert(key uint64) *row[V] {
	created := t.allocateRow(key)
	t.edit(created)
	return created
}

// edit prepares target for a change and returns its value.
func (t *table[V]) edit(target *row[V]) *V {
	if target.markedIn != t.epoch {
		if t.dirty.Mark(target.handle) {
			t.writeRow(target)
		}
		target.markedIn = t.epoch
	}
	return &target.value
}

// remove deletes target. A row that is created and removed between two
// checkpoints, as most holds are, never reaches the store.
func (t *table[V]) remove(target *row[V]) {
	if t.dirty.Remove(target.handle) {
		t.writeRow(target)
	}
	if target.isStored {
		t.checkpoint.next.Delete(t.formatKey(target.key))
	}
	t.index.Delete(target.key)
	t.rows.Free(target.handle)
}

func (t *table[V]) formatKey(key uint64) []byte {
	return t.checkpoint.formatKey(t.recordType, key)
}

func (t *table[V]) encodeRow(source *row[V]) []byte {
	t.checkpoint.valueBuffer = t.appendValue(t.checkpoint.valueBuffer[:0], source)
	return t.checkpoint.valueBuffer
}

func (t *table[V]) writeRow(source *row[V]) {
	source.isStored, source.markedIn = true, 0
	t.checkpoint.running.Set(t.formatKey(source.key), t.encodeRow(source))
}

func (t *table[V]) beginCheckpoint() {
	t.dirty.BeginCheckpoint()
	t.epoch = 3 - t.epoch
}

func (t *table[V]) writeDirtyRows(queue *prefetch.Queue) int {
	const windowRowCount = 32
	rows := make([]*row[V], 0, windowRowCount)
	for len(rows) < windowRowCount {
		handle := t.dirty.Pop()
		if handle == 0 {
			break
		}
		rows = append(rows, t.rows.Get(handle))
		prefetch.AddValue(queue, rows[len(rows)-1])
	}
	queue.Flush()
	if t.prefetchValue != nil {
		for _, source := range rows {
			t.prefetchValue(source)
		}
		queue.Flush()
	}
	for _, source := range rows {
		t.writeRow(source)
	}
	return len(rows)
}

func (t *table[V]) loadRows(reader kv.Reader) error {
	return scanRecords(reader, t.recordType, t.loadRow)
}

func (t *table[V]) loadRow(key []byte, decoder *wire.Decoder) {
	if len(key) != 8 {
		decoder.Fail()
		return
	}
	loaded := t.allocateRow(binary.BigEndian.Uint64(key))
	loaded.isStored = true
	t.loadValue(decoder, loaded)
}

func (t *table[V]) visitRecords(visit func(key, value []byte)) {
	for _, source := range t.rows.All() {
		visit(t.formatKey(source.key), t.encodeRow(source))
	}
}

// scanRecords calls load for each state record of one type. load must consume the value.
func scanRecords(reader kv.Reader, recordType byte, load func(key []byte, decoder *wire.Decoder)) error {
	var decoder wire.Decoder
	return kv.ScanPrefix(reader, []byte{kv.SpaceState, recordType}, func(key, value []byte) error {
		decoder = wire.NewDecoder(value)
		if load(key, &decoder); decoder.Err() != nil || decoder.Len() != 0 {
			return fmt.Errorf("record with type=%q key=%x: %w", recordType, key, wire.ErrMalformed)
		}
		return nil
	})
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// readInteger reads one value that appendIntegers wrote.
func readInteger[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](decoder *wire.Decoder, target *T) {
	*target = T(decoder.ReadUvarint())
}
