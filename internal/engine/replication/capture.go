package replication

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// captureTimeout bounds the time for which a capture defers checkpoints.
	captureTimeout  = 30 * time.Second
	maxCaptureCount = 16
)

var (
	// ErrCaptureTimeout means that no entry after the cut was committed in time.
	ErrCaptureTimeout = errors.New("no entry after the cut was committed within 30 s")
	// ErrTooManyCaptures means that a shard has 16 captures waiting already.
	ErrTooManyCaptures = errors.New("too many captures are waiting")
)

// capture is a request for the shard's records at a cut.
type capture struct {
	isAfterCut func(data []byte) bool
	done       func(kv.Snapshot, uint64, error)
	expiresAt  time.Duration
	snapshot   kv.Snapshot
}

func (c *capture) isDue(entry *raftpb.Entry) bool {
	data := getCommandData(entry)
	return data != nil && c.isAfterCut(data)
}

// CaptureBefore takes a checkpoint just before the first entry, of those not
// yet applied, whose data satisfies isAfterCut. It calls done exactly once, on
// the event loop, with an error or with the shard's stored records at that
// point and the index of the last entry in them. done owns the snapshot.
func (h *Host) CaptureBefore(shard topology.ShardID, isAfterCut func(data []byte) bool, done func(snapshot kv.Snapshot, index uint64, err error)) {
	group := h.groupsByShard[shard]
	switch {
	case group == nil || group.data.machine == nil:
		done(nil, 0, fmt.Errorf("shard=%s: %w", shard, ErrNoReplica))
	case group.lacksHistory():
		done(nil, 0, fmt.Errorf("shard=%s: %w", shard, ErrHistoryMissing))
	case len(group.captures) >= maxCaptureCount:
		done(nil, 0, fmt.Errorf("shard=%s: %w", shard, ErrTooManyCaptures))
	default:
		group.finishBackgroundApply()
		group.captures = append(group.captures, &capture{isAfterCut: isAfterCut, done: done, expiresAt: h.now + captureTimeout})
	}
}

func (g *group) isCaptureDue(entry *raftpb.Entry) bool {
	for _, capture := range g.captures {
		if capture.isDue(entry) {
			return true
		}
	}
	return false
}

// beginDueCaptures starts one checkpoint for all captures that must precede
// the next entry.
func (g *group) beginDueCaptures() {
	var due, waiting []*capture
	for _, capture := range g.captures {
		if capture.isDue(g.committed[0]) {
			due = append(due, capture)
		} else {
			waiting = append(waiting, capture)
		}
	}
	if g.captures = waiting; len(due) > 0 {
		g.beginCheckpoint(due)
	}
}

func (g *group) expireCaptures() {
	for len(g.captures) > 0 && g.host.now >= g.captures[0].expiresAt {
		expired := g.captures[0]
		g.captures = g.captures[1:]
		expired.done(nil, 0, fmt.Errorf("shard=%s: %w", g.shard, ErrCaptureTimeout))
	}
}

// failCaptures ends the captures whose checkpoint will never be written.
func (g *group) failCaptures(cause error) {
	failed := g.captures
	g.captures = nil
	if g.data.isEncodingCheckpoint() {
		failed = append(failed, g.data.checkpointJob.captures...)
	}
	for _, capture := range failed {
		capture.done(nil, 0, fmt.Errorf("shard=%s: %w", g.shard, cause))
	}
}
