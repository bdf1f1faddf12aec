package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// failingBacklogNode fails ReadBacklog while err is set.
type failingBacklogNode struct {
	*testReplica
	err error
}

func (n *failingBacklogNode) ReadBacklog(ctx context.Context, shard topology.ShardID) ([]*raftpb.Entry, error) {
	if n.err != nil {
		return nil, n.err
	}
	return n.testReplica.ReadBacklog(ctx, shard)
}

func TestLagOutlastsAFailedReadOfTheBacklog(t *testing.T) {
	r, _ := newArchivedReplica(t)
	archivedAt := r.now
	r.applyMints(10)
	r.interceptRequests(func(string, string) error { return objectstore.ErrNoRoot })
	term, node := r.beginTerm(), &failingBacklogNode{r, errors.New("the read has failed")}
	term.node = node
	economytest.RequireEqual(t, "is_failed", term.estimateArchivedTime(t.Context()) != nil, true)
	node.err = nil
	economytest.RequireEqual(t, "is_failed", term.uploadAll(t.Context()) != nil, true)
	economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), archivedAt)
}

func TestLagWithoutABacklogCountsFromTheStoredCheckpoint(t *testing.T) {
	r, _ := newArchivedReplica(t)
	archivedAt := r.now
	r.droppedIndex, r.now = r.getMetadata().Applied.Index, r.now.Add(time.Hour)
	r.interceptRequests(func(string, string) error { return objectstore.ErrNoRoot })
	term := r.beginTerm()
	economytest.RequireNoError(t, term.estimateArchivedTime(t.Context()))
	economytest.RequireEqual(t, "is_failed", term.uploadAll(t.Context()) != nil, true)
	economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), archivedAt)
}
