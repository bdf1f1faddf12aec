package main

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/format"
)

const finalizationKind = "finalize"

// upgradeStep is one step of the procedure in docs/upgrade.md. An episode of faults precedes each.
type upgradeStep struct {
	kind string
	run  func(*injector) error
}

// listUpgradeSteps mixes the two binaries in every cell, with either as the majority.
func listUpgradeSteps(previous, current string) []upgradeStep {
	install := func(kind, executable string, nodeIndexes ...int) upgradeStep {
		return upgradeStep{kind, func(i *injector) error { return i.installExecutable(executable, nodeIndexes) }}
	}
	return []upgradeStep{
		install("upgrade", current, 0), install("upgrade", current, 1, 2, 3, 4),
		install("rollback", previous, 0), install("rollback", previous, 1, 2, 3, 4),
		install("upgrade", current, 4, 3, 2, 1, 0),
		{finalizationKind, func(i *injector) error { return i.GetAdmin().FinalizeUpgrade(i.ctx, format.Latest, func(string) {}) }},
	}
}

// installExecutable restarts the nodes at nodeIndexes of every cell, one per cell at a time. It skips indexes beyond the cell.
func (i *injector) installExecutable(executable string, nodeIndexes []int) error {
	for _, index := range nodeIndexes {
		var cells errgroup.Group
		for _, cell := range i.GetWorld().Cells {
			if index < len(cell.Nodes) {
				id := cell.Nodes[index].ID
				cells.Go(func() error { return errors.Join(i.terminateNode(id), i.SetExecutable(id, executable), i.Restart(id)) })
			}
		}
		if err := errors.Join(cells.Wait(), i.WaitUntilHealthy(i.ctx)); err != nil {
			return err
		}
	}
	return nil
}
