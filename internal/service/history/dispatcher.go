package history

import (
	"context"
	"slices"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// recentChunkCount is the number of chunks that a dispatcher keeps, so that a
// stream can join although the dispatcher has advanced since its last read.
const recentChunkCount = 32

// dispatcher follows one shard for all event streams that have caught up with it.
// It looks each entry up once, so its cost does not depend on the number of
// streams, and it wakes only those that have an entry.
type dispatcher struct {
	reader *shardReader
	shard  topology.ShardID

	mutex sync.Mutex
	// stop ends the goroutine that reads the shard. It is nil while there is no subscription.
	stop      context.CancelFunc
	byAccount map[uint64][]*subscription
	// The entries before nextSequence have been dispatched, and recent has the last of them.
	nextSequence uint64
	recent       []dispatchedChunk
	// isMissing says that the last read failed.
	isMissing bool
}

// dispatchedChunk is a chunk of which the entries from firstSequence on were new.
type dispatchedChunk struct {
	*chunk
	firstSequence uint64
}

// subscription is one stream's interest in one shard. The dispatcher's mutex guards it.
type subscription struct {
	dispatcher *dispatcher
	accounts   map[uint64]struct{}
	// wake has capacity for one signal, which says that collect has a result.
	wake chan<- struct{}
	// sequence is the first entry to receive or, once isDetached, the first that was not received.
	sequence   uint64
	entries    []*sunreachv1.LedgerEntry
	isDetached bool
}

// subscribe returns nil if sequence is too old for the shard's dispatcher. The
// caller must have seen that the shard's ledger ended at sequence.
func (r *shardReader) subscribe(shard topology.ShardID, accounts map[uint64]struct{}, sequence uint64, wake chan<- struct{}) *subscription {
	r.mutex.Lock()
	d := r.dispatchers[shard]
	if d == nil {
		d = &dispatcher{reader: r, shard: shard}
		r.dispatchers[shard] = d
	}
	r.mutex.Unlock()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.stop == nil {
		d.start(sequence)
	} else if sequence < d.getFirstSequence() {
		return nil
	}
	added := &subscription{dispatcher: d, accounts: accounts, wake: wake, sequence: sequence}
	// Most accounts have one subscription. They share a list, so that the collector has no object to mark for each.
	onlyAdded := []*subscription{added}
	for account := range accounts {
		if others := d.byAccount[account]; len(others) > 0 {
			d.byAccount[account] = slices.Concat(others, onlyAdded)
		} else {
			d.byAccount[account] = onlyAdded
		}
	}
	for _, dispatched := range d.recent {
		if sequence < dispatched.GetEndSequence() {
			_ = dispatched.visitEntries(shard, max(sequence, dispatched.firstSequence), func(entry *ledger.Entry) { // It has been decoded before.
				if _, isSelected := accounts[entry.Account]; isSelected {
					added.deliver(entry, r.buildEntry(entry, shard, dispatched.GetAssetCount()))
				}
			})
		}
	}
	return added
}

func (d *dispatcher) getFirstSequence() uint64 {
	if len(d.recent) == 0 {
		return d.nextSequence
	}
	return d.recent[0].firstSequence
}

func (d *dispatcher) start(sequence uint64) {
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.byAccount, d.recent, d.nextSequence, d.isMissing = map[uint64][]*subscription{}, nil, sequence, false
	go d.reader.followPages(ctx, d.shard, sequence, d.reader.pollPages, func(next *chunk) bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if ctx.Err() == nil {
			d.dispatchChunk(next)
		}
		return ctx.Err() == nil
	})
}

func (d *dispatcher) dispatchChunk(next *chunk) {
	if d.isMissing = next.err != nil; d.isMissing {
		return
	}
	firstSequence := d.nextSequence
	err := next.visitEntries(d.shard, firstSequence, func(entry *ledger.Entry) {
		if subscriptions := d.byAccount[entry.Account]; len(subscriptions) > 0 {
			built := d.reader.buildEntry(entry, d.shard, next.GetAssetCount())
			for _, subscribed := range subscriptions {
				subscribed.deliver(entry, built)
			}
		}
		d.nextSequence = entry.Sequence + 1
	})
	if err != nil {
		d.detachAll() // Each stream's own read reports the error.
	} else if d.nextSequence = max(d.nextSequence, next.GetEndSequence()); d.nextSequence > firstSequence {
		if d.recent = append(d.recent, dispatchedChunk{next, firstSequence}); len(d.recent) > recentChunkCount {
			d.recent = slices.Delete(d.recent, 0, 1)
		}
	}
}

// deliver queues built, unless that is nil or the stream is too slow. The stream then reads the entry by itself.
func (s *subscription) deliver(entry *ledger.Entry, built *sunreachv1.LedgerEntry) {
	switch {
	case s.isDetached || entry.Sequence < s.sequence:
	case built == nil || len(s.entries) == maxBatchEntryCount:
		s.detach(entry.Sequence)
	default:
		if s.entries = append(s.entries, built); len(s.entries) == 1 {
			s.signal()
		}
	}
}

func (s *subscription) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// detach ends the subscription before sequence.
func (s *subscription) detach(sequence uint64) {
	if s.isDetached {
		return
	}
	s.isDetached, s.sequence = true, max(s.sequence, sequence)
	s.signal()
	d := s.dispatcher
	for account := range s.accounts {
		// A dispatch may be iterating over the list.
		remaining := slices.DeleteFunc(slices.Clone(d.byAccount[account]), func(other *subscription) bool { return other == s })
		if d.byAccount[account] = remaining; len(remaining) == 0 {
			delete(d.byAccount, account)
		}
	}
	if len(d.byAccount) == 0 {
		d.stop()
		d.stop, d.byAccount, d.recent = nil, nil, nil
	}
}

func (d *dispatcher) detachAll() {
	for _, subscriptions := range d.byAccount {
		for _, subscribed := range subscriptions {
			subscribed.detach(d.nextSequence)
		}
	}
}

// collection is all of a subscription's new entries before nextSequence.
type collection struct {
	entries               []*sunreachv1.LedgerEntry
	nextSequence          uint64
	isMissing, isDetached bool
}

func (s *subscription) collect() collection {
	d := s.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result := collection{entries: s.entries, nextSequence: s.sequence, isDetached: s.isDetached}
	if s.entries = nil; !s.isDetached {
		result.nextSequence, result.isMissing = max(s.sequence, d.nextSequence), d.isMissing
	}
	return result
}

func (s *subscription) close() {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	s.detach(0)
}
