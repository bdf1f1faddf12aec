package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/operator/control"
)

const (
	maxConcurrentReversalCount = 64
	// deliveryTimeout is how long a reversal waits for the copies that were on their way at the cancellation.
	deliveryTimeout      = 10 * time.Second
	deliveryPollInterval = 200 * time.Millisecond
)

// dropQueryFlags are embedded by the commands that read a drop from all regions.
type dropQueryFlags struct {
	connectionFlags
	dropArgument
}

func (f *dropQueryFlags) runSession(ctx context.Context, run func(*client.Session) error) error {
	economy, err := f.connectOwner(ctx, routing.GetReadKey(buildGetDropRequest(f.Drop)).FindShard)
	if err != nil {
		return err
	}
	defer economy.Close()
	return explainUnreachableRegion(run(economy.NewSession()))
}

func buildGetDropRequest(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
}

func readDrop(ctx context.Context, session *client.Session, id uint64) (*sunreachv1.Drop, error) {
	response, err := session.Read(ctx, buildGetDropRequest(id))
	return response.GetDrop(), err
}

func checkWinnersComplete(page *sunreachv1.DropWinnerPage) error {
	if regions := page.GetMissingRegions(); len(regions) > 0 {
		return fmt.Errorf("the regions %q did not answer; repeat the command when `sunreach status` shows that they are reachable", regions)
	}
	return nil
}

type dropWinnersCommand struct{ dropQueryFlags }

func (c *dropWinnersCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(session *client.Session) error {
		page, err := session.ListDropWinners(ctx, c.Drop)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "REGION\tREQUESTS\tSOLD")
		for _, demand := range page.GetDemand() {
			fmt.Fprintf(table, "%s\t%d\t%d\n", demand.GetRegion(), demand.GetRequestCount(), demand.GetSoldCount())
		}
		fmt.Fprintln(table, "\nSERIAL\tPLAYER\tPRICE\tREVERSED")
		for _, winner := range page.GetWinners() {
			fmt.Fprintf(table, "%d\t%s\t%d\t%t\n", winner.GetSerial(), winner.GetPlayer(), winner.GetPrice(), winner.GetReversed())
		}
		return errors.Join(table.Flush(), checkWinnersComplete(page))
	})
}

type dropVerifyCommand struct{ dropQueryFlags }

func (c *dropVerifyCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(session *client.Session) error {
		entries, err := session.ListDrawEntries(ctx, c.Drop)
		if err != nil {
			return err
		}
		drop, err := readDrop(ctx, session, c.Drop)
		if err == nil {
			err = client.VerifyDraw(drop, entries)
		}
		if err == nil {
			fmt.Fprintf(standardOutput, "The %d winners have the lowest tickets of %d entries, with seed %x.\n", drop.GetSoldCount(), len(entries), drop.GetDraw().GetSeed())
		}
		return err
	})
}

// dropReverseCommand keeps no state: each shard records which of its sales are reversed.
type dropReverseCommand struct{ dropQueryFlags }

func (c *dropReverseCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(session *client.Session) error {
		// A drop whose sales cannot be listed is not cancelled either.
		if _, err := session.ListDropWinners(ctx, c.Drop); err != nil {
			return err
		}
		connection, err := c.connectRegions(ctx)
		if err != nil {
			return err
		}
		defer connection.Admin.Close()
		response, _, err := executeControl(ctx, control.NewExecutor(connection), &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{
			ControlDrop: &sunreachv1.ControlDrop{DropId: c.Drop, Action: sunreachv1.DropAction_DROP_ACTION_CANCEL},
		}}, "")
		if err != nil && response.GetError().GetCode() != command.CodeDropClosed.String() {
			return fmt.Errorf("cancel the drop: %w", err)
		}
		page, incompleteErr := c.waitForDeliveries(ctx, session)
		if page == nil {
			return incompleteErr
		}
		return errors.Join(c.reverseSales(ctx, session, page.GetWinners()), incompleteErr)
	})
}

// waitForDeliveries returns the winners, with an error unless every sold copy is among them.
func (c *dropReverseCommand) waitForDeliveries(ctx context.Context, session *client.Session) (*sunreachv1.DropWinnerPage, error) {
	for deadline := time.Now().Add(deliveryTimeout); ; time.Sleep(deliveryPollInterval) {
		// The drop's counts are final only if they are read after every shard has the cancellation.
		page, err := session.ListDropWinners(ctx, c.Drop)
		drop, dropErr := readDrop(ctx, session, c.Drop)
		if err = errors.Join(err, dropErr, checkWinnersComplete(page)); err != nil {
			return page, err
		}
		if err := checkSalesFinal(drop, page); err == nil || time.Now().After(deadline) {
			return page, err
		}
	}
}

// checkSalesFinal returns an error unless drop, which was read after page, can sell no copy that page lacks.
func checkSalesFinal(drop *sunreachv1.Drop, page *sunreachv1.DropWinnerPage) error {
	switch {
	case len(page.GetUncancelledRegions()) > 0:
		return fmt.Errorf("the cancellation of drop_id=%d has not reached the regions %q, which may still sell; repeat the command",
			drop.GetDropId(), page.GetUncancelledRegions())
	case drop.GetStale() || slices.ContainsFunc(drop.GetBuckets(), (*sunreachv1.DropBucket).GetStale):
		return fmt.Errorf("a region has not reported its sales of drop_id=%d; repeat the command when `sunreach status` shows no cut", drop.GetDropId())
	case len(page.GetWinners()) < int(drop.GetSoldCount()+drop.GetSoldAuctionCount()) || drop.GetOpenAuctionCount() > 0:
		return fmt.Errorf("copies of drop_id=%d are still on their way to their buyers; repeat the command", drop.GetDropId())
	}
	return nil
}

// reverseSale follows the winner's moves, and reports whether there was one.
func (c *dropReverseCommand) reverseSale(ctx context.Context, session *client.Session, winner *sunreachv1.DropWinner) (response *sunreachv1.WriteResponse, hasMoved bool, err error) {
	for player := winner.GetPlayer(); ; {
		response, err = session.Write(ctx, &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_ReverseDropSale{
			ReverseDropSale: &sunreachv1.ReverseDropSale{DropId: c.Drop, Serial: winner.GetSerial()},
		}})
		if response.GetError().GetCode() != command.CodePlayerMoved.String() {
			return response, player != winner.GetPlayer(), err
		}
		player = response.GetError().GetPlayer()
	}
}

func (c *dropReverseCommand) reverseSales(ctx context.Context, session *client.Session, winners []*sunreachv1.DropWinner) error {
	var group errgroup.Group
	var mutex sync.Mutex
	var reversedCount, earlierCount, missingCount int
	unconfirmedSerials := map[uint64]bool{}
	group.SetLimit(maxConcurrentReversalCount)
	for _, winner := range winners {
		group.Go(func() (err error) {
			code := command.CodeSaleNotFound.String()
			var response *sunreachv1.WriteResponse
			var hasMoved bool
			if !winner.GetReversed() {
				response, hasMoved, err = c.reverseSale(ctx, session, winner)
				code = response.GetError().GetCode()
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case code == command.CodeSaleNotFound.String() && hasMoved:
				unconfirmedSerials[winner.GetSerial()] = true
			case code == command.CodeSaleNotFound.String():
				earlierCount++
			case code == command.CodeInsufficientItems.String():
				missingCount++
				fmt.Fprintf(standardOutput, "Not reversed: %s paid %d for serial %d, and no longer has it in the inventory.\n", winner.GetPlayer(), winner.GetPrice(), winner.GetSerial())
			case code == command.CodePlayerErased.String():
				missingCount++
				fmt.Fprintf(standardOutput, "Not reversed: %s paid %d for serial %d, and %s.\n", winner.GetPlayer(), winner.GetPrice(), winner.GetSerial(), response.GetError().GetMessage())
			case err != nil:
				return fmt.Errorf("reverse serial=%d of player=%s: %w; repeat the command", winner.GetSerial(), winner.GetPlayer(), err)
			default:
				reversedCount++
			}
			return nil
		})
	}
	err := group.Wait()
	if len(unconfirmedSerials) > 0 {
		confirmedCount, confirmationErr := c.confirmReversals(ctx, session, unconfirmedSerials)
		earlierCount, err = earlierCount+confirmedCount, errors.Join(err, confirmationErr)
	}
	fmt.Fprintf(standardOutput, "Of %d sales, %d were reversed now and %d earlier; %d buyers no longer have their copy.\n", len(winners), reversedCount, earlierCount, missingCount)
	return err
}

// confirmReversals returns how many of the sales of serials are reversed, with an error unless all are. A moved buyer's
// sale_not_found does not tell: before format.Version5 the current ID does not look for the sales of earlier ones.
func (c *dropReverseCommand) confirmReversals(ctx context.Context, session *client.Session, serials map[uint64]bool) (confirmedCount int, err error) {
	page, err := session.ListDropWinners(ctx, c.Drop)
	if err = errors.Join(err, checkWinnersComplete(page)); err != nil {
		return 0, err
	}
	for _, winner := range page.GetWinners() {
		switch {
		case !serials[winner.GetSerial()]:
		case winner.GetReversed():
			confirmedCount++
		default:
			fmt.Fprintf(standardOutput, "Not reversed: %s paid %d for serial %d, and has moved.\n", winner.GetPlayer(), winner.GetPrice(), winner.GetSerial())
		}
	}
	if confirmedCount < len(serials) {
		err = fmt.Errorf("%d sales to buyers who have moved need cluster version 5; run `sunreach upgrade finalize`, and repeat the command", len(serials)-confirmedCount)
	}
	return confirmedCount, err
}
