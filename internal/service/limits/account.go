package limits

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Cost is an amount of a resource.
type Cost struct {
	Resource Resource
	Amount   int64
	// Cancel ends the context of Reserve. It is needed only for the Calls of callers without a token, which are evicted.
	Cancel context.CancelFunc
}

// Account is what one caller uses of a node. It is safe for concurrent use.
type Account struct {
	accounts *Accounts
	caller
	role *role
	// pools has nil for a resource without a limit.
	pools [resourceCount]pool
	// shares has the elements of pools for the shared limits that refuse.
	shares [resourceCount]share
	// rate is nil unless the role has one.
	rate *playerRates
	// referenceCount counts the calls of Open without a Close, and the reservations.
	referenceCount atomic.Int64
}

// Close undoes one Open. The account keeps its usage until the last reservation is released.
func (a *Account) Close() {
	if a.referenceCount.Add(-1) == 0 {
		a.accounts.removeIfUnused(a)
	}
}

// HasLimit reports whether the caller's use of resource is bounded.
func (a *Account) HasLimit(resource Resource) bool { return a.pools[resource] != nil }

// GetMaxRequestBytes returns the size of the caller's largest request.
func (a *Account) GetMaxRequestBytes() int { return a.role.maxRequestBytes }

// CheckRequestSize fails if sizeBytes exceeds GetMaxRequestBytes.
func (a *Account) CheckRequestSize(sizeBytes int) error {
	if sizeBytes > a.role.maxRequestBytes {
		return protocol.NewErrorf(command.CodeInvalidArgument, "request size %d exceeds the caller's limit of %d bytes", sizeBytes, a.role.maxRequestBytes)
	}
	return nil
}

// Reserve admits cost, waits until it can, or refuses it, as the caller's limit says. The error is
// a *protocol.Error, or that of ctx. The reservation is nil, which is valid, if there is no limit.
func (a *Account) Reserve(ctx context.Context, cost Cost) (*Reservation, error) {
	bound := a.pools[cost.Resource]
	if bound == nil {
		return nil, nil
	}
	if err := bound.acquire(ctx, cost); errors.Is(err, errFull) {
		return nil, a.newRefusal(cost.Resource)
	} else if errors.Is(err, errShareUsed) {
		return nil, a.newShareRefusal(cost.Resource)
	} else if err != nil {
		return nil, err
	}
	if cost.Resource == Calls && a.rate != nil {
		if err := a.admitRequest(); err != nil {
			bound.release(cost.Amount)
			return nil, err
		}
	}
	return a.newReservation(cost), nil
}

// Charge is Reserve for a cost that has been incurred, and so cannot be refused. The resource's limit must be the account's own, and one that refuses.
func (a *Account) Charge(cost Cost) *Reservation {
	if !a.HasLimit(cost.Resource) {
		return nil
	}
	reservation := a.newReservation(Cost{Resource: cost.Resource})
	reservation.Add(cost.Amount)
	return reservation
}

// CheckLimit returns the refusal of Reserve if the caller has reached its limit of resource, which must be the account's own, and one that refuses.
func (a *Account) CheckLimit(resource Resource) error {
	if a.HasLimit(resource) && a.pools[resource].(*counter).isFull() {
		return a.newRefusal(resource)
	}
	return nil
}

func (a *Account) newReservation(cost Cost) *Reservation {
	a.referenceCount.Add(1)
	return &Reservation{account: a, pool: a.pools[cost.Resource], amount: cost.Amount}
}

// Reservation is a cost that counts until its Release. It is safe for concurrent use, and the methods of a nil one do nothing.
type Reservation struct {
	pool pool

	mutex sync.Mutex
	// account is nil once the reservation is released.
	account *Account
	amount  int64
}

// Add corrects the reserved amount by delta, which may be negative, and is never refused. It does nothing after Release.
// The resource's limit must be the account's own, and one that refuses.
func (r *Reservation) Add(delta int64) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.account != nil {
		r.amount += delta
		r.pool.(*counter).release(-delta)
	}
}

// IsAtLimit reports whether all reservations of the resource together have reached its limit, which must be the account's own, and one that refuses.
func (r *Reservation) IsAtLimit() bool { return r != nil && r.pool.(*counter).isFull() }

// Release returns the reserved amount. Further calls do nothing.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.account != nil {
		r.pool.release(r.amount)
		r.account.Close()
		r.account = nil
	}
}
