package kv

import (
	"bytes"
	"sync"

	"github.com/google/btree"
)

// Memory is an in-memory Reader that applies batches. It holds exported shards
// and serves as the store in tests. It is safe for concurrent use.
type Memory struct {
	mutex   sync.Mutex
	records *btree.BTreeG[memoryRecord]
}

type memoryRecord struct{ key, value []byte }

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	const degree = 32
	return &Memory{records: btree.NewG(degree, func(left, right memoryRecord) bool {
		return bytes.Compare(left.key, right.key) < 0
	})}
}

// Clone returns an independent copy in constant time. The copy is a Snapshot
// if nothing is written to it.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{records: m.records.Clone()}
}

// Set stores a copy of value under key.
func (m *Memory) Set(key, value []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.insertRecord(key, value)
}

func (m *Memory) insertRecord(key, value []byte) {
	data := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	m.records.ReplaceOrInsert(memoryRecord{key: data[:len(key):len(key)], value: data[len(key):]})
}

// Apply applies batch atomically.
func (m *Memory) Apply(batch *Batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for mutation := range batch.All() {
		switch mutation.Kind {
		case MutationSet:
			m.insertRecord(mutation.Key, mutation.Value)
		case MutationDelete:
			m.records.Delete(memoryRecord{key: mutation.Key})
		case MutationDeleteRange:
			m.records.Clone().AscendRange(memoryRecord{key: mutation.Key}, memoryRecord{key: mutation.Value},
				func(record memoryRecord) bool {
					m.records.Delete(record)
					return true
				})
		}
	}
}

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record, _ := m.records.Get(memoryRecord{key: key})
	return bytes.Clone(record.value), nil
}

// Scan implements Reader. It visits the records as of the call, so visit may
// use m. A nil upper means no upper bound.
func (m *Memory) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	m.Clone().records.AscendGreaterOrEqual(memoryRecord{key: lower}, func(record memoryRecord) bool {
		return (upper == nil || bytes.Compare(record.key, upper) < 0) && visit(record.key, record.value)
	})
	return nil
}

// Close implements Snapshot. A Memory holds no resource to release.
func (m *Memory) Close() error { return nil }
