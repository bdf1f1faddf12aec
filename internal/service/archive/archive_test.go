package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

var (
	testLayout = topology.Layout{{Name: "europe", ShardCount: 1}}
	testShards = testLayout.ListShards()
	testPrefix = replicastore.GetPrefix(testShards[0], 1)
)

// testReplica is a Node with one shard.
type testReplica struct {
	Node
	t        *testing.T
	archive  *Archive
	uploader *Uploader
	world    *topology.World
	store    *memory.Store
	state    *economy.State
	now      hlc.Timestamp
	// log starts at index 2, and has lost its entries up to droppedIndex.
	log                         []*raftpb.Entry
	droppedIndex, uploadedIndex uint64
	// mintCount is that of each entry.
	mintCount uint64
	hashes    map[hlc.Timestamp]uint64
}

func newTestReplica(t *testing.T) *testReplica {
	settings := NewSettings(1)
	settings.Location, settings.CheckpointIntervalSeconds, settings.RetentionSeconds = t.TempDir(), 3600, 3600
	opened, err := Open(settings)
	economytest.RequireNoError(t, err)
	economytest.RequireNoError(t, opened.store.CreateRoot(t.Context(), opened.getWorldPath()))
	opened.objectSizeBytes = 32 << 10
	r := &testReplica{t: t, archive: opened, store: memory.NewStore(), now: hlc.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)), droppedIndex: 1, mintCount: 200, hashes: map[hlc.Timestamp]uint64{}}
	economytest.RequireNoError(t, r.store.Write(testPrefix, economy.NewGenesis(testShards[0], testLayout, catalog.GetDefault()), r.getMetadata().ToBatch()))
	r.world = &topology.World{Regions: testLayout, ClusterVersion: format.Latest}
	r.uploader = NewUploader(opened, r, slog.New(slog.DiscardHandler))
	r.loadState()
	return r
}

func (r *testReplica) loadState() {
	var err error
	r.state, err = economy.Load(testShards[0], &replicastore.Reader{Source: r.store, Prefix: testPrefix})
	economytest.RequireNoError(r.t, err)
}

func (r *testReplica) getMetadata() replicastore.Metadata {
	return replicastore.Metadata{Applied: replicastore.Position{Term: 1, Index: uint64(len(r.log)) + 1}}
}

// applyMints applies count entries a minute apart, each followed by one of Raft's own, and then stores a checkpoint.
func (r *testReplica) applyMints(count int) {
	var output economy.Output
	for range count {
		r.now = r.now.Add(time.Minute + time.Microsecond)
		var builder economy.EntryBuilder
		for number := range r.mintCount {
			mint := command.Command{Operation: command.OperationMint, Credits: []command.Amount{{Asset: catalog.GetDefault().ListAssets()[0].ID, Quantity: 1}}, Caller: []byte("test"), Reason: []byte("quest")}
			mint.Key, mint.Player = command.KeyID{High: uint64(r.now.Time().UnixMilli()) << 15, Low: number * 0x9e3779b97f4a7c15}, topology.PlayerID{Account: 1 + number}
			builder.AddCommand(mint.Append(nil), nil)
		}
		for _, data := range [][]byte{nil, builder.Finish(r.now, 0)} {
			r.log = append(r.log, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(len(r.log)) + 2), Data: data})
			r.state.Apply(uint64(len(r.log))+1, data, &output)
		}
		economytest.RequireEqual(r.t, "code", output.Results[0].Code, command.CodeOK)
		r.hashes[r.now] = r.state.GetHash()
	}
	replay := Replay{Store: r.store, Prefix: testPrefix, state: r.state}
	economytest.RequireNoError(r.t, errors.Join(replay.writeCheckpoint(), r.store.Write(testPrefix, r.getMetadata().ToBatch())))
}

func (r *testReplica) GetCellTime() hlc.Timestamp                        { return r.now }
func (r *testReplica) SetUploadedIndex(_ topology.ShardID, index uint64) { r.uploadedIndex = index }

func (r *testReplica) GetWorld() *topology.World { return r.world }

func (r *testReplica) ReadBacklog(context.Context, topology.ShardID) ([]*raftpb.Entry, error) {
	return r.log[r.droppedIndex-1:], nil
}

func (r *testReplica) OpenCheckpoint(context.Context, topology.ShardID) (kv.Snapshot, error) {
	return replicastore.NewSnapshot(r.store, testPrefix), nil
}

func (r *testReplica) ReadAppliedLog(_ context.Context, _ topology.ShardID, previousIndex uint64, _ int) (replication.AppliedLog, error) {
	if previousIndex < r.droppedIndex {
		return replication.AppliedLog{}, replication.ErrEntriesDropped
	}
	entries := r.log[min(int(previousIndex)-1, len(r.log)):]
	return replication.AppliedLog{Entries: entries[:min(len(entries), 7)], Applied: r.getMetadata()}, nil
}

func (r *testReplica) beginTerm() *logUploader {
	return r.uploader.newLogUploader(testShards[0])
}

// uploadCheckpoint does not wait for the log.
func (r *testReplica) uploadCheckpoint(term *logUploader) error {
	ended := make(chan struct{})
	close(ended)
	return r.uploader.uploadCheckpoint(r.t.Context(), ledShard{logUploader: term, ended: ended})
}

// upload uploads the log, and a checkpoint if one is due, which it reports.
func (r *testReplica) upload(term *logUploader) (isDue bool) {
	r.t.Helper()
	economytest.RequireNoError(r.t, term.uploadAll(r.t.Context()))
	if isDue = term.needsCheckpoint(r.now, r.getMetadata().Applied.Index); isDue {
		economytest.RequireNoError(r.t, r.uploadCheckpoint(term))
	}
	return isDue
}

func (r *testReplica) findCut(limit hlc.Timestamp) (Cut, error) {
	return r.archive.FindCut(r.t.Context(), testLayout, testShards, limit)
}

// checkRestore compares the replay up to timestamp with the state at that time, and returns its records.
func (r *testReplica) checkRestore(timestamp hlc.Timestamp) kv.Reader {
	r.t.Helper()
	cut, err := r.findCut(timestamp)
	economytest.RequireNoError(r.t, err)
	economytest.RequireEqual(r.t, "cut", cut.Timestamp, timestamp)
	replay := Replay{Chain: cut.Chains[0], Limit: timestamp, Store: memory.NewStore(), Prefix: testPrefix}
	_, err = replay.Run(r.t.Context(), r.archive)
	economytest.RequireNoError(r.t, err)
	reader := &replicastore.Reader{Source: replay.Store, Prefix: testPrefix}
	restored, err := economy.Load(testShards[0], reader)
	economytest.RequireNoError(r.t, err)
	economytest.RequireEqual(r.t, "hash", restored.GetHash(), r.hashes[timestamp])
	return reader
}

// checkHistory compares the history of a restore at the last checkpoint with the replica's.
func (r *testReplica) checkHistory() {
	r.t.Helper()
	listRecords := func(reader kv.Reader) replicastore.Records {
		records, _, err := replicastore.Records{}.AppendRange(reader, replicastore.AllHistory[0], 1<<30)
		economytest.RequireNoError(r.t, err)
		return records
	}
	if restored, expected := listRecords(r.checkRestore(r.now)), listRecords(&replicastore.Reader{Source: r.store, Prefix: testPrefix}); !slices.Equal(restored, expected) {
		r.t.Errorf("the restored history has %d bytes, and differs from the replica's %d", len(restored), len(expected))
	}
}

func (r *testReplica) listFiles(directory string) (paths []string, sizeBytes int64) {
	paths, _ = filepath.Glob(filepath.Join(r.archive.settings.Location, r.archive.getShardPath(testShards[0], directory, "*")))
	for _, path := range paths {
		information, err := os.Stat(path)
		economytest.RequireNoError(r.t, err)
		sizeBytes += information.Size()
	}
	return paths, sizeBytes
}

func TestEveryEntryIsRestorableAcrossOverlappingLeaders(t *testing.T) {
	r := newTestReplica(t)
	deposed := r.beginTerm()
	r.upload(deposed)
	for count := range 6 {
		r.applyMints(count + 1)
		r.upload(r.beginTerm())
		r.applyMints(1)
		r.upload(deposed)
	}
	for timestamp := range r.hashes {
		r.checkRestore(timestamp)
	}
}

func TestHistoryIsUploadedOnceAndOutlivesPruning(t *testing.T) {
	r := newTestReplica(t)
	term := r.beginTerm()
	r.upload(term)
	var addedSizes []int64
	for range 6 {
		_, previousBytes := r.listFiles(chunkDirectory)
		r.applyMints(60)
		economytest.RequireEqual(t, "is_due", r.upload(term), true)
		_, sizeBytes := r.listFiles(chunkDirectory)
		addedSizes = append(addedSizes, sizeBytes-previousBytes)
	}
	if addedSizes[5] > addedSizes[1]*5/4 {
		t.Errorf("the checkpoints added %v bytes, expected no growth with the history", addedSizes)
	}
	// The last checkpoint stays, however old it is.
	economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(30*time.Minute)))
	checkpoints, _ := r.listFiles(checkpointDirectory)
	economytest.RequireEqual(t, "checkpoint_count", len(checkpoints), 2)
	r.checkRestore(r.now.Add(-59 * (time.Minute + time.Microsecond)))
	economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)))
	segments, _ := r.listFiles(logDirectory)
	economytest.RequireEqual(t, "segment_count", len(segments), 1)
	r.checkHistory()
}

func TestFirstCheckpointIsContinuedByALateLeader(t *testing.T) {
	r := newTestReplica(t)
	r.upload(r.beginTerm())
	r.applyMints(3)
	economytest.RequireNoError(t, r.beginTerm().uploadAll(t.Context()))
	for timestamp := range r.hashes {
		r.checkRestore(timestamp)
	}
}

func TestDroppedEntriesLeaveAGap(t *testing.T) {
	r := newTestReplica(t)
	term := r.beginTerm()
	r.upload(term)
	r.applyMints(3)
	r.upload(term)
	beforeGap := r.now
	r.applyMints(3)
	r.droppedIndex = r.getMetadata().Applied.Index
	if err := term.uploadAll(t.Context()); !errors.Is(err, replication.ErrEntriesDropped) {
		t.Fatalf("error = %v, expected %v", err, replication.ErrEntriesDropped)
	}
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	r.applyMints(1)
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), beforeGap)
	// The next leader also finds that a checkpoint is due.
	economytest.RequireEqual(t, "is_due", r.upload(r.beginTerm()), true)
	r.checkRestore(r.now)
	cut, err := r.findCut(r.now - 1)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "cut", cut.Timestamp, beforeGap)
}

func TestLostEntriesAreNotContinued(t *testing.T) {
	r := newTestReplica(t)
	r.applyMints(40)
	term, oldDisk, oldLength := r.beginTerm(), r.store.Clone(), len(r.log)
	r.upload(term)
	r.applyMints(60)
	r.upload(term)
	lostAt := r.now
	r.store.Memory, r.log = oldDisk, r.log[:oldLength]
	r.loadState()
	term = r.beginTerm()
	if err := term.uploadAll(t.Context()); !errors.Is(err, errAhead) {
		t.Fatalf("error = %v, expected %v", err, errAhead)
	}
	r.applyMints(70)
	economytest.RequireEqual(t, "is_due", r.upload(term), true)
	r.checkHistory()
	r.checkRestore(lostAt)
}

func TestDamagedOrRenamedObjectIsRefused(t *testing.T) {
	r := newTestReplica(t)
	term := r.beginTerm()
	r.upload(term)
	r.applyMints(10)
	r.upload(term)
	paths, _ := r.listFiles(logDirectory)
	first, err := os.ReadFile(paths[0])
	economytest.RequireNoError(t, err)
	if strings.Contains(string(first), "quest") {
		t.Error("a segment has plaintext")
	}
	for _, content := range [][]byte{first, first[:len(first)-1], nil} {
		economytest.RequireNoError(t, os.WriteFile(paths[1], content, 0o600))
		r.forgetDamage()
		cut, err := r.findCut(r.now - 1)
		economytest.RequireNoError(t, err)
		replay := Replay{Chain: cut.Chains[0], Limit: cut.Timestamp, Store: memory.NewStore(), Prefix: testPrefix}
		if _, err := replay.Run(t.Context(), r.archive); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("error = %v, expected one about damage", err)
		}
	}
}

func TestResumedShardInheritsItsHistory(t *testing.T) {
	r := newTestReplica(t)
	term := r.beginTerm()
	r.upload(term)
	r.mintCount = 2
	r.applyMints(1500)
	r.upload(term)
	// These entries prune the oldest keys of the checkpoint.
	r.applyMints(200)
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	for life := range uint64(2) {
		cut, err := r.findCut(Latest)
		economytest.RequireNoError(t, err)
		resumed, err := r.archive.Resume(t.Context(), cut.Chains[0], cut.Timestamp, memory.NewStore(), func(*economy.State, hlc.Timestamp) {})
		economytest.RequireNoError(t, err)
		economytest.RequireNoError(t, resumed.Mark(nil))
		economytest.RequireNoError(t, r.archive.PutResumed(t.Context(), resumed))
		economytest.RequireEqual(t, "life", replicastore.GetLife(resumed.index), life+1)
		if len(resumed.skipped.chunks) == 0 || len(resumed.skipped.pruned) == 0 {
			t.Fatalf("the resumed shard has skipped %d chunks and pruned %d ranges, expected some of each", len(resumed.skipped.chunks), len(resumed.skipped.pruned))
		}
		state, err := economy.Load(testShards[0], resumed.records)
		economytest.RequireNoError(t, err)
		r.hashes[r.now] = state.GetHash()
	}
	economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)))
	r.checkHistory()

	// What the lost replica still uploads is ignored.
	resumedAt := r.now
	r.applyMints(70)
	r.upload(term)
	cut, err := r.findCut(Latest)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "cut", cut.Timestamp, resumedAt)
	if err := r.beginTerm().uploadAll(t.Context()); !errors.Is(err, errSuperseded) {
		t.Errorf("error = %v, expected %v", err, errSuperseded)
	}
}
