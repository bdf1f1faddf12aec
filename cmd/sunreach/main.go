// Command sunreach runs and operates a Sunreach world.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine lists the commands. Each is a struct of flags, in its own file,
// with a method Run(context.Context) error.
type commandLine struct {
	Version kong.VersionFlag `help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts an orderly shutdown. A second one ends the process.
	context.AfterFunc(ctx, stop)
	command := kong.Parse(&commandLine{},
		kong.Name("sunreach"),
		kong.Description("A multi-region game economy: wallets, inventories, an auction house and limited drops."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
		kong.Vars{"version": getVersion(), "world_directory": defaultWorldDirectory},
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
