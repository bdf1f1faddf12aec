package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

type devCommand struct {
	Start devStartCommand `cmd:"" default:"withargs" help:"Start the world, or restart it with its data (the default)."`
	Fault devFaultCommand `cmd:"" help:"Inject a fault into the running world, or repair one."`
}

type devStartCommand struct {
	directoryFlag
	catalogFlag
	Regions []string `name:"region" placeholder:"NAME" help:"Regions of a new world (default: the five of Sunreach Online)."`
	Port    int      `default:"7400" help:"Port at which a new world starts to look for free ones. The console takes the one below it."`
}

func (c *devStartCommand) Run(ctx context.Context) (err error) {
	config := cluster.Config{
		Directory: string(c.Directory), FirstPort: c.Port, EmulateOwnRegion: true,
		OnUnexpectedExit: func(_ topology.NodeID, err error) { fmt.Fprintln(os.Stderr, err) },
	}
	if _, err := os.Stat(c.Directory.GetWorldPath()); err == nil && (c.Catalog != "" || len(c.Regions) > 0) {
		return fmt.Errorf("--catalog and --region describe a new world, but directory %q has one; omit them or use another directory", c.Directory)
	}
	if config.Catalog, err = c.loadCatalog(); err != nil {
		return err
	}
	for _, name := range c.Regions {
		config.Regions = append(config.Regions, cluster.Region{Name: name})
	}
	fmt.Fprintf(standardOutput, "Starting the world in %s\n\n", c.Directory)
	running, err := cluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	if running.GetWorld().GetClusterVersion() < format.Latest {
		if err := running.GetAdmin().FinalizeUpgrade(ctx, format.Latest, func(string) {}); err != nil {
			return err
		}
	}
	if err := running.ServeFaults(); err != nil {
		return err
	}
	consoleURL, stopConsole, err := startDevelopmentConsole(ctx, running, c.Port)
	if err != nil {
		return fmt.Errorf("start the console: %w", err)
	}
	defer stopConsole()
	if err := printBanner(ctx, running, consoleURL); err != nil {
		return err
	}
	acceptClocksUntilDone(ctx, running)
	fmt.Fprintf(standardOutput, "\nStopping. The data stays in %s.\n", c.Directory)
	return nil
}

type devFaultCommand struct {
	directoryFlag
	Kind   string `arg:"" enum:"kill,terminate,pause,resume,restart,wipe,save-disk,restore-disk,flip-bit,tear-tail,cut,heal" help:"One of: ${enum}."`
	Target string `arg:"" optional:"" help:"A node, such as europe-1-a. For cut and heal it may be a region; heal without it heals every cut."`
	Peer   string `arg:"" optional:"" help:"For cut and heal: the other end (default: all others)."`
	OneWay bool   `help:"For cut and heal: only the traffic from target to peer."`
}

func (c *devFaultCommand) Help() string {
	return "A disk fault (wipe, save-disk, restore-disk, flip-bit, tear-tail) kills the node and leaves it stopped until restart."
}

func (c *devFaultCommand) Run(ctx context.Context) error {
	return cluster.FaultClient{Directory: string(c.Directory)}.InjectFault(ctx,
		cluster.Fault{Kind: cluster.FaultKind(c.Kind), Target: c.Target, Peer: c.Peer, IsOneWay: c.OneWay})
}
