// Package memory is a deterministic in-memory storage.Store for simulations.
package memory

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// Store implements storage.Store for a single-threaded simulation.
type Store struct {
	*kv.Memory
	flushed *kv.Memory
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{Memory: kv.NewMemory(), flushed: kv.NewMemory()} }

// CrashClone returns an independent store with the contents as of the last
// Flush, as a restart would find them.
func (s *Store) CrashClone() *Store { return &Store{Memory: s.flushed.Clone(), flushed: s.flushed} }

// Write implements storage.Store.
func (s *Store) Write(prefix []byte, batches ...*kv.Batch) error {
	prefixed := &kv.Batch{}
	for _, batch := range batches {
		for mutation := range batch.All() {
			switch key := slices.Concat(prefix, mutation.Key); mutation.Kind {
			case kv.MutationSet:
				prefixed.Set(key, mutation.Value)
			case kv.MutationDelete:
				prefixed.Delete(key)
			case kv.MutationDeleteRange:
				prefixed.DeleteRange(key, slices.Concat(prefix, mutation.Value))
			}
		}
	}
	s.Apply(prefixed)
	return nil
}

// Flush implements storage.Store.
func (s *Store) Flush() error {
	s.flushed = s.Clone()
	return nil
}

// NewSnapshot implements storage.Store.
func (s *Store) NewSnapshot() kv.Snapshot { return s.Clone() }
