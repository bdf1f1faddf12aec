package main

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

type playerMailCommand struct {
	connectionFlags
	playerArgument
	Sent      bool   `help:"Print the sent mail that has not ended."`
	PageToken string `help:"The next_page_token of the previous page."`
}

func (c *playerMailCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerMail{
		ListPlayerMail: &sunreachv1.ListPlayerMailRequest{Player: c.Player, Sent: c.Sent, PageToken: c.PageToken},
	}}, (*sunreachv1.ReadResponse).GetMailPage)
}

type playerReturnMailCommand struct {
	writeFlags
	playerArgument
	MailID uint64 `arg:"" help:"The mail_id."`
}

func (c *playerReturnMailCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Player, Operation: &sunreachv1.WriteRequest_ReturnMail{
		ReturnMail: &sunreachv1.ReturnMail{MailId: c.MailID},
	}})
}
