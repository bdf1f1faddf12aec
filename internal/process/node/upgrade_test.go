package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

func TestStartRaisesOnlyAWorldThatIsTooOldToServe(t *testing.T) {
	t.Parallel()
	machines := make([]topology.Machine, 3)
	for index := range machines {
		if err := machines[index].UnmarshalText(fmt.Appendf(nil, "127.0.0.1:%d", 7100+100*index)); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", ShardCount: 1, Machines: machines}})
	if err != nil {
		t.Fatal(err)
	}
	for stored.ClusterVersion = 0; stored.ClusterVersion <= format.Latest; stored.ClusterVersion++ {
		worldFile, output := filepath.Join(t.TempDir(), "world.toml"), new(bytes.Buffer)
		disk, err := storage.Open(t.TempDir(), storage.Options{})
		if err = errors.Join(err, topology.SaveWorld(worldFile, stored)); err != nil {
			t.Fatal(err)
		}
		world, err := openClusterVersion(stored, disk.Log, worldFile, slog.New(slog.NewTextHandler(output, nil)))
		saved, loadErr := topology.LoadWorld(worldFile)
		promised := disk.Log.GetVersion()
		if err := errors.Join(err, loadErr, disk.Close()); err != nil {
			t.Fatal(err)
		}
		expected := max(stored.ClusterVersion, format.OldestServing)
		if world.ClusterVersion != expected || saved.ClusterVersion != expected || promised != expected {
			t.Errorf("stored_version=%d: running=%d saved=%d promised=%d, expected %d", stored.ClusterVersion, world.ClusterVersion, saved.ClusterVersion, promised, expected)
		}
		if isLogged := strings.Contains(output.String(), "cannot be rolled back"); isLogged != (stored.ClusterVersion < expected) {
			t.Errorf("stored_version=%d: log=%q", stored.ClusterVersion, output)
		}
	}
}
