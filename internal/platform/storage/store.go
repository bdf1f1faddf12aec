// Package storage holds a node's durable data: the shared Raft log (package
// wal) and the store of checkpoints and history.
package storage

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

var (
	// ErrCorrupt means that stored data is damaged. The next Open removes the
	// data or archives it, and the node rebuilds it from its peers.
	ErrCorrupt = wal.ErrCorrupt
	// ErrNewerFormat means that a later version of Sunreach wrote the data.
	ErrNewerFormat = wal.ErrNewerFormat
)

// Store is an ordered key-value store that is safe for concurrent use. It has
// no log of its own: a crash loses some suffix of the writes since the last
// Flush, and the Raft log replays them. In Scan, a nil upper is no bound.
type Store interface {
	kv.Reader
	// Write applies the batches atomically, with prefix before each key.
	Write(prefix []byte, batches ...*kv.Batch) error
	// Flush makes durable every Write that returned before the call.
	Flush() error
	// NewSnapshot returns the current contents. The caller closes it.
	NewSnapshot() kv.Snapshot
}
