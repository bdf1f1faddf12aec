package main

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

type dropCommand struct {
	Create     dropCreateCommand     `cmd:"" help:"Offer a limited number of copies of a unique item in every region."`
	Show       dropShowCommand       `cmd:"" help:"Print a drop's definition and progress."`
	Pause      dropControlCommand    `cmd:"" help:"Stop admission until resume."`
	Resume     dropControlCommand    `cmd:"" help:"Continue a paused drop."`
	Reschedule dropRescheduleCommand `cmd:"" help:"Change the opening time."`
	Close      dropControlCommand    `cmd:"" help:"Stop admission. Waiting buyers still get copies."`
	Cancel     dropControlCommand    `cmd:"" help:"Stop admission, and refund waiting buyers and bidders."`
}

type dropCreateCommand struct {
	writeFlags
	Item             string            `arg:"" help:"Unique item type, such as sunblade."`
	Stock            uint32            `placeholder:"N" help:"Copies sold at the fixed price."`
	Price            int64             `placeholder:"AMOUNT" help:"Fixed price of one copy."`
	Currency         string            `default:"gold" help:"Currency of the price and the bids."`
	PlayerLimit      uint32            `default:"1" help:"Copies per player."`
	OpensAt          time.Time         `placeholder:"TIME" help:"Opening time, such as 2030-01-02T18:00:00Z (default: now)."`
	Weights          map[string]uint32 `name:"weight" mapsep:"," placeholder:"REGION=N" help:"Regions' shares of the stock (default: equal)."`
	BucketsPerRegion uint32            `default:"1" help:"Escrow buckets in each region."`
	Auctions         uint32            `placeholder:"N" help:"Further copies that are auctioned."`
	StartingBid      int64             `placeholder:"AMOUNT" help:"Starting bid of each auction."`
	AuctionDuration  time.Duration     `default:"10m" help:"Time from the opening until the auctions close."`
}

func (c *dropCreateCommand) Run(ctx context.Context) error {
	drop := &sunreachv1.CreateDrop{
		Item: c.Item, Currency: c.Currency, Price: c.Price, StockCount: c.Stock, PlayerLimit: c.PlayerLimit,
		BucketsPerRegion: c.BucketsPerRegion, AuctionCount: c.Auctions,
	}
	if !c.OpensAt.IsZero() {
		drop.OpensAt = c.OpensAt.UnixMicro()
	}
	// The order is fixed, so that a repetition with the same key has the same payload.
	for _, region := range slices.Sorted(maps.Keys(c.Weights)) {
		drop.RegionWeights = append(drop.RegionWeights, &sunreachv1.RegionWeight{Region: region, Weight: c.Weights[region]})
	}
	if c.Auctions > 0 {
		drop.Auction = &sunreachv1.AuctionTerms{StartingBid: c.StartingBid}
		drop.AuctionDurationMs = uint64(max(c.AuctionDuration.Milliseconds(), 0))
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: drop}})
}

type dropArgument struct {
	Drop uint64 `arg:"" help:"Drop ID."`
}

type dropShowCommand struct {
	connectionFlags
	dropArgument
}

func (c *dropShowCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{
		GetDrop: &sunreachv1.GetDropRequest{DropId: c.Drop},
	}}, (*sunreachv1.ReadResponse).GetDrop)
}

// dropControlCommand sends the DropAction that has the command's name.
type dropControlCommand struct {
	writeFlags
	dropArgument
}

func (c *dropControlCommand) Run(ctx context.Context, parsed *kong.Context) error {
	action := sunreachv1.DropAction_value["DROP_ACTION_"+strings.ToUpper(parsed.Selected().Name)]
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{
		ControlDrop: &sunreachv1.ControlDrop{DropId: c.Drop, Action: sunreachv1.DropAction(action)},
	}})
}

type dropRescheduleCommand struct {
	writeFlags
	dropArgument
	OpensAt time.Time `arg:"" help:"Opening time, such as 2030-01-02T18:00:00Z."`
}

func (c *dropRescheduleCommand) Run(ctx context.Context) error {
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{
		ControlDrop: &sunreachv1.ControlDrop{
			DropId: c.Drop, Action: sunreachv1.DropAction_DROP_ACTION_RESCHEDULE, OpensAt: c.OpensAt.UnixMicro(),
		},
	}})
}
