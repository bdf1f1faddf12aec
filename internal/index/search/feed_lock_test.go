package search

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

// isBlockedByPropertySearch reports whether a query waits for the lock while a writer waits for a search with property filters.
func isBlockedByPropertySearch(t *testing.T, hasFilters bool) (isBlocked bool) {
	a := createArmory(t, 100, 10)
	running := Query{Filters: []PropertyFilter{a.newFilter("level", 1, 100)}, MaxPrice: math.MaxInt64, Limit: 1}
	other, lock := running, &a.index.lock
	if !hasFilters {
		other.Filters = nil
	}
	var group sync.WaitGroup
	defer group.Wait()
	answeredCount := a.index.Search([]*Query{&running}, func(int, Page) {
		group.Go(func() {
			lock.lockForWriter()
			lock.unlockForWriter(0)
		})
		isReadable := func(mutex *sync.RWMutex) bool {
			if !mutex.TryRLock() {
				return false
			}
			mutex.RUnlock()
			return true
		}
		for isReadable(&lock.mutex) && isReadable(&lock.filterMutex) {
			time.Sleep(time.Millisecond)
		}
		var isAnswered atomic.Bool
		group.Go(func() { a.index.Search([]*Query{&other}, func(int, Page) { isAnswered.Store(true) }) })
		for !isAnswered.Load() && lock.waitingCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		isBlocked = !isAnswered.Load()
	})
	if answeredCount != 1 {
		t.Fatalf("answered_count=%d, expected 1", answeredCount)
	}
	return isBlocked
}

func TestPlainSearchPassesAWriterThatWaitsForAPropertySearch(t *testing.T) {
	t.Parallel()
	if isBlockedByPropertySearch(t, false) {
		t.Error("a search without filters waits for the lock")
	}
}

func TestPropertySearchPassesAWriterThatWaitsForAnother(t *testing.T) {
	t.Parallel()
	var failure error
	if isBlockedByPropertySearch(t, true) {
		failure = errors.New("a search with filters waits for the lock")
	}
	expectedfailure.Require(t, "fixes18e-2", failure)
}
