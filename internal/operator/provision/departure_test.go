package provision

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestKeyRotationIncludesDepartingNodes(t *testing.T) {
	directory := Directory(t.TempDir())
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}}})
	if err = errors.Join(err, directory.Initialize(world, Options{})); err != nil {
		t.Fatal(err)
	}
	world, err = world.ReplaceRunningNode("europe-1-c", topology.Machine{Host: "d"})
	err = errors.Join(err, directory.updateWorld(world))
	if err = errors.Join(err, directory.RotateTokenKey(true)); err != nil {
		t.Fatal(err)
	}
	expected, expectedErr := auth.LoadKeyRing(directory.getKeyRingPath())
	actual, err := auth.LoadKeyRing(filepath.Join(directory.GetNodePath("europe-1-c"), node.TokenKeysFileName))
	if err = errors.Join(err, expectedErr); err != nil || !reflect.DeepEqual(actual, expected.OmitPrivateKeys()) {
		t.Errorf("the replaced node's keys differ from the authority's; error=%v", err)
	}
}
