package main

import (
	"context"
	"errors"

	"github.com/alecthomas/kong"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

type playerCommand struct {
	Show        playerShowCommand        `cmd:"" help:"Print a player's assets, escrow and pending requests."`
	Request     playerRequestCommand     `cmd:"" help:"Print the recorded result of one of a player's idempotency keys."`
	Abandon     playerAbandonCommand     `cmd:"" help:"Print the result of a key, or make sure that its write never executes."`
	Grant       playerGrantCommand       `cmd:"" help:"Mint assets for a player."`
	Compensate  playerCompensateCommand  `cmd:"" help:"Correct a ledger entry."`
	ClawBack    playerClawBackCommand    `cmd:"" help:"Sink what a player, even a frozen one, has of some amounts."`
	Claim       playerClaimCommand       `cmd:"" help:"Move a player's claimable deliveries into the inventory."`
	Discard     playerDiscardCommand     `cmd:"" help:"Sink a player's claimable deliveries."`
	CancelTrade playerCancelTradeCommand `cmd:"" help:"Cancel a trade of a player, even a frozen one, and return both offers."`
	CancelOrder playerCancelOrderCommand `cmd:"" help:"Cancel an order of a player, even a frozen one, and return its escrow."`
	Mail        playerMailCommand        `cmd:"" help:"Print a player's mailbox, or the mail that the player has sent."`
	ReturnMail  playerReturnMailCommand  `cmd:"" help:"Return a mail in the mailbox of a player, even a frozen one, to its sender."`
	Freeze      playerFreezeCommand      `cmd:"" help:"Reject a player's writes, and stop that player's escrow from settling."`
	Unfreeze    playerFreezeCommand      `cmd:"" help:"Allow a player's writes again."`
	Move        playerMoveCommand        `cmd:"" help:"Give a player a new ID, usually in another region."`
	Erase       playerEraseCommand       `cmd:"" help:"Sink all that a player has, and close its ID for good."`
	System      playerSystemCommand      `cmd:"" help:"Keep a player, such as a guild bank, off the leaderboards, or end that."`
}

type playerArgument struct {
	Player string `arg:"" help:"Player ID, such as europe:42."`
}

type playerShowCommand struct {
	connectionFlags
	playerArgument
	Assets    []string `name:"asset" help:"Print only these assets."`
	PageToken string   `help:"The next_page_token of the previous page."`
}

func (c *playerShowCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
		GetPlayer: &sunreachv1.GetPlayerRequest{Player: c.Player, Assets: c.Assets, PageToken: c.PageToken, IncludeListings: true},
	}}, (*sunreachv1.ReadResponse).GetPlayer)
}

type playerRequestCommand struct {
	connectionFlags
	playerArgument
	Key                 string `arg:"" help:"Idempotency key."`
	IncludePlayerWrites bool   `help:"Also find a write that was made with a player token."`
}

func (c *playerRequestCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{
		GetRequestStatus: &sunreachv1.GetRequestStatusRequest{Player: c.Player, IdempotencyKey: c.Key, IncludePlayerWrites: c.IncludePlayerWrites},
	}}, (*sunreachv1.ReadResponse).GetRequestStatus)
}

type playerAbandonCommand struct {
	connectionFlags
	playerArgument
	Key                 string `arg:"" help:"Idempotency key."`
	IncludePlayerWrites bool   `help:"Also find a write that was made with a player token."`
}

func (c *playerAbandonCommand) Run(ctx context.Context) error {
	if c.Key == "" {
		return errEmptyKey
	}
	flags := writeFlags{connectionFlags: c.connectionFlags, Key: c.Key}
	abandon := &sunreachv1.AbandonKey{IncludePlayerWrites: c.IncludePlayerWrites}
	err := flags.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: abandon}})
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.Outcome == sunreachv1.Outcome_OUTCOME_REJECTED {
		return nil
	}
	return err
}

type playerGrantCommand struct {
	writeFlags
	playerArgument
	Amounts []string `arg:"" help:"Amounts, such as gold=100 copper_ore=5."`
	Reason  string   `default:"operator_grant" help:"Reason in the ledger."`
}

func (c *playerGrantCommand) Run(ctx context.Context) error {
	amounts, err := parseAmounts(c.Amounts)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_Mint{
		Mint: &sunreachv1.Mint{Amounts: amounts, Reason: c.Reason},
	}})
}

type playerCompensateCommand struct {
	writeFlags
	playerArgument
	Entry      uint64   `required:"" placeholder:"ID" help:"ID of the ledger entry to correct."`
	Mint       []string `placeholder:"AMOUNT" help:"Amounts to give, such as gold=100."`
	Sink       []string `placeholder:"AMOUNT" help:"Amounts to take, available or else claimable, such as gold=100 or sunblade#SERIAL."`
	Reason     string   `required:"" help:"Reason in the ledger."`
	Additional bool     `help:"Add to an earlier compensation of the entry."`
	Shortfall  string   `enum:"reject,partial,debt" default:"reject" help:"What becomes of the part of --sink that the player lacks: ${enum}."`
}

func (c *playerCompensateCommand) Run(ctx context.Context) error {
	mint, mintErr := parseAmounts(c.Mint)
	sink, sinkErr := parseAmounts(c.Sink)
	if err := errors.Join(mintErr, sinkErr); err != nil {
		return err
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_Compensate{
		Compensate: &sunreachv1.Compensate{
			CorrectedEntryId: c.Entry, Mint: mint, Sink: sink, Reason: c.Reason, Additional: c.Additional, ShortfallPolicy: shortfallPolicies[c.Shortfall],
		},
	}})
}

type playerClaimCommand struct {
	writeFlags
	playerArgument
	Amounts []string `arg:"" optional:"" help:"Amounts, such as copper_ore=5 or sunblade#SERIAL. The default is as much as fits."`
}

func (c *playerClaimCommand) Run(ctx context.Context) error {
	amounts, err := parseAmounts(c.Amounts)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_ClaimDeliveries{
		ClaimDeliveries: &sunreachv1.ClaimDeliveries{Amounts: amounts},
	}})
}

type playerDiscardCommand struct {
	writeFlags
	playerArgument
	Amounts []string `arg:"" help:"Amounts, such as copper_ore=5 or sunblade#SERIAL."`
}

func (c *playerDiscardCommand) Run(ctx context.Context) error {
	amounts, err := parseAmounts(c.Amounts)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_DiscardDeliveries{
		DiscardDeliveries: &sunreachv1.DiscardDeliveries{Amounts: amounts},
	}})
}

type playerCancelTradeCommand struct {
	writeFlags
	playerArgument
	TradeID uint64 `arg:"" help:"The object_id of the player's escrow."`
}

func (c *playerCancelTradeCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_CancelTrade{
		CancelTrade: &sunreachv1.CancelTrade{TradeId: c.TradeID},
	}})
}

type playerCancelOrderCommand struct {
	writeFlags
	playerArgument
	OrderID uint64 `arg:"" help:"The object_id of the player's escrow."`
}

func (c *playerCancelOrderCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_CancelOrder{
		CancelOrder: &sunreachv1.CancelOrder{OrderId: c.OrderID},
	}})
}

type playerFreezeCommand struct {
	writeFlags
	playerArgument
}

func (c *playerFreezeCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_FreezePlayer{
		FreezePlayer: &sunreachv1.FreezePlayer{Frozen: parsed.Selected().Name == "freeze"},
	}})
}
