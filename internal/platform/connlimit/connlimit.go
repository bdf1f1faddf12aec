// Package connlimit bounds the connections of a port, so that callers without
// credentials can neither exhaust the process's file descriptors nor keep
// authenticated callers out.
package connlimit

import (
	"container/list"
	"context"
	"math"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// reservedDescriptorCount is what a small node needs for its files and peers.
	reservedDescriptorCount = 128
	minShareCount           = 8
	// maxAnonymousCount bounds the memory of a Pool's unauthenticated connections.
	maxAnonymousCount = 2048
	pollInterval      = 10 * time.Millisecond
)

// GetDescriptorShare returns the process's unreserved file descriptors divided
// by divisor, and at most maxCount.
func GetDescriptorShare(divisor, maxCount int) int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		panic("get RLIMIT_NOFILE: " + err.Error()) // It fails only for invalid arguments.
	}
	return min(max((int(min(limit.Cur, math.MaxInt32))-reservedDescriptorCount)/divisor, minShareCount), maxCount)
}

// Pool has a fixed number of slots for connections. When it is full, a new
// connection replaces the oldest unauthenticated one, or else waits.
type Pool struct {
	MaxCount int
	// GracePeriod is the time that a connection has to authenticate before a new
	// one may replace it. It also bounds the rate at which a flood is accepted.
	GracePeriod time.Duration
	// AnonymousTimeout, unless zero, is the age at which an unauthenticated connection is closed.
	AnonymousTimeout time.Duration

	mutex sync.Mutex
	count int
	// anonymous holds the unauthenticated *Slot values, oldest first.
	anonymous list.List
}

// Slot is one connection's share of a Pool.
type Slot struct {
	pool       *Pool
	socket     net.Conn
	admittedAt time.Time

	// The remaining fields are guarded by pool.mutex. element is nil once the slot is authenticated or released.
	element    *list.Element
	timer      *time.Timer
	isReleased bool
}

// Admit waits for a slot for socket. If ctx ends first, it closes socket and returns nil.
func (p *Pool) Admit(ctx context.Context, socket net.Conn) *Slot {
	for ctx.Err() == nil {
		switch slot, oldest := p.acquireSlot(socket); {
		case slot != nil:
			return slot
		case oldest != nil && time.Since(oldest.admittedAt) >= p.GracePeriod:
			oldest.closeIfAnonymous()
		default:
			time.Sleep(pollInterval)
		}
	}
	_ = socket.Close()
	return nil
}

// acquireSlot returns a new slot, or else the oldest unauthenticated one, if any.
func (p *Pool) acquireSlot(socket net.Conn) (slot, oldest *Slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= p.MaxCount || p.anonymous.Len() >= maxAnonymousCount {
		if front := p.anonymous.Front(); front != nil {
			oldest = front.Value.(*Slot)
		}
		return nil, oldest
	}
	p.count++
	slot = &Slot{pool: p, socket: socket, admittedAt: time.Now()}
	if slot.element = p.anonymous.PushBack(slot); p.AnonymousTimeout > 0 {
		slot.timer = time.AfterFunc(p.AnonymousTimeout, slot.closeIfAnonymous)
	}
	return slot, nil
}

func (s *Slot) closeIfAnonymous() {
	if s.clearAnonymous() {
		_ = s.socket.Close()
		s.Release()
	}
}

// clearAnonymous exempts the connection from replacement and from the timeout,
// and reports whether it was subject to them.
func (s *Slot) clearAnonymous() bool {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.element == nil {
		return false
	}
	s.pool.anonymous.Remove(s.element)
	if s.element = nil; s.timer != nil {
		s.timer.Stop()
	}
	return true
}

// Release frees the slot without closing its connection. It may be called again.
func (s *Slot) Release() {
	s.clearAnonymous()
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if !s.isReleased {
		s.isReleased = true
		s.pool.count--
	}
}
