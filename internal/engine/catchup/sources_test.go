package catchup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

var testPrefix = replicastore.GetPrefix(0, 1)

type testLayout struct{ replicastore.HistoryLayout }

func (testLayout) ListSealedRanges(kv.Reader) (kv.Ranges, error) { return replicastore.AllHistory, nil }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testPolicy struct{ canOmitHistory bool }

func (testPolicy) GetBacklog(uint64) *Backlog { return nil }
func (testPolicy) BeginSnapshot() []byte      { return testPrefix }
func (testPolicy) RecordSnapshotIndex(uint64) {}
func (p testPolicy) CanOmitHistory() bool     { return p.canOmitHistory }

type storingSink struct {
	recordingSink
	store storage.Store
}

func (s *storingSink) Store(chunk *Chunk, done func(error)) {
	done(StoreSnapshotChunk(s.store, testPrefix, chunk))
}

func TestSnapshotHasTheHistoryOrSaysThatItIsMissing(t *testing.T) {
	t.Parallel()
	const recordCount = 20
	for name, test := range map[string]struct {
		canOmitHistory, isSourceIncomplete bool
		expectedRecordCount                int
		expectedError                      error
	}{
		"live state":        {true, false, recordCount, nil},
		"whole":             {false, false, 2 * recordCount, nil},
		"incomplete source": {false, true, 0, replicastore.ErrHistoryMissing},
	} {
		link, metadata := newTestLink(), replicastore.Metadata{Applied: replicastore.Position{Term: 2, Index: 9}}
		batch := metadata.ToBatch()
		for number := range byte(recordCount) {
			batch.Set([]byte{kv.SpaceState, number}, []byte("state"))
			batch.Set([]byte{kv.SpaceHistory, number}, []byte("history"))
		}
		if test.isSourceIncomplete {
			batch.Set(replicastore.MissingHistoryKey, replicastore.MissingHistory{}.Encode())
		}
		requireNoError(t, link.sender.config.Store.Write(testPrefix, batch))
		result := link.startTransfer(link.sender.NewSnapshotSource(testPolicy{test.canOmitHistory}), &storingSink{store: link.receiver.config.Store})
		link.runFor(2 * omissionTimeout)
		received, count := &replicastore.Reader{Source: link.receiver.config.Store, Prefix: testPrefix}, 0
		requireNoError(t, received.Scan(nil, nil, func(_, _ []byte) bool {
			count++
			return true
		}))
		missing, err := replicastore.LoadMissingHistory(received)
		requireNoError(t, err)
		stored, _ := replicastore.LoadMetadata(received)
		if !errors.Is(*result, test.expectedError) || count != test.expectedRecordCount || (missing != nil) != test.canOmitHistory ||
			(stored.Applied == metadata.Applied) != (*result == nil) || link.sender.openSnapshotCount != 0 {
			t.Errorf("%s: result=%v, record_count=%d, missing=%v and applied=%v; expected %+v", name, *result, count, missing, stored.Applied, test)
		}
	}
}

// newPage returns the entries after previousIndex, up to lastIndex.
func newPage(previousIndex, lastIndex uint64) Page {
	page := Page{Previous: replicastore.Position{Term: 1, Index: previousIndex}}
	for index := previousIndex + 1; index <= lastIndex; index++ {
		page.Entries = append(page.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: []byte("data")})
	}
	return page
}

// testFollower follows Raft's rules for an append, in one term.
type testFollower struct{ appliedIndex, commitIndex, lastIndex uint64 }

func (*testFollower) CanAppend() bool           { return true }
func (f *testFollower) GetCommitIndex() uint64  { return f.commitIndex }
func (f *testFollower) GetAppliedIndex() uint64 { return f.appliedIndex }

func (f *testFollower) Append(message *raftpb.Message) {
	if f.commitIndex <= message.GetIndex() && message.GetIndex() <= f.lastIndex {
		f.commitIndex, f.lastIndex = message.GetCommit(), max(f.lastIndex, message.GetCommit())
	}
}

func (l *testLink) startLogTransfer(t *testing.T, archived Page, firstIndex uint64, follower *testFollower) *error {
	requireNoError(t, l.sender.config.Store.Write(testPrefix, new(Archive).Update(archived, 0, 1<<20).ToBatch(100)))
	const reportedCommitIndex = 5
	return l.startTransfer(l.sender.NewLogSource(testPrefix, reportedCommitIndex, func() uint64 { return firstIndex }), NewLogSink(follower))
}

func TestLogTransferEndsAtTheLeadersMemoryOrAGap(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		archived       Page
		follower       testFollower
		expectedCommit uint64
		expectedError  error
	}{
		"continuous":               {newPage(1, 50), testFollower{0, 5, 5}, 50, nil},
		"outdated commit index":    {newPage(1, 50), testFollower{0, 12, 12}, 50, nil},
		"gap that the log fills":   {newPage(20, 50), testFollower{0, 5, 20}, 50, nil},
		"gap before the archive":   {newPage(20, 50), testFollower{0, 5, 19}, 5, ErrRejected},
		"gap after the last entry": {newPage(1, 49), testFollower{0, 5, 5}, 49, ErrNotArchived},
	} {
		link := newTestLink()
		result := link.startLogTransfer(t, test.archived, 51, &test.follower)
		if link.runFor(time.Second); !errors.Is(*result, test.expectedError) || test.follower.commitIndex != test.expectedCommit {
			t.Errorf("%s: result=%v and commit_index=%d; expected %v and %d", name, *result, test.follower.commitIndex, test.expectedError, test.expectedCommit)
		}
	}
}

func TestLogTransferWaitsForTheFollowersApply(t *testing.T) {
	t.Parallel()
	const lastIndex, entriesPerChunk = 800, 2
	link, follower := newTestLink(), &testFollower{0, 5, 5}
	result := link.startLogTransfer(t, newPage(5, lastIndex), lastIndex+1, follower)
	if link.runFor(2 * time.Second); follower.commitIndex != 5+entriesPerChunk*maxUnappliedChunkCount {
		t.Errorf("commit_index=%d without any apply; expected %d chunks after index 5", follower.commitIndex, maxUnappliedChunkCount)
	}
	follower.appliedIndex = follower.commitIndex
	if link.runFor(2 * time.Second); *result != nil || follower.commitIndex != lastIndex {
		t.Errorf("result=%v and commit_index=%d; expected nil and %d", *result, follower.commitIndex, lastIndex)
	}
}

func TestArchiveIsDeletedWhenReplicatedOrFull(t *testing.T) {
	t.Parallel()
	const entryBytes = 4 + encodedEntryOverheadBytes
	store, archive := newTestLink().sender.config.Store, Archive{}
	for _, step := range []struct {
		added           Page
		replicatedIndex uint64
		expectedIndexes []uint64
	}{
		{newPage(1, 3), 1, []uint64{2, 3}},
		{newPage(3, 5), 1, []uint64{2, 3, 4, 5}},
		{newPage(5, 7), 1, []uint64{6, 7}},
		{Page{}, 7, nil},
		{newPage(7, 20), 7, nil},
	} {
		requireNoError(t, store.Write(testPrefix, archive.Update(step.added, step.replicatedIndex, 5*entryBytes).ToBatch(entryBytes)))
		var indexes []uint64
		for page := (Page{}); ; {
			var err error
			if page, err = LoadPage(store, testPrefix, page.GetLast().Index); len(page.Entries) == 0 {
				requireNoError(t, err)
				break
			}
			indexes = append(indexes, page.GetLast().Index)
		}
		loaded, err := LoadArchive(&replicastore.Reader{Source: store, Prefix: testPrefix})
		if requireNoError(t, err); !slices.Equal(indexes, step.expectedIndexes) || loaded.SizeBytes != len(indexes)*entryBytes {
			t.Errorf("after last_index=%d the store has indexes=%v and size_bytes=%d; expected %v", archive.LastIndex, indexes, loaded.SizeBytes, step.expectedIndexes)
		}
	}
}
