package main

import (
	"context"
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/audit"
)

type auditCommand struct {
	connectionFlags
	JSON        bool `name:"json" help:"Print the report as JSON, with every asset."`
	Replicas    bool `default:"true" negatable:"" help:"Audit and compare every ready replica, instead of one per shard."`
	History     bool `default:"true" negatable:"" help:"Read the ledger, the keys and the provenance, not only the live state."`
	Parallelism uint `default:"8" help:"Number of replicas to hold in memory at once."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	report, err := (&audit.Auditor{OmitsHistory: !c.History}).AuditWorld(ctx, adminClient, world, admin.ExportOptions{AllReplicas: c.Replicas, Concurrency: int(c.Parallelism)})
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		err = printAuditReport(report)
	}
	return errors.Join(err, checkAuditReport(report))
}

func checkAuditReport(report *audit.Report) error {
	if report.ViolationCount > 0 {
		return fmt.Errorf("the audit failed with violation_count=%d", report.ViolationCount)
	}
	return nil
}

func printAuditReport(report *audit.Report) error {
	fmt.Fprintf(standardOutput, "Cut at %s: %d shards, %d replicas, %d players, %d open listings, %d unique items, %d ledger entries\n\n",
		report.Cut.Time().UTC().Format("2006-01-02 15:04:05.000 UTC"), report.ShardCount, len(report.Replicas),
		report.PlayerCount, report.ListingCount, report.UniqueItemCount, report.LedgerEntryCount)
	table := tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "CURRENCY\tMINTED\tSUNK\tAVAILABLE\tCLAIMABLE\tESCROW\tIN TRANSIT\tDEBTS\t")
	for _, supply := range report.Assets {
		if asset := report.Catalog.FindAsset(supply.Name); asset != nil && asset.Kind == catalog.KindCurrency {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t\n",
				supply.Name, supply.Minted, supply.Sunk, supply.Available, supply.Claimable, supply.Escrow, supply.InTransit, supply.Debts)
		}
	}
	fmt.Fprintln(table)
	for _, violation := range report.Violations {
		fmt.Fprintln(table, "VIOLATION", violation)
	}
	if report.ViolationCount == 0 {
		fmt.Fprintf(table, "The audit passed: all %d currencies and item types in use are conserved.\n", len(report.Assets))
	}
	return table.Flush()
}
