package node

import (
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/archive"
)

func TestReplacementChecksShareOneArchiveUntilItsSettingsChange(t *testing.T) {
	n := &Node{config: Config{Path: filepath.Join(t.TempDir(), "node.toml")}}
	n.world.Store(&topology.World{Epoch: 1})
	settings := archive.NewSettings(1)
	settings.CheckpointIntervalSeconds, settings.RetentionSeconds = 3600, 3600
	var previous *archive.Archive
	for range 2 {
		settings.Location = t.TempDir()
		if err := settings.Save(n.config.GetArchiveSettingsPath()); err != nil {
			t.Fatal(err)
		}
		first, _ := n.openReplacementArchive()
		second, err := n.openReplacementArchive()
		if err != nil || first == nil || second != first || first == previous {
			t.Fatalf("archives %p and %p follow %p, with error=%v; expected one new archive", first, second, previous, err)
		}
		previous = first
	}
}
