package provision

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/durable/durabletest"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestKeyAndTopologyFilesAreDurable(t *testing.T) {
	machines := make([]topology.Machine, 3)
	for index := range machines {
		if err := machines[index].UnmarshalText(fmt.Appendf(nil, "host-%d.invalid", index)); err != nil {
			t.Fatal(err)
		}
	}
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", ShardCount: 1, Machines: machines}})
	if err != nil {
		t.Fatal(err)
	}
	recorder, root := durabletest.Record(t), t.TempDir()
	if err := Directory(filepath.Join(root, "worlds", "first")).Initialize(world, Options{}); err != nil {
		t.Fatal(err)
	}
	recorder.CheckTree(t, root)
}
