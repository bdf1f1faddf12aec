package history

import (
	"maps"
	"math/rand/v2"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	// A filter is replaced once it has maxWordAccountCount accounts per word, and starts with half as many.
	maxWordAccountCount = 8
	minFilterCapacity   = 64
	// maxFilterAccountCount bounds a request to about 1 MiB. A node with more accounts on one shard reads whole pages.
	maxFilterAccountCount = 1 << 17
)

// accountTable finds the subscriptions of an account, and keeps the shard's leader's copy of its accounts up to date.
type accountTable struct {
	// subscriptions has a key for each account in the filter. An account whose last subscription has ended
	// stays until the filter is replaced, so a stream that reopens with the same players changes nothing.
	subscriptions map[uint64][]*subscription
	activeCount   int
	// addedAccounts are in no filter yet.
	addedAccounts []uint64
	// capacity is the number of accounts that the filter is sized for. It is zero if the leader needs a new one.
	capacity int
	// filter is that of the last request, or only its ID once the leader has it. A request may outlive its read, so it is never modified.
	filter *sunreachv1.ShardLedgerFilter
}

func (t *accountTable) addSubscription(added *subscription) {
	// Most accounts have one subscription. They share a list, so that the collector has no object to mark for each.
	// A longer list belongs to one account, and is modified in place.
	onlyAdded := []*subscription{added}
	for account := range added.accounts {
		others, isKnown := t.subscriptions[account]
		if len(others) > 0 {
			t.subscriptions[account] = append(others, added)
			continue
		}
		if t.subscriptions[account], t.activeCount = onlyAdded, t.activeCount+1; !isKnown {
			t.addedAccounts = append(t.addedAccounts, account)
		}
	}
}

func (t *accountTable) removeSubscription(removed *subscription) {
	for account := range removed.accounts {
		if current := t.subscriptions[account]; len(current) > 1 {
			index := slices.Index(current, removed)
			t.subscriptions[account] = slices.Delete(current, index, index+1)
		} else {
			t.subscriptions[account], t.activeCount = nil, t.activeCount-1
		}
	}
}

// prepareFilter returns a filter that has every account of the table, or nil if there are too many.
func (t *accountTable) prepareFilter() *sunreachv1.ShardLedgerFilter {
	previous, added := t.filter, t.addedAccounts
	switch t.addedAccounts = nil; {
	case len(t.subscriptions) > min(t.capacity, 2*t.activeCount+minFilterCapacity):
		maps.DeleteFunc(t.subscriptions, func(_ uint64, subscriptions []*subscription) bool { return len(subscriptions) == 0 })
		if t.capacity, t.filter = max(minFilterCapacity, 2*t.activeCount), nil; t.activeCount <= maxFilterAccountCount {
			t.filter = &sunreachv1.ShardLedgerFilter{
				Id: rand.Uint64(), BaseId: previous.GetId(), WordCount: uint32(t.capacity / maxWordAccountCount), Accounts: slices.Collect(maps.Keys(t.subscriptions)),
			}
		}
	case len(added) == 0 || previous == nil:
	case len(previous.GetAccounts()) == 0:
		t.filter = &sunreachv1.ShardLedgerFilter{Id: rand.Uint64(), BaseId: previous.GetId(), Accounts: added}
	default: // The last read has failed, so the leader may lack its accounts too.
		t.filter = &sunreachv1.ShardLedgerFilter{
			Id: rand.Uint64(), BaseId: previous.GetBaseId(), WordCount: previous.GetWordCount(), Accounts: slices.Concat(previous.GetAccounts(), added),
		}
	}
	return t.filter
}

// recordAnswer takes the answer to a read with the last result of prepareFilter.
func (t *accountTable) recordAnswer(answer *chunk) {
	switch {
	case answer.err != nil:
	case !answer.GetIsFiltered():
		t.capacity = 0
	case len(t.filter.GetAccounts()) > 0:
		t.filter = &sunreachv1.ShardLedgerFilter{Id: t.filter.GetId()}
	}
}
