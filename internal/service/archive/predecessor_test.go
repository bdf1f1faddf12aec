package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

// changeSettings makes the replica upload with settings, as `archive enable` does.
func (r *testReplica) changeSettings(settings Settings) {
	r.t.Helper()
	opened, err := Open(settings)
	economytest.RequireNoError(r.t, err)
	ctx := r.t.Context()
	economytest.RequireNoError(r.t, opened.store.CreateRoot(ctx, opened.getWorldPath()))
	economytest.RequireNoError(r.t, errors.Join(r.archive.PutWorld(ctx, r.world), opened.deleteMarkers(ctx), opened.PutPredecessor(ctx, r.archive.settings, r.now)))
	economytest.RequireNoError(r.t, opened.RetirePrevious(ctx, r.archive.settings))
	r.archive, r.uploader = opened, NewUploader(opened, r, slog.New(slog.DiscardHandler))
}

// getMovedSettings returns the current settings with an empty location.
func (r *testReplica) getMovedSettings() Settings {
	settings := r.archive.settings
	settings.Location = r.t.TempDir()
	return settings
}

// openForRestore replaces the archive that the checks read, and returns the number of warnings.
func (r *testReplica) openForRestore(settings Settings) (warningCount int) {
	r.t.Helper()
	path := filepath.Join(r.t.TempDir(), SettingsFileName)
	err := settings.Save(path)
	economytest.RequireNoError(r.t, err)
	r.archive, err = OpenForRestore(r.t.Context(), path, func(string) { warningCount++ })
	economytest.RequireNoError(r.t, err)
	return warningCount
}

func TestChangesOfTheLocationDuringOutagesLeaveNoGap(t *testing.T) {
	r := newTestReplica(t)
	r.mintCount = 1
	r.upload(r.beginTerm())
	first, rekeyed := r.archive.settings, r.getMovedSettings()
	rekeyed.EncryptionKey = NewSettings(1).EncryptionKey
	for _, settings := range []Settings{r.getMovedSettings(), rekeyed, first} {
		r.applyMints(2)
		r.upload(r.beginTerm())
		r.droppedIndex = r.uploadedIndex
		r.applyMints(3) // The backlog.
		r.changeSettings(settings)
		r.upload(r.beginTerm())
	}
	economytest.RequireEqual(t, "warning_count", r.openForRestore(first), 0)
	for timestamp := range r.hashes {
		r.checkRestore(timestamp)
	}
	economytest.RequireNoError(t, r.archive.CheckLatest(t.Context(), r.now))
}

func TestLostShardIsResumedAtALocationThatOnlyItsStandbyHasUploadedTo(t *testing.T) {
	r, _ := newArchivedReplica(t)
	archivedCount := len(r.log)
	r.applyMints(3)
	r.changeSettings(r.getMovedSettings())
	economytest.RequireEqual(t, "is_stored", r.uploader.UploadStandbyEntries(testShards[0], r.log[archivedCount-1:]), true)
	withoutPredecessor := r.archive
	r.openForRestore(r.archive.settings)
	cut, err := r.findCut(Latest)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "cut", cut.Timestamp, r.now)
	resumed, err := r.archive.Resume(t.Context(), cut.Chains[0], cut.Timestamp, memory.NewStore(), func(*economy.State, hlc.Timestamp) {})
	economytest.RequireNoError(t, err)
	economytest.RequireNoError(t, resumed.Mark(nil))
	economytest.RequireNoError(t, r.archive.PutResumed(t.Context(), resumed))
	economytest.RequireEqual(t, "has_skipped_chunks", len(resumed.skipped.chunks) > 0, true)
	state, err := economy.Load(testShards[0], resumed.records)
	economytest.RequireNoError(t, err)
	r.archive, r.hashes[r.now] = withoutPredecessor, state.GetHash()
	r.checkHistory()
}

func TestUnreadablePredecessorMattersOnlyUntilItsReplacement(t *testing.T) {
	r := newTestReplica(t)
	previous := r.archive.settings
	r.changeSettings(r.getMovedSettings())
	economytest.RequireNoError(t, os.RemoveAll(previous.Location))
	economytest.RequireEqual(t, "warning_count", r.openForRestore(r.archive.settings), 1)
	economytest.RequireEqual(t, "is_not_latest", errors.Is(r.archive.CheckLatest(t.Context(), r.now-1), ErrNotLatest), true)
	economytest.RequireNoError(t, r.archive.CheckLatest(t.Context(), r.now))
}

func TestPredecessorIsPrunedOnceTheRetentionBeginsAtTheNewLocation(t *testing.T) {
	r := newTestReplica(t)
	r.mintCount = 1
	r.changeSettings(r.getMovedSettings())
	r.applyMints(30)
	r.upload(r.beginTerm())
	for age, expectedCount := range []int{1, 0} {
		economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(time.Duration(age+1)*45*time.Minute)))
		listed, err := r.archive.listPredecessors(t.Context())
		economytest.RequireNoError(t, err)
		economytest.RequireEqual(t, "predecessor_count", len(listed), expectedCount)
	}
}
