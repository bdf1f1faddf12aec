package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestShardIsRestoredDespiteADamagedChunkThatAllCheckpointsShare(t *testing.T) {
	for name, damage := range map[string]func(string) error{"damaged": damageFile, "missing": os.Remove} {
		t.Run(name, func(t *testing.T) {
			r, _ := newArchivedReplica(t)
			path := r.findHistoryChunk()
			economytest.RequireNoError(t, errors.Join(r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)), damage(path)))
			survey, err := r.archive.surveyShard(t.Context(), testShards[0])
			economytest.RequireNoError(t, errors.Join(err, errors.Join(survey.Damage...)))
			r.checkHistory()
		})
	}
}

func TestScrubStoresDuplicatesFromVersion5(t *testing.T) {
	r, term := newArchivedReplica(t)
	path := r.findHistoryChunk()
	expected, _ := r.listFiles(duplicateDirectory)
	economytest.RequireNoError(t, os.RemoveAll(filepath.Dir(expected[0])))
	for _, version := range []format.Version{format.Version4, format.Version5} {
		r.world.ClusterVersion = version
		r.checkHealth(term)
		_, err := os.Stat(getTwinPath(path))
		economytest.RequireEqual(t, "has_duplicate", err == nil, version == format.Version5)
	}
	economytest.RequireEqual(t, "loss_count", r.uploader.GetStatus().LossCount, 0)
	economytest.RequireNoError(t, damageFile(getTwinPath(path)))
	r.checkHealth(term)
	economytest.RequireEqual(t, "loss_count", r.uploader.GetStatus().LossCount, 1)
	economytest.RequireNoError(t, errors.Join(r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)), damageFile(path)))
	r.checkHistory()
}

func TestDuplicatesArePrunedWithTheirChunks(t *testing.T) {
	r, term := newArchivedReplica(t)
	path := r.findHistoryChunk()
	economytest.RequireNoError(t, damageFile(path))
	r.checkHealth(term)
	economytest.RequireEqual(t, "is_due", r.upload(term), true)
	economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)))
	if _, err := os.Stat(getTwinPath(path)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the duplicate of a replaced chunk has error=%v, expected it to be pruned", err)
	}
}

func TestCopyOfACutIncludesTheDuplicates(t *testing.T) {
	w, err := newMovedWorld(t, func(*testReplica) {})
	economytest.RequireNoError(t, errors.Join(err, os.RemoveAll(w.previous.settings.Location)))
	duplicates, _ := w.listFiles(duplicateDirectory)
	economytest.RequireEqual(t, "has_duplicates", len(duplicates) > 0, true)
	for _, path := range duplicates {
		economytest.RequireNoError(t, damageFile(getTwinPath(path)))
	}
	w.forgetDamage()
	w.checkHistory()
}
