package provision

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

const (
	removalCheckTimeout = 2 * time.Second
	// removalTimeout is how long the shards get to drop a removed node from their membership.
	removalTimeout = 20 * time.Second
)

// RemovalMode says when a replaced node loses its access.
type RemovalMode int

const (
	// RemovalDeferred keeps a running node until its successor votes, and removes any other at once.
	RemovalDeferred RemovalMode = iota
	// RemovalImmediate also removes a running node at once.
	RemovalImmediate
	// RemovalUnchecked removes a node that is not running although its shards keep no majority.
	RemovalUnchecked
)

// Replacement has the arguments of ReplaceNodeInMode.
type Replacement struct {
	NodeName string
	Machine  topology.Machine
	Mode     RemovalMode
}

// ReplaceNode is ReplaceNodeInMode with RemovalDeferred.
func (e *Editor) ReplaceNode(ctx context.Context, name string, machine topology.Machine) (*topology.Node, error) {
	return e.ReplaceNodeInMode(ctx, name, machine, RemovalDeferred)
}

// ReplaceNodeInMode replaces a node with a new one and returns it. The caller starts it.
func (e *Editor) ReplaceNodeInMode(ctx context.Context, name string, machine topology.Machine, mode RemovalMode) (*topology.Node, error) {
	previous, _ := e.world.FindNodeByName(name)
	isDeparting := previous != nil && e.world.IsDeparting(previous.ID)
	successor, cell := e.findMachine(machine)
	isRepeated := isDeparting || previous == nil && successor != nil && e.wasRemoved(name)
	if isRepeated && (successor == nil || !cell.MayBeSuccessor(successor, name)) {
		return nil, fmt.Errorf("node %q is already replaced, and %s is not the successor's address", name, machine.GetPeerAddress())
	}
	if isDeparting {
		isRunning, err := e.checkRemoval(ctx, previous, mode)
		if isRunning && mode == RemovalDeferred {
			return successor, context.Cause(ctx) // The node stays, so a refusal of its removal does not matter.
		}
		if err != nil {
			return nil, err
		}
		if err := e.removeDepartingNode(ctx, *previous); err != nil {
			return nil, err
		}
	}
	if isRepeated {
		return successor, nil
	}
	next, err := e.world.ReplaceNode(name, machine)
	if err != nil {
		return nil, err
	}
	isRunning, err := e.checkRemoval(ctx, previous, mode)
	if err != nil {
		return nil, err
	}
	if isRunning && mode == RemovalDeferred {
		if next, err = e.world.ReplaceRunningNode(name, machine); err != nil {
			return nil, fmt.Errorf("node %s is running, and must keep voting until its successor does: %w; "+
				"or pass --immediately, and the cell tolerates no failure until then", name, err)
		}
	}
	replacement, _ := next.FindNode(next.LastNodeID)
	return replacement, e.commitWorld(ctx, next)
}

// checkRemoval reports whether the node runs, or why it must stay.
func (e *Editor) checkRemoval(ctx context.Context, node *topology.Node, mode RemovalMode) (isRunning bool, err error) {
	_, cell := e.world.FindNode(node.ID)
	// The peers report a node as heard for a moment after it has ended.
	settledAt := time.Now().Add(removalCheckTimeout / 2)
	err = e.checkRegion(ctx, cell.Region, removalCheckTimeout, func(status *admin.WorldStatus) error {
		switch isRunning = status.IsRunning(node.ID); {
		case isRunning && time.Now().Before(settledAt):
			return fmt.Errorf("node %s may have just stopped", node.Name)
		case mode != RemovalUnchecked:
			return status.CheckNodeRemoval(node.Name)
		case isRunning:
			return fmt.Errorf("node %s is running, and --accept-data-loss is only for a lost machine", node.Name)
		default:
			return nil
		}
	})
	return isRunning, err
}

// ConfirmRemoval returns nil once no shard counts on the node that successor has replaced, and otherwise the reason.
func (e *Editor) ConfirmRemoval(ctx context.Context, successor *topology.Node, mode RemovalMode) error {
	timeout := removalTimeout
	if mode == RemovalUnchecked {
		timeout = removalCheckTimeout // A shard without a majority needs an override first.
	}
	_, cell := e.world.FindNode(successor.ID)
	return e.checkRegion(ctx, cell.Region, timeout, func(status *admin.WorldStatus) error { return status.CheckRemovalsComplete(cell.Region) })
}

// checkRegion repeats a failed check until timeout, so that an election
// or a step of a membership change does not fail the command.
func (e *Editor) checkRegion(ctx context.Context, region topology.RegionID, timeout time.Duration, check func(*admin.WorldStatus) error) error {
	deadline := time.Now().Add(timeout)
	var refusal error
	err := admin.PollUntil(ctx, func() error {
		if refusal = check(e.client.GetFreshRegionStatus(ctx, e.world, region)); time.Now().After(deadline) {
			return nil
		}
		return refusal
	})
	if err != nil {
		return err
	}
	// An interrupt makes every node seem silent.
	return errors.Join(context.Cause(ctx), refusal)
}

// completeDepartures removes the departing nodes that no shard needs any more.
func (e *Editor) completeDepartures(ctx context.Context) error {
	for _, cell := range e.world.Cells {
		for _, node := range cell.DepartingNodes {
			if e.checkRegion(ctx, cell.Region, removalCheckTimeout, func(status *admin.WorldStatus) error { return status.CheckDeparture(node.ID) }) != nil {
				continue
			}
			if err := e.removeDepartingNode(ctx, node); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Editor) removeDepartingNode(ctx context.Context, node topology.Node) error {
	next, err := e.world.RemoveDepartingNode(node.ID)
	if err != nil {
		return err
	}
	e.reportProgress(fmt.Sprintf("removing the replaced node %s", node.Name))
	return e.commitWorld(ctx, next)
}
