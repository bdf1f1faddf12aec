package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestUploadToARetiredLocationDoesNotCount(t *testing.T) {
	r := newTestReplica(t)
	r.mintCount = 1
	running := r.beginTerm()
	r.upload(running)
	r.applyMints(3)
	r.upload(running)
	current, retiredAt, uploadedIndex := r.archive.settings, r.now, r.uploadedIndex
	current.Location = t.TempDir()
	economytest.RequireNoError(t, r.archive.Retire(t.Context(), current))
	economytest.RequireEqual(t, "is_retired", errors.Is(running.verifyIfDue(t.Context()), errLocationRetired), true)
	for _, term := range []*logUploader{running, r.beginTerm()} {
		r.applyMints(3)
		r.upload(term)
		r.checkRestore(r.now)
		economytest.RequireEqual(t, "uploaded_index", r.uploadedIndex, uploadedIndex)
		economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), retiredAt)
		_, mayLackCheckpoint := term.getCheckpointState()
		economytest.RequireEqual(t, "may_lack_checkpoint", mayLackCheckpoint, true)
	}
	economytest.RequireEqual(t, "is_stored", r.uploader.UploadStandbyEntries(testShards[0], r.log), false)

	// The operator returns to the location.
	economytest.RequireNoError(t, r.archive.deleteMarkers(t.Context()))
	economytest.RequireNoError(t, running.verifyIfDue(t.Context()))
	r.upload(running)
	economytest.RequireEqual(t, "restorable_time", running.getRestorableTime(), r.now)
}

func TestRetiredRetentionPrunesNothing(t *testing.T) {
	r, _ := newArchivedReplica(t)
	current := r.archive.settings
	current.RetentionSeconds *= 1000
	economytest.RequireNoError(t, r.archive.Retire(t.Context(), current))
	economytest.RequireEqual(t, "is_retired", errors.Is(r.archive.prune(t.Context(), testShards, r.now.Add(10*time.Hour)), errRetentionRetired), true)
	checkpoints, _ := r.listFiles(checkpointDirectory)
	economytest.RequireEqual(t, "checkpoint_count", len(checkpoints), 3)
}

func TestPruningErrorIsReportedUntilAPruningSucceeds(t *testing.T) {
	r := newTestReplica(t)
	r.uploader.shards[testShards[0]] = ledShard{logUploader: r.beginTerm()}
	current := r.archive.settings
	current.RetentionSeconds++
	economytest.RequireNoError(t, r.archive.Retire(t.Context(), current))
	for _, expected := range []string{errRetentionRetired.Error(), ""} {
		r.uploader.prunedAt = time.Time{}
		_ = r.uploader.pruneIfDue(t.Context())
		economytest.RequireEqual(t, "pruning_error", r.uploader.GetStatus().PruningError, expected)
		economytest.RequireNoError(t, r.archive.deleteMarkers(t.Context()))
	}
}
