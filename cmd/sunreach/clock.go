package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

type clockCommand struct {
	Accept clockAcceptCommand `cmd:"" help:"Confirm that the nodes' wall clocks are right."`
}

type clockAcceptCommand struct {
	connectionFlags
}

func (c *clockAcceptCommand) Help() string {
	return "Nodes follow a step of their clocks that they were holding, and shards resume the key expiry and pruning that a gap delayed. " +
		"A node refuses if its clock is over a minute from this machine's. Accepting a wrong time closes auctions and deletes history early."
}

func (c *clockAcceptCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	if err := adminClient.AcceptClocks(ctx, world); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var status *admin.WorldStatus
	err = admin.PollUntil(ctx, func() error {
		status = adminClient.GetBriefStatus(ctx, world)
		if status.Health == admin.HealthUnavailable || status.GetClockReport().NeedsAcceptance() {
			return errors.New("a shard has not logged the acceptance; repeat the command when `sunreach status` shows a leader for each")
		}
		return nil
	})
	if err == nil {
		fmt.Fprintf(standardOutput, "All %d nodes follow their wall clocks.\n", len(status.Nodes))
	}
	return err
}

// acceptClocksUntilDone keeps a development world on this machine's time, also
// after the machine has slept.
func acceptClocksUntilDone(ctx context.Context, running *cluster.Cluster) {
	for {
		// A node that a fault has stopped is reached on a later turn.
		_ = running.GetAdmin().AcceptClocks(ctx, running.GetWorld())
		select {
		case <-ctx.Done():
			return
		case <-time.After(5 * time.Second):
		}
	}
}
