package backup

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestRestoredWorldHasNoDepartingNode(t *testing.T) {
	source := Backup{World: &topology.World{Cells: []topology.Cell{{Nodes: []topology.Node{{ID: 2}}, DepartingNodes: []topology.Node{{ID: 1}}}}}}
	if peers := source.NewWorld().ListPeers(); len(peers) != 1 {
		t.Errorf("the restored world has peers %v; expected only node 2", peers)
	}
}

func TestNewWorldIsMarkedAsRestored(t *testing.T) {
	t.Parallel()
	if source := (&Backup{World: &topology.World{}}); !source.NewWorld().IsRestored {
		t.Fatal("IsRestored=false, expected true")
	}
}
