package feed

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// View holds the current contents of all shards. Calls for one shard never overlap.
type View interface {
	// ApplyChanges applies the changes of consecutive entries of each of several
	// shards. It returns an error for each shard whose changes were malformed.
	ApplyChanges(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error
	// ApplyBacklog is ApplyChanges for changes that no reader waits for. It yields to readers and to ApplyChanges.
	ApplyBacklog(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error
	// ApplySnapshot replaces the shard's contents. It yields like ApplyBacklog.
	ApplySnapshot(shard topology.ShardID, snapshot []byte) error
	// EncodeSnapshot returns the shard's contents in the format of ApplySnapshot.
	EncodeSnapshot(shard topology.ShardID) []byte
	// EstimateSnapshotSize returns about the length of EncodeSnapshot, in constant time.
	EstimateSnapshotSize(shard topology.ShardID) int
}

type shardFeed struct {
	// viewMutex is held while the View applies or encodes this shard. It is
	// taken before mutex, which is never held for long: the event loop takes it.
	viewMutex sync.Mutex
	mutex     sync.Mutex
	log       changeLog
	summary   Update
	// These two mirror the log, for readers that take no lock.
	hasPendingSnapshot atomic.Bool
	headTimestamp      atomic.Int64
	// isDiscarded is set from a malformed update until the View has applied a snapshot.
	isDiscarded atomic.Bool
	// publishedAt is the timestamp of the last entry from the local replica.
	publishedAt atomic.Int64
}

// unlockLog releases mutex after a change to the log.
func (f *shardFeed) unlockLog() {
	f.headTimestamp.Store(int64(f.log.head.Timestamp))
	if isPending := f.log.hasPendingSnapshot(); isPending != f.hasPendingSnapshot.Load() {
		f.hasPendingSnapshot.Store(isPending)
	}
	f.mutex.Unlock()
}

func (f *shardFeed) appendEntry(previousIndex uint64, position Position, changes []byte) error {
	f.mutex.Lock()
	defer f.unlockLog()
	err := f.log.checkContinuity(previousIndex, position)
	if err == nil {
		f.log.appendEntry(position, changes)
	}
	return err
}

// runLocked holds mutex while it calls run. A replica's turn waits for mutex, so a panic must release it.
func (f *shardFeed) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

// runUnlocked releases mutex while it calls run, and holds it again even after a panic.
func (f *shardFeed) runUnlocked(run func()) {
	f.mutex.Unlock()
	defer f.mutex.Lock()
	run()
}

// Mirror is a node's copy of the feeds that it has routes for. Any number of
// sources may write to it at once, in any order: it ignores what it already has.
// It is safe for concurrent use.
type Mirror struct {
	// GetCellTime is the clock to compare with timestamps. It is time.Now, unless it is replaced before the first use.
	GetCellTime func() time.Time
	// layout has the regions whose elements of regions are initialized.
	layout    atomic.Pointer[topology.Layout]
	view      View
	regions   [topology.MaxRegionCount]regionFeed
	retention retention
	// isHoldingHistory is set while a region may have to resume after a partition.
	isHoldingHistory atomic.Bool
	// published is signaled when a local replica has published an entry.
	published chan struct{}
}

// NewMirror returns an empty Mirror in front of view. Its logs together retain
// about retainedSizeBytes, or more if that is less than retentionDuration of changes.
func NewMirror(layout topology.Layout, view View, retainedSizeBytes int) *Mirror {
	mirror := &Mirror{GetCellTime: time.Now, view: view, retention: newRetention(retainedSizeBytes / layout.CountShards()), published: make(chan struct{}, 1)}
	mirror.layout.Store(&topology.Layout{})
	mirror.ExtendLayout(layout)
	return mirror
}

// GetLayout returns the regions that the Mirror accepts.
func (m *Mirror) GetLayout() topology.Layout { return *m.layout.Load() }

// ExtendLayout adds the further regions of layout, which the View must accept already. Its calls must not overlap.
func (m *Mirror) ExtendLayout(layout topology.Layout) {
	for region := len(m.GetLayout()); region < len(layout); region++ {
		m.regions[region].initialize(layout[region].ShardCount)
	}
	m.layout.Store(&layout)
}

func (m *Mirror) getShard(shard topology.ShardID) *shardFeed {
	return m.regions[shard.Region()].shards[shard.Index()]
}

// Publish adds the changes, possibly none, of an entry that the local replica
// applied after previousIndex. It copies changes and does not block.
func (m *Mirror) Publish(shard topology.ShardID, previousIndex uint64, position Position, changes []byte) error {
	feed := m.getShard(shard)
	if err := feed.appendEntry(previousIndex, position, changes); err != nil {
		return err
	}
	feed.publishedAt.Store(int64(position.Timestamp))
	trySend(m.published)
	if region := &m.regions[shard.Region()]; region.waiters.count.Load() > 0 && !region.status.Load().HasReached(computeRegionTimestamp(region.shards)) {
		trySend(region.applyRequests)
	}
	return nil
}

// Receive adds an update. It keeps the Data of a snapshot, and copies any other.
func (m *Mirror) Receive(update Update) error {
	if !m.GetLayout().HasShard(update.Shard) {
		return fmt.Errorf("feed update has unknown shard=%v", update.Shard)
	}
	feed := m.getShard(update.Shard)
	feed.mutex.Lock()
	defer feed.unlockLog()
	switch update.Kind {
	case KindChanges:
		return feed.log.appendRecords(update)
	case KindSnapshot:
		feed.log.installSnapshot(update.Position, update.Data)
	case KindSummary:
		if update.supersedes(feed.summary.Position) {
			update.Data = slices.Clone(update.Data)
			feed.summary = update
		}
	default:
		return fmt.Errorf("feed update has unknown kind=%d", update.Kind)
	}
	return nil
}

// IsDiscarded reports whether the View has rejected an update of shard, and has applied no snapshot of it since.
func (m *Mirror) IsDiscarded(shard topology.ShardID) bool {
	return m.getShard(shard).isDiscarded.Load()
}

// GetCursor returns the cursor from which the Mirror subscribes to shard.
func (m *Mirror) GetCursor(shard topology.ShardID) Cursor {
	feed := m.getShard(shard)
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	return Cursor{Shard: shard, Position: feed.log.head}
}

// ListSummaries returns the latest summary of each shard of region, by shard
// index. A shard without one has the zero Update.
func (m *Mirror) ListSummaries(region topology.RegionID) []Update {
	summaries := make([]Update, len(m.regions[region].shards))
	for index := range summaries {
		feed := m.regions[region].shards[index]
		feed.mutex.Lock()
		summaries[index] = feed.summary
		feed.mutex.Unlock()
	}
	return summaries
}

// AppendUpdates appends the updates that a subscriber at cursor lacks, and
// advances cursor past them. The updates' Data is immutable. Without
// allowsSnapshot, a cursor that is behind the log gets only the summary.
func (m *Mirror) AppendUpdates(updates []Update, cursor *Cursor, allowsSnapshot bool) []Update {
	feed := m.getShard(cursor.Shard)
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.log.hasLost(cursor.Position) {
		cursor.Position = Position{}
	}
	if allowsSnapshot && cursor.Index < feed.log.getOldestIndex() {
		snapshot := m.takeSnapshotLocked(cursor.Shard, cursor.filter)
		if updates = append(updates, snapshot); snapshot.Index > cursor.Index {
			cursor.Position = snapshot.Position
		}
	}
	switch log := &feed.log; {
	case cursor.Index < log.getOldestIndex():
	case cursor.stepEnd != 0:
		updates = log.appendStep(updates, cursor)
	default:
		if updates = log.history.appendUpdates(updates, cursor); cursor.Index < log.head.Index {
			updates = append(updates, Update{
				Kind: KindChanges, Shard: cursor.Shard, PreviousIndex: cursor.Index,
				Position: log.head, Data: log.data[log.findOffsetAfter(cursor.Index):],
			})
			cursor.Position = log.head
		}
	}
	if cursor.summary != feed.summary.Position && cursor.filter == nil {
		updates = append(updates, feed.summary)
		cursor.summary = feed.summary.Position
	}
	return updates
}

// takeSnapshotLocked releases the shard's mutex while it encodes the View. filter may be nil.
func (m *Mirror) takeSnapshotLocked(shard topology.ShardID, filter Filter) Update {
	feed := m.getShard(shard)
	if feed.log.hasPendingSnapshot() {
		pending := Update{Kind: KindSnapshot, Shard: shard, Position: feed.log.base, Data: feed.log.snapshot}
		if filter != nil {
			feed.runUnlocked(func() { pending.Data = filter.AppendSelected(nil, pending.Data) })
		}
		return pending
	}
	feed.runUnlocked(feed.viewMutex.Lock)
	defer feed.viewMutex.Unlock()
	encodeSnapshot := m.view.EncodeSnapshot
	if filter != nil {
		encodeSnapshot = filter.EncodeSnapshot
	}
	var data []byte
	feed.runUnlocked(func() { data = encodeSnapshot(shard) })
	// A subscriber applies a snapshot once its region's timestamp reaches this one. The
	// shard's own watermark can stay beyond the region's for as long as a partition lasts.
	position := feed.log.applied
	position.Timestamp = min(position.Timestamp, max(m.GetStatus(shard.Region()).regionTimestamp, m.GetChangeTimestamp(shard.Region())))
	return Update{Kind: KindSnapshot, Shard: shard, Position: position, Data: data}
}

func trySend(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
