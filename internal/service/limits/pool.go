package limits

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// errFull is a pool's refusal, which the account describes.
var errFull = errors.New("the limit is reached")

// errShareUsed is the refusal of a pool that has room only for other accounts.
var errShareUsed = errors.New("the account's share is used")

// pool applies one limit's policy. A queue that is fair between accounts would be another implementation.
type pool interface {
	acquire(ctx context.Context, cost Cost) error
	release(amount int64)
}

func newPool(bound limit) pool {
	switch bound.policy {
	case waitInOrder:
		return waitingPool{semaphore.NewWeighted(bound.max)}
	case evictOldest:
		return &evictingPool{maxCount: int(bound.max)}
	default:
		return &counter{max: bound.max, admitsExcess: bound.policy == refuseWhenFull}
	}
}

// counter is the pool of the policies that refuse. Only it can be charged without a check.
type counter struct {
	max          int64
	admitsExcess bool
	used         atomic.Int64
	// total, if set, has the sum of this counter and those of the role's other accounts. While that is full, reducedMax applies.
	total      *counter
	reducedMax int64
}

// exceedsReducedMax reports whether used is too much because total is full.
func (c *counter) exceedsReducedMax(used int64) bool {
	return c.total != nil && used > c.reducedMax && c.total.isFull()
}

func (c *counter) acquire(_ context.Context, cost Cost) error {
	for {
		used := c.used.Load()
		if used >= c.max || used+cost.Amount > c.max && !c.admitsExcess || c.exceedsReducedMax(used+cost.Amount) {
			return errFull
		}
		if c.used.CompareAndSwap(used, used+cost.Amount) {
			c.addToTotal(cost.Amount)
			return nil
		}
	}
}

func (c *counter) release(amount int64) {
	c.used.Add(-amount)
	c.addToTotal(-amount)
}

func (c *counter) addToTotal(amount int64) {
	if c.total != nil {
		c.total.used.Add(amount)
	}
}

func (c *counter) isFull() bool {
	used := c.used.Load()
	return used >= c.max || c.exceedsReducedMax(used)
}

// maxSharePercent is how much one account can hold of what the others leave free of a shared counter.
// No few accounts can so fill it, and the limit needs no knowledge of their number.
const maxSharePercent = 75

// share is one account's part of a counter. Its first reservation needs only to fit.
type share struct {
	shared *counter
	used   atomic.Int64
}

func (s *share) acquire(ctx context.Context, cost Cost) error {
	if err := s.shared.acquire(ctx, cost); err != nil {
		return err
	}
	used := s.used.Add(cost.Amount)
	if usedByOthers := s.shared.used.Load() - used; used > cost.Amount && 100*used > maxSharePercent*(s.shared.max-usedByOthers) {
		s.release(cost.Amount)
		return errShareUsed
	}
	return nil
}

func (s *share) release(amount int64) {
	s.used.Add(-amount)
	s.shared.release(amount)
}

type waitingPool struct{ slots *semaphore.Weighted }

func (p waitingPool) acquire(ctx context.Context, cost Cost) error {
	return p.slots.Acquire(ctx, cost.Amount)
}

func (p waitingPool) release(amount int64) { p.slots.Release(amount) }

// evictingPool counts reservations, each of which lasts until its context ends.
type evictingPool struct {
	maxCount int
	mutex    sync.Mutex
	holders  []holder
}

type holder struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (p *evictingPool) acquire(ctx context.Context, cost Cost) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.holders = slices.DeleteFunc(p.holders, func(held holder) bool { return held.ctx.Err() != nil })
	if len(p.holders) == p.maxCount {
		p.holders[0].cancel()
	}
	p.holders = append(p.holders, holder{ctx, cost.Cancel})
	return nil
}

func (*evictingPool) release(int64) {}
