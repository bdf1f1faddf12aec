package search

import (
	"sync"
	"sync/atomic"
)

// feedLock is a read-write lock whose waiting readers have no claim to it.
//
// sync.RWMutex counts the readers that a writer has blocked as holders from its
// Unlock on. The next writer then waits until the scheduler has run them all,
// which on a saturated node starves the feed. Here it waits only for the
// searches that have started.
type feedLock struct {
	mutex sync.RWMutex
	// released is closed and replaced by each unlockForWriter.
	released atomic.Pointer[chan struct{}]
	// hasWaitingReader is set by a reader that finds the lock taken.
	hasWaitingReader atomic.Bool
}

func (l *feedLock) initialize() { l.released.Store(new(make(chan struct{}))) }

func (l *feedLock) lockForWriter() { l.mutex.Lock() }

func (l *feedLock) unlockForWriter() (hasWaitingReader bool) {
	hasWaitingReader = l.hasWaitingReader.Swap(false)
	l.mutex.Unlock()
	close(*l.released.Swap(new(make(chan struct{}))))
	return hasWaitingReader
}

func (l *feedLock) lockForReader() {
	for released := l.released.Load(); !l.mutex.TryRLock(); released = l.released.Load() {
		l.hasWaitingReader.Store(true)
		<-*released
	}
}

func (l *feedLock) unlockForReader() { l.mutex.RUnlock() }
