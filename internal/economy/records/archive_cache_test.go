package records_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/records"
)

func TestArchiveCacheHasNoRecordThatACheckpointHasDeleted(t *testing.T) {
	t.Parallel()
	const id = 7
	store, disk := records.NewStore(), kv.NewMemory()
	store.ArchiveObject(id, []byte("closed"))
	disk.Apply(store.BeginCheckpoint())
	store.FinishCheckpoint()
	store.DeleteArchived(id, id+1)
	previousDisk, cache := disk.Clone(), store.GetArchiveCache()
	if record, err := cache.ReadRecord(disk, id); err != nil || string(record) != "closed" || string(cache.FindRecord(id)) != "closed" {
		t.Fatalf("read record=%q with error=%v, and cached %q; expected the archived one", record, err, cache.FindRecord(id))
	}
	for otherID := uint64(id + 1); otherID < 100_000; otherID++ {
		if cache.FindRecord(otherID) != nil {
			t.Fatalf("id=%d has the record of id=%d", otherID, id)
		}
	}
	disk.Apply(store.BeginCheckpoint())
	store.FinishCheckpoint()
	// A read that began before the checkpoint ends after it.
	if _, err := cache.ReadRecord(previousDisk, id); err != nil || store.GetArchiveCache().FindRecord(id) != nil {
		t.Errorf("a deleted record is cached, or error=%v", err)
	}
}
