package records

import (
	"sync"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// maxCachedArchiveBytes holds about 350,000 closed listings.
const maxCachedArchiveBytes = 48 << 20

// ArchiveCache has the archived records that were last read from the store. They are written in the order of
// their closing, so each checkpoint's table spans all IDs, and a read of the store searches tens of tables.
// It is safe for concurrent use, and no result depends on it.
type ArchiveCache struct {
	mutex   sync.Mutex
	handles flat.Map[uint64, flat.Handle]
	records Blobs
	// ids has the oldest first.
	ids          deque.Deque[uint64]
	maxSizeBytes int
}

// GetArchiveCache returns the cache of the store's current records. A checkpoint that deletes some replaces it.
func (s *Store) GetArchiveCache() *ArchiveCache {
	if s.archiveCache == nil {
		s.archiveCache = &ArchiveCache{maxSizeBytes: maxCachedArchiveBytes}
	}
	return s.archiveCache
}

// DiscardArchiveCache frees the memory of the cache.
func (s *Store) DiscardArchiveCache() { s.archiveCache = nil }

// AppendRecord appends nothing unless the record of id is cached.
func (c *ArchiveCache) AppendRecord(buffer []byte, id uint64) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	handle, _ := c.handles.Get(id)
	return c.records.AppendContents(buffer, handle)
}

// ReadRecord returns the stored record of id, or nil, and caches it.
func (c *ArchiveCache) ReadRecord(reader kv.Reader, id uint64) ([]byte, error) {
	record, err := reader.Get(FormatArchiveKey(id))
	if err != nil || record == nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCached := c.handles.Get(id); !isCached {
		c.handles.Set(id, c.records.Store(record))
		c.ids.PushBack(id)
	}
	for c.records.getSizeBytes() > c.maxSizeBytes {
		oldestID := c.ids.PopFront()
		handle, _ := c.handles.Get(oldestID)
		c.records.Free(handle)
		c.handles.Delete(oldestID)
	}
	return record, nil
}
