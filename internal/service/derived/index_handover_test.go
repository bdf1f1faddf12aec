package derived_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

func startHandoverWorld(t *testing.T, cellCount int) *testWorld {
	return startRegionWorld(t, cluster.Region{Name: homeRegion, CellCount: cellCount, ShardCount: 2})
}

func startRegionWorld(t *testing.T, region cluster.Region) *testWorld {
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{region}})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &testWorld{T: t, ctx: ctx, cluster: running, session: connectClient(t, ctx, running, homeRegion).NewSession(), nodes: running.GetWorld().ListNodes()}
}

func TestReplacedNodeKeepsItsIndexWhileItsSuccessorHasNotStarted(t *testing.T) {
	w := startHandoverWorld(t, 1)
	machines, err := w.cluster.AllocateMachines(1)
	w.requireNoError(err)
	editor, err := w.cluster.GetDirectory().OpenEditor(w.ctx, provision.Options{}, func(string) {})
	w.requireNoError(err)
	_, err = editor.ReplaceNode(w.ctx, w.nodes[0].Name, machines[0])
	w.requireNoError(errors.Join(err, editor.Close()))
	time.Sleep(3 * time.Second) // The nodes check their successors meanwhile.
	w.requireNoError(w.cluster.Kill(w.nodes[2].ID))
	w.nodes = w.nodes[:2]
	w.requireListings("copper_ore", w.createListing(homeRegion+":1", "copper_ore", 1))
}

func TestFormerIndexNodeDiscardsItsIndexOnceItsSuccessorsHaveLoaded(t *testing.T) {
	w := startHandoverWorld(t, 2)
	listingID := w.createListing(homeRegion+":1", "copper_ore", 1)
	w.requireNoError(w.cluster.EditTopology(w.ctx, func(editor *provision.Editor) error {
		name := editor.GetWorld().Cells[0].Name
		return errors.Join(editor.DrainCell(w.ctx, name), editor.RemoveCell(w.ctx, name))
	}))
	w.nodes = w.cluster.GetWorld().ListNodes()
	w.requireListings("copper_ore", listingID)
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		if report := w.cluster.GetAdmin().GetChannelReports(w.ctx, w.nodes[1:2], nil)[0]; report.Status == nil || len(report.Status.GetFeeds()) > 0 {
			return fmt.Errorf("node %s has feeds=%v, expected a status without any", w.nodes[1].Name, report.Status.GetFeeds())
		}
		return nil
	}))
}
