package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

// interceptedStore fails a request for whose operation and name getError returns an error.
type interceptedStore struct {
	objectstore.Store
	getError func(operation, name string) error
}

func (s interceptedStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.getError("put", name); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s interceptedStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.getError("get", name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

func (s interceptedStore) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	if err := s.getError("list", directory); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, directory, startAfter)
}

// interceptRequests replaces the uploader, as a restart of the node does.
func (r *testReplica) interceptRequests(getError func(operation, name string) error) {
	intercepted := *r.archive
	intercepted.directStore = interceptedStore{r.archive.directStore, getError}
	r.uploader = NewUploader(&intercepted, r, r.uploader.logger)
}

// forgetDamage makes later restores independent of the uploader, as those of another process are.
func (r *testReplica) forgetDamage() {
	reopened, err := Open(r.archive.settings)
	economytest.RequireNoError(r.t, err)
	r.archive = reopened
}

// newArchivedReplica has three checkpoints that share history, and a log after the last. Its replica has dropped all entries.
func newArchivedReplica(t *testing.T) (*testReplica, *logUploader) {
	r := newTestReplica(t)
	r.mintCount = 60
	term := r.beginTerm()
	for _, count := range []int{0, 61, 61, 10} {
		r.applyMints(count)
		r.upload(term)
	}
	r.droppedIndex = r.getMetadata().Applied.Index - 1
	return r, term
}

func (r *testReplica) checkHealth(term *logUploader) {
	r.t.Helper()
	economytest.RequireNoError(r.t, term.scrubObjects(r.t.Context(), term.archive, func(context.Context, time.Duration) error { return nil }))
	economytest.RequireNoError(r.t, term.verifyChain(r.t.Context()))
}

func (r *testReplica) findHistoryChunk() string {
	checkpoints, err := r.archive.listCheckpoints(r.t.Context(), testShards[0])
	economytest.RequireNoError(r.t, err)
	loaded, err := r.archive.loadManifest(r.t.Context(), testShards[0], checkpoints[len(checkpoints)-1])
	economytest.RequireNoError(r.t, err)
	for _, part := range loaded.chunks {
		if position, _ := parsePosition(part.name); position == checkpoints[1] {
			return filepath.Join(r.archive.settings.Location, r.archive.getShardPath(testShards[0], chunkDirectory, part.name))
		}
	}
	r.t.Fatal("the last checkpoint shares no chunk")
	return ""
}

func damageFile(path string) error { return os.Truncate(path, 20) }

// damageChunk also removes the chunk's duplicate, if it has one.
func damageChunk(path string) error {
	return errors.Join(damageFile(path), os.RemoveAll(getTwinPath(path)))
}

func TestEveryKindOfLossIsReportedAndRepaired(t *testing.T) {
	selectFile := func(directory string, offset int) func(*testReplica) string {
		return func(r *testReplica) string {
			paths, _ := r.listFiles(directory)
			return paths[len(paths)-offset]
		}
	}
	for object, getPath := range map[string]func(*testReplica) string{
		"manifest": selectFile(checkpointDirectory, 1), "last chunk": selectFile(chunkDirectory, 1), "shared chunk": (*testReplica).findHistoryChunk,
		"last segment": selectFile(logDirectory, 1), "earlier segment": selectFile(logDirectory, 2),
		"shard": func(r *testReplica) string {
			return filepath.Join(r.archive.settings.Location, r.archive.getShardPath(testShards[0]))
		},
	} {
		for fault, injectFault := range map[string]func(string) error{"deleted": os.RemoveAll, "damaged": damageFile} {
			if object == "shard" && fault == "damaged" {
				continue
			}
			t.Run(object+" "+fault, func(t *testing.T) {
				t.Parallel()
				r, term := newArchivedReplica(t)
				r.checkHealth(term)
				economytest.RequireEqual(t, "loss_count before the fault", r.uploader.GetStatus().LossCount, 0)
				economytest.RequireNoError(t, injectFault(getPath(r)))
				if r.checkHealth(term); r.uploader.GetStatus().LastLoss == "" {
					t.Error("the status has no loss")
				}
				economytest.RequireEqual(t, "is_due", r.upload(term), true)
				r.applyMints(1)
				economytest.RequireEqual(t, "is_due after the repair", r.upload(term), false)
				r.checkHealth(term)
				economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), r.now)
				economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)))
				r.forgetDamage()
				r.checkHistory()
			})
		}
	}
}

func TestDeniedAccessIsNoLoss(t *testing.T) {
	r, _ := newArchivedReplica(t)
	economytest.RequireNoError(t, r.archive.PutWorld(t.Context(), &topology.World{}))
	deniedSuffix := "none"
	r.interceptRequests(func(operation, name string) error {
		// Without access to the key of its encryption, a bucket still reports an absent object.
		if _, err := os.Stat(filepath.Join(r.archive.settings.Location, name)); err == nil && operation == "get" && strings.HasSuffix(name, deniedSuffix) {
			return os.ErrPermission
		}
		return nil
	})
	term := r.beginTerm()
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	deniedSuffix = ""
	if err := term.scrubObjects(t.Context(), term.archive, func(context.Context, time.Duration) error { return nil }); !errors.Is(err, os.ErrPermission) {
		t.Errorf("the scrub has error=%v, expected the denial", err)
	}
	deniedSuffix = "none"
	economytest.RequireNoError(t, term.verifyChain(t.Context()))
	economytest.RequireEqual(t, "loss_count after a denial of all objects", r.uploader.GetStatus().LossCount, 0)

	deniedSuffix = filepath.Base(r.findHistoryChunk())
	if r.checkHealth(term); r.uploader.GetStatus().LossCount == 0 {
		t.Error("the denial of one object is no loss")
	}
}

func TestResumedShardGetsADamagedChunkFromItsPreviousLife(t *testing.T) {
	r, _ := newArchivedReplica(t)
	economytest.RequireNoError(t, damageChunk(r.findHistoryChunk()))
	r.droppedIndex = 1
	for range 2 {
		cut, err := r.findCut(Latest)
		economytest.RequireNoError(t, err)
		resumed, err := r.archive.Resume(t.Context(), cut.Chains[0], cut.Timestamp, memory.NewStore(), func(*economy.State, hlc.Timestamp) {})
		economytest.RequireNoError(t, err)
		economytest.RequireNoError(t, resumed.Mark(nil))
		economytest.RequireNoError(t, r.archive.PutResumed(t.Context(), resumed))
		state, err := economy.Load(testShards[0], resumed.records)
		economytest.RequireNoError(t, err)
		r.hashes[r.now] = state.GetHash()
		r.checkHistory()

		// The archive now knows the damage.
		need := repair.Need{Shard: testShards[0], MinIndex: resumed.index, Ranges: replicastore.AllHistory}
		_, index, err := r.archive.RebuildHistory(t.Context(), r, need, memory.NewStore())
		economytest.RequireNoError(t, err)
		economytest.RequireEqual(t, "index", index, resumed.index)
		r.forgetDamage()
	}
}

func TestLostSegmentIsUploadedAgainWhileTheReplicaHasIt(t *testing.T) {
	r, term := newArchivedReplica(t)
	r.droppedIndex = 1
	paths, _ := r.listFiles(logDirectory)
	economytest.RequireNoError(t, os.Remove(paths[len(paths)-2]))
	if r.checkHealth(term); term.getRestorableTime() >= r.now {
		t.Errorf("restorable_time=%d includes the lost segment", term.getRestorableTime())
	}
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	r.checkRestore(r.now)
}

func TestEarlierGapIsReportedByALaterLeader(t *testing.T) {
	r, _ := newArchivedReplica(t)
	paths, _ := r.listFiles(logDirectory)
	lost, _ := parseSegment(filepath.Base(paths[3]))
	economytest.RequireNoError(t, os.Remove(paths[3]))
	term := r.beginTerm()
	r.upload(term)
	if r.checkHealth(term); !strings.Contains(r.uploader.GetStatus().LastLoss, "after "+FormatTime(lost.previous.Timestamp)) {
		t.Errorf("last_loss=%q, expected the gap after %s", r.uploader.GetStatus().LastLoss, FormatTime(lost.previous.Timestamp))
	}
}

func TestLostTopologyIsStoredAgain(t *testing.T) {
	r := newTestReplica(t)
	r.uploader.shards[testShards[0]] = ledShard{logUploader: r.beginTerm()}
	for lossCount, injectFault := range []func(string) error{func(string) error { return nil }, damageFile, os.Remove} {
		pattern := filepath.Join(r.archive.settings.Location, r.archive.getWorldPath(topologyDirectory, "*"))
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			economytest.RequireNoError(t, injectFault(path))
		}
		r.now = r.now.Add(verificationInterval)
		economytest.RequireNoError(t, r.uploader.uploadWorld(t.Context()))
		economytest.RequireEqual(t, "loss_count", r.uploader.GetStatus().LossCount, uint64(lossCount))
		paths, _ = filepath.Glob(pattern)
		_, err := r.archive.getObject(t.Context(), r.archive.getWorldPath(topologyDirectory, filepath.Base(paths[0])))
		economytest.RequireNoError(t, err)
	}
}

func TestRefusedTopologyIsStoredAgain(t *testing.T) {
	r, isRefused := newTestReplica(t), false
	r.interceptRequests(func(operation, _ string) error {
		if isRefused = isRefused && operation != "put"; isRefused && operation == "get" {
			return os.ErrPermission
		}
		return nil
	})
	r.uploader.shards[testShards[0]] = ledShard{logUploader: r.beginTerm()}
	economytest.RequireNoError(t, r.uploader.uploadWorld(t.Context()))
	isRefused, r.now = true, r.now.Add(verificationInterval)
	economytest.RequireNoError(t, r.uploader.uploadWorld(t.Context()))
	economytest.RequireEqual(t, "is_refused", isRefused, false)
}

func TestCheckpointDoesNotOvertakeTheLog(t *testing.T) {
	r := newTestReplica(t)
	r.mintCount = 2
	term := r.beginTerm()
	r.upload(term)
	r.applyMints(1)
	r.upload(term)
	r.applyMints(70)
	economytest.RequireNoError(t, r.uploadCheckpoint(term))
	r.upload(r.beginTerm())
	for timestamp := range r.hashes {
		r.checkRestore(timestamp)
	}
}

func TestLagOutlastsAnElectionDuringAnOutage(t *testing.T) {
	r, _ := newArchivedReplica(t)
	archivedAt := r.now
	r.applyMints(10)
	r.interceptRequests(func(string, string) error { return objectstore.ErrNoRoot })
	term := r.beginTerm()
	economytest.RequireNoError(t, term.estimateArchivedTime(t.Context()))
	economytest.RequireEqual(t, "is_failed", term.uploadAll(t.Context()) != nil, true)
	economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), archivedAt)
}

func TestLagGrowsWhileTheArchiveCannotBeRead(t *testing.T) {
	r, _ := newArchivedReplica(t)
	var listErr error
	r.interceptRequests(func(operation, _ string) error { return map[string]error{"list": listErr}[operation] })
	term, verifiedAt := r.beginTerm(), r.now
	r.upload(term)
	listErr = errors.New("access denied")
	r.applyMints(3)
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	economytest.RequireEqual(t, "is_failed", term.verifyIfDue(t.Context()) != nil, true)
	economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), verifiedAt)
}

func TestCheckpointKeepsItsChunksAcrossAnOutageAndARestart(t *testing.T) {
	r := newTestReplica(t)
	r.archive.objectSizeBytes = 1
	r.mintCount = 400
	r.applyMints(50)
	var putCount int
	countPuts := func(failures map[int]error) error {
		putCount = 0
		r.interceptRequests(func(operation, name string) error {
			if operation != "put" || !strings.Contains(name, chunkDirectory) {
				return nil
			}
			putCount++
			return failures[putCount]
		})
		term := r.beginTerm()
		economytest.RequireNoError(t, term.uploadAll(t.Context()))
		return r.uploadCheckpoint(term)
	}
	economytest.RequireNoError(t, countPuts(map[int]error{3: objectstore.ErrNoRoot}))
	chunks, _ := r.listFiles(chunkDirectory)
	economytest.RequireEqual(t, "put_count", putCount, len(chunks)+1)

	economytest.RequireNoError(t, os.RemoveAll(filepath.Dir(filepath.Dir(chunks[0]))))
	errStopped := errors.New("the node has stopped")
	economytest.RequireEqual(t, "is_stopped", errors.Is(countPuts(map[int]error{len(chunks): errStopped}), errStopped), true)
	economytest.RequireNoError(t, countPuts(nil))
	if putCount > len(chunks)-progressChunkCount/2 {
		t.Errorf("the second attempt has uploaded %d of %d chunks, expected it to share the first one's history", putCount, len(chunks))
	}
	r.checkHistory()
}

func TestHaltedShardAddsNothingToTheArchive(t *testing.T) {
	r, term := newArchivedReplica(t)
	haltedAfter := r.now
	var builder economy.EntryBuilder
	builder.AddChannelPosition(outbox.ChannelPosition{Peer: topology.NewShardID(0, 0), Acknowledged: 1})
	r.now = r.now.Add(2 * time.Hour)
	r.state.Apply(r.getMetadata().Applied.Index+1, builder.Finish(r.now, 0), &economy.Output{})
	r.applyMints(0)
	for _, err := range []error{r.uploadCheckpoint(term), r.beginTerm().uploadAll(t.Context())} {
		economytest.RequireEqual(t, "is_halted", errors.Is(err, errHalted), true)
	}
	cut, err := r.findCut(Latest)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "cut", cut.Timestamp, haltedAfter)
}

func TestReplayAvoidsUnreadableObjectsWithoutEndingEarlier(t *testing.T) {
	r, _ := newArchivedReplica(t)
	chunks, _ := r.listFiles(chunkDirectory)
	segments, _ := r.listFiles(logDirectory)
	economytest.RequireNoError(t, damageChunk(chunks[len(chunks)-1]))
	r.checkHistory()

	economytest.RequireNoError(t, damageFile(segments[len(segments)-3]))
	r.forgetDamage()
	cut, err := r.findCut(Latest)
	economytest.RequireNoError(t, err)
	replay := Replay{Chain: cut.Chains[0], Limit: Latest, Store: memory.NewStore(), Prefix: testPrefix}
	if _, err := replay.Run(t.Context(), r.archive); !errors.Is(err, ErrUnreadable) {
		t.Errorf("error = %v, expected %v", err, ErrUnreadable)
	}
	// A standby uploads the same entries in other segments.
	r.forgetDamage()
	economytest.RequireNoError(t, r.archive.putEntries(t.Context(), testShards[0], r.log[len(r.log)-30:]))
	r.checkHistory()
}
