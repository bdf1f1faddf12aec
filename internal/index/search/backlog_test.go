package search

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestBacklogYieldsToSearchesAndCurrentChanges(t *testing.T) {
	for _, isSearchEndless := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			index := NewIndex(nil)
			buildChange := func(shard topology.ShardID) map[topology.ShardID][]byte {
				return map[topology.ShardID][]byte{shard: AppendRemoval(nil, 0, 0)}
			}
			// A search that holds the lock would block the writers outside of virtual time.
			index.lock.readerCount.Add(1)
			index.backlogDueAt = time.Now().Add(maxLockExtension)
			go index.ApplyBacklog(maps.All(buildChange(0)))
			time.Sleep(maxLockExtension / 2)
			if index.ApplyChanges(maps.All(buildChange(1))); index.findShard(0) != nil || index.findShard(1) == nil {
				t.Error("expected the current change to be applied during the search, and the backlog to wait")
			}
			if isSearchEndless {
				time.Sleep(maxLockExtension / 2)
			} else {
				index.lock.readerCount.Add(-1)
			}
			time.Sleep(time.Millisecond)
			if synctest.Wait(); index.findShard(0) == nil {
				t.Errorf("the backlog still waits with is_search_endless=%t", isSearchEndless)
			}
		})
	}
}
