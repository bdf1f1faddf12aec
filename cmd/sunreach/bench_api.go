package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/sulvane/sunreach/internal/lab/apibench"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

type benchAPICommand struct {
	Filter        string `arg:"" optional:"" help:"A regular expression on \"OPERATION INTERFACE KEYS\", such as '^transfer .* opaque'."`
	Count         int    `default:"2000" help:"Requests per row. Interfaces that batch send ten times as many."`
	EqualLoad     bool   `help:"Give the other interfaces as many requests, and 640 in flight instead of 64, so that all share a commit round's cost equally."`
	InventorySize int    `default:"50000" help:"Unique items of the player in the /large rows."`
	ListingCount  int    `default:"200000" help:"Open listings of the searched item type."`
	TypeScript    string `name:"typescript" type:"existingfile" placeholder:"FILE" help:"Also time the TypeScript client, through sdk/typescript/dist/bench/driver.js."`
}

func (c *benchAPICommand) Run(ctx context.Context) (err error) {
	const maxCount, maxSize = 9000, 10_000_000
	options := apibench.Options{RequestCount: c.Count, HasEqualLoad: c.EqualLoad, InventorySize: c.InventorySize, ListingCount: c.ListingCount, TypeScriptDriver: c.TypeScript}
	if options.Filter, err = regexp.Compile(c.Filter); err != nil {
		return fmt.Errorf("filter=%q: %w", c.Filter, err)
	}
	if c.Count < 1 || c.Count > maxCount {
		return fmt.Errorf("--count=%d must be from 1 to %d", c.Count, maxCount)
	}
	if min(c.InventorySize, c.ListingCount) < 0 || max(c.InventorySize, c.ListingCount) > maxSize {
		return fmt.Errorf("--inventory-size=%d and --listing-count=%d must be from 0 to %d", c.InventorySize, c.ListingCount, maxSize)
	}
	running, err := cluster.Start(ctx, cluster.Config{Regions: []cluster.Region{{Name: apibench.RegionName}}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	fmt.Fprintf(standardOutput, "%-28s %-10s %-6s %10s %8s %8s %10s %10s\n", "OPERATION", "INTERFACE", "KEYS", "PER_SECOND", "LONE_MS", "P99_MS", "SERVER_US", "CLIENT_US")
	return apibench.Run(ctx, running, options, func(row apibench.Row) {
		fmt.Fprintf(standardOutput, "%-28s %-10s %-6s %10.0f %8.2f %8.1f %10.1f %10.1f\n", row.Operation, row.Interface, row.Keys, row.RequestsPerSecond,
			row.LoneLatency.Seconds()*1e3, row.P99Latency.Seconds()*1e3, row.ServerCPU.Seconds()*1e6, row.ClientCPU.Seconds()*1e6)
	})
}
