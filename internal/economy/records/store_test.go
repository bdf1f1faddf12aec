package records

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
)

func newTestTable() (*Store, *Table[uint64]) {
	store, table := NewStore(), new(Table[uint64])
	table.Register(&store, 't', Codec[uint64]{
		Append: func(buffer []byte, source *Row[uint64]) []byte { return binary.AppendUvarint(buffer, source.Value) },
		Load:   func(decoder *wire.Decoder, target *Row[uint64]) { target.Value = decoder.ReadUvarint() },
	})
	return &store, table
}

func TestCheckpointStepWritesABoundedNumberOfRows(t *testing.T) {
	const fullStepCount = 10
	store, table := newTestTable()
	for key := range uint64(fullStepCount*stepRowCount + 1) {
		table.Insert(key)
	}
	store.BeginCheckpoint()
	stepCount := 0
	for store.WriteDirtyRows(new(prefetch.Queue)) == nil {
		stepCount++
	}
	if stepCount != fullStepCount {
		t.Errorf("the checkpoint had %d full steps, expected %d", stepCount, fullStepCount)
	}
}

func TestArchivedRecordLeavesMemoryWithItsCheckpoint(t *testing.T) {
	store, _ := newTestTable()
	requireInMemory := func(expected string) {
		t.Helper()
		if actual := string(store.FindArchived(1)) + string(store.FindArchived(2)); actual != expected {
			t.Fatalf("memory has the records %q, expected %q", actual, expected)
		}
	}
	store.ArchiveObject(1, []byte("a"))
	store.BeginCheckpoint()
	store.ArchiveObject(2, []byte("b"))
	requireInMemory("ab")
	store.FinishCheckpoint()
	requireInMemory("b")
	store.BeginCheckpoint()
	store.FinishCheckpoint()
	requireInMemory("")
}

func TestLoadRefusesMalformedRow(t *testing.T) {
	for name, row := range map[string]struct {
		keySizeBytes int
		value        []byte
	}{"short key": {7, []byte{1}}, "long key": {9, []byte{1}}, "truncated value": {8, []byte{0x80}}, "trailing byte": {8, []byte{1, 1}}} {
		reader := kv.NewMemory()
		reader.Set(append([]byte{kv.SpaceState, 't'}, make([]byte, row.keySizeBytes)...), row.value)
		store, _ := newTestTable()
		if err := store.Load(reader); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("a row with a %s gives error %v, expected wire.ErrMalformed", name, err)
		}
	}
}

func TestUnwrittenBytesCountEachLargeChangedRowOnce(t *testing.T) {
	const rowSizeBytes = 1 << 20
	store, table := NewStore(), new(Table[uint64])
	table.Register(&store, 't', Codec[uint64]{Append: func(buffer []byte, source *Row[uint64]) []byte { return append(buffer, make([]byte, source.Value)...) }})
	table.Insert(1).Value, table.Insert(2).Value = rowSizeBytes, 1
	for range 2 {
		store.BeginCheckpoint()
		store.WriteDirtyRows(new(prefetch.Queue))
		store.FinishCheckpoint()
		for _, key := range []uint64{1, 2, 1} {
			table.Edit(table.Find(key))
		}
		if actual := store.GetUnwrittenBytes(); actual != rowSizeBytes/4 {
			t.Errorf("unwritten_bytes=%d, expected %d", actual, rowSizeBytes/4)
		}
	}
}
