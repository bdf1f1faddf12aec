package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxIdleIteratorCount = 16
	// maxIteratorAge bounds how long idle iterators keep obsolete files from being deleted.
	maxIteratorAge = time.Second
)

// iteratorPool reuses a database's iterators between its changes, which are rare. A reused one
// has its stack built, and often the table and blob file open that its next read needs.
type iteratorPool struct {
	mutex sync.Mutex
	idle  []*pebble.Iterator
	// epoch counts the calls of discardIterators. An iterator is current if that has not changed since before its creation.
	epoch uint64
	// timer is set from the first release in an epoch.
	timer *time.Timer
}

// takeIterator returns an idle iterator or nil, and the epoch to release it, or a new one, with.
func (p *iteratorPool) takeIterator() (iterator *pebble.Iterator, epoch uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		iterator, p.idle[last], p.idle = p.idle[last], nil, p.idle[:last]
	}
	return iterator, p.epoch
}

// tryRelease takes an iterator without an error. If it returns false, the caller closes that.
func (p *iteratorPool) tryRelease(iterator *pebble.Iterator, epoch uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if epoch != p.epoch || len(p.idle) == maxIdleIteratorCount {
		return false
	}
	if p.idle = append(p.idle, iterator); p.timer == nil {
		p.timer = time.AfterFunc(maxIteratorAge, p.discardIterators)
	}
	return true
}

// discardIterators must follow each change before its caller learns of it, and precede the closing of the database.
func (p *iteratorPool) discardIterators() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, iterator := range p.idle {
		_ = iterator.Close() // It would return the iterator's error.
	}
	if p.timer != nil {
		p.timer.Stop()
	}
	p.idle, p.timer = nil, nil
	p.epoch++
}
