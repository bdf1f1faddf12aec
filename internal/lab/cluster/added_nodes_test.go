package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// An operator leaves no port for a proxy between the nodes that `topology add-cell` adds.
func TestWorldRestartsWithNodesOnConsecutivePorts(t *testing.T) {
	t.Parallel()
	config := cluster.Config{Directory: t.TempDir(), Executable: clustertest.BuildExecutable(t), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}, EmulateOwnRegion: true}
	first := clustertest.Start(t, config)
	machines, allocationErr := first.AllocateMachines(3)
	editor, err := first.GetDirectory().OpenEditor(t.Context(), provision.Options{}, func(string) {})
	if err = errors.Join(allocationErr, err); err == nil {
		for index := range machines {
			machines[index].Port = machines[0].Port + index*topology.PortsPerNode
		}
		_, err = editor.AddCell(t.Context(), "europe", machines)
		err = errors.Join(err, editor.Close())
	}
	if err = errors.Join(err, first.Close()); err != nil {
		t.Fatal(err)
	}
	second := clustertest.Start(t, config)
	if err := second.InjectFault(t.Context(), cluster.Fault{Kind: cluster.FaultCut, Target: "europe-2-a"}); err != nil {
		t.Errorf("cutting an added node returned %v; expected it to be behind the emulator", err)
	}
}

// A topology command that is killed just after its record leaves its new nodes without a topology file.
func TestReopenedWorldCompletesTheDirectoryOfANode(t *testing.T) {
	t.Parallel()
	config := cluster.Config{Directory: t.TempDir(), Executable: clustertest.BuildExecutable(t), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}}
	first := clustertest.Start(t, config)
	path := filepath.Join(first.GetDirectory().GetNodePath("europe-1-c"), "world.toml")
	if err := errors.Join(first.Close(), os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	clustertest.Start(t, config)
	if _, err := topology.LoadWorld(path); err != nil {
		t.Error(err)
	}
}
