package main

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

type listingCommand struct {
	Show   listingShowCommand   `cmd:"" help:"Print a listing and its recent history."`
	Remove listingRemoveCommand `cmd:"" help:"Cancel any player's listing and refund its bidder."`
}

type listingArgument struct {
	Listing uint64 `arg:"" help:"Listing ID."`
}

type listingShowCommand struct {
	connectionFlags
	listingArgument
}

func (c *listingShowCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{
		GetListing: &sunreachv1.GetListingRequest{ListingId: c.Listing},
	}}, (*sunreachv1.ReadResponse).GetListing)
}

type listingRemoveCommand struct {
	writeFlags
	listingArgument
}

func (c *listingRemoveCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_RemoveListing{
		RemoveListing: &sunreachv1.RemoveListing{ListingId: c.Listing},
	}})
}
