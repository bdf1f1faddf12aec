package replication

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// captureTimeout bounds the time for which a capture defers checkpoints.
	captureTimeout  = 30 * time.Second
	maxCaptureCount = 16
)

var (
	// ErrCaptureTimeout means that no entry after the snapshot timestamp was committed in time.
	ErrCaptureTimeout = errors.New("no entry after the snapshot timestamp was committed within 30 s")
	// ErrTooManyCaptures means that a shard has 16 captures waiting already.
	ErrTooManyCaptures = errors.New("too many captures are waiting")
)

// capture is a request for the shard's records at a snapshot timestamp.
type capture struct {
	isAfterSnapshotTimestamp func(data []byte) bool
	done                     func(kv.Snapshot, uint64, error)
	expiresAt                time.Duration
	snapshot                 kv.Snapshot
}

func (c *capture) isDue(entry *raftpb.Entry) bool {
	data := replicastore.GetCommandData(entry)
	return data != nil && c.isAfterSnapshotTimestamp(data)
}

// CaptureBefore takes a checkpoint just before the first entry, of those not
// yet in a turn, whose data satisfies isAfterSnapshotTimestamp. It calls done exactly once, on
// the event loop, with an error or with the shard's stored records at that
// point and the index of the last entry in them. done owns the snapshot.
func (h *Host) CaptureBefore(shard topology.ShardID, isAfterSnapshotTimestamp func(data []byte) bool, done func(snapshot kv.Snapshot, index uint64, err error)) {
	if group := h.groupsByShard[shard]; group != nil && group.data.machine != nil && group.repair.LacksHistory() {
		done(nil, 0, fmt.Errorf("shard=%s: %w", shard, ErrHistoryMissing))
		return
	}
	h.CaptureLiveStateBefore(shard, isAfterSnapshotTimestamp, done)
}

// CaptureLiveStateBefore is CaptureBefore for a caller that reads no history, which the snapshot may lack.
func (h *Host) CaptureLiveStateBefore(shard topology.ShardID, isAfterSnapshotTimestamp func(data []byte) bool, done func(snapshot kv.Snapshot, index uint64, err error)) {
	group := h.groupsByShard[shard]
	switch {
	case group == nil || group.data.machine == nil:
		done(nil, 0, fmt.Errorf("shard=%s: %w", shard, ErrNoReplica))
	case len(group.checkpointer.captures) >= maxCaptureCount:
		done(nil, 0, fmt.Errorf("shard=%s: %w", shard, ErrTooManyCaptures))
	default:
		group.checkpointer.captures = append(group.checkpointer.captures, &capture{isAfterSnapshotTimestamp: isAfterSnapshotTimestamp, done: done, expiresAt: h.now + captureTimeout})
	}
}

func (c *checkpointer) isCaptureDue(entry *raftpb.Entry) bool {
	for _, capture := range c.captures {
		if capture.isDue(entry) {
			return true
		}
	}
	return false
}

// beginDueCaptures starts one checkpoint for all captures that must precede
// the next entry.
func (c *checkpointer) beginDueCaptures() {
	var due, waiting []*capture
	for _, capture := range c.captures {
		if capture.isDue(c.group.applier.committed[0]) {
			due = append(due, capture)
		} else {
			waiting = append(waiting, capture)
		}
	}
	if c.captures = waiting; len(due) > 0 {
		c.beginCheckpoint(due)
	}
}

func (c *checkpointer) expireCaptures() {
	for len(c.captures) > 0 && c.group.host.now >= c.captures[0].expiresAt {
		expired := c.captures[0]
		c.captures = c.captures[1:]
		expired.done(nil, 0, fmt.Errorf("shard=%s: %w", c.group.shard, ErrCaptureTimeout))
	}
}

// failCaptures ends the captures whose checkpoint will never be written.
func (c *checkpointer) failCaptures(cause error) {
	g := c.group
	failed := c.captures
	c.captures = nil
	if g.data.isEncodingCheckpoint() {
		failed = append(failed, g.data.checkpointJob.captures...)
	}
	for _, capture := range failed {
		capture.done(nil, 0, fmt.Errorf("shard=%s: %w", g.shard, cause))
	}
}
