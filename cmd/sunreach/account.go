package main

import (
	"context"
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

type playerMoveCommand struct {
	writeFlags
	playerArgument
	NewPlayer string `arg:"" help:"An ID that has never been used, such as oceania:42."`
}

func (c *playerMoveCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_MovePlayer{
		MovePlayer: &sunreachv1.MovePlayer{NewPlayer: c.NewPlayer},
	}})
}

type playerEraseCommand struct {
	writeFlags
	playerArgument
	Confirm string `required:"" placeholder:"PLAYER" help:"The same ID again. An erasure cannot be undone."`
}

func (c *playerEraseCommand) Run(ctx context.Context) error {
	if c.Confirm != c.Player {
		return fmt.Errorf("--confirm=%q differs from the player %q; nothing was erased", c.Confirm, c.Player)
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_ErasePlayer{ErasePlayer: &sunreachv1.ErasePlayer{}}})
}

type playerSystemCommand struct {
	writeFlags
	playerArgument
	State string `arg:"" enum:"on,off" help:"One of: ${enum}."`
}

func (c *playerSystemCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_SetSystemAccount{
		SetSystemAccount: &sunreachv1.SetSystemAccount{Enabled: c.State == "on"},
	}})
}
