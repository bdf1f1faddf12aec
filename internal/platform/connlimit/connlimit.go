// Package connlimit bounds the connections of a port, so that callers without
// credentials, or with few rights, can neither exhaust the process's file descriptors nor keep
// trusted callers out.
package connlimit

import (
	"container/list"
	"context"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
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
	// ownerShareCount is the number of an untrusted owner's connections that are replaced last.
	ownerShareCount = 16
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
// connection replaces one beyond an untrusted owner's share, or else the oldest
// unauthenticated one, or else the least recently used untrusted one, or waits.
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
	// untrusted holds the *Slot values within their owners' shares, least recently
	// used first, and excess the other untrusted ones.
	untrusted, excess list.List
	// shares has the elements of untrusted by owner, in the same order.
	shares map[string][]*Slot

	sources sourceTable
}

// Slot is one connection's share of a Pool.
type Slot struct {
	pool       *Pool
	socket     net.Conn
	admittedAt time.Time
	// failureCount is the number of failed authentications that no read has waited for yet.
	failureCount atomic.Int32
	source       netip.Prefix
	// isThrottled says that the next read waits, because the source had too many failures at the slot's admission or last failure.
	isThrottled atomic.Bool

	// The remaining fields are guarded by pool.mutex. queue is the pool's list
	// that has element. It is nil once the slot is trusted or released.
	queue      *list.List
	element    *list.Element
	owner      string
	timer      *time.Timer
	isReleased bool
}

// Admit waits for a slot for socket. If ctx ends first, it closes socket and returns nil.
func (p *Pool) Admit(ctx context.Context, socket net.Conn) *Slot {
	for ctx.Err() == nil {
		switch slot, replaced := p.acquireSlot(socket); {
		case slot != nil:
			return slot
		case replaced != nil:
			_ = replaced.socket.Close()
			replaced.Release()
		default:
			time.Sleep(pollInterval)
		}
	}
	_ = socket.Close()
	return nil
}

// acquireSlot returns a new slot, or else one that the caller must close and release, if any.
func (p *Pool) acquireSlot(socket net.Conn) (slot, replaced *Slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= p.MaxCount || p.anonymous.Len() >= maxAnonymousCount {
		if replaced = p.findReplaceable(); replaced != nil {
			replaced.moveTo(nil)
		}
		return nil, replaced
	}
	p.count++
	slot = &Slot{pool: p, socket: socket, admittedAt: time.Now(), source: getSourceKey(socket.RemoteAddr())}
	slot.isThrottled.Store(p.sources.isThrottled(slot.source))
	if slot.moveTo(&p.anonymous); p.AnonymousTimeout > 0 {
		slot.timer = time.AfterFunc(p.AnonymousTimeout, slot.closeIfAnonymous)
	}
	return slot, nil
}

func (p *Pool) findReplaceable() *Slot {
	switch {
	case p.excess.Len() > 0 && p.anonymous.Len() < maxAnonymousCount:
		return p.excess.Front().Value.(*Slot)
	case p.anonymous.Len() > 0:
		if oldest := p.anonymous.Front().Value.(*Slot); time.Since(oldest.admittedAt) >= p.GracePeriod {
			return oldest
		}
	case p.untrusted.Len() > 0:
		return p.untrusted.Front().Value.(*Slot)
	}
	return nil
}

// moveTo makes the slot the last of queue, or with nil irreplaceable. It needs the pool's mutex.
func (s *Slot) moveTo(queue *list.List) {
	if s.queue != nil {
		s.queue.Remove(s.element)
	}
	if p := s.pool; s.queue == &p.untrusted {
		if p.shares[s.owner] = slices.DeleteFunc(p.shares[s.owner], func(other *Slot) bool { return other == s }); len(p.shares[s.owner]) == 0 {
			delete(p.shares, s.owner)
		}
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.queue = queue; queue != nil {
		s.element = queue.PushBack(s)
	}
}

func (s *Slot) isAnonymous() bool {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return s.queue == &s.pool.anonymous
}

func (s *Slot) closeIfAnonymous() {
	if s.isAnonymous() {
		_ = s.socket.Close()
		s.Release()
	}
}

// markTrusted exempts the connection from replacement and from the timeout.
func (s *Slot) markTrusted() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.exemptSource()
	s.moveTo(nil)
}

// exemptSource records the first valid token of a connection. It needs the pool's mutex.
func (s *Slot) exemptSource() {
	if s.queue == &s.pool.anonymous {
		s.pool.sources.recordValidToken(s.source)
	}
}

// markUntrusted counts a connection that is not trusted as the most recently used of owner.
func (s *Slot) markUntrusted(owner string) {
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.queue == nil {
		return
	}
	s.exemptSource()
	if s.moveTo(&p.untrusted); p.shares == nil {
		p.shares = map[string][]*Slot{}
	}
	if s.owner, p.shares[owner] = owner, append(p.shares[owner], s); len(p.shares[owner]) > ownerShareCount {
		p.shares[owner][0].moveTo(&p.excess)
	}
}

// Release frees the slot without closing its connection. It may be called again.
func (s *Slot) Release() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.moveTo(nil); !s.isReleased {
		s.isReleased = true
		s.pool.count--
	}
}
