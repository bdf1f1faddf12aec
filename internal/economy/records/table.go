package records

import (
	"encoding/binary"
	"math"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// Row is one record of a table. A pointer to it is valid until it is removed.
type Row[V any] struct {
	Key    uint64
	handle flat.Handle
	// isStored says that a checkpoint has the row, so removing it needs a deletion.
	isStored bool
	// markedIn is the table's epoch if the row is in dirty for the next checkpoint.
	markedIn uint8
	// storedSize is the size of the row's last encoding in units of rowSizeUnitBytes, rounded down. It uses the padding before Value.
	storedSize uint16
	Value      V
}

// rowSizeUnitBytes exceeds the size of most rows. The log that changes such small ones bounds their checkpoint.
const rowSizeUnitBytes = 256

func (r *Row[V]) markStored(sizeBytes int) {
	r.isStored, r.storedSize = true, uint16(min(sizeBytes/rowSizeUnitBytes, math.MaxUint16))
}

// Codec converts the rows of a table.
type Codec[V any] struct {
	Append func(buffer []byte, source *Row[V]) []byte
	// Load decodes a row and rebuilds the indexes and timers that refer to it.
	Load func(decoder *wire.Decoder, target *Row[V])
	// Prefetch, if set, queues what Append reads outside the row.
	Prefetch func(source *Row[V])
}

// Table is a keyed set of pointer-free records with copy-on-write checkpoints.
// The caller calls Edit before it changes anything that the codec's Append reads.
type Table[V any] struct {
	recordType byte
	store      *Store
	codec      Codec[V]

	index flat.Map[uint64, flat.Handle]
	rows  flat.Slab[Row[V]]
	dirty flat.DirtySet
	// epoch alternates between 1 and 2 with each checkpoint.
	epoch uint8
	// storedHashes has, by handle, the hash of each stored row's last encoding.
	storedHashes []uint32
}

// Register initializes the table and adds it to store.
func (t *Table[V]) Register(store *Store, recordType byte, codec Codec[V]) {
	*t = Table[V]{epoch: 1, recordType: recordType, store: store, codec: codec}
	store.Register(recordType, t)
}

// Len returns the number of rows.
func (t *Table[V]) Len() int { return t.rows.Len() }

// All iterates over the rows, in an order that differs between replicas.
func (t *Table[V]) All(yield func(*Row[V]) bool) {
	for _, visited := range t.rows.All() {
		if !yield(visited) {
			return
		}
	}
}

// Scan visits at most maxCount rows from cursor on, and returns the next cursor,
// or zero at the end. A scan starts at zero and may alternate with changes to
// the table; it visits every row that exists throughout.
func (t *Table[V]) Scan(cursor, maxCount int, visit func(*Row[V])) int {
	for handle, visited := range t.rows.AllFrom(flat.Handle(cursor)) {
		if maxCount--; maxCount < 0 {
			return int(handle)
		}
		visit(visited)
	}
	return 0
}

// Find returns the row with key, or nil.
func (t *Table[V]) Find(key uint64) *Row[V] {
	handle, isFound := t.index.Get(key)
	if !isFound {
		return nil
	}
	return t.rows.Get(handle)
}

// GetHandle returns a reference to the row that the garbage collector need not follow.
func (r *Row[V]) GetHandle() flat.Handle { return r.handle }

// GetRow returns the row with handle, which must not have been removed.
func (t *Table[V]) GetRow(handle flat.Handle) *Row[V] { return t.rows.Get(handle) }

// PrefetchSlot queues the index slot of key.
func (t *Table[V]) PrefetchSlot(queue *prefetch.Queue, key uint64) { t.index.Prefetch(queue, key) }

// PrefetchRow is Find, and queues the row.
func (t *Table[V]) PrefetchRow(queue *prefetch.Queue, key uint64) *Row[V] {
	found := t.Find(key)
	if found != nil {
		prefetch.AddValue(queue, found)
	}
	return found
}

// PrefetchEdit queues the row with handle, and what an Edit of it may need.
func (t *Table[V]) PrefetchEdit(queue *prefetch.Queue, handle flat.Handle) {
	t.rows.Prefetch(queue, handle)
	t.dirty.Prefetch(queue, handle)
}

// PrefetchRemoval queues what an Edit or a Remove of target needs besides the row and its index slot.
func (t *Table[V]) PrefetchRemoval(queue *prefetch.Queue, target *Row[V]) {
	t.dirty.Prefetch(queue, target.handle)
	t.rows.PrefetchRelease(queue, target.handle)
}

// PrefetchDirtyMark queues what an Edit of target needs besides the row.
func (t *Table[V]) PrefetchDirtyMark(queue *prefetch.Queue, target *Row[V]) {
	if target.markedIn != t.epoch {
		t.dirty.Prefetch(queue, target.handle)
	}
}

func (t *Table[V]) allocateRow(key uint64) *Row[V] {
	handle, created := t.rows.Allocate()
	created.Key, created.handle = key, handle
	t.index.Set(key, handle)
	return created
}

// Insert adds a zero row, ready to be changed. key must be absent.
func (t *Table[V]) Insert(key uint64) *Row[V] {
	created := t.allocateRow(key)
	t.Edit(created)
	return created
}

// Edit prepares target for a change and returns its value.
func (t *Table[V]) Edit(target *Row[V]) *V {
	if target.markedIn != t.epoch {
		if t.dirty.Mark(target.handle) {
			t.writeRow(target)
		}
		target.markedIn = t.epoch
		t.store.dirtyRowBytes += int(target.storedSize) * rowSizeUnitBytes
	}
	return &target.Value
}

// Remove deletes target. A row that is created and removed between two
// checkpoints, as most holds are, never reaches the disk.
func (t *Table[V]) Remove(target *Row[V]) {
	if t.dirty.Remove(target.handle) {
		t.writeRow(target)
	}
	if target.isStored {
		t.store.Next.Delete(t.formatKey(target.Key))
		t.store.removedRowSum += getRowTerm(t.recordType, target.Key, t.storedHashes[target.handle])
	}
	t.index.Delete(target.Key)
	t.rows.Free(target.handle)
}

// Evict frees the memory of target, which the store has in its current form. The state's hash keeps its term.
func (t *Table[V]) Evict(target *Row[V]) {
	t.store.evictedHash += HashRecord(t.formatKey(target.Key), t.encodeRow(target))
	t.index.Delete(target.Key)
	t.rows.Free(target.handle)
}

// Reload undoes the Evict of key, whose stored form is value.
func (t *Table[V]) Reload(key uint64, value []byte) error {
	t.store.evictedHash -= HashRecord(t.formatKey(key), value)
	t.store.rowSum -= getRowTerm(t.recordType, key, hashRowValue(value)) // loadRow adds the term, which Evict has kept.
	decoder := wire.NewDecoder(value)
	t.loadRow(key, &decoder)
	return decoder.Err()
}

func (t *Table[V]) formatKey(key uint64) []byte { return t.store.FormatKey(t.recordType, key) }

func (t *Table[V]) encodeRow(source *Row[V]) []byte {
	t.store.valueBuffer = t.codec.Append(t.store.valueBuffer[:0], source)
	return t.store.valueBuffer
}

func (t *Table[V]) writeRow(source *Row[V]) {
	value := t.encodeRow(source)
	t.recordStoredValue(source, value)
	source.markedIn = 0
	t.store.running.Set(t.formatKey(source.Key), value)
}

// BeginCheckpoint implements Set. The rows follow in steps, or before their next change.
func (t *Table[V]) BeginCheckpoint(*kv.Batch) {
	t.dirty.BeginCheckpoint()
	t.epoch = 3 - t.epoch
}

func (t *Table[V]) writeDirtyRows(queue *prefetch.Queue) int {
	const windowRowCount = 32
	rows := make([]*Row[V], 0, windowRowCount)
	for len(rows) < windowRowCount {
		handle := t.dirty.Pop()
		if handle == 0 {
			break
		}
		rows = append(rows, t.rows.Get(handle))
		if prefetch.AddValue(queue, rows[len(rows)-1]); int(handle) < len(t.storedHashes) {
			prefetch.AddLine(queue, &t.storedHashes[handle])
		}
	}
	queue.Flush()
	if t.codec.Prefetch != nil {
		for _, source := range rows {
			t.codec.Prefetch(source)
		}
		queue.Flush()
	}
	for _, source := range rows {
		t.writeRow(source)
	}
	return len(rows)
}

// LoadRecord implements Set.
func (t *Table[V]) LoadRecord(key []byte, decoder *wire.Decoder) {
	if len(key) != 8 {
		decoder.Fail()
		return
	}
	t.loadRow(binary.BigEndian.Uint64(key), decoder)
}

func (t *Table[V]) loadRow(key uint64, decoder *wire.Decoder) {
	loaded := t.allocateRow(key)
	value := *decoder
	t.recordStoredValue(loaded, value.ReadFixed(value.Len()))
	t.codec.Load(decoder, loaded)
}

// VisitRecords implements Set.
func (t *Table[V]) VisitRecords(visit func(key, value []byte)) {
	for _, source := range t.rows.All() {
		visit(t.formatKey(source.Key), t.encodeRow(source))
	}
}
