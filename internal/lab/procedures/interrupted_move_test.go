package procedures

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// drainUntilDestinationDies kills destination as the first shard starts to move, and
// interrupts the command once it reports that it waits.
func drainUntilDestinationDies(ctx context.Context, running *cluster.Cluster, source string, destination topology.NodeID) error {
	drainContext, interrupt := context.WithCancel(ctx)
	defer interrupt()
	var killError error
	isMoving := false
	editor, err := running.GetDirectory().OpenEditor(ctx, provision.Options{}, func(message string) {
		if strings.HasPrefix(message, "moving") {
			isMoving, killError = true, running.Kill(destination)
		} else if isMoving {
			interrupt()
		}
	})
	if err != nil {
		return err
	}
	if err := editor.DrainCell(drainContext, source); !errors.Is(err, context.Canceled) {
		return errors.Join(errors.New("the drain was not interrupted"), err, editor.Close())
	}
	return errors.Join(killError, editor.Close())
}

// The moving shard's voters stay in a cell on which the topology no longer places it.
func TestReplaceNodesDuringInterruptedMove(t *testing.T) {
	runDuringDrop(t, func(ctx context.Context, running *cluster.Cluster) error {
		machines, err := running.AllocateMachines(6)
		if err != nil {
			return err
		}
		source, destination := running.GetWorld().Cells[0], topology.Node{}
		if err := running.EditTopology(ctx, func(editor *provision.Editor) error {
			cell, err := editor.AddCell(ctx, "europe", machines[:3])
			if err == nil {
				destination = cell.Nodes[0]
			}
			return err
		}); err != nil {
			return err
		}
		if err := drainUntilDestinationDies(ctx, running, source.Name, destination.ID); err != nil {
			return err
		}
		replaceNode := func(node topology.Node, machine topology.Machine) error {
			return running.EditTopology(ctx, func(editor *provision.Editor) error {
				_, err := editor.ReplaceNode(ctx, node.Name, machine)
				return err
			})
		}
		for index, node := range source.Nodes[:2] {
			if err := admin.PollUntil(ctx, func() error { return replaceNode(node, machines[3+index]) }); err != nil {
				return err
			}
			// The successor must take over in the moving shard too, although the move cannot end.
			if err := admin.PollUntil(ctx, func() error {
				return running.GetAdmin().GetRegionStatus(ctx, running.GetWorld(), 0).CheckDeparture(node.ID)
			}); err != nil {
				return err
			}
		}
		if err := admin.PollUntil(ctx, func() error { return replaceNode(destination, machines[5]) }); err != nil {
			return err
		}
		return running.WaitUntilHealthy(ctx)
	})
}
