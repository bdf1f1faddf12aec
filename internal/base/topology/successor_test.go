package topology

import (
	"bytes"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

func replaceNodes(t *testing.T, version format.Version, names ...string) *World {
	world := buildTestWorld(t)
	world.ClusterVersion = version
	for index, machine := range createMachines("new", len(names)) {
		var err error
		if world, err = world.ReplaceNode(names[index], machine); err != nil {
			t.Fatal(err)
		}
	}
	return world
}

func TestOnlyItsOwnSuccessorMaySucceedAReplacedNode(t *testing.T) {
	// Node 12 succeeds a, and 13 succeeds b. Then 14 succeeds 12.
	world := replaceNodes(t, format.Latest, "europe-1-a", "europe-1-b", "europe-1-n12")
	for replacedName, expectedID := range map[string]NodeID{"europe-1-a": 14, "europe-1-b": 13, "europe-1-n12": 14} {
		for _, node := range world.Cells[0].Nodes {
			if actual := world.Cells[0].MayBeSuccessor(&node, replacedName); actual != (node.ID == expectedID) {
				t.Errorf("node=%s may succeed %s: %t; expected only node id=%d to", node.Name, replacedName, actual, expectedID)
			}
		}
	}
}

func TestVersion4RecordsNoPredecessor(t *testing.T) {
	if encoded, err := EncodeWorld(replaceNodes(t, format.Version4, "europe-1-a")); err != nil || bytes.Contains(encoded, []byte("predecessor")) {
		t.Errorf("the topology is %s, with error=%v; expected no field that the binary of version 4 refuses", encoded, err)
	}
}
