package main

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

var shortfallPolicies = map[string]sunreachv1.ShortfallPolicy{
	"partial": sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_PARTIAL, "debt": sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT,
}

type shortfallFlags struct {
	Reason    string `required:"" help:"Reason in the ledger."`
	Shortfall string `enum:"partial,debt" default:"partial" help:"What the player lacks is not taken (partial), or becomes a debt (debt)."`
}

type playerClawBackCommand struct {
	writeFlags
	playerArgument
	shortfallFlags
	Amounts []string `arg:"" help:"Amounts, such as gold=100 or sunblade#SERIAL."`
}

func (c *playerClawBackCommand) Run(ctx context.Context) error {
	amounts, err := parseAmounts(c.Amounts)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_ClawBack{
		ClawBack: &sunreachv1.ClawBack{Amounts: amounts, Reason: c.Reason, ShortfallPolicy: shortfallPolicies[c.Shortfall]},
	}})
}

type receiptCommand struct {
	Show    receiptShowCommand    `cmd:"" help:"Print who has redeemed a receipt, and whether it is reversed."`
	Reverse receiptReverseCommand `cmd:"" help:"Sink what a receipt has granted, or keep it from being redeemed."`
}

type receiptShowCommand struct {
	connectionFlags
	ReceiptID string `arg:"" help:"The receipt_id of redeem_receipt."`
}

func (c *receiptShowCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetReceipt{
		GetReceipt: &sunreachv1.GetReceiptRequest{ReceiptId: c.ReceiptID},
	}}, (*sunreachv1.ReadResponse).GetReceipt)
}

type receiptReverseCommand struct {
	writeFlags
	playerArgument
	shortfallFlags
	ReceiptID string `arg:"" help:"The receipt_id of redeem_receipt."`
}

func (c *receiptReverseCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_ReverseReceipt{
		ReverseReceipt: &sunreachv1.ReverseReceipt{ReceiptId: c.ReceiptID, Reason: c.Reason, ShortfallPolicy: shortfallPolicies[c.Shortfall]},
	}})
}
