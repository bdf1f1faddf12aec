package catchup

import (
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const (
	// omissionTimeout is how long a source waits for CanOmitHistory before it includes the history.
	omissionTimeout = time.Second
	// maxOpenSnapshotCount limits the snapshots that one node sends at a time.
	maxOpenSnapshotCount = 2
)

// SnapshotPolicy has the leader's decisions about a snapshot for one follower.
type SnapshotPolicy interface {
	// BeginSnapshot returns the prefix of the generation to send, or nil while its checkpoint is of no use to the follower.
	BeginSnapshot() (prefix []byte)
	// RecordSnapshotIndex takes the index of the checkpoint that was opened.
	RecordSnapshotIndex(index uint64)
	// GetBacklog returns nil unless an upload needs entries up to that index.
	GetBacklog(index uint64) *Backlog
	// CanOmitHistory reports whether the snapshot may be the live state alone.
	CanOmitHistory() bool
}

// snapshotSource reads a checkpoint from a store snapshot, so apply continues meanwhile.
// A payload is the checkpoint's metadata followed by records.
type snapshotSource struct {
	transfers *Transfers
	policy    SnapshotPolicy
	isOpen    bool
	openedAt  time.Duration

	// During a read, these fields belong to its task.
	snapshot kv.Snapshot
	metadata replicastore.Metadata
	// checksums is the value of replicastore.ChecksumsKey, or nil.
	checksums []byte
	// sealed is what the snapshot may omit, and isComplete whether it has all of that.
	sealed     kv.Ranges
	isComplete bool
	// unread is empty until selectRanges has decided.
	unread       kv.Ranges
	omitsHistory bool
	archive      Archive
	// backlog precedes unread, and is nil once it is sent.
	backlog *backlogSource
}

// NewSnapshotSource returns the source of a transfer of KindSnapshot.
func (t *Transfers) NewSnapshotSource(policy SnapshotPolicy) Source {
	return &snapshotSource{transfers: t, policy: policy}
}

// Read implements Source.
func (s *snapshotSource) Read(chunk *Chunk, done func(error)) {
	if !s.isOpen {
		s.open(chunk, done)
	} else if err := s.selectRanges(); err != nil {
		done(err)
	} else {
		s.transfers.config.Environment.RunTask(executor.QueueBulk, func() error { return s.fillChunk(chunk) }, func() { done(nil) })
	}
}

func (s *snapshotSource) open(chunk *Chunk, done func(error)) {
	var prefix []byte
	if s.transfers.openSnapshotCount < maxOpenSnapshotCount {
		prefix = s.policy.BeginSnapshot()
	}
	if prefix == nil {
		done(ErrNotReady)
		return
	}
	environment, isDeleted := s.transfers.config.Environment, false
	s.isOpen, s.openedAt = true, environment.GetTime()
	s.transfers.openSnapshotCount++
	environment.RunTask(executor.QueueBulk, func() error {
		err := s.loadCheckpoint(prefix)
		if isDeleted = errors.Is(err, replicastore.ErrNoReplica); isDeleted {
			return nil
		}
		return err
	}, func() {
		if isDeleted {
			done(replicastore.ErrNoReplica)
			return
		}
		s.policy.RecordSnapshotIndex(s.metadata.Applied.Index)
		if backlog := s.policy.GetBacklog(s.metadata.Applied.Index); backlog != nil {
			s.backlog = newBacklogSource(*backlog, s.archive)
		}
		s.Read(chunk, done)
	})
}

// loadCheckpoint runs off the event loop.
func (s *snapshotSource) loadCheckpoint(prefix []byte) (err error) {
	config := &s.transfers.config
	s.snapshot = replicastore.NewSnapshot(config.Store, prefix)
	if s.metadata, err = replicastore.LoadMetadata(s.snapshot); err != nil {
		return err
	}
	missing, err := replicastore.LoadMissingHistory(s.snapshot)
	if err != nil {
		return err
	}
	if s.archive, err = LoadArchive(s.snapshot); err != nil {
		return err
	}
	if s.checksums, err = s.snapshot.Get(replicastore.ChecksumsKey); err != nil {
		return err
	}
	s.isComplete = missing == nil
	s.sealed, err = config.History.ListSealedRanges(s.snapshot)
	return err
}

// selectRanges returns nil once it is decided what the snapshot includes.
func (s *snapshotSource) selectRanges() error {
	isSelected, allKeys := len(s.unread) > 0, kv.Ranges{replicastore.MachineKeys}
	switch {
	case s.omitsHistory:
	case s.policy.CanOmitHistory():
		if isSelected {
			return ErrAborted // Starting again without the history is faster than finishing with it.
		}
		s.unread, s.omitsHistory = allKeys.Subtract(s.sealed...), true
	case isSelected:
	case s.transfers.config.Environment.GetTime()-s.openedAt < omissionTimeout:
		return ErrNotReady
	case !s.isComplete:
		return replicastore.ErrHistoryMissing
	default:
		s.unread = allKeys
	}
	return nil
}

// fillChunk runs off the event loop.
func (s *snapshotSource) fillChunk(chunk *Chunk) (err error) {
	payload := replicastore.Records(s.metadata.AppendTo(nil))
	headerBytes := len(payload)
	limitBytes := headerBytes + s.transfers.config.ChunkBytes
	if s.backlog != nil {
		var isDone bool
		if payload, isDone, err = s.backlog.appendRecords(payload, s.snapshot, limitBytes); isDone {
			s.backlog = nil
		}
	}
	for s.backlog == nil && len(s.unread) > 0 && len(payload) < limitBytes && err == nil {
		var covered kv.Range
		payload, covered, err = payload.AppendRange(s.snapshot, s.unread[0], limitBytes)
		s.unread = s.unread.Subtract(covered)
	}
	if chunk.IsLast = len(s.unread) == 0; chunk.IsLast && s.checksums != nil {
		payload = payload.Append(replicastore.ChecksumsKey, s.checksums)
	}
	if chunk.IsLast && s.omitsHistory {
		payload = payload.Append(replicastore.MissingHistoryKey, replicastore.MissingHistory{Ranges: s.sealed, Index: s.metadata.Applied.Index}.Encode())
	}
	chunk.Payload, chunk.DataBytes = payload, len(payload)-headerBytes
	return err
}

// Close implements Source.
func (s *snapshotSource) Close() {
	if s.isOpen {
		s.transfers.openSnapshotCount--
	}
	if s.snapshot != nil {
		_ = s.snapshot.Close() // It has only been read.
	}
}

func decodeSnapshotPayload(payload []byte) (replicastore.Metadata, replicastore.Records, error) {
	decoder := wire.NewDecoder(payload)
	metadata := replicastore.ReadMetadata(&decoder)
	return metadata, decoder.ReadFixed(decoder.Len()), decoder.Err()
}

// GetSnapshotIndex returns the index of the checkpoint that chunk belongs to. StoreSnapshotChunk reports an invalid payload.
func GetSnapshotIndex(chunk *Chunk) uint64 {
	metadata, _, _ := decodeSnapshotPayload(chunk.Payload)
	return metadata.Applied.Index
}

// StoreSnapshotChunk writes chunk to the generation with prefix, off the event loop. The
// metadata goes last, so that only a complete generation has any.
func StoreSnapshotChunk(store storage.Store, prefix []byte, chunk *Chunk) error {
	batches := []*kv.Batch{{}}
	metadata, records, err := decodeSnapshotPayload(chunk.Payload)
	if err = errors.Join(err, records.Visit(batches[0].SetShared)); err != nil {
		return fmt.Errorf("snapshot from node=%d for prefix=%x: %w", chunk.Address.From.GetNode(), prefix, err)
	}
	if chunk.IsLast {
		batches = append(batches, metadata.ToBatch())
	}
	return store.Write(prefix, batches...)
}
