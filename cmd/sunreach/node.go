package main

import (
	"context"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/sulvane/sunreach/internal/process/heap"
	"github.com/sulvane/sunreach/internal/process/node"
)

type nodeCommand struct {
	Config string `required:"" type:"existingfile" placeholder:"FILE" help:"The node.toml that init wrote."`
	Check  bool   `help:"Validate the configuration and the files that it names, and exit."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	config, err := node.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if !c.Check {
		// Log rotation and a closed terminal send SIGHUP, and systemd takes an exit on it for a clean one.
		signal.Ignore(syscall.SIGHUP)
		heap.StartTuning(ctx)
		return node.Run(ctx, config)
	}
	world, err := config.LoadWorld()
	if err != nil {
		return err
	}
	if _, err := config.LoadCredentials(); err != nil {
		return err
	}
	self, _ := world.FindNode(config.NodeID)
	addresses := config.ResolveListenAddresses(world)
	fmt.Fprintf(standardOutput, "The configuration of node %s is valid: peer %s, gRPC %s, HTTP %s.\n",
		self.Name, addresses.PeerAddress, addresses.GRPCAddress, addresses.HTTPAddress)
	return nil
}
