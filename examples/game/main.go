// Command game is the example game server of docs/guide.md.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

type game struct {
	economy *client.Client
	// rpc has the RPCs that are neither a write nor a read, such as IssuePlayerToken.
	rpc sunreachv1.EconomyServiceClient
}

func main() {
	ctx := context.Background()
	options := client.Options{Addresses: []string{os.Getenv("SUNREACH_ADDRESS")}, Token: os.Getenv("GAME_SERVER_TOKEN")}
	economy, err := client.Connect(ctx, options)
	exitOnError(err)
	defer economy.Close()
	connection, err := client.Dial(options.Addresses[0], options)
	exitOnError(err)
	defer connection.Close()
	dropID, err := strconv.ParseUint(os.Getenv("DROP_ID"), 10, 64)
	exitOnError(err)

	server := &game{economy: economy, rpc: sunreachv1.NewEconomyServiceClient(connection)}
	server.runScenario(ctx, dropID)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type player struct {
	id         string
	session    *client.Session
	leaseEpoch uint64
	// token is for the player's own device.
	token string
}

// sendWrite sends request as the player, and repeats it while it is pending or unknown.
func (p *player) sendWrite(ctx context.Context, key string, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	request.Player, request.IdempotencyKey, request.LeaseEpoch = p.id, key, p.leaseEpoch
	mayTakeEffect := false
	for {
		response, err := p.session.Write(ctx, request)
		switch response.Outcome {
		case sunreachv1.Outcome_OUTCOME_PENDING, sunreachv1.Outcome_OUTCOME_UNKNOWN:
			mayTakeEffect = true
		case sunreachv1.Outcome_OUTCOME_REFUSED:
			if !mayTakeEffect { // A refusal says nothing about an earlier call.
				return response, err
			}
		case sunreachv1.Outcome_OUTCOME_ERROR:
			if mayTakeEffect { // Nor does an error, such as an expired token.
				return nil, fmt.Errorf("the outcome of key=%s is unknown: %s", key, err.Error())
			}
			return response, err
		default:
			return response, err
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, fmt.Errorf("the outcome of key=%s is unknown: %w", key, ctx.Err())
		}
	}
}

// getResultCode returns "ok" or the code of a rejection. Any other failure ends the example.
func getResultCode(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Outcome == sunreachv1.Outcome_OUTCOME_REJECTED {
		return failure.Code
	}
	exitOnError(err)
	return "ok"
}

func (g *game) logInPlayer(ctx context.Context, id string) (*player, error) {
	p := &player{id: id, session: g.economy.NewSession()}
	created, err := p.sendWrite(ctx, client.NewKey(), &sunreachv1.WriteRequest{
		Operation: &sunreachv1.WriteRequest_CreatePlayer{CreatePlayer: &sunreachv1.CreatePlayer{}},
	})
	if err != nil && created.GetError().GetCode() != "player_exists" {
		return nil, err
	}
	lease, err := p.sendWrite(ctx, client.NewKey(), &sunreachv1.WriteRequest{
		Operation: &sunreachv1.WriteRequest_AcquireLease{AcquireLease: &sunreachv1.AcquireLease{}},
	})
	if err != nil {
		return nil, err
	}
	token, err := g.rpc.IssuePlayerToken(ctx, &sunreachv1.IssuePlayerTokenRequest{Player: id})
	if err != nil {
		return nil, err
	}
	p.leaseEpoch, p.token = lease.LeaseEpoch, token.Token
	return p, nil
}

type kill struct {
	id   string
	time time.Time
	loot []*sunreachv1.Amount
}

// grantLoot returns the serial of the first unique item in the loot, if any.
func (p *player) grantLoot(ctx context.Context, event kill) (uint64, error) {
	response, err := p.sendWrite(ctx, client.DeriveKey(event.time, event.id), &sunreachv1.WriteRequest{
		Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "loot", Amounts: event.loot}},
	})
	return response.GetSerial(), err
}

// readInventory returns one state of the inventory. It starts again if the player changes between two pages.
func (p *player) readInventory(ctx context.Context) (amounts []*sunreachv1.Amount, err error) {
	request := &sunreachv1.GetPlayerRequest{Player: p.id, PageSize: 10_000}
	for restartCount := 0; restartCount < 5; {
		response, err := p.session.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: request}})
		if err != nil {
			return nil, err
		}
		page := response.GetPlayer()
		amounts, request.PageToken = append(amounts, page.Available...), page.NextPageToken
		if page.ChangedSinceFirstPage {
			amounts, request.PageToken, restartCount = nil, "", restartCount+1
		} else if request.PageToken == "" {
			return amounts, nil
		}
	}
	return nil, fmt.Errorf("player=%s changed during every read of its pages", p.id)
}

func (p *player) printInventory(ctx context.Context) error {
	amounts, err := p.readInventory(ctx)
	if err != nil {
		return err
	}
	var texts []string
	for _, amount := range amounts {
		texts = append(texts, fmt.Sprintf("%s=%d", amount.Asset, amount.Quantity))
	}
	slices.Sort(texts)
	fmt.Println(p.id, "has", strings.Join(texts, " "))
	return nil
}

func (p *player) createAuction(ctx context.Context, key string, item *sunreachv1.Amount) error {
	_, err := p.sendWrite(ctx, key, &sunreachv1.WriteRequest{
		Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{
			Item: item, Currency: "gold", DurationMs: 3_600_000,
			Auction: &sunreachv1.AuctionTerms{StartingBid: 100, MinIncrement: 10, BuyoutPrice: 300},
		}},
	})
	return err
}

func (p *player) findCheapestAuction(ctx context.Context, name string) (*sunreachv1.Listing, error) {
	for ctx.Err() == nil {
		page, err := p.session.SearchListings(ctx, &sunreachv1.SearchListingsRequest{Name: name, Type: "auction", Currency: "gold"})
		switch {
		case err != nil:
			return nil, err
		case len(page.Listings) > 0:
			return page.Listings[0], nil
		case len(page.MissingRegions) == 0 && len(page.StaleRegions) == 0:
			return nil, fmt.Errorf("no auction matches name=%q", name)
		}
		time.Sleep(100 * time.Millisecond) // The page lacks a region whose changes are late.
	}
	return nil, ctx.Err()
}

func (p *player) placeBid(ctx context.Context, key string, listingID uint64, amount int64) error {
	_, err := p.sendWrite(ctx, key, &sunreachv1.WriteRequest{
		Operation: &sunreachv1.WriteRequest_Bid{Bid: &sunreachv1.Bid{ListingId: listingID, Currency: "gold", Amount: amount}},
	})
	return err
}

// streamSales returns once the stream is open. The channel gets the proceeds of each later sale.
func (g *game) streamSales(ctx context.Context, playerIDs ...string) <-chan *sunreachv1.LedgerEntry {
	sales, opened := make(chan *sunreachv1.LedgerEntry), make(chan struct{})
	signalOpened := sync.OnceFunc(func() { close(opened) })
	go func() {
		err := g.economy.StreamEvents(ctx, &sunreachv1.StreamEventsRequest{Players: playerIDs}, func(batch *sunreachv1.LedgerBatch) error {
			signalOpened()
			for _, entry := range batch.Entries {
				if entry.Kind == "sold" {
					sales <- entry
				}
			}
			return nil
		})
		if ctx.Err() == nil {
			exitOnError(err)
		}
	}()
	<-opened
	return sales
}

func (p *player) buyDrop(ctx context.Context, key string, dropID uint64) error {
	_, err := p.sendWrite(ctx, key, &sunreachv1.WriteRequest{
		Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: dropID}},
	})
	return err
}

type receipt struct {
	store, transactionID string
	// playerID is the account that paid, according to the store.
	playerID string
	gemCount int64
}

// redeemReceipt credits a receipt that the caller has verified with the store.
func (g *game) redeemReceipt(ctx context.Context, verified receipt) error {
	buyer := &player{id: verified.playerID, session: g.economy.NewSession()} // Without a lease, it works wherever the player is.
	receiptID := verified.store + ":" + verified.transactionID
	// An ID may have 1,024 bytes, but a key and a reference only 128.
	_, err := buyer.sendWrite(ctx, fmt.Sprintf("receipt:%x", sha256.Sum256([]byte(receiptID))), &sunreachv1.WriteRequest{
		ExternalReference: receiptID[:min(len(receiptID), 128)],
		Operation: &sunreachv1.WriteRequest_RedeemReceipt{RedeemReceipt: &sunreachv1.RedeemReceipt{
			ReceiptId: receiptID, Reason: "store", Amounts: []*sunreachv1.Amount{{Asset: "gems", Quantity: verified.gemCount}},
		}},
	})
	return err
}

func (g *game) runScenario(ctx context.Context, dropID uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	buyer, err := g.logInPlayer(ctx, "europe:1001")
	exitOnError(err)
	seller, err := g.logInPlayer(ctx, "oceania:2002")
	exitOnError(err)
	sales := g.streamSales(ctx, buyer.id, seller.id)

	gold, sword := &sunreachv1.Amount{Asset: "gold", Quantity: 1000}, &sunreachv1.Amount{Asset: "iron_sword", Quantity: 1}
	dragon := kill{id: "dragon-1", time: time.Now(), loot: []*sunreachv1.Amount{gold}}
	for range 2 { // The second grant is a replay, and adds nothing.
		_, err = buyer.grantLoot(ctx, dragon)
		exitOnError(err)
	}
	sword.Serial, err = seller.grantLoot(ctx, kill{id: "troll-1", time: time.Now(), loot: []*sunreachv1.Amount{gold, sword}})
	exitOnError(err)
	exitOnError(buyer.printInventory(ctx))
	exitOnError(seller.printInventory(ctx))

	exitOnError(seller.createAuction(ctx, client.NewKey(), sword))
	exitOnError(buyer.session.MergeToken(seller.session.GetToken()))
	listing, err := buyer.findCheapestAuction(ctx, "sword")
	exitOnError(err)
	fmt.Printf("%s finds %s from %s, starting at %d\n", buyer.id, listing.Item.Asset, listing.Seller, listing.Auction.StartingBid)
	for _, amount := range []int64{50, 120, 300} {
		fmt.Printf("%s bids %d: %s\n", buyer.id, amount, getResultCode(buyer.placeBid(ctx, client.NewKey(), listing.ListingId, amount)))
	}
	select {
	case sale := <-sales:
		fmt.Printf("event: %s sold an item for %d %s\n", sale.Player, sale.Quantity, sale.Asset)
	case <-ctx.Done():
		exitOnError(ctx.Err())
	}

	for range 2 { // Each click has its own key, so the second is a new purchase.
		fmt.Printf("%s buys the drop: %s\n", buyer.id, getResultCode(buyer.buyDrop(ctx, client.NewKey(), dropID)))
	}
	verified := receipt{store: "example", transactionID: "7001", playerID: buyer.id, gemCount: 500}
	for range 2 { // The store delivers the receipt twice.
		fmt.Printf("%s redeems receipt %s: %s\n", buyer.id, verified.transactionID, getResultCode(g.redeemReceipt(ctx, verified)))
	}
	exitOnError(buyer.printInventory(ctx))
}
