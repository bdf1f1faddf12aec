package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/clients/admin"
)

type statusCommand struct {
	connectionFlags
	JSON   bool          `help:"Print the full status as JSON."`
	Shards bool          `help:"List every shard with its leader."`
	Wait   time.Duration `placeholder:"DURATION" help:"Wait up to this long for the world to be healthy."`
}

func (c *statusCommand) Help() string { return "The exit status is 0 only if the world is healthy." }

func (c *statusCommand) Run(ctx context.Context) error {
	loaded, err := c.loadProfile()
	if err != nil {
		return err
	}
	adminClient := admin.NewClient(loaded)
	defer adminClient.Close()
	var status *admin.WorldStatus
	waitContext, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	// The timeout ends the polling, but not a poll in progress. The last poll is the result.
	_ = admin.PollUntil(waitContext, func() error {
		if status, err = adminClient.GetCurrentStatus(ctx); err != nil {
			return err
		}
		return status.CheckHealth()
	})
	if err != nil {
		return err
	}
	if !c.JSON {
		c.printStatus(status)
	} else if err := printJSON(status); err != nil {
		return err
	}
	if status.Health != admin.HealthOK {
		return fmt.Errorf("the world is %s", status.Health)
	}
	return nil
}

func (c *statusCommand) printStatus(status *admin.WorldStatus) {
	printNodes(status)
	if len(status.Links) > 0 {
		printLinks(status)
	}
	if len(status.HotKeys) > 0 {
		printHotKeys(status.HotKeys)
	}
	if c.Shards {
		output := newTable("SHARD", "CELL", "LEADER", "TERM", "APPLIED", "OUTBOX")
		for _, shard := range status.Shards {
			output.addRow(shard.Name, shard.Cell, cmp.Or(shard.Leader, "-"), shard.Term, shard.AppliedIndex, shard.UnacknowledgedCount)
		}
		output.print()
	}
	if lag := status.ArchiveLagMilliseconds; lag != nil {
		fmt.Fprintf(standardOutput, "archive lag: %.1f s\n", *lag/1e3)
	}
	if status.IsProtected != nil {
		fmt.Fprintf(standardOutput, "protected by standbys: %t\n", *status.IsProtected)
	}
	fmt.Fprintf(standardOutput, "cluster version: %d\n", status.ClusterVersion)
	fmt.Fprintf(standardOutput, "health: %s (%d nodes, %d shards, topology version %d)\n",
		status.Health, len(status.Nodes), len(status.Shards), status.TopologyVersion)
	for _, problem := range status.Problems {
		fmt.Fprintln(standardOutput, "  -", problem)
	}
	for _, notice := range status.Notices {
		fmt.Fprintln(standardOutput, "notice:", notice)
	}
}

// formatMissingState returns the state of a node without a Status.
func formatMissingState(node admin.NodeReport) string {
	if node.IsTokenDenied {
		return "denied"
	}
	return "down"
}

func printNodes(status *admin.WorldStatus) {
	output := newTable("NODE", "GRPC", "STATE", "REPLICAS", "LEADERS", "OUTBOX", "RSS", "SUPPORTS")
	for _, node := range status.Nodes {
		if node.Status == nil {
			output.addRow(node.Name, node.GRPCAddress, formatMissingState(node), "-", "-", "-", "-", "-")
			continue
		}
		var leaderCount, messageCount uint64
		for _, shard := range status.Shards {
			if shard.LeaderID == node.ID {
				leaderCount++
				messageCount += shard.UnacknowledgedCount
			}
		}
		state := "up"
		if node.Status.Draining {
			state = "draining"
		} else if node.Status.Slow {
			state = cmp.Or(node.Status.Condition, "slow")
		}
		output.addRow(node.Name, node.GRPCAddress, state, len(node.Status.Replicas), leaderCount, messageCount,
			fmt.Sprintf("%d MiB", node.Status.RssBytes>>20), node.GetVersions().FormatRange())
	}
	output.print()
}

func printHotKeys(hotKeys []admin.HotKeyReport) {
	const maxRowCount = 10
	output := newTable("HOT KEY", "REQUESTS/S")
	for _, hotKey := range hotKeys[:min(len(hotKeys), maxRowCount)] {
		if hotKey.IsRecipient {
			hotKey.Key += " (recipient)"
		}
		output.addRow(hotKey.Key, int(hotKey.RequestsPerSecond))
	}
	output.print()
}

// printLinks prints a matrix with one row for each source region.
func printLinks(status *admin.WorldStatus) {
	headings := []any{"LINK FROM / TO"}
	for _, region := range status.World.Regions {
		headings = append(headings, region.Name)
	}
	output := newTable(headings...)
	for _, from := range status.World.Regions {
		row := []any{from.Name}
		for _, to := range status.World.Regions {
			row = append(row, formatLink(status.FindLink(from.Name, to.Name)))
		}
		output.addRow(row...)
	}
	output.print()
}

func formatLink(link *admin.LinkReport) string {
	if link == nil {
		return "-"
	}
	text := "unreachable"
	if link.Reachable {
		text = fmt.Sprintf("%.0f ms", link.RoundTripMilliseconds)
	}
	if link.UnacknowledgedCount > 0 {
		text += fmt.Sprintf(", %d queued", link.UnacknowledgedCount)
	}
	return text
}
