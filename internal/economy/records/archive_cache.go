package records

import (
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const archiveCacheSlotCount, maxCachedRecordSizeBytes = 16 << 10, 1 << 10

// ArchiveCache has the archived records that reads have fetched from the store since the last checkpoint,
// which alone changes them there. A popular listing is read long after it has closed. It is safe for
// concurrent use, and differs between replicas, so no rule may use it.
type ArchiveCache struct {
	slots [archiveCacheSlotCount]atomic.Pointer[cachedRecord]
}

type cachedRecord struct {
	id   uint64
	data []byte
}

// GetArchiveCache returns the cache for the reads of the current state.
func (s *Store) GetArchiveCache() *ArchiveCache {
	if s.archiveCache == nil {
		s.archiveCache = new(ArchiveCache)
	}
	return s.archiveCache
}

// FindRecord returns nil unless the record of id is cached. The caller must not change it.
func (c *ArchiveCache) FindRecord(id uint64) []byte {
	if cached := c.getSlot(id).Load(); cached != nil && cached.id == id {
		return cached.data
	}
	return nil
}

// ReadRecord reads and caches the record of id, which the caller must not change. It returns nil if that is pruned.
// reader must have every checkpoint that had finished when GetArchiveCache returned c.
func (c *ArchiveCache) ReadRecord(reader kv.Reader, id uint64) ([]byte, error) {
	data, err := reader.Get(FormatArchiveKey(id))
	if err == nil && data != nil && len(data) <= maxCachedRecordSizeBytes {
		c.getSlot(id).Store(&cachedRecord{id, data})
	}
	return data, err
}

func (c *ArchiveCache) getSlot(id uint64) *atomic.Pointer[cachedRecord] {
	return &c.slots[id*0x9e3779b97f4a7c15>>32%archiveCacheSlotCount]
}
