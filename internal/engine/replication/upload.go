package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// A node may upload the logs that it leads. The upload then counts as one more replica: all
// replicas keep the entries that it lacks, in their stores and within the same limit.

// ErrEntriesDropped means that a replica no longer has the requested entries.
var ErrEntriesDropped = errors.New("the replica no longer has the entries")

// AppliedLog is consecutive applied entries of a replica, whose data never changes.
type AppliedLog struct {
	Entries []*raftpb.Entry
	// Applied describes all entries that the replica has applied.
	Applied replicastore.Metadata
	// storedPrefix is set if only the generation with that prefix may have the entries.
	storedPrefix []byte
}

// SetUploading says whether the logs that the node leads wait for SetUploadedIndex.
func (h *Host) SetUploading(isUploading bool) { h.config.IsUploading = isUploading }

// SetUploadedIndex says that the upload needs no entry of the shard up to index.
func (h *Host) SetUploadedIndex(shard topology.ShardID, index uint64) {
	if g := h.groupsByShard[shard]; g != nil {
		g.log.uploadedIndex = index
	}
}

// ListLeaderTerms returns the term of each shard that the node serves as its leader.
func (h *Host) ListLeaderTerms() map[topology.ShardID]uint64 {
	terms := map[topology.ShardID]uint64{}
	for _, g := range h.groups {
		if g.isServing() {
			terms[g.shard] = g.term
		}
	}
	return terms
}

// GetStorePrefix returns the prefix of the stored records of the shard's replica.
func (h *Host) GetStorePrefix(shard topology.ShardID) ([]byte, error) {
	if g := h.groupsByShard[shard]; g != nil && !g.isEmpty() {
		return g.data.reader.Prefix, nil
	}
	return nil, fmt.Errorf("shard=%s: %w", shard, ErrNoReplica)
}

// ReadAppliedLog returns about limitBytes of the entries after previousIndex. LoadStored must follow.
func (h *Host) ReadAppliedLog(shard topology.ShardID, previousIndex uint64, limitBytes int) (AppliedLog, error) {
	prefix, err := h.GetStorePrefix(shard)
	if err != nil {
		return AppliedLog{}, err
	}
	g := h.groupsByShard[shard]
	log := AppliedLog{Applied: g.data.Metadata}
	if previousIndex+1 < g.log.getFirstIndex() {
		log.storedPrefix = prefix
	} else if previousIndex < g.data.Applied.Index {
		entries, err := g.log.Entries(previousIndex+1, g.data.Applied.Index+1, uint64(limitBytes))
		mustSucceed(err)
		log.Entries = slices.Clone(entries)
	}
	return log, nil
}

// LoadStored completes the result of ReadAppliedLog with the same arguments, off the event loop.
func (l *AppliedLog) LoadStored(store kv.Reader, previousIndex uint64, limitBytes int) error {
	for l.storedPrefix != nil && limitBytes > 0 {
		page, err := catchup.LoadPage(store, l.storedPrefix, previousIndex)
		if err != nil {
			return err
		}
		if len(page.Entries) == 0 || page.Previous.Index != previousIndex {
			break
		}
		l.Entries, previousIndex = append(l.Entries, page.Entries...), page.GetLast().Index
		limitBytes -= replicastore.SumDataBytes(page.Entries)
	}
	if l.storedPrefix != nil && len(l.Entries) == 0 {
		return fmt.Errorf("%w after index=%d", ErrEntriesDropped, previousIndex)
	}
	return nil
}

// Backlog is the start of the applied entries that a replica has, and that the upload may lack.
type Backlog struct {
	inMemory      []*raftpb.Entry
	uploadedIndex uint64
	// storedPrefix is set if the generation with that prefix may have earlier entries.
	storedPrefix []byte
}

// ReadBacklog returns the shard's Backlog. A replica that has heard from no leader counts all of its entries.
func (h *Host) ReadBacklog(shard topology.ShardID) (Backlog, error) {
	const limitBytes = 1 << 20
	prefix, err := h.GetStorePrefix(shard)
	if err != nil {
		return Backlog{}, err
	}
	g := h.groupsByShard[shard]
	backlog, droppedIndex := Backlog{uploadedIndex: g.log.uploadedIndex}, g.log.getFirstIndex()-1
	if backlog.uploadedIndex < droppedIndex {
		backlog.storedPrefix = prefix
	}
	log, err := h.ReadAppliedLog(shard, max(backlog.uploadedIndex, droppedIndex), limitBytes)
	backlog.inMemory = log.Entries
	return backlog, err
}

// LoadEntries returns the first entries of the backlog, off the event loop.
func (b Backlog) LoadEntries(store kv.Reader) ([]*raftpb.Entry, error) {
	if b.storedPrefix != nil {
		if page, err := catchup.LoadPage(store, b.storedPrefix, b.uploadedIndex); err != nil || len(page.Entries) > 0 {
			return page.Entries, err
		}
	}
	return b.inMemory, nil
}

// GetBacklog implements catchup.SnapshotPolicy.
func (c *catchUp) GetBacklog(index uint64) *catchup.Backlog {
	g := c.follower.group
	if !g.host.config.IsUploading || g.log.uploadedIndex >= index || !acceptsBacklog(g.host.world.GetClusterVersion()) {
		return nil
	}
	backlog := &catchup.Backlog{PreviousIndex: g.log.uploadedIndex}
	if previousIndex := max(g.log.uploadedIndex, g.log.getFirstIndex()-1); previousIndex < index {
		backlog.InMemory = g.log.readPage(previousIndex, index)
	}
	return backlog
}

// readPage returns a copy of the list of the entries after previousIndex through lastIndex, which must be in memory.
func (l *raftLog) readPage(previousIndex, lastIndex uint64) catchup.Page {
	entries, err := l.Entries(previousIndex+1, lastIndex+1, math.MaxUint64)
	mustSucceed(err)
	return catchup.Page{Previous: position{Term: l.getTerm(previousIndex), Index: previousIndex}, Entries: slices.Clone(entries)}
}

// isLagArchived reports whether the next checkpoint stores the entries after replicatedIndex. An upload always
// lags by a second, so it counts only once it is behind the previous checkpoint. Until then the shared log keeps them.
func (g *group) isLagArchived() bool {
	if g.host.config.IsUploading {
		return g.log.replicatedIndex < g.data.checkpoint.Applied.Index
	}
	return g.log.replicatedIndex < g.lag.laggedCommit
}

// getRecyclableIndex returns the last entry that the shared log need not keep. The entries that are
// not uploaded stay for one more checkpoint, so that the upload and the log together replace a damaged store.
func (g *group) getRecyclableIndex() uint64 {
	if !g.host.config.IsUploading {
		return g.data.durableIndex
	}
	if g.data.failure != nil {
		return g.log.getFirstIndex() - 1 // No checkpoint follows, so listStalledEntries repeats all that is in memory.
	}
	// A restart takes only the position of its first entry.
	return min(g.data.durableIndex, max(g.log.replicatedIndex, g.data.previousDurableIndex, 1)-1)
}

// LogTail is the end of a replica's applied log.
type LogTail struct {
	catchup.Page
	AppliedIndex, UploadedIndex uint64
}

// ReadLogTail returns the applied entries after previousIndex, or for zero those of the last few lagIntervals, and reports
// whether they are all in memory and within limitBytes. The slice is valid until the next call of the Host.
func (h *Host) ReadLogTail(shard topology.ShardID, previousIndex uint64, limitBytes int) (tail LogTail, isComplete bool) {
	g := h.groupsByShard[shard]
	if g == nil {
		return LogTail{}, false
	}
	if tail.AppliedIndex, tail.UploadedIndex = g.data.Applied.Index, g.log.uploadedIndex; previousIndex >= tail.AppliedIndex {
		return tail, true
	}
	if previousIndex == 0 {
		previousIndex = max(g.log.getFirstIndex()-1, min(g.lag.laggedCommit, tail.AppliedIndex-1))
	}
	if previousIndex+1 < g.log.getFirstIndex() || previousIndex == tail.AppliedIndex {
		return tail, false
	}
	entries, err := g.log.Entries(previousIndex+1, tail.AppliedIndex+1, uint64(limitBytes))
	mustSucceed(err)
	tail.Page = catchup.Page{Previous: position{Term: g.log.getTerm(previousIndex), Index: previousIndex}, Entries: entries}
	return tail, tail.GetLast().Index == tail.AppliedIndex
}
