// Command trading-post simulates a crafting MMO whose commodities trade on order books. See ../README.md.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	pb "github.com/sulvane/sunreach/api/sunreach/v1"
	h "github.com/sulvane/sunreach/experiments/studio-workloads/harness"
)

const (
	commodityCount = 600
	playerCount    = 3_000_000
	onlineCount    = 240_000
	botCount       = 300   // The first players are market makers.
	bankCount      = 3_000 // The next are guild banks.
	dayMs          = 86_400_000
)

var (
	gather       = h.NewOperation("write", "mint (gather)")
	payout       = h.NewOperation("write", "mint (world event payout)")
	craft        = h.NewOperation("write", "exchange (craft)")
	transfer     = h.NewOperation("write", "transfer")
	bankTransfer = h.NewOperation("write", "transfer (guild bank)")
	makerOrder   = h.NewOperation("write", "create_order (resting)")
	takerOrder   = h.NewOperation("write", "create_order (immediate)")
	botOrder     = h.NewOperation("write", "create_order (bot)")
	sweepOrder   = h.NewOperation("write", "create_order (sweep)")
	getDepth     = h.NewOperation("read", "get_order_book")
	getWallet    = h.NewOperation("read", "get_player (wallet)")
	getInventory = h.NewOperation("read", "get_player (inventory)")
	getBank      = h.NewOperation("read", "get_player (guild bank)")
	listOrders   = h.NewOperation("read", "list_player_orders")
	getPrices    = h.NewOperation("read", "get_price_history")
	getBankLog   = h.NewOperation("read", "list_ledger_entries (bank)")

	commodities []string
	basePrices  = map[string]int64{}
	popularity  = h.NewZipf(commodityCount, 1.0)
)

func pickCommodity() string { return commodities[popularity.SampleIndex()] }

func newCommodity(maxQuantity int64) *pb.Amount {
	return &pb.Amount{Asset: pickCommodity(), Quantity: 1 + rand.Int64N(maxQuantity)}
}

// newOrder prices an order offset ticks on its passive side of the base price. A negative offset crosses the spread.
func newOrder(isBuy bool, goods *pb.Amount, offset int64, durationMs uint64) *pb.CreateOrder {
	if goods.Asset == "gold" {
		isBuy, goods = true, newCommodity(50)
	}
	side := pb.OrderSide_ORDER_SIDE_SELL
	if isBuy {
		side, offset = pb.OrderSide_ORDER_SIDE_BUY, -offset
	}
	return &pb.CreateOrder{Side: side, Asset: goods.Asset, Quantity: goods.Quantity, Currency: "gold", LimitUnitPrice: basePrices[goods.Asset] + offset, DurationMs: durationMs}
}

func newPlayerOrder(player *h.Player, offset int64, durationMs uint64) *pb.CreateOrder {
	if rand.IntN(2) == 0 {
		return newOrder(true, newCommodity(100), offset, durationMs)
	}
	return newOrder(false, player.PickStack(100), offset, durationMs)
}

func main() {
	catalog := "format_version = 1\nassets = [\n{ id = 1, name = \"gold\", kind = \"currency\" },\n{ id = 2, name = \"gems\", kind = \"currency\" },\n"
	for index := range commodityCount {
		category := []string{"ore", "log", "hide", "herb", "cloth", "dust"}[index%6]
		name := fmt.Sprintf("%s_%d", category, index/6)
		commodities, basePrices[name] = append(commodities, name), int64(150+index*37%900)
		catalog += fmt.Sprintf("{ id = %d, name = %q, kind = \"stackable\", category = %q },\n", 100+index, name, category)
	}
	h.Start(catalog+"]\n"+h.MarketRules, playerCount, onlineCount, 6, 1)
	bots, banks, online := h.ScaleCount(botCount), h.ScaleCount(bankCount), h.ScaleCount(onlineCount)
	// Activity is uniform among online players. 15% of writes are for offline ones, such as the output of their workshops.
	pickOnline := func() *h.Player { return &h.Players[bots+banks+rand.IntN(online-bots-banks)] }
	pickAny := func() *h.Player { return &h.Players[bots+banks+rand.IntN(len(h.Players)-bots-banks)] }
	pickPlayer := func() *h.Player {
		if rand.Float64() < 0.15 {
			return pickAny()
		}
		return pickOnline()
	}
	guildSizes := h.NewZipf(banks, 0.8)
	pickBank := func() *h.Player { return &h.Players[bots+guildSizes.SampleIndex()] }
	pickBot := func() *h.Player { return &h.Players[rand.IntN(bots)] }

	h.RunJob("create players", len(h.Players), func(index int) {
		amounts := []*pb.Amount{h.NewGold(5_000_000)}
		stackCount := 5
		if index < online {
			stackCount = 60
		}
		if index < bots+banks {
			stackCount, amounts[0].Quantity = 0, 1e12
			for _, name := range commodities[:250] {
				amounts = append(amounts, &pb.Amount{Asset: name, Quantity: 1e7})
			}
		}
		for range stackCount {
			amounts = append(amounts, newCommodity(2000))
		}
		h.Players[index].ExchangeStacks(nil, time.Time{}, "import", nil, amounts)
	})
	h.RunJob("create resting orders", h.ScaleCount(600_000), func(int) {
		player := pickAny()
		player.CreateOrder(nil, time.Time{}, newPlayerOrder(player, 1+rand.Int64N(100), dayMs), 0)
	})

	mailText := strings.Repeat("Here are the materials for the guild hall. ", 12)
	steady := h.Source{Actions: []h.Action{
		{Rate: 9000, Start: func(at time.Time) {
			pickPlayer().ExchangeStacks(gather, at, "gather", nil, []*pb.Amount{newCommodity(10), newCommodity(3)})
		}},
		{Rate: 7000, Start: func(at time.Time) {
			player := pickPlayer()
			player.ExchangeStacks(craft, at, "craft", []*pb.Amount{player.PickStack(5), player.PickStack(5), player.PickStack(5), h.NewGold(20)}, []*pb.Amount{newCommodity(5)})
		}},
		{Rate: 6000, Start: func(at time.Time) {
			player := pickOnline()
			player.CreateOrder(makerOrder, at, newPlayerOrder(player, rand.Int64N(30), dayMs), []int{0, 0, 0, 3000}[rand.IntN(4)])
		}},
		{Rate: 9000, Start: func(at time.Time) {
			player := pickOnline()
			terms := newPlayerOrder(player, -40, 0)
			terms.AllOrNone = rand.IntN(3) == 0
			player.CreateOrder(takerOrder, at, terms, 0)
		}},
		{Rate: 7000, Start: func(at time.Time) {
			goods := &pb.Amount{Asset: commodities[popularity[:250].SampleIndex()], Quantity: 20 + rand.Int64N(230)}
			pickBot().CreateOrder(botOrder, at, newOrder(rand.IntN(2) == 0, goods, 1+rand.Int64N(15), 5000), 2000)
		}},
		{Rate: 5, Start: func(at time.Time) {
			pickBot().CreateOrder(sweepOrder, at, newOrder(true, &pb.Amount{Asset: pickCommodity(), Quantity: 25_000}, -40, 0), 0)
		}},
		{Rate: 5000, Start: func(at time.Time) {
			player := pickOnline()
			player.Transfer(bankTransfer, at, pickBank(), player.PickStack(20), h.NewGold(100))
		}},
		{Rate: 1500, Start: func(at time.Time) {
			bank := pickBank()
			bank.Transfer(bankTransfer, at, pickOnline(), bank.PickStack(50))
		}},
		{Rate: 2500, Start: func(at time.Time) { pickOnline().Transfer(transfer, at, pickAny(), h.NewGold(1+rand.Int64N(500))) }},
		{Rate: 4000, Start: func(at time.Time) {
			player := pickOnline()
			goods := h.Goods{}
			for range 1 + rand.IntN(4) {
				goods.Stacks = append(goods.Stacks, player.PickStack(10))
			}
			player.SendMail(at, pickPlayer(), goods, []int64{0, 0, 900}[rand.IntN(3)], mailText[:rand.IntN(len(mailText))])
		}},
		{Rate: 1550, Start: func(at time.Time) { pickPlayer().RedeemReceipt(at, pickAny()) }},

		{Rate: 35000, Start: func(at time.Time) {
			pickOnline().Read(getDepth, at, &pb.ReadRequest{Query: &pb.ReadRequest_GetOrderBook{GetOrderBook: &pb.GetOrderBookRequest{Asset: pickCommodity(), Currency: "gold"}}}, func(response *pb.ReadResponse) {
				if book := response.GetOrderBook(); len(book.GetBids()) > 0 && len(book.GetAsks()) > 0 && book.Bids[0].UnitPrice >= book.Asks[0].UnitPrice {
					h.ReportViolation("crossed book: bid %v, ask %v", book.Bids[0], book.Asks[0])
				}
			})
		}},
		{Rate: 25000, Start: func(at time.Time) {
			player := pickPlayer()
			player.Read(getWallet, at, h.NewPlayerRead(player, "gold", "gems"), nil)
		}},
		{Rate: 12000, Start: func(at time.Time) {
			player := pickOnline()
			player.Read(getInventory, at, h.NewPlayerRead(player), nil)
		}},
		{Rate: 2000, Start: func(at time.Time) { pickOnline().Read(getBank, at, h.NewPlayerRead(pickBank()), nil) }},
		{Rate: 300, Start: func(at time.Time) {
			pickOnline().Read(getBankLog, at, &pb.ReadRequest{Query: &pb.ReadRequest_ListLedgerEntries{ListLedgerEntries: &pb.ListLedgerEntriesRequest{Player: pickBank().ID}}}, nil)
		}},
		{Rate: 12000, Start: func(at time.Time) {
			player := pickOnline()
			if rand.IntN(40) == 0 {
				player = pickBot()
			}
			player.Read(listOrders, at, &pb.ReadRequest{Query: &pb.ReadRequest_ListPlayerOrders{ListPlayerOrders: &pb.ListPlayerOrdersRequest{Player: player.ID}}}, nil)
		}},
		{Rate: 8000, Start: func(at time.Time) { pickOnline().ReadMailbox(at, nil) }},
		{Rate: 3000, Start: func(at time.Time) {
			pickOnline().Read(getPrices, at, &pb.ReadRequest{Query: &pb.ReadRequest_GetPriceHistory{GetPriceHistory: &pb.GetPriceHistoryRequest{Asset: pickCommodity(), Currency: "gold"}}}, nil)
		}},
	}}
	// Every 10 s a world event pays 30,000 players within 500 ms.
	worldEvent := h.Source{
		Actions: []h.Action{{Rate: 60_000, Start: func(at time.Time) {
			pickOnline().ExchangeStacks(payout, at, "world_event", nil, []*pb.Amount{h.NewGold(500), newCommodity(20), newCommodity(20), newCommodity(20)})
		}}},
		GetMultiplier: func(seconds float64) float64 {
			if math.Mod(seconds, 10) >= 9.5 {
				return 1
			}
			return 0
		},
	}
	h.Run(20_000, 0, steady, worldEvent)
}
