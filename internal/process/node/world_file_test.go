package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

func TestFailedSaveOfTheTopologyIsRepeated(t *testing.T) {
	log, err := wal.Open(vfs.NewMem(), "log", wal.Options{SegmentSizeBytes: 4096})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	path := filepath.Join(t.TempDir(), "missing", "world.toml")
	virtualtime.RunTest(t, func(t *testing.T) {
		n := &Node{logger: slog.New(slog.DiscardHandler), log: log, config: Config{WorldFile: path}}
		n.world.Store(&topology.World{Version: 2})
		defer n.startWorldSaveRetries()()
		if n.saveWorld(); n.worldSaver.getError() == nil {
			t.Fatal("the save to a missing directory has no error")
		}
		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * worldSaveRetryInterval)
		synctest.Wait()
		if _, err := os.Stat(path); err != nil || n.worldSaver.getError() != nil {
			t.Errorf("after the retry, the file has error=%v, and the node reports error=%v", err, n.worldSaver.getError())
		}
	})
}
