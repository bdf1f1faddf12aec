package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"text/tabwriter"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/load"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/heap"
)

type benchCommand struct {
	Scenario       string         `arg:"" optional:"" help:"A built-in scenario or a .toml file. Without one, list the built-in scenarios."`
	Scale          *float64       `placeholder:"F" help:"Multiplies players, listings and background rates; 1 is the full scale (default: 0.1)."`
	Seed           uint64         `default:"1" placeholder:"N" help:"Determines the traffic and the chaos."`
	Set            []string       `sep:"none" placeholder:"PATH=VALUE" help:"Override a key of the scenario, such as drops.0.stock_count=20."`
	Print          bool           `help:"Print the scenario with all of its keys instead of running it."`
	PrintCatalog   bool           `help:"Print the catalog that the scenario's world needs instead of running it."`
	NodeExecutable string         `type:"existingfile" xor:"executable" placeholder:"FILE" help:"Run the nodes of the new world from this sunreach binary (default: this one)."`
	ClusterVersion format.Version `placeholder:"N" help:"Create the new world at this cluster version, which an older --node-executable needs (default: the latest)."`

	Report       string        `group:"Output" placeholder:"FILE" help:"Write the report as JSON."`
	Windows      bool          `group:"Output" help:"Include each second's figures in the report."`
	LatencyLimit time.Duration `group:"Output" default:"50ms" help:"The p99 that a sustained step of background.curve stays under. Slower requests are attributed to operations, shards and nodes."`
	History      string        `group:"Output" placeholder:"FILE" help:"Keep the history, for sunreach check."`
	SkipCheck    bool          `group:"Output" help:"End the --history with the final export, and leave its check to sunreach check."`
	Quiet        bool          `group:"Output" help:"Print no progress."`
	Keep         string        `group:"Output" xor:"world" placeholder:"DIRECTORY" help:"Create the world in this new directory, and keep its data and logs."`

	Archive string `group:"Archive" xor:"archive" placeholder:"LOCATION" help:"Give the new world an archive, as sunreach archive enable does."`
	archiveFlags

	Directory    string `group:"Running world" xor:"world,executable,archive" placeholder:"DIRECTORY" help:"Use the world that sunreach dev runs in this directory."`
	Profile      string `group:"Running world" xor:"world,executable,archive" placeholder:"FILE" help:"Use the world of this client profile."`
	Catalog      string `group:"Running world" placeholder:"FILE" help:"The world's catalog (default: that of --print-catalog)."`
	ReusePlayers bool   `group:"Running world" help:"Skip seeding the players, which an earlier run of at least this scale has done."`
	DeferCheck   bool   `group:"Running world" help:"Leave the final export and the check to a later run with --append."`
	Append       bool   `group:"Running world" help:"Continue the --history of a run with --defer-check, on its players."`
	OneReplica   bool   `group:"Running world" help:"Export one replica of each shard, instead of comparing all."`
	StartAt      int64  `group:"Running world" placeholder:"UNIX_SECONDS" help:"End the warm-up at this time, so that external faults can be timed."`
	PartIndex    int    `group:"Running world" help:"This process's index among those that generate the load."`
	PartCount    int    `group:"Running world" default:"1" help:"The number of processes that generate the load."`
	PartRegion   string `group:"Running world" placeholder:"NAME" help:"The region whose load this part shares (default: its index modulo the region count)."`
	PartAffinity bool   `group:"Running world" help:"The parts of a region divide its cells instead of its requests. For regions of many nodes."`
	Coordinator  string `group:"Running world" placeholder:"HOST:PORT" help:"The address at which part 0 listens for the other parts."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	if c.Scenario == "" {
		return printScenarios()
	}
	options, err := c.newOptions()
	if err != nil {
		return err
	}
	if c.Archive != "" {
		options.Local.ConfigureArchive = c.enableAt(c.Archive)
	}
	if c.Print {
		encoded, err := options.Scenario.Encode()
		fmt.Fprintf(standardOutput, "%s", encoded)
		return err
	}
	if c.PrintCatalog {
		_, err := standardOutput.Write(load.GenerateCatalog(options.Scenario.Population.ItemTypeCount))
		return err
	}
	// A path that cannot be written should not fail only after a long run.
	if c.Report != "" && c.PartIndex == 0 {
		if err := os.WriteFile(c.Report, nil, 0o644); err != nil {
			return err
		}
	}
	report, err := runBench(ctx, options)
	if report == nil {
		return err
	}
	return errors.Join(err, c.saveReport(report), report.Err())
}

func (c *benchCommand) newOptions() (options bench.Options, err error) {
	options = bench.Options{
		Seed: c.Seed, LatencyLimit: c.LatencyLimit, HistoryPath: c.History, Local: cluster.Config{Directory: c.Keep, Executable: c.NodeExecutable, ClusterVersion: c.ClusterVersion}, ReusesPlayers: c.ReusePlayers,
		SkipsCheck: c.SkipCheck, DefersCheck: c.DeferCheck, AppendsHistory: c.Append, ExportsOneReplica: c.OneReplica,
		Part: bench.Part{Index: c.PartIndex, Count: c.PartCount, Region: c.PartRegion}, CoordinatorAddress: c.Coordinator, HasPartAffinity: c.PartAffinity,
	}
	if c.ClusterVersion != 0 {
		if err := c.ClusterVersion.CheckServing(); err != nil {
			return options, err
		}
	}
	if c.Scale != nil {
		c.Set = append(c.Set, fmt.Sprintf("scale=%e", *c.Scale))
	}
	if options.Scenario, err = scenario.Load(c.Scenario, c.Set...); err != nil {
		return options, err
	}
	if !c.Quiet {
		options.Progress = os.Stderr
	}
	if c.StartAt != 0 {
		options.StartAt = time.Unix(c.StartAt, 0)
	}
	if c.Catalog != "" {
		if options.Catalog, err = os.ReadFile(c.Catalog); err != nil {
			return options, err
		}
	}
	if c.Directory != "" {
		c.Profile, options.Injector = provision.Directory(c.Directory).GetProfilePath(), cluster.FaultClient{Directory: c.Directory}
	}
	if c.Profile != "" {
		options.Profile, err = profile.Load(c.Profile)
	}
	return options, err
}

func (c *benchCommand) saveReport(report *bench.Report) error {
	if c.Report == "" {
		return nil
	}
	if !c.Windows {
		report.Windows = nil
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.Report, append(encoded, '\n'), 0o644)
}

// runBench runs a scenario and prints the summary of its report, if it has one.
func runBench(ctx context.Context, options bench.Options) (*bench.Report, error) {
	debug.SetGCPercent(bench.MaxGCPercent)
	options.PrefaultHeap = heap.ReserveHugePages()
	report, err := bench.Run(ctx, options)
	if report != nil {
		fmt.Fprintln(standardOutput)
		err = errors.Join(err, report.WriteSummary(standardOutput))
	}
	return report, err
}

func printScenarios() error {
	table := tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', 0)
	for _, name := range scenario.ListBuiltins() {
		builtin, err := scenario.Load(name)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%s\n", name, builtin.Description)
	}
	return table.Flush()
}
