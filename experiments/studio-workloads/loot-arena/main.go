// Command loot-arena simulates a match-based action RPG in which all equipment is unique items with rolled properties. See ../README.md.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	pb "github.com/sulvane/sunreach/api/sunreach/v1"
	h "github.com/sulvane/sunreach/experiments/studio-workloads/harness"
)

const (
	typeCount   = 2_400
	playerCount = 2_000_000
	onlineCount = 150_000
	matchSize   = 20
	dayMs       = 86_400_000
)

var (
	acquireLease   = h.NewOperation("write", "acquire_lease")
	endMatch       = h.NewOperation("write", "exchange (match end)")
	enchant        = h.NewOperation("write", "exchange (enchant)")
	salvage        = h.NewOperation("write", "exchange (salvage)")
	transfer       = h.NewOperation("write", "transfer")
	getInventory   = h.NewOperation("read", "get_player (inventory)")
	getWallet      = h.NewOperation("read", "get_player (wallet)")
	searchType     = h.NewOperation("read", "search (item type)")
	searchOne      = h.NewOperation("read", "search (category, 1 range)")
	searchSeveral  = h.NewOperation("read", "search (2-3 ranges)")
	searchName     = h.NewOperation("read", "search (name, locale)")
	searchClosing  = h.NewOperation("read", "search (closing auctions)")
	getListing     = h.NewOperation("read", "get_listing")
	listListings   = h.NewOperation("read", "list_player_listings")
	getItemHistory = h.NewOperation("read", "get_item_history")
	getLeaderboard = h.NewOperation("read", "get_leaderboard")

	categories = []string{"sword", "axe", "bow", "staff", "helmet", "armor", "gloves", "boots", "ring", "amulet", "belt", "shield"}
	materials  = []string{"iron", "bone", "jade", "onyx", "storm", "ember", "frost", "void", "royal", "feral"}
	german     = []string{"Eisen", "Knochen", "Jade", "Onyx", "Sturm", "Glut", "Frost", "Leere", "Königs", "Wild"}
	affixes    = []string{"life", "mana", "strength", "agility", "crit", "haste", "fire_res", "cold_res", "leech", "armor", "dodge", "luck", "regen", "pierce", "thorns", "block"}
	typeNames  []string
	dropRates  = h.NewZipf(typeCount, 0.6)
	affixRates = h.NewZipf(len(affixes), 0.7)
)

// rollItem returns a new item with an item level, a durability and up to four affixes from 1 to 100.
func rollItem() *pb.Amount {
	properties := map[string]int64{"level": 1 + rand.Int64N(80), "durability": 100}
	for range 4 {
		properties[affixes[affixRates.SampleIndex()]] = 1 + rand.Int64N(100)
	}
	return &pb.Amount{Asset: typeNames[dropRates.SampleIndex()], Quantity: 1, Properties: properties, Attributes: fmt.Sprintf(`{"seed":%d,"skin":%d}`, rand.Uint32(), rand.IntN(40))}
}

// exchangeItems mints gold (or sinks it, if negative) and newItems, and atomically updates or sinks items taken from the model.
func exchangeItems(operation *h.Operation, at time.Time, player *h.Player, reason string, gold int64, newItems []*pb.Amount, updated, sunk []h.Item, update func(*h.Item) map[string]int64) {
	exchange := &pb.Exchange{Reason: reason, Mint: newItems}
	if gold > 0 {
		exchange.Mint = append(exchange.Mint, h.NewGold(gold))
	} else {
		exchange.Sink = append(exchange.Sink, h.NewGold(-gold))
	}
	for _, item := range sunk {
		exchange.Sink = append(exchange.Sink, item.ToAmount())
	}
	var results []h.Item
	for _, item := range updated {
		version := item.Version
		exchange.Update = append(exchange.Update, &pb.ItemUpdate{Serial: item.Serial, ExpectedItemVersion: &version, Properties: update(&item)})
		results = append(results, item)
	}
	player.Write(operation, at, &pb.WriteRequest{Operation: &pb.WriteRequest_Exchange{Exchange: exchange}}, func(response *pb.WriteResponse, ok bool) {
		if !ok {
			player.AddItems(0, append(updated, sunk...)...)
			return
		}
		for index := range results {
			results[index].Version = response.ItemVersion
		}
		for index, amount := range newItems {
			results = append(results, h.Item{Asset: h.GetAssetIndex(amount.Asset), Serial: response.Serial + uint64(index), StateHash: h.HashState(amount), Durability: 100})
		}
		player.AddQuantity("gold", gold)
		player.AddItems(0, results...)
	})
}

func newAffixFilter() string {
	return fmt.Sprintf("%s:%d..", affixes[affixRates.SampleIndex()], 30+10*rand.IntN(6))
}

// searchListings sends one of five kinds of search. listingType may be empty.
func searchListings(at time.Time, player *h.Player, listingType string, done func(*pb.ReadResponse)) {
	query := &pb.SearchListingsRequest{Currency: "gold", Type: listingType}
	operation, category := searchType, categories[rand.IntN(len(categories))]
	switch choice := rand.Float64(); {
	case listingType == "auction" && choice < 0.5:
		operation, query.Category, query.Order = searchClosing, category, "closing"
		level := 1 + 10*rand.IntN(8)
		query.Filters = []string{fmt.Sprintf("level:%d..%d", level, level+9)}
	case choice < 0.25 || listingType == "auction":
		query.Assets = []string{typeNames[dropRates.SampleIndex()]}
	case choice < 0.55:
		operation, query.Category, query.Filters = searchOne, category, []string{newAffixFilter()}
	case choice < 0.9:
		level := 1 + rand.IntN(70)
		operation, query.Category, query.Filters = searchSeveral, category, []string{fmt.Sprintf("level:%d..%d", level, level+10), newAffixFilter()}
		if second := newAffixFilter(); rand.IntN(2) == 0 && second[:3] != query.Filters[1][:3] {
			query.Filters = append(query.Filters, second)
		}
	default:
		operation, query.Name, query.Locale = searchName, german[rand.IntN(len(german))]+" "+category, "de"
	}
	if *omitsFilters {
		query.Filters = nil
	}
	player.Read(operation, at, &pb.ReadRequest{Query: &pb.ReadRequest_SearchListings{SearchListings: query}}, func(response *pb.ReadResponse) {
		if results := response.GetListingPage().GetListings(); len(results) > 0 && rand.IntN(10) == 0 {
			checkResult(query, results[rand.IntN(len(results))])
		}
		if done != nil {
			done(response)
		}
	})
}

func checkResult(query *pb.SearchListingsRequest, result *pb.Listing) {
	for _, filter := range query.Filters {
		for index := range len(filter) {
			if filter[index] == ':' {
				low, high := int64(0), int64(math.MaxInt64)
				_, _ = fmt.Sscanf(filter[index+1:], "%d..%d", &low, &high) // An open range leaves high unchanged.
				if value := result.Item.Properties[filter[:index]]; value < low || value > high {
					h.ReportViolation("search %v returned %v", query, result)
				}
			}
		}
	}
}

func newTerms(isAuction bool, durationMs uint64) *pb.CreateListing {
	price := 50 + int64(math.Exp(6+rand.NormFloat64()))
	if isAuction {
		return &pb.CreateListing{DurationMs: durationMs, Auction: &pb.AuctionTerms{StartingBid: price, ExtensionMs: 2000, MaxExtensionMs: 3000}}
	}
	return &pb.CreateListing{DurationMs: durationMs, UnitPrice: price}
}

func main() {
	catalog := []byte("format_version = 1\nassets = [\n{ id = 1, name = \"gold\", kind = \"currency\" },\n{ id = 2, name = \"gems\", kind = \"currency\" },\n")
	for index := range typeCount {
		category, material := categories[index%12], index/12%10
		name := fmt.Sprintf("%s_%s_%d", materials[material], category, index/120)
		typeNames = append(typeNames, name)
		catalog = fmt.Appendf(catalog, "{ id = %d, name = %q, kind = \"unique\", category = %q, display_names = { de = \"%s %s\" } },\n", 100+index, name, category, german[material], category)
	}
	h.Start(string(catalog)+"]\n"+h.MarketRules, playerCount, onlineCount, 48, 2)
	if *measuresSearchCost {
		measureSearchCost()
	}
	online := h.ScaleCount(onlineCount)
	// Activity is log-normal among online players.
	activity := h.NewDistribution(online, func(int) float64 { return math.Exp(0.8 * rand.NormFloat64()) })
	pickPlayer := func() *h.Player { return &h.Players[activity.SampleIndex()] }
	// takeItem returns a player and one of its items, or no item if 20 players had none.
	takeItem := func() (player *h.Player, items []h.Item) {
		for attempt := 0; attempt < 20 && items == nil; attempt++ {
			player = pickPlayer()
			items = player.TakeItems(1)
		}
		return player, items
	}

	sellerCount := h.ScaleCount(400_000)
	h.RunJob("create players", len(h.Players), func(index int) {
		var items []*pb.Amount
		if index < online {
			for range 8 {
				items = append(items, rollItem())
			}
		} else if index < online+sellerCount {
			items = append(items, rollItem())
		}
		exchangeItems(nil, time.Time{}, &h.Players[index], "import", 1_000_000, items, nil, nil, nil)
	})
	h.RunJob("create listings", sellerCount, func(index int) {
		seller := &h.Players[online+index]
		for _, item := range seller.TakeItems(1) {
			seller.CreateListing(time.Time{}, item, newTerms(index%4 == 0, dayMs/4+rand.Uint64N(dayMs)), 0)
		}
	})
	time.Sleep(2 * time.Second)

	purchase := func(listingType string) func(time.Time) {
		return func(at time.Time) {
			player := pickPlayer()
			searchListings(at, player, listingType, func(response *pb.ReadResponse) {
				results := response.GetListingPage().GetListings()
				if len(results) == 0 {
					return
				}
				target := results[rand.IntN(len(results))]
				h.ScheduleStep(100, 500, func(at time.Time) { player.BuyOrBid(at, target) })
				if target.Auction != nil {
					// A bidder refreshes the auction twice.
					for range 2 {
						h.ScheduleStep(600, 4000, func(at time.Time) {
							player.Read(getListing, at, &pb.ReadRequest{Query: &pb.ReadRequest_GetListing{GetListing: &pb.GetListingRequest{ListingId: target.ListingId}}}, nil)
						})
					}
				} else if rand.IntN(10) == 0 && !*omitsItemHistory {
					player.Read(getItemHistory, time.Now(), &pb.ReadRequest{Query: &pb.ReadRequest_GetItemHistory{GetItemHistory: &pb.GetItemHistoryRequest{Serial: target.Item.Serial}}}, nil)
				}
			})
		}
	}
	h.Run(20_000, 4*time.Second, h.Source{
		// Matchmaking makes the load a wave of ±20% with a period of 15 s.
		GetMultiplier: func(seconds float64) float64 { return 1 + 0.2*math.Sin(2*math.Pi*seconds/15) },
		Actions: []h.Action{
			{Rate: 700, Start: func(at time.Time) {
				for range matchSize {
					player := pickPlayer()
					player.Write(acquireLease, at, &pb.WriteRequest{Operation: &pb.WriteRequest_AcquireLease{AcquireLease: &pb.AcquireLease{}}}, func(*pb.WriteResponse, bool) {
						player.Read(getInventory, time.Now(), h.NewPlayerRead(player), nil)
					})
				}
			}},
			{Rate: 700, Start: func(at time.Time) {
				for range matchSize {
					player := pickPlayer()
					exchangeItems(endMatch, at, player, "match", 50+rand.Int64N(200), []*pb.Amount{rollItem()}, player.TakeItems(3), nil, func(item *h.Item) map[string]int64 {
						item.Durability = max(0, item.Durability-1-rand.Int64N(5))
						return map[string]int64{"durability": item.Durability}
					})
				}
			}},
			{Rate: 8000, Start: func(at time.Time) {
				player, items := takeItem()
				exchangeItems(enchant, at, player, "enchant", -100, nil, items, nil, func(item *h.Item) map[string]int64 {
					item.Enchantment++
					return map[string]int64{"enchantment": item.Enchantment}
				})
			}},
			{Rate: 8000, Start: func(at time.Time) {
				player, items := takeItem()
				exchangeItems(salvage, at, player, "salvage", 25, nil, nil, items, nil)
			}},
			{Rate: 3000, Start: func(at time.Time) {
				if player, items := takeItem(); items != nil {
					player.CreateListing(at, items[0], newTerms(false, dayMs), []int{3000, 0, 0, 0, 0, 0}[rand.IntN(6)])
				}
			}},
			{Rate: 3000, Start: func(at time.Time) {
				if player, items := takeItem(); items != nil {
					player.CreateListing(at, items[0], newTerms(true, 4000+rand.Uint64N(4000)), 0)
				}
			}},
			{Rate: 2500, Start: purchase("fixed_price")},
			{Rate: 5000, Start: purchase("auction")},
			{Rate: 1500, Start: func(at time.Time) {
				player, items := takeItem()
				counterparty, payment := takeItem()
				if counterparty == player {
					player.AddItems(0, append(items, payment...)...)
					return
				}
				player.Trade(at, counterparty, h.Goods{Items: items}, h.Goods{Items: payment, Stacks: []*pb.Amount{h.NewGold(1 + rand.Int64N(900))}})
			}},
			{Rate: 1000, Start: func(at time.Time) {
				player, items := takeItem()
				player.SendMail(at, &h.Players[rand.IntN(len(h.Players))], h.Goods{Items: items}, 0, "gg, this fits your build")
			}},
			{Rate: 1000, Start: func(at time.Time) { pickPlayer().Transfer(transfer, at, pickPlayer(), h.NewGold(1+rand.Int64N(300))) }},
			{Rate: 650, Start: func(at time.Time) { pickPlayer().RedeemReceipt(at, pickPlayer()) }},

			{Rate: 10000, Start: func(at time.Time) { searchListings(at, pickPlayer(), "", nil) }},
			{Rate: 6000, Start: func(at time.Time) {
				player := pickPlayer()
				player.Read(getInventory, at, h.NewPlayerRead(player), nil)
			}},
			{Rate: 15000, Start: func(at time.Time) {
				player := pickPlayer()
				player.Read(getWallet, at, h.NewPlayerRead(player, "gold", "gems"), nil)
			}},
			{Rate: 3000, Start: func(at time.Time) {
				player := pickPlayer()
				player.Read(listListings, at, &pb.ReadRequest{Query: &pb.ReadRequest_ListPlayerListings{ListPlayerListings: &pb.ListPlayerListingsRequest{Player: player.ID}}}, nil)
			}},
			{Rate: 200, Start: func(at time.Time) {
				pickPlayer().Read(getLeaderboard, at, &pb.ReadRequest{Query: &pb.ReadRequest_GetLeaderboard{GetLeaderboard: &pb.GetLeaderboardRequest{Kind: "top_sellers", Currency: "gold"}}}, nil)
			}},
		},
	})
}
