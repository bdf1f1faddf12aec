package records

import (
	"bytes"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

func TestArchiveCacheIsBoundedAndFollowsDeletions(t *testing.T) {
	t.Parallel()
	const recordCount, cachedCount = 20, 5
	store, stored := NewStore(), kv.NewMemory()
	writeCheckpoint := func() {
		store.BeginCheckpoint()
		stored.Apply(store.WriteDirtyRows(new(prefetch.Queue)))
		store.FinishCheckpoint()
	}
	buildRecord := func(id uint64) []byte { return bytes.Repeat([]byte{byte(id)}, 100) }
	for id := range uint64(recordCount) {
		store.ArchiveObject(id, buildRecord(id))
	}
	writeCheckpoint()
	cache := store.GetArchiveCache()
	cache.maxSizeBytes = cachedCount * 2 * blobChunkSizeBytes
	for read := range uint64(2 * recordCount) {
		if record, err := cache.ReadRecord(stored, read/2); err != nil || !bytes.Equal(record, buildRecord(read/2)) {
			t.Fatalf("id=%d has record=%x and error=%v", read/2, record, err)
		}
	}
	writeCheckpoint()
	for id := range uint64(recordCount + 1) {
		var expected []byte
		if id >= recordCount-cachedCount && id < recordCount {
			expected = buildRecord(id)
		}
		if record := store.GetArchiveCache().AppendRecord(nil, id); !bytes.Equal(record, expected) {
			t.Errorf("id=%d has the cached record=%x, expected %x", id, record, expected)
		}
	}

	// Until its checkpoint, a deleted record is still read from the store.
	store.DeleteArchived(0, recordCount)
	if record, err := store.GetArchiveCache().ReadRecord(stored, 1); err != nil || record == nil {
		t.Fatalf("record=%x and error=%v before the deletion's checkpoint", record, err)
	}
	writeCheckpoint()
	if record := store.GetArchiveCache().AppendRecord(nil, 1); record != nil {
		t.Errorf("the deleted record=%x is cached", record)
	}
}
