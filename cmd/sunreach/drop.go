package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

type dropCommand struct {
	Create     dropCreateCommand     `cmd:"" help:"Offer a limited number of copies of a unique item in every region."`
	List       dropListCommand       `cmd:"" help:"Print every drop, one a line."`
	Show       dropShowCommand       `cmd:"" help:"Print a drop's definition and progress."`
	Winners    dropWinnersCommand    `cmd:"" help:"Print the demand by region, and who has received each copy."`
	Verify     dropVerifyCommand     `cmd:"" help:"Compute a draw's winners from its published seed and entries, and compare them."`
	Reverse    dropReverseCommand    `cmd:"" help:"Cancel a drop, take back and refund the copies that their buyers still have, and list the others. Repeat it to resume."`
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
	OpensAt          *time.Time        `placeholder:"TIME" help:"Opening time, such as 2030-01-02T18:00:00Z (default: now)."`
	AnnouncesAt      string            `placeholder:"TIME" help:"When players may first see the drop: a time, now, or opening. Required with --opens-at."`
	Draw             *time.Duration    `placeholder:"DURATION" help:"Take entries for this long, and draw the winners (default: first come, first served)."`
	EligibilityAsset string            `placeholder:"ASSET" help:"Admit only players who have this soulbound asset."`
	Regions          []string          `name:"only-region" placeholder:"REGION" help:"Admit only players of these regions."`
	LimitGroup       string            `placeholder:"NAME" help:"Apply --player-limit to all drops with this name together."`
	Weights          map[string]uint32 `name:"weight" mapsep:"," placeholder:"REGION=N" help:"Every region's share of the stock (default: equal)."`
	BucketsPerRegion uint32            `default:"1" hidden:"" help:"Ignored: each region has one escrow bucket."`
	Auctions         uint32            `placeholder:"N" help:"Further copies that are auctioned."`
	StartingBid      int64             `placeholder:"AMOUNT" help:"Starting bid of each auction."`
	AuctionDuration  time.Duration     `default:"10m" help:"Time from the opening until the auctions close."`
	Creator          string            `placeholder:"PLAYER" help:"Player whose shard creates the drop, and records --key (default: account 0 of the first region; without --key, of the first that answers)."`
}

func (c *dropCreateCommand) Run(ctx context.Context) error {
	if c.PlayerLimit == 0 {
		return errors.New("--player-limit=0 must be at least 1; for no limit, pass the number of copies")
	}
	drop := &sunreachv1.CreateDrop{
		Item: c.Item, Currency: c.Currency, Price: c.Price, StockCount: c.Stock, PlayerLimit: c.PlayerLimit,
		BucketsPerRegion: c.BucketsPerRegion, AuctionCount: c.Auctions,
		EligibilityAsset: c.EligibilityAsset, Regions: c.Regions, LimitGroup: c.LimitGroup,
	}
	if c.Draw != nil {
		drop.Mode, drop.EntryDurationMs = sunreachv1.DropMode_DROP_MODE_DRAW, uint64(max(c.Draw.Milliseconds(), 0))
	}
	var err error
	if drop.OpensAt, err = convertTimeArgument("--opens-at", c.OpensAt); err != nil {
		return err
	}
	if drop.AnnouncesAt, err = c.parseAnnouncement(drop.GetOpensAt()); err != nil {
		return err
	}
	drop.AnnouncesNow = drop.GetOpensAt() != 0 && c.AnnouncesAt == "now"
	// The order is fixed, so that a repetition with the same key has the same payload.
	for _, region := range slices.Sorted(maps.Keys(c.Weights)) {
		drop.RegionWeights = append(drop.RegionWeights, &sunreachv1.RegionWeight{Region: region, Weight: c.Weights[region]})
	}
	if c.Auctions > 0 {
		drop.Auction = &sunreachv1.AuctionTerms{StartingBid: c.StartingBid}
		drop.AuctionDurationMs = uint64(max(c.AuctionDuration.Milliseconds(), 0))
	}
	// A shard that does not answer may have executed a given key.
	if c.Creator == "" && c.Key == "" {
		c.Creator = c.chooseCreator(ctx)
	}
	err = c.runWrite(ctx, &sunreachv1.WriteRequest{Player: c.Creator, Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: drop}})
	if c.Creator != "" && errors.Is(err, errUncertainWrite) {
		return fmt.Errorf("%w --creator=%s", err, c.Creator)
	}
	return err
}

func (c *dropCreateCommand) parseAnnouncement(opensAt int64) (int64, error) {
	switch {
	case c.AnnouncesAt == "" && opensAt != 0:
		return 0, errors.New("--opens-at needs --announces-at, the time from which players can see the item, price and opening: a time, now, or opening")
	case c.AnnouncesAt == "", c.AnnouncesAt == "now":
		return 0, nil
	case c.AnnouncesAt == "opening":
		return opensAt, nil
	}
	parsed, err := time.Parse(time.RFC3339, c.AnnouncesAt)
	if err != nil {
		return 0, fmt.Errorf("--announces-at=%q must be now, opening, or a time such as 2030-01-02T18:00:00Z", c.AnnouncesAt)
	}
	return convertTimeArgument("--announces-at", &parsed)
}

type dropListCommand struct {
	connectionFlags
}

func (c *dropListCommand) Run(ctx context.Context) error {
	economy, err := c.connectClient(ctx, "")
	if err != nil {
		return err
	}
	defer economy.Close()
	table := tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tSTATE\tITEM\tPRICE\tSOLD\tOPEN AUCTIONS\tOPENS")
	var missingRegions []string
	for query := new(sunreachv1.ListDropsRequest); ; {
		response, err := economy.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: query}})
		if err != nil {
			return err
		}
		page := response.GetDropPage()
		for index, drop := range slices.Concat(page.GetDrops(), page.GetUnavailableDrops()) {
			state, terms := drop.GetState(), drop.GetTerms()
			soldCount, openCount := fmt.Sprint(drop.GetSoldCount()), fmt.Sprint(drop.GetOpenAuctionCount())
			if index >= len(page.GetDrops()) {
				soldCount, openCount = "?", "?"
			}
			if drop.GetUnannounced() {
				state += ",unannounced"
			}
			if drop.GetStale() {
				state += ",stale"
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%d %s\t%s/%d\t%s/%d\t%s\n", drop.GetDropId(), state, terms.GetItem(), terms.GetPrice(), terms.GetCurrency(),
				soldCount, terms.GetStockCount(), openCount, terms.GetAuctionCount(), time.UnixMicro(terms.GetOpensAt()).UTC().Format(time.RFC3339))
		}
		missingRegions = append(missingRegions, response.GetDropPage().GetMissingRegions()...)
		if query.PageToken = response.GetDropPage().GetNextPageToken(); query.GetPageToken() == "" {
			break
		}
	}
	if slices.Sort(missingRegions); len(missingRegions) > 0 {
		fmt.Fprintf(os.Stderr, "Warning: no answer from %s. The list lacks the progress of their drops, and any drop that only they have heard of.\n", strings.Join(slices.Compact(missingRegions), ", "))
	}
	return table.Flush()
}

type dropArgument struct {
	Drop uint64 `arg:"" help:"Drop ID."`
}

type dropShowCommand struct {
	connectionFlags
	dropArgument
}

func (c *dropShowCommand) Run(ctx context.Context) error {
	creatorContext, cancel := context.WithTimeout(ctx, creatorTimeout)
	defer cancel()
	err := runRead(creatorContext, &c.connectionFlags, buildGetDropRequest(c.Drop), (*sunreachv1.ReadResponse).GetDrop)
	if failure, isFailure := errors.AsType[*client.Error](err); err == nil || isFailure && failure.Code == "drop_not_found" {
		return err
	}
	row := c.readListedDrop(ctx)
	if row == nil {
		return err
	} else if row.GetVersion() == 0 {
		defer fmt.Fprintf(os.Stderr, "Warning: the drop's creator did not answer (%v). This is the definition that another shard has, without any count.\n", err)
	}
	return printMessage(row)
}

// readListedDrop returns the drop's row of list_drops, which does not need its creator, or nil.
func (c *dropShowCommand) readListedDrop(ctx context.Context) *sunreachv1.Drop {
	economy, err := c.connectClient(ctx, "")
	if err != nil {
		return nil
	}
	defer economy.Close()
	// A page token is the highest ID of its page.
	query := &sunreachv1.ListDropsRequest{PageSize: 1, PageToken: strconv.FormatUint(c.Drop, 10)}
	response, _ := economy.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: query}})
	if rows := slices.Concat(response.GetDropPage().GetDrops(), response.GetDropPage().GetUnavailableDrops()); len(rows) > 0 && rows[0].GetDropId() == c.Drop {
		return rows[0]
	}
	return nil
}

// dropControlCommand sends the DropAction that has the command's name.
type dropControlCommand struct {
	controlFlags
	dropArgument
}

func (c *dropControlCommand) Run(ctx context.Context, parsed *kong.Context) error {
	action := sunreachv1.DropAction_value["DROP_ACTION_"+strings.ToUpper(parsed.Selected().Name)]
	return c.runControl(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{
		ControlDrop: &sunreachv1.ControlDrop{DropId: c.Drop, Action: sunreachv1.DropAction(action)},
	}})
}

type dropRescheduleCommand struct {
	controlFlags
	dropArgument
	OpensAt time.Time `arg:"" help:"Opening time, such as 2030-01-02T18:00:00Z."`
}

func (c *dropRescheduleCommand) Run(ctx context.Context) error {
	opensAt, err := convertTimeArgument("opens-at", &c.OpensAt)
	if err != nil {
		return err
	}
	return c.runControl(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{
		ControlDrop: &sunreachv1.ControlDrop{
			DropId: c.Drop, Action: sunreachv1.DropAction_DROP_ACTION_RESCHEDULE, OpensAt: opensAt,
		},
	}})
}
