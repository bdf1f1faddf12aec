package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// movedWorld has changed its location while its first shard, that of the testReplica, is down. The second has only empty checkpoints.
type movedWorld struct {
	*testReplica
	previous, current *Archive
}

func buildTestWorld(t *testing.T, shardCount int) *topology.World {
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}}})
	economytest.RequireNoError(t, err)
	world.Regions[0].ShardCount, world.Cells[0].Shards = shardCount, world.Cells[0].Shards[:shardCount]
	return world
}

func newMovedWorld(t *testing.T, beforeCopy func(*testReplica)) (w movedWorld, copyErr error) {
	r, _ := newArchivedReplica(t)
	world := buildTestWorld(t, 2)
	r.world, w = world, movedWorld{testReplica: r, previous: r.archive}
	w.putSecondCheckpoint(w.previous)
	beforeCopy(r)
	r.changeSettings(r.getMovedSettings())
	w.current = r.archive
	economytest.RequireNoError(t, w.current.PutWorld(t.Context(), world))
	r.openForRestore(w.current.settings)
	return w, r.archive.copyLastCut(t.Context(), world.Regions, testShards)
}

func (w movedWorld) putSecondCheckpoint(target *Archive) {
	name := target.getShardPath(w.world.Regions.ListShards()[1], checkpointDirectory, Position{w.now, 2}.String())
	economytest.RequireNoError(w.t, target.putObject(w.t.Context(), name, new(manifest).encode()))
}

// runSecondShard uploads checkpointCount checkpoints, one per retention.
func (w movedWorld) runSecondShard(checkpointCount int) {
	for range checkpointCount {
		w.now = w.now.Add(time.Hour + time.Second)
		w.putSecondCheckpoint(w.current)
	}
	economytest.RequireNoError(w.t, w.current.prune(w.t.Context(), w.world.Regions.ListShards(), w.now))
}

// describeLocations returns the number of previous locations that `status` and `archive show` name.
func (w movedWorld) describeLocations() string {
	economytest.RequireNoError(w.t, w.uploader.updatePreviousLocations(w.t.Context()))
	w.openForRestore(w.current.settings)
	return fmt.Sprintf("status=%d show=%d", len(w.uploader.GetStatus().PreviousLocations), len(w.archive.ListPreviousLocations()))
}

func TestCopyEndsTheDependencyAfterTheRetention(t *testing.T) {
	w, err := newMovedWorld(t, func(*testReplica) {})
	economytest.RequireNoError(t, err)
	lostAt := w.now
	for _, expected := range []string{"status=1 show=1", "status=0 show=0"} {
		w.runSecondShard(1)
		economytest.RequireEqual(t, "locations", w.describeLocations(), expected)
	}
	economytest.RequireNoError(t, os.RemoveAll(w.previous.settings.Location))
	economytest.RequireEqual(t, "warning_count", w.openForRestore(w.current.settings), 1)
	economytest.RequireNoError(t, w.archive.CheckLatest(t.Context(), lostAt))
	economytest.RequireNoError(t, w.current.RetirePrevious(t.Context(), w.current.settings))
	w.now = lostAt
	w.checkHistory()
}

func TestIncompleteCopyKeepsTheDependency(t *testing.T) {
	w, err := newMovedWorld(t, func(r *testReplica) {
		paths, _ := r.listFiles(logDirectory)
		economytest.RequireNoError(t, damageFile(paths[len(paths)-1]))
	})
	economytest.RequireEqual(t, "is_lost", IsObjectLost(err), true)
	lostAt := w.now
	w.runSecondShard(3)
	economytest.RequireEqual(t, "locations", w.describeLocations(), "status=1 show=1")
	economytest.RequireNoError(t, os.RemoveAll(w.previous.settings.Location))
	w.openForRestore(w.current.settings)
	economytest.RequireEqual(t, "is_not_latest", errors.Is(w.archive.CheckLatest(t.Context(), lostAt), ErrNotLatest), true)
}

func TestUploadToThePreviousLocationOutdatesACopy(t *testing.T) {
	w, err := newMovedWorld(t, func(*testReplica) {})
	economytest.RequireNoError(t, err)
	archivedCount := len(w.log)
	w.applyMints(2)
	economytest.RequireNoError(t, w.previous.putEntries(t.Context(), testShards[0], w.log[archivedCount-1:]))
	lostAt := w.now
	w.runSecondShard(3)
	// No node reads the previous location.
	economytest.RequireEqual(t, "locations", w.describeLocations(), "status=0 show=1")
	economytest.RequireEqual(t, "has_copies", w.archive.hasCopies(testShards), false)
	w.checkRestore(lostAt)
}

func TestRecordingObsoleteLocationsReportsAnUnreadableRecord(t *testing.T) {
	w, err := newMovedWorld(t, func(*testReplica) {})
	economytest.RequireNoError(t, err)
	listed, err := w.current.listPredecessors(t.Context())
	economytest.RequireNoError(t, err)
	economytest.RequireNoError(t, w.current.putObject(t.Context(), listed[0].recordName, []byte("no record")))
	var failure error
	if w.current.RecordObsoletePredecessors(t.Context()) == nil {
		failure = errors.New("RecordObsoletePredecessors returned no error")
	}
	expectedfailure.Require(t, "fixes21b-1", failure)
}

func TestRestoreRefusesWithoutTheLocationOfAReturnedCell(t *testing.T) {
	w, err := newMovedWorld(t, func(*testReplica) {})
	economytest.RequireNoError(t, err)
	archivedCount, copiedThrough := len(w.log), w.now
	w.applyMints(2)
	economytest.RequireNoError(t, w.previous.putEntries(t.Context(), testShards[0], w.log[archivedCount-1:]))
	w.runSecondShard(3)
	economytest.RequireNoError(t, os.Rename(w.previous.settings.Location, filepath.Join(t.TempDir(), "unmounted")))
	economytest.RequireEqual(t, "warning_count", w.openForRestore(w.current.settings), 1)
	var failure error
	if err := w.archive.CheckLatest(t.Context(), copiedThrough); !errors.Is(err, ErrNotLatest) {
		failure = errors.Join(errors.New("CheckLatest returned no ErrNotLatest"), err)
	}
	expectedfailure.Require(t, "archive-2", failure)
}

func TestLateStandbyKeepsThePreviousLocationUnlessItsCutWasCopied(t *testing.T) {
	for isCutCopied, expected := range map[bool]string{false: "status=1 show=1", true: "status=0 show=0"} {
		w, err := newMovedWorld(t, func(*testReplica) {})
		economytest.RequireNoError(t, err)
		archivedCount, second, copiedThrough := len(w.log), w.world.Regions.ListShards()[1], w.now
		w.applyMints(2)
		// The second shard has uploaded to the previous location, and the copy has ended either before or after that.
		name := w.current.getShardPath(second, logDirectory, segment{Position{copiedThrough, 2}, Position{w.now, 4}}.formatName())
		economytest.RequireNoError(t, w.previous.putObject(t.Context(), name, nil))
		if isCutCopied {
			economytest.RequireNoError(t, w.current.putObject(t.Context(), name, nil))
		}
		economytest.RequireNoError(t, w.archive.renewPredecessors(t.Context(), w.world.Regions.ListShards(), shardCopies{{testShards[0], copiedThrough}}))
		economytest.RequireNoError(t, w.current.putEntries(t.Context(), testShards[0], w.log[archivedCount-1:]))
		w.runSecondShard(3)
		economytest.RequireEqual(t, "locations", w.describeLocations(), expected)
	}
}
