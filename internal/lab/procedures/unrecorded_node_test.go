package procedures

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
)

func TestAddedNodeCanStartOnlyOnceItsTopologyIsRecorded(t *testing.T) {
	w := startEditedWorld(t, 3)
	machines := w.allocateMachines(3)
	next, err := w.world.AddCell(0, machines)
	w.requireNoError(err)
	loadNodeWorld := func(member topology.Node) error {
		config, err := node.LoadConfig(w.GetDirectory().GetConfigPath(member.Name))
		w.requireNoError(err)
		_, err = config.LoadWorld()
		return err
	}

	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	var editor *provision.Editor
	w.waitUntil(func() (err error) {
		editor, err = w.GetDirectory().OpenEditor(w.ctx, provision.Options{ConfigureNode: func(topology.Node, *node.Config) { cancel() }}, func(string) {})
		return err
	})
	_, err = editor.AddCell(ctx, "europe", machines)
	if w.requireNoError(editor.Close()); !errors.Is(err, context.Canceled) {
		t.Fatalf("got error=%v, expected the cancellation", err)
	}
	for _, member := range next.Cells[1].Nodes {
		if err := loadNodeWorld(member); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("unrecorded node %s loads its topology with error=%v, expected a missing file", member.Name, err)
		}
	}

	// This is the directory of a command that was killed just after its record.
	w.requireNoError(topology.SaveWorld(w.GetDirectory().GetWorldPath(), next))
	w.waitUntil(func() error { return w.editTopology(func(*provision.Editor) error { return nil }) })
	for _, member := range next.Cells[1].Nodes {
		w.requireNoError(loadNodeWorld(member))
	}

	// A node that was started meanwhile publishes the version in place of the killed command.
	last := next.Cells[1].Nodes[2]
	w.requireNoError(os.Remove(filepath.Join(w.GetDirectory().GetNodePath(last.Name), "world.toml")))
	w.waitUntil(func() error { return w.editTopology(func(*provision.Editor) error { return nil }) })
	w.requireNoError(loadNodeWorld(last))
}
