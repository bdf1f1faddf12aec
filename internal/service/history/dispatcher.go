package history

import (
	"context"
	"math"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// maxJoinDistance is how many entries a stream may be behind the live dispatcher when it joins. One filtered read usually covers them.
const maxJoinDistance = 1 << 15

// lookupGroupSize is the number of entries whose accounts are looked up in one loop, so that their cache misses overlap.
const lookupGroupSize = 32

// dispatcherKey names one of a shard's two dispatchers.
type dispatcherKey struct {
	shard topology.ShardID
	// isCatchUp selects the dispatcher of the streams that are behind, which therefore delay no live stream.
	isCatchUp bool
}

// dispatcher reads one shard for a set of event streams, each at its own sequence. The shard's leader
// selects the entries of their accounts. The dispatcher looks each up once, and wakes only the streams that have one.
type dispatcher struct {
	reader *shardReader
	dispatcherKey

	mutex sync.Mutex
	// stop ends the goroutine that reads the shard. It is nil while there is no subscription.
	stop context.CancelFunc
	// wake tells that goroutine that a subscription can take entries.
	wake          chan struct{}
	subscriptions map[*subscription]struct{}
	accounts      accountTable
	// readIndex counts the reads that have started.
	readIndex uint64
	// ledgerEnd is the ledger's next sequence number as of the last answer.
	ledgerEnd uint64
	// frontSequence is the greatest end of a read. minSequence is its value after the last read that has not reached the ledger's end.
	// The live dispatcher serves no subscription before minSequence, so of two consecutive reads at least one passes frontSequence.
	frontSequence, minSequence uint64
	// isMissing says that the last read failed.
	isMissing bool
	// entries is the buffer of dispatchEntries.
	entries []ledger.EncodedEntry
}

// subscribe adds a subscription to the shard's live dispatcher if it is close to that, and otherwise to the catch-up.
// hasCaughtUp says that the ledger has recently ended at its sequence.
func (r *shardReader) subscribe(shard topology.ShardID, added *subscription, hasCaughtUp bool) {
	live := r.getDispatcher(dispatcherKey{shard: shard})
	live.mutex.Lock()
	if live.stop == nil && hasCaughtUp || live.stop != nil && added.nextSequence+maxJoinDistance >= live.ledgerEnd && added.nextSequence >= live.minSequence {
		defer live.mutex.Unlock()
		live.addSubscription(added)
		return
	}
	live.mutex.Unlock()
	catchUp := r.getDispatcher(dispatcherKey{shard: shard, isCatchUp: true})
	catchUp.mutex.Lock()
	defer catchUp.mutex.Unlock()
	catchUp.addSubscription(added)
}

func (r *shardReader) getDispatcher(key dispatcherKey) *dispatcher {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.dispatchers[key] == nil {
		r.dispatchers[key] = &dispatcher{reader: r, dispatcherKey: key}
	}
	return r.dispatchers[key]
}

func (d *dispatcher) addSubscription(added *subscription) {
	if d.stop == nil {
		var ctx context.Context
		ctx, d.stop = context.WithCancel(context.Background())
		d.wake, d.subscriptions, d.ledgerEnd, d.isMissing = make(chan struct{}, 1), map[*subscription]struct{}{}, added.nextSequence, false
		d.accounts.subscriptions, d.frontSequence, d.minSequence = map[uint64][]*subscription{}, 0, 0
		go d.runIsolated(ctx, d.wake)
	}
	added.dispatcher, added.joinedReadIndex, d.subscriptions[added] = d, d.readIndex, struct{}{}
	d.accounts.addSubscription(added)
	notify(d.wake)
}

func (d *dispatcher) removeSubscription(removed *subscription) {
	if delete(d.subscriptions, removed); len(d.subscriptions) > 0 {
		d.accounts.removeSubscription(removed)
		return
	}
	d.stop()
	// The next filter names this one as its base, so that the leader frees it.
	d.stop, d.accounts = nil, accountTable{filter: &sunreachv1.ShardLedgerFilter{Id: d.accounts.filter.GetId()}}
}

// runIsolated ends the subscriptions after a panic, because some may have only part of a read. Their clients resume from their cursors.
func (d *dispatcher) runIsolated(ctx context.Context, wake <-chan struct{}) {
	if panics.Catch(func() { d.run(ctx, wake) }) == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx.Err() == nil {
		d.entries = d.entries[:0]
		for subscribed := range d.subscriptions {
			subscribed.detach(errPanic)
		}
	}
}

var errPanic = protocol.NewErrorf(command.CodeUnavailable, "the node has failed while it read a ledger, and its log has the cause; resume from the last cursor")

// run reads the shard until ctx ends. It waits for the next poll after a read that has failed or reached the ledger's end.
func (d *dispatcher) run(ctx context.Context, wake <-chan struct{}) {
	for isBehind := d.isCatchUp; ctx.Err() == nil; {
		if !isBehind {
			sleep(ctx, d.reader.getPollDelay(d.shard))
		}
		request := d.beginRead(ctx)
		if request == nil {
			select {
			case <-wake:
			case <-ctx.Done():
			}
			continue
		}
		answer := d.reader.readShard(ctx, d.shard, request)
		entryCount := d.finishRead(ctx, request, answer)
		if isBehind = answer.GetEndSequence() < answer.GetNextSequence(); isBehind || d.isCatchUp {
			d.reader.paceCatchUp(ctx, request, answer, entryCount)
		}
		isBehind = isBehind || d.isCatchUp && answer.err == nil
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// beginRead returns nil if no subscription can take entries.
func (d *dispatcher) beginRead(ctx context.Context) *sunreachv1.ReadShardLedgerRequest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	d.readIndex++
	selectSequence := d.selectLiveSequence
	if d.isCatchUp {
		selectSequence = d.selectCatchUpSequence
	}
	sequence, isFound := selectSequence()
	if !isFound {
		return nil
	}
	request := &sunreachv1.ReadShardLedgerRequest{FirstSequence: sequence}
	if filter := d.accounts.prepareFilter(); hasFilteringLeaders(d.reader.backend.GetWorld()) {
		request.Filter = filter
	}
	return request
}

// selectLiveSequence returns the least sequence of the subscriptions. It first detaches those whose streams are too slow or too far behind.
func (d *dispatcher) selectLiveSequence() (selected uint64, isFound bool) {
	selected = math.MaxUint64
	for subscribed := range d.subscriptions {
		if subscribed.isFull() || subscribed.nextSequence < d.minSequence {
			subscribed.hasCaughtUp = false
			subscribed.detach(nil)
		} else {
			selected = min(selected, subscribed.nextSequence)
		}
	}
	return selected, len(d.subscriptions) > 0
}

// finishRead serves the subscriptions whose sequences are within answer, and returns the number of entries that they have got.
func (d *dispatcher) finishRead(ctx context.Context, request *sunreachv1.ReadShardLedgerRequest, answer *chunk) (entryCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx.Err() != nil {
		return 0
	}
	if request.GetFilter() != nil {
		d.accounts.recordAnswer(answer)
	}
	if d.isMissing = answer.err != nil; d.isMissing {
		return 0
	}
	d.recordBounds(answer)
	served := make([]*subscription, 0, len(d.subscriptions))
	for subscribed := range d.subscriptions {
		if subscribed.joinedReadIndex == d.readIndex {
			continue // The filter may lack its accounts, and the answer may be older than its sequence.
		}
		if err := answer.checkPosition(d.shard, subscribed.nextSequence); err != nil {
			subscribed.detach(err)
		} else if sequence := subscribed.nextSequence; request.GetFirstSequence() <= sequence && sequence <= answer.GetEndSequence() && !subscribed.isFull() {
			subscribed.servedReadIndex, served = d.readIndex, append(served, subscribed)
		}
	}
	var decoder ledger.Decoder
	err := answer.decodeData(d.shard, 0, func(data []byte, isSelection bool) error {
		return decoder.VisitEncodedEntries(data, isSelection, func(entry *ledger.EncodedEntry) {
			if entry.Sequence < request.GetFirstSequence() {
				return
			}
			if d.entries = append(d.entries, *entry); len(d.entries) == lookupGroupSize {
				entryCount += d.dispatchEntries()
			}
		})
	})
	entryCount += d.dispatchEntries()
	for _, subscribed := range served {
		if err != nil {
			subscribed.detach(err)
		} else {
			subscribed.advance(answer)
		}
	}
	return entryCount
}

// recordBounds sets ledgerEnd, frontSequence and minSequence from the answer to a read.
func (d *dispatcher) recordBounds(answer *chunk) {
	if d.ledgerEnd = answer.GetNextSequence(); d.frontSequence == 0 {
		// The stream that has started the dispatcher may have caught up long ago.
		d.frontSequence = d.ledgerEnd - min(d.ledgerEnd, maxJoinDistance)
	}
	if d.frontSequence = max(d.frontSequence, answer.GetEndSequence()); answer.GetEndSequence() < d.ledgerEnd {
		d.minSequence = d.frontSequence
	}
}

// dispatchEntries empties entries, and returns the number of copies that the subscriptions of the current read have got.
func (d *dispatcher) dispatchEntries() (copyCount int) {
	var recipients [lookupGroupSize][]*subscription
	for index := range d.entries {
		recipients[index] = d.accounts.subscriptions[d.entries[index].Account]
	}
	for index := range d.entries {
		for _, subscribed := range recipients[index] {
			if entry := &d.entries[index]; subscribed.servedReadIndex == d.readIndex && entry.Sequence >= subscribed.nextSequence {
				subscribed.entries.AddEntry(entry)
				subscribed.nextSequence, copyCount = entry.Sequence+1, copyCount+1
			}
		}
	}
	clear(d.entries)
	d.entries = d.entries[:0]
	return copyCount
}
