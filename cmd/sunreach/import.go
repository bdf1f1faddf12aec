package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/importer"
)

const (
	maxImportWindowSize    = 1 << 18
	maxImportNameSizeBytes = 64
	defaultImportName      = "initial"
)

type importCommand struct {
	connectionFlags
	File         string   `arg:"" type:"existingfile" help:"CSV file with the columns player, asset, quantity and, optionally, attributes, properties and soulbound. A player's rows are adjacent."`
	Name         string   `help:"Name of the import (default: initial). A player is imported once for each name."`
	IgnoreColumn []string `sep:"none" placeholder:"HEADING" help:"Skip the column with this heading. Repeatable."`
	FromLine     int      `placeholder:"N" help:"Skip the players that start before this line, to resume faster."`
	Window       int      `default:"8192" help:"Outstanding requests. Lower it to leave capacity for live traffic."`
	DryRun       bool     `help:"Check the file and change nothing."`
}

func (c *importCommand) Help() string {
	return "The whole file is checked before the first mint. An interrupted import is safe to repeat."
}

func (c *importCommand) Validate() error {
	switch {
	case c.Window < 1 || c.Window > maxImportWindowSize:
		return fmt.Errorf("--window=%d must be from 1 to %d", c.Window, maxImportWindowSize)
	case len(c.Name) > maxImportNameSizeBytes:
		return fmt.Errorf("--name=%q must have at most %d bytes", c.Name, maxImportNameSizeBytes)
	}
	return nil
}

func (c *importCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	job := importer.Importer{
		Layout: world.Regions, Name: cmp.Or(c.Name, defaultImportName), FromLine: c.FromLine, WindowSize: c.Window, IgnoredColumns: c.IgnoreColumn,
	}
	if job.Catalog, err = adminClient.ReadShardCatalog(ctx, world, selectCatalogShard(adminClient.GetBriefStatus(ctx, world))); err != nil {
		return err
	}
	file, err := openSeekableFile(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	summary, err := job.CheckFile(ctx, file)
	if err != nil {
		return fmt.Errorf("nothing was imported from %s:\n%w", c.File, err)
	}
	fmt.Fprintf(standardOutput, "The file is valid: %d players in %d rows.\n", summary.PlayerCount, summary.RowCount)
	if _, err := file.Seek(0, io.SeekStart); err != nil || c.DryRun {
		return err
	}
	if job.StartTimestamps, err = getShardTimestamps(adminClient.GetBriefStatus(ctx, world), summary.Shards); err != nil {
		return err
	}
	return c.importFile(ctx, &job, file, summary)
}

// openSeekableFile opens path, or a temporary copy of it if it is a pipe, since an import reads its file twice.
func openSeekableFile(path string) (*os.File, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if _, err := source.Seek(0, io.SeekStart); err == nil {
		return source, nil
	}
	defer source.Close()
	temporary, err := os.CreateTemp("", "sunreach-import-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(temporary.Name()); err == nil {
		_, err = io.Copy(temporary, source)
	}
	if err == nil {
		_, err = temporary.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy %s to a temporary file: %w", path, err), temporary.Close())
	}
	return temporary, nil
}

// selectCatalogShard returns the shard that executes catalog updates or, while that has no leader, the first that has one.
// A leader without a majority that answers is about to step down, so it does not count.
func selectCatalogShard(status *admin.WorldStatus) topology.ShardID {
	var leaders []*sunreachv1.ReplicaStatus
	replicaCounts := map[uint32]int{}
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			if replicaCounts[replica.GetShard()]++; replica.GetState() == admin.StateLeader {
				leaders = append(leaders, replica)
			}
		}
	}
	var ledShards []topology.ShardID
	for _, leader := range leaders {
		if replicaCounts[leader.GetShard()] > len(leader.GetVoterNodeIds())/2 {
			ledShards = append(ledShards, topology.ShardID(leader.GetShard()))
		}
	}
	if owner := admin.GetCatalogShard(status.World.Regions); len(ledShards) == 0 || slices.Contains(ledShards, owner) {
		return owner
	}
	return slices.Min(ledShards)
}

// getShardTimestamps returns the timestamp of each shard's leader, or an error if one of requiredShards has none.
func getShardTimestamps(status *admin.WorldStatus, requiredShards map[topology.ShardID]bool) (map[topology.ShardID]hlc.Timestamp, error) {
	timestamps := map[topology.ShardID]hlc.Timestamp{}
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			// Without a leader, any ready replica has the earlier writes.
			if shard := topology.ShardID(replica.GetShard()); replica.GetLeaderNodeId() == uint32(node.ID) || replica.GetReady() && timestamps[shard] == 0 {
				timestamps[shard] = hlc.Timestamp(node.Status.GetTimestamp())
			}
		}
	}
	for _, shard := range status.World.Regions.ListShards() {
		if requiredShards[shard] && timestamps[shard] == 0 {
			return nil, fmt.Errorf("shard %s has no ready replica; nothing was imported", status.World.Regions.FormatShard(shard))
		}
	}
	return timestamps, nil
}

func (c *importCommand) importFile(ctx context.Context, job *importer.Importer, file io.Reader, summary importer.Summary) error {
	clients := make([]*client.Client, len(job.Layout))
	for shard := range summary.Shards {
		if clients[shard.Region()] != nil {
			continue
		}
		regionClient, err := c.connectClient(ctx, job.Layout[shard.Region()].Name)
		if err != nil {
			return err
		}
		defer regionClient.Close()
		clients[shard.Region()] = regionClient
	}
	start := time.Now()
	job.Submit = func(region topology.RegionID, call *client.Call) { clients[region].Submit(call) }
	job.ReportProgress = func(progress importer.Progress) {
		fmt.Fprintf(os.Stderr, "%s: %d of %d players (%d%%), line %d\n", time.Since(start).Round(time.Second),
			progress.PlayerCount, summary.PlayerCount, 100*progress.PlayerCount/summary.PlayerCount, progress.ResumeLine)
	}
	progress, err := job.ImportFile(ctx, file)
	fmt.Fprintf(standardOutput, "Players paid: %d. Without assets: %d. Skipped, because they were imported as %q before or precede --from-line: %d.\n",
		progress.PaidCount, progress.EmptyCount, job.Name, progress.SkippedCount)
	if err == nil && c.Name == "" && c.FromLine == 0 && progress.SkippedCount > 0 {
		return fmt.Errorf("%d players were skipped, because an earlier run without --name has paid the same rows; if that was this import, it is complete, which --name=%s confirms; only a further payment needs a new --name",
			progress.SkippedCount, defaultImportName)
	} else if err == nil {
		return nil
	}
	fmt.Fprintf(standardOutput, "Failed: %d. Unknown, and possibly paid: %d. Not attempted: %d.\n", progress.FailedCount, progress.UnknownCount, summary.PlayerCount-progress.PlayerCount)
	if progress.FailedCount+progress.UnknownCount == 0 {
		return fmt.Errorf("%s: %w; --from-line=%d resumes the import", c.File, err, progress.ResumeLine)
	}
	return fmt.Errorf("%s: %w; --from-line=%d resumes at the first unfinished player, and --from-line=%d skips that player",
		c.File, err, progress.ResumeLine, progress.ResumeLine+1)
}
