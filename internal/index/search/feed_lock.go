package search

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/panics"
)

// feedLock is a read-write lock whose waiting readers delay a writer only for a bounded time.
//
// sync.RWMutex counts the readers that a writer has blocked as holders from its
// Unlock on. The next writer then waits until the scheduler has run them all,
// which on a saturated node starves the feed. Here it waits only for the
// searches that have started.
type feedLock struct {
	// A reader holds one of mutex and filterMutex, and a writer both. Searches with property filters can take long, and hold
	// filterMutex. A writer locks that first, so the other readers continue while it waits for them.
	mutex, filterMutex sync.RWMutex
	// released is closed and replaced by each unlockForWriter.
	released atomic.Pointer[chan struct{}]
	// waitingCount is the number of readers that have found the lock taken, and have yet to get it.
	waitingCount atomic.Int32
	// readerCount also has those that hold it.
	readerCount atomic.Int32
	// owedTime is how long the next writer leaves the lock to readers from unlockedAt on. Both belong to the writers.
	owedTime   time.Duration
	unlockedAt time.Time
	// isPoisoned is set by a writer that has panicked, and may have left a change half applied.
	isPoisoned atomic.Bool
}

// errPoisoned is the panic of each later user. The writer's own has been reported.
var errPoisoned = &panics.Error{Value: "the search index has failed, and is being replaced"}

func (l *feedLock) initialize() { l.released.Store(new(make(chan struct{}))) }

func (l *feedLock) lockForWriter() {
	l.filterMutex.Lock()
	l.mutex.Lock()
}

// unlockForWriter leaves readerTime to the readers that wait.
func (l *feedLock) unlockForWriter(readerTime time.Duration) {
	if l.unlockedAt = time.Now(); l.waitingCount.Load() > 0 {
		l.owedTime += readerTime
	}
	l.mutex.Unlock()
	l.filterMutex.Unlock()
	close(*l.released.Swap(new(make(chan struct{}))))
}

// yieldToReaders precedes lockForWriter. On a saturated node the readers' time begins once they have got a processor.
func (l *feedLock) yieldToReaders() {
	const minSleep = time.Millisecond // A shorter one takes as long, so less than that stays owed.
	for deadline := time.Now().Add(maxLockExtension); l.waitingCount.Load() > 0 && time.Now().Before(deadline); l.unlockedAt = time.Now() {
		runtime.Gosched()
	}
	if l.owedTime = max(0, l.owedTime-time.Since(l.unlockedAt)); l.owedTime >= minSleep {
		time.Sleep(l.owedTime)
		l.owedTime = 0
	}
}

// waitUntilUnused lets other goroutines run, and then waits until no reader holds or awaits the lock, or until deadline.
func (l *feedLock) waitUntilUnused(deadline time.Time) {
	const pollInterval = 250 * time.Microsecond
	for runtime.Gosched(); l.readerCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

func (l *feedLock) lockForReader() { l.lockShared(&l.mutex) }

func (l *feedLock) unlockForReader() { l.unlockShared(&l.mutex) }

// lockShared takes l.mutex or l.filterMutex. It panics without the lock if it is poisoned.
func (l *feedLock) lockShared(mutex *sync.RWMutex) {
	if l.waitForReadLock(mutex); l.isPoisoned.Load() {
		l.unlockShared(mutex)
		panic(errPoisoned)
	}
}

func (l *feedLock) waitForReadLock(mutex *sync.RWMutex) {
	l.readerCount.Add(1)
	released := l.released.Load()
	if mutex.TryRLock() {
		return
	}
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	for {
		<-*released
		if released = l.released.Load(); mutex.TryRLock() {
			return
		}
	}
}

func (l *feedLock) unlockShared(mutex *sync.RWMutex) {
	mutex.RUnlock()
	l.readerCount.Add(-1)
}
