package main

import (
	"context"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
)

type upgradeCommand struct {
	Status   upgradeStatusCommand   `cmd:"" help:"Show each node's binary and cluster versions, and the next step."`
	Finalize upgradeFinalizeCommand `cmd:"" help:"Switch the world to this binary's formats and rules. This ends the option to roll back."`
}

type upgradeStatusCommand struct{ connectionFlags }

func (c *upgradeStatusCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	status := adminClient.GetBriefStatus(ctx, world)
	output := newTable("NODE", "BINARY", "SUPPORTS", "PROMISED", "APPLIES")
	promisedCount := 0
	for _, node := range status.Nodes {
		versions := node.GetVersions()
		if node.Status == nil {
			output.addRow(node.Name, formatMissingState(node), "-", "-", "-")
			continue
		}
		output.addRow(node.Name, node.Status.Version, versions.FormatRange(), versions.Promised, versions.Applied)
		if versions.Promised > status.ClusterVersion {
			promisedCount++
		}
	}
	output.print()
	if status.ClusterVersion >= format.Latest {
		fmt.Fprintf(standardOutput, "Cluster version %d is finalized.\n", status.ClusterVersion)
		printReasons("It has not reached every node:", status.CheckFinalized(status.ClusterVersion))
		if moveCount := len(status.ListUnannouncedMoves()); moveCount > 0 {
			fmt.Fprintf(standardOutput, "%d moves of players are pending since before it. Unless `sunreach upgrade finalize` has succeeded, run it again to announce them.\n", moveCount)
		}
		return nil
	}
	if err := status.ClusterVersion.CheckServing(); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "The cluster version is %d. `sunreach upgrade finalize` raises it to %d.\n", status.ClusterVersion, format.Latest)
	if promisedCount > 0 {
		fmt.Fprintf(standardOutput, "An earlier run was interrupted, and %d nodes can no longer roll back.\n", promisedCount)
	}
	printReasons("It would refuse now:", status.CheckFinalizable(format.Latest))
	return nil
}

func printReasons(heading string, reasons error) {
	if reasons != nil {
		fmt.Fprintf(standardOutput, "%s\n%v\n", heading, reasons)
	}
}

type upgradeFinalizeCommand struct{ connectionFlags }

func (c *upgradeFinalizeCommand) Help() string {
	return "Every node must be reachable and run the new binary. The command is safe to interrupt and to repeat."
}

func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	if err := adminClient.FinalizeUpgrade(ctx, format.Latest, printProgress); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Cluster version %d is finalized.\n", format.Latest)
	printReasons("One step remains:", adminClient.SampleStatus(ctx, world).CheckTokenKeys())
	return nil
}
