package procedures

import (
	"context"
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

func TestTopologyCommandUpdatesNodeThatGossipCannotReach(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	defer cancel()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	running := clustertest.Start(t, cluster.Config{Directory: t.TempDir(), Regions: []cluster.Region{{Name: "europe"}}, EmulateOwnRegion: true})
	outdated := running.GetWorld().Cells[0].Nodes[2]
	machines, err := running.AllocateMachines(3)
	requireNoError(err)
	requireNoError(running.Kill(outdated.ID))
	requireNoError(running.EditTopology(ctx, func(editor *provision.Editor) error {
		_, err := editor.AddCell(ctx, "europe", machines)
		return err
	}))
	for _, peer := range running.GetWorld().ListNodes() {
		running.GetEmulator().SetNodeCut(peer.ID, outdated.ID, true)
	}
	requireNoError(running.Restart(outdated.ID))
	waitForVersion := func(expected uint64) {
		t.Helper()
		requireNoError(admin.PollUntil(ctx, func() error {
			if actual := running.GetAdmin().GetStatus(ctx, running.GetWorld()).Nodes[2].Status.GetTopologyVersion(); actual != expected {
				return fmt.Errorf("node %s has topology version %d, expected %d", outdated.Name, actual, expected)
			}
			return nil
		}))
	}
	waitForVersion(1)
	requireNoError(running.EditTopology(ctx, func(*provision.Editor) error { return nil }))
	waitForVersion(2)
}
