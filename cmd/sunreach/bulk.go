package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/operator/bulk"
	"github.com/sulvane/sunreach/internal/operator/importer"
)

const (
	maxBulkWindowSize    = 1 << 14
	maxBulkNameSizeBytes = 48
	// maxFreezeWindowSize is small, because each freeze goes to every shard of the world.
	maxFreezeWindowSize = 64
)

type bulkCommand struct {
	connectionFlags
	Action       string   `arg:"" enum:"grant,claw-back,freeze,unfreeze" help:"One of: ${enum}."`
	File         string   `arg:"" type:"existingfile" help:"CSV file as for import. To freeze or unfreeze, it is a list of players."`
	Name         string   `required:"" help:"Name of the job. An action applies to a player once for each name."`
	Reason       string   `required:"" help:"Reason in the ledger."`
	Shortfall    string   `enum:"partial,debt" default:"partial" help:"For claw-back: what the player lacks is not taken (partial), or becomes a debt (debt)."`
	IgnoreColumn []string `sep:"none" placeholder:"HEADING" help:"Skip the column with this heading. Repeatable."`
	Window       int      `default:"2048" help:"Players in progress."`
	DryRun       bool     `help:"Report what the job would do, and change nothing."`
}

func (c *bulkCommand) Help() string {
	return "The whole file is checked first. The report is CSV on standard output, with one row for each player. An interrupted job is safe to repeat."
}

func (c *bulkCommand) Validate() error {
	isLabel := func(text string, maxSizeBytes int) bool {
		return text != "" && len(text) <= maxSizeBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
	}
	switch {
	case c.Window < 1 || c.Window > maxBulkWindowSize:
		return fmt.Errorf("--window=%d must be from 1 to %d", c.Window, maxBulkWindowSize)
	case !isLabel(c.Name, maxBulkNameSizeBytes):
		return fmt.Errorf("--name=%q must be printable text of 1 to %d bytes", c.Name, maxBulkNameSizeBytes)
	case !isLabel(c.Reason, command.MaxReasonSizeBytes):
		return fmt.Errorf("--reason=%q must be printable text of 1 to %d bytes", c.Reason, command.MaxReasonSizeBytes)
	}
	return nil
}

func (c *bulkCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	if version, minVersion := world.GetClusterVersion(), bulk.GetMinVersion(); version < minVersion {
		return fmt.Errorf("a bulk job needs cluster_version=%d, but the world has %d; run `sunreach upgrade finalize`", minVersion, version)
	}
	job := bulk.Job{Action: bulk.Action(c.Action), Name: c.Name, Reason: c.Reason, Shortfall: shortfallPolicies[c.Shortfall], IsDryRun: c.DryRun, WindowSize: c.Window}
	job.File = &importer.Importer{Layout: world.Regions, IgnoredColumns: c.IgnoreColumn, HasOnlyPlayers: !job.Action.HasAmounts()}
	if job.File.HasOnlyPlayers {
		job.WindowSize = min(job.WindowSize, maxFreezeWindowSize)
	}
	if job.File.Catalog, err = adminClient.ReadShardCatalog(ctx, world, selectCatalogShard(adminClient.GetBriefStatus(ctx, world))); err != nil {
		return err
	}
	file, err := openSeekableFile(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	summary, err := job.File.CheckPlayers(ctx, file, job.Action == bulk.ActionClawBack)
	if err != nil {
		return fmt.Errorf("nothing was done with %s:\n%w", c.File, err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	// A move can lead to any region, so each client connects when it is first needed.
	clients, connectors := make([]*client.Client, len(world.Regions)), make([]func() (bulk.Client, error), len(world.Regions))
	for id, region := range world.Regions {
		connectors[id] = sync.OnceValues(func() (_ bulk.Client, err error) {
			if clients[id], err = c.connectClient(ctx, region.Name); err != nil {
				fmt.Fprintf(os.Stderr, "Warning: the players of region %s will fail: %v\n", region.Name, err)
			}
			return clients[id], err
		})
		defer func() {
			if clients[id] != nil {
				clients[id].Close()
			}
		}()
	}
	job.GetClient = func(region topology.RegionID) (bulk.Client, error) { return connectors[region]() }
	return printBulkReport(ctx, &job, file, summary.PlayerCount)
}

// printBulkReport runs job. It returns an error unless every player has got the action.
func printBulkReport(ctx context.Context, job *bulk.Job, file io.Reader, playerCount int) error {
	report, counts := csv.NewWriter(standardOutput), map[bulk.Status]int{}
	_ = report.Write([]string{"line", "player", "status", "code", "shortfall", "new_player", "unconfirmed_regions"}) // The writer keeps its first error.
	missedCount, unconfirmedRegions := 0, map[string]bool{}
	err := job.Run(ctx, file, func(result bulk.Result) error {
		counts[result.Status]++
		playerCount--
		if result.IsMissed() {
			missedCount++
		}
		for _, region := range result.UnconfirmedRegions {
			unconfirmedRegions[region] = true
		}
		return report.Write([]string{
			strconv.Itoa(result.Line), result.Player, string(result.Status), result.Code, strconv.FormatInt(result.Shortfall, 10),
			result.NewPlayer, strings.Join(result.UnconfirmedRegions, " "),
		})
	})
	report.Flush()
	for _, status := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(os.Stderr, "%s: %d. ", status, counts[status])
	}
	fmt.Fprintf(os.Stderr, "not attempted: %d.\n", playerCount)
	if len(unconfirmedRegions) > 0 {
		fmt.Fprintf(os.Stderr, "Warning: the regions %s had not confirmed the action for some players. It takes effect there once they are reachable.\n",
			strings.Join(slices.Sorted(maps.Keys(unconfirmedRegions)), ", "))
	}
	if unfinishedCount := counts[bulk.StatusFailed] + counts[bulk.StatusUnknown]; err == nil && unfinishedCount > 0 {
		err = fmt.Errorf("%d players have the status failed or unknown; repeat the command with --name=%q once the cause has ended", unfinishedCount, job.Name)
	}
	if err == nil && missedCount > 0 && !job.IsDryRun {
		err = fmt.Errorf("%d players have the status skipped; the report's column code says why", missedCount)
	}
	return cmp.Or(err, report.Error())
}
