// Command sunreach runs and operates a Sunreach world.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/internal/process/version"
)

// commandLine lists the commands. Each is a struct of flags, in its own file,
// with a method Run(context.Context) error.
type commandLine struct {
	Version kong.VersionFlag `help:"Print the version."`

	Demo     demoCommand     `cmd:"" group:"Try" help:"Run a limited drop on five regions, check every answer and clean up."`
	Bench    benchCommand    `cmd:"" group:"Try" help:"Run a scenario, check every answer and report its latencies."`
	BenchAPI benchAPICommand `cmd:"" name:"bench-api" group:"Try" help:"Time every operation through every client interface."`
	Dev      devCommand      `cmd:"" group:"Try" help:"Run a world of five regions on this machine, and keep its data."`
	Check    checkCommand    `cmd:"" group:"Try" help:"Check a recorded history against the guarantees."`
	Simulate simulateCommand `cmd:"" group:"Try" help:"Run seeded simulations of a world under faults."`

	Init     initCommand     `cmd:"" group:"Deploy" help:"Create a world: its topology, credentials and node directories."`
	Node     nodeCommand     `cmd:"" group:"Deploy" help:"Run one node."`
	Topology topologyCommand `cmd:"" group:"Deploy" help:"Add, drain and remove cells, and replace machines."`
	Token    tokenCommand    `cmd:"" group:"Deploy" help:"Issue and revoke tokens, and rotate their keys."`
	Restart  restartCommand  `cmd:"" group:"Deploy" help:"Restart or upgrade all nodes, one at a time."`
	Upgrade  upgradeCommand  `cmd:"" group:"Deploy" help:"Show or finalize an upgrade of the cluster version."`

	Status   statusCommand   `cmd:"" group:"Operate" help:"Show health, leaders, links and backlog."`
	Audit    auditCommand    `cmd:"" group:"Operate" help:"Verify conservation and replica equality on a running world."`
	Console  consoleCommand  `cmd:"" group:"Operate" help:"Serve the web console on this machine."`
	Override overrideCommand `cmd:"" group:"Operate" help:"Release a replica that safety blocks."`
	Clock    clockCommand    `cmd:"" group:"Operate" help:"Confirm the nodes' clocks after a large step or a long downtime."`
	Backup   backupCommand   `cmd:"" group:"Operate" help:"Write a consistent copy of the running world to a directory."`
	Archive  archiveCommand  `cmd:"" group:"Operate" help:"Archive the world continuously to a bucket or a directory."`
	Restore  restoreCommand  `cmd:"" group:"Operate" help:"Create a new world from a backup or the archive, or restore a lost cell or region."`

	Player   playerCommand   `cmd:"" group:"Economy" help:"Inspect, grant to, freeze or compensate a player."`
	Ledger   ledgerCommand   `cmd:"" group:"Economy" help:"Show a player's ledger or an item's history, follow events, or export the ledger."`
	Listing  listingCommand  `cmd:"" group:"Economy" help:"Inspect or remove a listing."`
	Receipt  receiptCommand  `cmd:"" group:"Economy" help:"Inspect or reverse a store's receipt."`
	Bulk     bulkCommand     `cmd:"" group:"Economy" help:"Grant to, claw back from or freeze each player of a file."`
	Drop     dropCommand     `cmd:"" group:"Economy" help:"Create, inspect and control a limited drop."`
	Switch   switchCommand   `cmd:"" group:"Economy" help:"Switch trading, transfers or one mint reason off or on."`
	Switches switchesCommand `cmd:"" group:"Economy" help:"Print the switches that are in force in each region."`
	Trail    trailCommand    `cmd:"" group:"Economy" help:"Print the operators' actions with their parameters and outcomes, newest first."`
	Catalog  catalogCommand  `cmd:"" group:"Economy" help:"Export, check or update the catalog and fees."`
	Import   importCommand   `cmd:"" group:"Economy" help:"Import inventories from a CSV file."`
}

// newSignalContext runs only for a command that takes a context. A signal ends any other command at once.
func newSignalContext() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts an orderly shutdown. A second one ends the process.
	context.AfterFunc(ctx, stop)
	return ctx
}

func listParserOptions() []kong.Option {
	return []kong.Option{
		kong.Name("sunreach"),
		kong.Description("A multi-region game economy: wallets, inventories, an auction house and limited drops."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
		kong.Vars{"version": version.Get(), "world_directory": defaultWorldDirectory},
		kong.BindSingletonProvider(newSignalContext),
		kong.OptionFunc(useDecimalIntegers),
		kong.OptionFunc(usePrintedTimes),
	}
}

func main() {
	command := kong.Parse(&commandLine{}, listParserOptions()...)
	command.FatalIfErrorf(command.Run())
	command.FatalIfErrorf(standardOutput.getError())
}
