package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestPruningKeepsThePredecessorOfACheckpointWithAnUnreadableChunk(t *testing.T) {
	for name, damage := range map[string]func(string) error{"damaged": damageFile, "missing": os.Remove} {
		t.Run(name, func(t *testing.T) {
			r, _ := newArchivedReplica(t)
			checkpoints, err := r.archive.listCheckpoints(t.Context(), testShards[0])
			economytest.RequireNoError(t, err)
			paths, err := filepath.Glob(filepath.Join(r.archive.settings.Location, r.archive.getShardPath(testShards[0], chunkDirectory, checkpoints[2].String()+"*")))
			economytest.RequireNoError(t, err)
			economytest.RequireNoError(t, damage(paths[0]))
			economytest.RequireNoError(t, r.archive.prune(t.Context(), testShards, r.now.Add(1000*time.Hour)))
			retained, _ := r.listFiles(checkpointDirectory)
			economytest.RequireEqual(t, "checkpoint_count", len(retained), 2)
			r.forgetDamage()
			r.checkRestore(r.now)
		})
	}
}
