package history

import (
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// maxPendingSizeBytes is about 1,000 entries. A subscription with that many gets no further chunk until its stream has collected them.
const maxPendingSizeBytes = 24 << 10

// streamSignals wakes a stream. Each channel has capacity for one signal.
type streamSignals struct {
	// pending says that a subscription has entries, and urgent that one is half full or has ended.
	pending, urgent chan struct{}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// subscription is one stream's interest in one shard. The dispatcher's mutex guards it.
type subscription struct {
	dispatcher *dispatcher
	accounts   map[uint64]struct{}
	signals    streamSignals
	// joinedReadIndex is that of the last read that started without the subscription's accounts, and servedReadIndex that of the last that has served it.
	joinedReadIndex, servedReadIndex uint64
	collection
}

// collection is a subscription's progress.
type collection struct {
	// entries has all of its entries before nextSequence that were not collected before.
	entries      ledger.Selection
	nextSequence uint64
	bounds       shardBounds
	// hasCaughtUp says that nextSequence is at least the ledger's end in a read that started after the subscription.
	hasCaughtUp bool
	// isDetached says that the dispatcher no longer serves the subscription. If err is set, the stream ends with it.
	isDetached bool
	err        error
}

func (s *subscription) isFull() bool { return len(s.entries.GetData()) >= maxPendingSizeBytes }

// advance records that the subscription has got its entries of source.
func (s *subscription) advance(source *chunk) {
	s.nextSequence, s.bounds = max(s.nextSequence, source.GetEndSequence()), getShardBounds(source.ShardLedger)
	s.hasCaughtUp = s.hasCaughtUp || s.nextSequence == source.GetNextSequence()
	switch sizeBytes := len(s.entries.GetData()); {
	case s.hasCaughtUp && s.dispatcher.isCatchUp:
		s.detach(nil)
	case sizeBytes >= maxPendingSizeBytes/2:
		notify(s.signals.urgent)
	case sizeBytes > 0:
		notify(s.signals.pending)
	}
}

func (s *subscription) detach(err error) {
	if !s.isDetached {
		s.isDetached, s.err = true, err
		s.dispatcher.removeSubscription(s)
		notify(s.signals.urgent)
	}
}

// collect takes the subscription's entries. isMissing says that the shard's last read has failed.
func (s *subscription) collect() (collected collection, isMissing bool) {
	d := s.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if s.isFull() {
		notify(d.wake)
	}
	collected, s.entries = s.collection, ledger.Selection{ExpectedSizeBytes: min(maxPendingSizeBytes, len(s.entries.GetData())*3/2)}
	return collected, d.isMissing && !s.isDetached
}

func (s *subscription) close() {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	s.detach(nil)
}
