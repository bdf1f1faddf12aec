package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// countLevel0Tables returns the number of tables of level 0 that start with space and kind, after the running compaction of history.
func countLevel0Tables(store *pebbleStore, space, kind byte) (count int) {
	store.history.mutex.Lock()
	defer store.history.mutex.Unlock()
	levels, _ := store.database.SSTables()
	for _, table := range levels[0] {
		if bytes.HasPrefix(table.Smallest.UserKey[kv.ReplicaPrefixSizeBytes:], []byte{space, kind}) {
			count++
		}
	}
	return count
}

func TestOnlyAppendedHistoryLeavesLevel0Early(t *testing.T) {
	t.Parallel()
	disk, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	prefix, page := []byte{0, 0, 0, 1}, bytes.Repeat([]byte{7}, 1<<10)
	formatKey := func(space, kind byte, id uint64) []byte {
		return binary.BigEndian.AppendUint64([]byte{space, kind}, id)
	}
	// The table of prunedRound overlaps all older ones, and does not count as appended.
	const stateCheckpointCount, prunedRound, roundCount = targetDepth / 2, 10, minAppendedTableCount + 1
	for round := range uint64(roundCount) {
		var batch kv.Batch
		if round == prunedRound {
			batch.DeleteRange([]byte{kv.SpaceHistory, 'L'}, formatKey(kv.SpaceHistory, 'L', 0))
		}
		if batch.Set(formatKey(kv.SpaceHistory, 'L', round), page); round < stateCheckpointCount {
			batch.Set(formatKey(kv.SpaceHistory, 'a', 1), page[:10])
			batch.Set(formatKey(kv.SpaceState, kv.KindListing, 1), page[:10])
			batch.Set(formatKey(kv.SpaceState, kv.KindPlayer, 1), page[:10])
		}
		if count := countLevel0Tables(disk.store, kv.SpaceHistory, 'L'); count != int(round) {
			t.Fatalf("level 0 has %d tables of ledger pages, expected %d", count, round)
		}
		if err := errors.Join(disk.Store.Write(prefix, &batch), disk.Store.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	for kind, expectedCount := range map[[2]byte]int{
		{kv.SpaceHistory, 'L'}: 0, {kv.SpaceHistory, 'a'}: stateCheckpointCount,
		{kv.SpaceState, kv.KindListing}: stateCheckpointCount, {kv.SpaceState, kv.KindPlayer}: stateCheckpointCount,
	} {
		if count := countLevel0Tables(disk.store, kind[0], kind[1]); count != expectedCount {
			t.Errorf("level 0 has %d tables of kind=%q, expected %d", count, kind, expectedCount)
		}
	}
	for round := range uint64(roundCount) {
		if value, err := disk.Store.Get(append(prefix[:4:4], formatKey(kv.SpaceHistory, 'L', round)...)); err != nil || !bytes.Equal(value, page) {
			t.Errorf("page=%d has %d bytes with error=%v, expected its %d bytes", round, len(value), err, len(page))
		}
	}
}
