package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// The default limits of a player's tokens on one node. The burst leaves a margin for jitter.
const playerRequestsPerSecond, playerBurstCount, playerInFlightCount = 20, 32, 16

// playerConnection is a connection to one node with a player's token.
type playerConnection struct {
	sunreachv1.EconomyServiceClient
	sunreachv1.MarketServiceClient
	sunreachv1.HistoryServiceClient
	limiter *rate.Limiter
}

// sendUntilAdmitted calls send at the player's rate until the node does not refuse it, as it does beyond the player's limit of work.
func (c playerConnection) sendUntilAdmitted(ctx context.Context, send func() error) error {
	for {
		if err := c.limiter.Wait(ctx); err != nil {
			return err
		}
		if err := send(); status.Code(err) != codes.ResourceExhausted {
			return err
		}
	}
}

// countPlayerSenders returns the number of the player's concurrent requests, over all nodes of the region.
func (c *heavyCaller) countPlayerSenders() int {
	return min(c.RequestCount, cmp.Or(c.InFlightCount, c.RequestCount), playerInFlightCount*len(c.listAddresses()))
}

// newPlayerLoad returns a load whose senders each call send with player's token, for their share of the requests.
func (c *heavyCaller) newPlayerLoad(player string, send func(ctx context.Context, connection playerConnection, senderIndex, sentCount int) error) heavyLoad {
	return func(ctx context.Context) (err error) {
		options := c.getClientOptions(auth.RoleGameServer)
		if options.Token, err = issuePlayerToken(ctx, options, player); err != nil {
			return err
		}
		var connections []playerConnection
		for _, address := range options.Addresses {
			connection, err := client.Dial(address, options)
			if err != nil {
				return err
			}
			defer connection.Close()
			connections = append(connections, playerConnection{
				sunreachv1.NewEconomyServiceClient(connection), sunreachv1.NewMarketServiceClient(connection), sunreachv1.NewHistoryServiceClient(connection),
				rate.NewLimiter(playerRequestsPerSecond, playerBurstCount),
			})
		}
		var senders errgroup.Group
		senderCount := c.countPlayerSenders()
		for senderIndex := range senderCount {
			senders.Go(func() (err error) {
				for index := senderIndex; index < c.RequestCount && err == nil; index += senderCount {
					err = send(ctx, connections[senderIndex%len(connections)], senderIndex, index/senderCount)
				}
				return err
			})
		}
		return senders.Wait()
	}
}

func issuePlayerToken(ctx context.Context, options client.Options, player string) (string, error) {
	connection, err := client.Dial(options.Addresses[0], options)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	issued, err := sunreachv1.NewEconomyServiceClient(connection).IssuePlayerToken(ctx, &sunreachv1.IssuePlayerTokenRequest{Player: player})
	return issued.GetToken(), err
}

// writeUntilDecided repeats a write until it has a final result or ctx ends.
func (c *heavyCaller) writeUntilDecided(ctx context.Context, connection playerConnection, write *heavyCall) error {
	write.timing.Invoked, write.WriteResponse.Outcome = c.getTimestamp(), sunreachv1.Outcome_OUTCOME_UNKNOWN
	for connection.limiter.Wait(ctx) == nil {
		response, err := connection.Write(ctx, write.Write)
		retryDelay := time.Duration(response.GetError().GetRetryAfterMs()) * time.Millisecond
		if outcome := response.GetOutcome(); err == nil && retryDelay == 0 && outcome != sunreachv1.Outcome_OUTCOME_PENDING && outcome != sunreachv1.Outcome_OUTCOME_UNKNOWN {
			proto.Merge(&write.WriteResponse, response)
			break
		}
		c.clock.SleepUntil(ctx, c.clock.Now()+retryDelay)
	}
	write.timing.Completed = c.getTimestamp()
	return c.recordCall(write)
}

// prepareInventoryFilters reads a large inventory through a filter that matches none of its items.
func (c *heavyCaller) prepareInventoryFilters(ctx context.Context) (heavyLoad, error) {
	player := c.formatOwnPlayer(c.home, 0)
	_, err := c.mintUniqueItems(ctx, player, c.RowCount)
	query := newGetInventory(player, protocol.MaxInventoryPageSize, "")
	query.GetGetPlayer().Assets = append([]string{c.uniqueItems[len(c.uniqueItems)-1].Name}, c.listMostItemNames()[1:]...)
	admissions := newAdmissionCounter(c.RowCount, c.countPlayerSenders())
	return c.newPlayerLoad(player, func(ctx context.Context, connection playerConnection, _, _ int) error {
		return connection.sendUntilAdmitted(ctx, func() error {
			read := &heavyCall{Call: client.Call{Read: query}}
			read.timing.Invoked = c.getTimestamp()
			state, err := connection.GetPlayer(ctx, query.GetGetPlayer())
			if err := admissions.countAttempt(err); err != nil {
				return err
			}
			read.timing.Completed, read.ReadResponse = c.getTimestamp(), &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: state}}
			return c.recordCall(read)
		})
	}), err
}

// prepareTradeOffers gives each sender a trade in the farthest region, whose offer alternates between two sets of items.
func (c *heavyCaller) prepareTradeOffers(ctx context.Context) (heavyLoad, error) {
	player, remote, tradeIDs := c.formatOwnPlayer(c.home, heavyCallerAccountCount-1), c.findFarthestRegion(), make([]uint64, c.countPlayerSenders())
	items, err := c.mintUniqueItems(ctx, player, 2*len(tradeIDs)*c.RowCount)
	if err := cmp.Or(err, c.createOwnPlayers(ctx, remote, len(tradeIDs))); err != nil {
		return nil, err
	}
	err = c.submitSetup(ctx, len(tradeIDs), func(index int) *heavyCall {
		opening := newHeavyWrite(c.formatOwnPlayer(remote, index), &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_OpenTrade{
			OpenTrade: &sunreachv1.OpenTrade{Counterparty: player, Amounts: newAmounts(currency, 1), DurationMs: uint64(time.Hour.Milliseconds())},
		}})
		opening.onOK = func() { tradeIDs[index] = opening.WriteResponse.GetId() }
		return opening
	})
	return c.newPlayerLoad(player, func(ctx context.Context, connection playerConnection, senderIndex, sentCount int) error {
		offer := &sunreachv1.OfferTrade{TradeId: tradeIDs[senderIndex], Amounts: items[(2*senderIndex+sentCount%2)*c.RowCount:][:c.RowCount]}
		return c.writeUntilDecided(ctx, connection, newHeavyWrite(player, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_OfferTrade{OfferTrade: offer}}))
	}), err
}

// prepareNameSearches searches for as many short parts of an item's name as fit, each time in a new locale.
func (c *heavyCaller) prepareNameSearches(context.Context) (heavyLoad, error) {
	return c.newPlayerLoad(c.formatOwnPlayer(c.home, 0), func(ctx context.Context, connection playerConnection, senderIndex, sentCount int) error {
		index := sentCount*c.countPlayerSenders() + senderIndex
		name, words := c.itemNames[index%len(c.itemNames)], []string(nil)
		for start := range min(len(name)-1, protocol.MaxSearchTextSizeBytes/3) {
			words = append(words, name[start:start+2])
		}
		return connection.sendUntilAdmitted(ctx, func() error {
			_, err := connection.SearchListings(ctx, &sunreachv1.SearchListingsRequest{Name: strings.Join(words, ","), Locale: fmt.Sprintf("de-%06d", index)})
			return err
		})
	}), nil
}

// prepareStreamReopenings opens the player's event stream from a cursor that precedes the warm-up, and closes it after a few reads of the ledger.
func (c *heavyCaller) prepareStreamReopenings(ctx context.Context) (heavyLoad, error) {
	const openDuration = 400 * time.Millisecond
	request := &sunreachv1.StreamEventsRequest{Players: []string{c.formatOwnPlayer(c.home, 0)}}
	cursor, err := c.getEventCursor(ctx, request.GetPlayers())
	request.Cursor = cursor
	return c.newPlayerLoad(request.GetPlayers()[0], func(ctx context.Context, connection playerConnection, _, _ int) error {
		return connection.sendUntilAdmitted(ctx, func() error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			events, err := connection.StreamEvents(ctx, request)
			if err != nil {
				return err
			}
			if _, err = events.Recv(); err == nil {
				c.clock.SleepUntil(ctx, c.clock.Now()+openDuration)
			}
			return err
		})
	}), err
}

// prepareClaims gives the player stacks at their balance limits, with one more unit of each as claimable. Each claim examines all and moves none.
func (c *heavyCaller) prepareClaims(ctx context.Context) (heavyLoad, error) {
	player, sender := c.formatOwnPlayer(c.home, 0), c.formatOwnPlayer(c.home, 1)
	var limits, units []*sunreachv1.Amount
	for _, name := range c.itemNames[:min(len(c.itemNames), c.RowCount)] {
		limits, units = append(limits, newAmounts(name, c.catalog.FindAsset(name).BalanceLimit)...), append(units, newAmounts(name, 1)...)
	}
	submitInParts := func(amounts []*sunreachv1.Amount, newCall func([]*sunreachv1.Amount) *heavyCall) error {
		parts := slices.Collect(slices.Chunk(amounts, command.MaxAmountCount))
		return c.submitSetup(ctx, len(parts), func(index int) *heavyCall { return newCall(parts[index]) })
	}
	err := cmp.Or(
		submitInParts(limits, func(part []*sunreachv1.Amount) *heavyCall { return newHeavyWrite(player, newMint("import", part)) }),
		submitInParts(units, func(part []*sunreachv1.Amount) *heavyCall { return newHeavyWrite(sender, newMint("import", part)) }),
		submitInParts(units, func(part []*sunreachv1.Amount) *heavyCall {
			return newHeavyWrite(sender, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{Recipient: player, Amounts: part}}})
		}),
	)
	return c.newPlayerLoad(player, func(ctx context.Context, connection playerConnection, _, _ int) error {
		claim := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{}}}
		return c.writeUntilDecided(ctx, connection, newHeavyWrite(player, claim))
	}), err
}
