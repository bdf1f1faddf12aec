package provision

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
)

func TestKeyRotationIncludesDepartingNodes(t *testing.T) {
	directory := Directory(t.TempDir())
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}}})
	if err = errors.Join(err, directory.Initialize(world, Options{})); err != nil {
		t.Fatal(err)
	}
	world, err = world.ReplaceRunningNode("europe-1-c", topology.Machine{Host: "d"})
	if err = errors.Join(err, directory.updateWorld(world), directory.RotateTokenKey()); err != nil {
		t.Fatal(err)
	}
	expected, expectedErr := os.ReadFile(directory.getKeyRingPath())
	actual, err := os.ReadFile(filepath.Join(directory.GetNodePath("europe-1-c"), node.TokenKeysFileName))
	if err = errors.Join(err, expectedErr); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the replaced node's keys differ from the authority's; error=%v", err)
	}
}
