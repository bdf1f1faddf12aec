// Package limits bounds what each caller uses of a node.
//
// A caller is a token's role and subject, and has one Account for all of its connections and
// interfaces. The server reserves each cost from that account before it incurs it. table.go
// has every limit by role, and says whether callers share it and what happens at it.
//
// The node's CPU and disk time are a fixed limit only for a player; service/scheduler divides them between the accounts.
package limits

import (
	"cmp"
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	// trackedRateCount bounds the memory of the rates. The least recently active
	// caller is evicted, and would have had a full allowance by then.
	trackedRateCount = 1 << 18
)

// Config has the limits that an operator can change.
type Config struct {
	// PlayerRequestsPerSecond limits the RPCs with each player's tokens. Zero selects the default.
	PlayerRequestsPerSecond int
}

// Accounts has the accounts of one node. It is safe for concurrent use.
type Accounts struct {
	requestsPerSecond int
	roles             map[auth.Role]*role
	anonymous         *Account

	mutex sync.Mutex
	// open has the accounts that are open or have a reservation.
	open map[caller]*Account
	// rates outlives the accounts.
	rates *simplelru.LRU[caller, *playerRates]
}

type caller struct {
	roleName auth.Role
	subject  string
}

// role is a role's limits, and its pools of those that are shared.
type role struct {
	roleLimits
	sharedPools [resourceCount]pool
	// totals has a counter for each limit with a maxTotal.
	totals [resourceCount]*counter
}

// NewAccounts returns the accounts of a node that has no callers.
func NewAccounts(config Config) *Accounts {
	// NewLRU fails only for a size that is not positive.
	rates, _ := simplelru.NewLRU[caller, *playerRates](trackedRateCount, nil)
	accounts := &Accounts{
		requestsPerSecond: cmp.Or(config.PlayerRequestsPerSecond, DefaultPlayerRequestsPerSecond),
		roles:             map[auth.Role]*role{}, open: map[caller]*Account{}, rates: rates,
	}
	var pools [resourceCount]map[string]pool
	for name, limits := range limitsByRole {
		accounts.roles[name] = &role{roleLimits: limits}
		for resource, bound := range limits.resources {
			if pools[resource] == nil {
				pools[resource] = map[string]pool{}
			}
			if bound.pool != "" && pools[resource][bound.pool] == nil {
				pools[resource][bound.pool] = newPool(bound)
			}
			if bound.maxTotal > 0 {
				accounts.roles[name].totals[resource] = &counter{max: bound.maxTotal}
			}
			accounts.roles[name].sharedPools[resource] = pools[resource][bound.pool]
		}
	}
	accounts.anonymous = accounts.Open(roleAnonymous, "")
	return accounts
}

// Open returns the account of a caller, whose role must be valid. Call its Close when the caller's RPC ends.
func (a *Accounts) Open(roleName auth.Role, subject string) *Account {
	key := caller{roleName, subject}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	account := a.open[key]
	if account == nil {
		account = a.newAccount(key)
		a.open[key] = account
	}
	account.referenceCount.Add(1)
	return account
}

func (a *Accounts) newAccount(key caller) *Account {
	account := &Account{accounts: a, caller: key, role: a.roles[key.roleName]}
	account.pools = account.role.sharedPools
	for resource := range account.role.resources {
		if bound := &account.role.resources[resource]; bound.max > 0 && bound.pool == "" {
			account.pools[resource] = newPool(*bound)
			if own, isCounter := account.pools[resource].(*counter); isCounter {
				own.total, own.reducedMax = account.role.totals[resource], bound.reducedMax
			}
		} else if shared, isCounter := account.pools[resource].(*counter); isCounter {
			account.shares[resource].shared = shared
			account.pools[resource] = &account.shares[resource]
		}
	}
	if account.role.hasRate {
		if account.rate, _ = a.rates.Get(key); account.rate == nil {
			account.rate = newPlayerRates(a.requestsPerSecond)
			a.rates.Add(key, account.rate)
		}
	}
	return account
}

// removeIfUnused forgets account, unless it has been opened again.
func (a *Accounts) removeIfUnused(account *Account) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if account.referenceCount.Load() == 0 && a.open[account.caller] == account {
		delete(a.open, account.caller)
	}
}

type accountKey struct{}

// NewContext returns a context for which Find returns account.
func NewContext(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// Find returns the account of ctx, or else the one that all callers without a token share.
func (a *Accounts) Find(ctx context.Context) *Account {
	if account, found := ctx.Value(accountKey{}).(*Account); found {
		return account
	}
	return a.anonymous
}
