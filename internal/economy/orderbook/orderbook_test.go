package orderbook_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/orderbook"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	buy, sell    = "BUY", "SELL"
	rest         = "duration_ms: 60000"
	cancelFormat = "cancel_order {order_id: %d}"
)

// formatOrder returns an order on the book of ore and gold.
func formatOrder(side string, quantity, unitPrice int64, options string) string {
	return fmt.Sprintf("create_order {side: ORDER_SIDE_%s asset: 'ore' currency: 'gold' quantity: %d limit_unit_price: %d %s}", side, quantity, unitPrice, options)
}

type bookWorld struct{ *economytest.World }

func newBookWorld(t *testing.T) bookWorld { return bookWorld{economytest.NewCheckedWorld(t)} }

func (w bookWorld) getBookShard(asset string) topology.ShardID {
	shards := w.Layout.GetShardMap()
	return shards.GetObjectShard(shards.GetBookID(asset, "gold"))
}

// getRemoteShard returns a shard outside the book's region.
func (w bookWorld) getRemoteShard() topology.ShardID {
	return topology.NewShardID((w.getBookShard("ore").Region()+1)%topology.RegionID(len(w.Layout)), 0)
}

// addTrader creates a player with 1,000 gold and 100 ore.
func (w bookWorld) addTrader(shard topology.ShardID) string {
	player := w.AddPlayer(shard, 1000)
	w.MintAsset(player, "ore", 100)
	return player
}

// runPlacements runs scenario with each of two traders on the book's shard, and in another region.
func runPlacements(t *testing.T, scenario func(t *testing.T, w bookWorld, ana, kai string)) {
	for placement := range 4 {
		t.Run(fmt.Sprint("placement=", placement), func(t *testing.T) {
			t.Parallel()
			w := newBookWorld(t)
			shards := [...]topology.ShardID{w.getBookShard("ore"), w.getRemoteShard()}
			ana, kai := w.addTrader(shards[placement%2]), w.addTrader(shards[placement/2])
			scenario(t, w, ana, kai)
			w.CheckVisibility(ana, kai)
			w.RequireReload()
		})
	}
}

func describeResult(result command.Result) string {
	if result.Code != command.CodeOK {
		return fmt.Sprint(result.Code, " ", result.Value)
	}
	return fmt.Sprintf("%d for %d resting=%t", result.GetFilledQuantity(), result.GetPrice(), result.IsOrderResting())
}

// requireOrder compares the result of an order with expected, in the format of describeResult, and returns its ID.
func (w bookWorld) requireOrder(expected, player, text string) uint64 {
	w.T.Helper()
	key := w.QueueWrite(player, w.NewKey(), "%s", text)
	w.RunUntilIdle()
	result := w.Results[key]
	economytest.RequireEqual(w.T, text, describeResult(result), expected)
	return result.GetCreatedID()
}

func (w bookWorld) addRestingOrder(player, side string, quantity, unitPrice int64) uint64 {
	w.T.Helper()
	return w.requireOrder("0 for 0 resting=true", player, formatOrder(side, quantity, unitPrice, rest))
}

func (w bookWorld) requireState(id uint64, expected string) {
	w.T.Helper()
	order := w.SendQuery("get_order {order_id: %d}", id).GetOrder()
	economytest.RequireEqual(w.T, "order", fmt.Sprintf("%s %d for %d fee=%d", order.GetState(), order.GetFilledQuantity(), order.GetFilledPrice(), order.GetFee()), expected)
}

// describeDepth returns the bids and the asks, each level as QUANTITY@PRICE/ORDER_COUNT.
func (w bookWorld) describeDepth() string {
	book := w.SendQuery("get_order_book {asset: 'ore' currency: 'gold' level_count: 200}").GetOrderBook()
	var sides [2][]string
	for index, levels := range [...][]*sunreachv1.PriceLevel{book.GetBids(), book.GetAsks()} {
		for _, level := range levels {
			sides[index] = append(sides[index], fmt.Sprintf("%d@%d/%d", level.GetQuantity(), level.GetUnitPrice(), level.GetOrderCount()))
		}
	}
	return fmt.Sprint(sides[0], sides[1])
}

func (w bookWorld) requireDepth(expected string) {
	w.T.Helper()
	economytest.RequireEqual(w.T, "depth", w.describeDepth(), expected)
}

// requireEvents compares the player's ledger entries of an order, oldest first.
func (w bookWorld) requireEvents(player string, id uint64, expected string) {
	w.T.Helper()
	var events []string
	for _, entry := range w.SendQuery("list_ledger_entries {player: %q}", player).GetLedgerEntryPage().GetEntries() {
		event := strings.TrimSpace(fmt.Sprintf("%s %s=%d %s", entry.GetKind(), entry.GetAsset(), entry.GetQuantity(), entry.GetReason()))
		if fill := entry.GetFill(); fill != nil {
			event += fmt.Sprintf(" (%d for %d, %d rest)", fill.GetQuantity(), fill.GetPrice(), fill.GetRestingQuantity())
		}
		if entry.GetReferenceId() == id {
			events = append([]string{event}, events...)
		}
	}
	economytest.RequireEqual(w.T, "events", strings.Join(events, "; "), expected)
}

func TestFillIsAtTheRestingPrice(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w bookWorld, ana, kai string) {
		bid := w.addRestingOrder(ana, buy, 10, 10)
		ask := w.requireOrder("10 for 100 resting=true", kai, formatOrder(sell, 30, 8, rest))
		w.requireDepth("[] [20@8/1]")
		w.RequireEscrow(kai, "order:ore=20")
		purchase := w.requireOrder("20 for 160 resting=false", ana, formatOrder(buy, 25, 10, ""))
		w.requireDepth("[] []")
		w.RequireAssets(ana, "gold=740 ore=130")
		w.RequireAssets(kai, "gold=1247 ore=70")
		w.requireState(bid, "filled 10 for 100 fee=0")
		w.requireState(ask, "filled 30 for 260 fee=13")
		w.requireState(purchase, "cancelled 20 for 160 fee=0")
		w.requireEvents(ana, purchase, "held gold=-250; filled ore=20 (20 for 160, 0 rest); refunded gold=90")
		w.requireEvents(kai, ask, "held ore=-30; filled gold=95 (10 for 100, 20 rest); sink gold=-5 sale_fee; filled gold=152 (20 for 160, 0 rest); sink gold=-8 sale_fee")
	})
}

func TestTokensCoverAFillInThePriceHistory(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w bookWorld, ana, kai string) {
		w.addRestingOrder(ana, sell, 3, 1)
		w.AdvanceWithEntries(time.Second)
		result := w.RequireWrite("ok", kai, "%s", formatOrder(buy, 1, 1, ""))
		for _, text := range []string{
			protocol.BuildWriteResponse(&result, w.Layout, nil).GetConsistencyToken(), w.SendQuery("get_player {player: %q}", ana).GetConsistencyToken(),
		} {
			covered, err := token.Parse(text)
			economytest.RequireNoError(t, err)
			economytest.RequireEqual(t, "the token covers the fill", covered[w.getBookShard("ore").Region()] >= int64(result.Timestamp), true)
		}
	})
}

// A seller's score changes on its own shard, in an entry after the book's.
func TestTokensCoverASaleInTopSellers(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w bookWorld, ana, kai string) {
		w.addRestingOrder(ana, buy, 3, 10)
		w.AdvanceWithEntries(time.Second)
		key, text := w.NewKey(), formatOrder(sell, 1, 10, "")
		keyID := w.QueueWrite(kai, key, "%s", text)
		w.RunUntilIdle()
		result := w.Results[keyID]
		w.RestartLeaders()
		sale := w.SendQuery("list_ledger_entries {player: %q page_size: 1}", kai).GetLedgerEntryPage().GetEntries()[0]
		requireCoverage := func(source, text string) {
			covered, err := token.Parse(text)
			economytest.RequireNoError(t, err)
			economytest.RequireEqual(t, source+" covers the sale", covered[topology.GetObjectRegion(sale.GetId())] >= sale.GetTimestamp(), true)
		}
		requireCoverage("the write", protocol.BuildWriteResponse(&result, w.Layout, nil).GetConsistencyToken())
		requireCoverage("the stored result", w.SendQuery("get_request_status {player: %q idempotency_key: %q}", kai, key).GetRequestStatus().GetConsistencyToken())
		w.AdvanceWithEntries(time.Second)
		w.RequireWrite("ok", kai, "%s", text)
		sale = w.SendQuery("list_ledger_entries {player: %q page_size: 1}", kai).GetLedgerEntryPage().GetEntries()[0]
		requireCoverage("get_player", w.SendQuery("get_player {player: %q}", kai).GetConsistencyToken())
	})
}

// Over a slow link, the seller's entry is much later than the book's.
func TestTokenOfARemoteSellerCoversItsSettlement(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	ana, kai := w.addTrader(w.getBookShard("ore")), w.addTrader(w.getRemoteShard())
	w.addRestingOrder(ana, buy, 1, 10)
	w.SetDelay(time.Second)
	requireCoverage := func(text string) (orderID uint64) {
		key := w.QueueWrite(kai, w.NewKey(), "%s", text)
		w.RunUntilIdle()
		w.AdvanceWithEntries(time.Second)
		w.AdvanceWithEntries(4 * time.Second)
		result, newest := w.Results[key], w.SendQuery("list_ledger_entries {player: %q page_size: 1}", kai).GetLedgerEntryPage().GetEntries()[0]
		covered, err := token.Parse(protocol.BuildWriteResponse(&result, w.Layout, nil).GetConsistencyToken())
		economytest.RequireNoError(t, err)
		economytest.RequireEqual(t, text+" is covered", covered[w.getRemoteShard().Region()] >= newest.GetTimestamp(), true)
		return result.GetCreatedID()
	}
	requireCoverage(fmt.Sprintf(cancelFormat, requireCoverage(formatOrder(sell, 2, 10, rest))))
}

func TestRestoredBookKeepsItsPriority(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w bookWorld, ana, kai string) {
		first := w.addRestingOrder(ana, sell, 3, 10)
		restore := w.BackUp()
		lost := w.addRestingOrder(ana, sell, 3, 9)
		restore()
		second := w.addRestingOrder(ana, sell, 3, 10)
		economytest.RequireEqual(t, "the ID of the lost order is reused", second == lost, false)
		w.RestartLeaders()
		w.requireOrder("4 for 40 resting=false", kai, formatOrder(buy, 4, 10, ""))
		w.requireState(first, "filled 3 for 30 fee=2")
		w.requireState(second, "open 1 for 10 fee=1")
	})
}

func TestFeeDoesNotDependOnTheSplit(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w bookWorld, ana, kai string) {
		ask := w.addRestingOrder(ana, sell, 3, 1)
		for range 3 {
			w.requireOrder("1 for 1 resting=false", kai, formatOrder(buy, 1, 1, ""))
		}
		w.requireEvents(ana, ask, "held ore=-3; filled gold=0 (1 for 1, 2 rest); sink gold=-1 sale_fee; filled gold=1 (1 for 1, 1 rest); filled gold=1 (1 for 1, 0 rest)")
	})
}

func TestCancellationRacesWithAFill(t *testing.T) {
	t.Parallel()
	for isFillFirst, expected := range map[bool]string{false: "gold=600 ore=140", true: "gold=500 ore=150"} {
		w := newBookWorld(t)
		ana, kai := w.addTrader(w.getBookShard("ore")), w.addTrader(w.getRemoteShard())
		bid := w.addRestingOrder(ana, buy, 100, 10)
		w.requireOrder("40 for 400 resting=false", kai, formatOrder(sell, 40, 10, ""))
		w.SetDelay(time.Second)
		w.QueueWrite(kai, w.NewKey(), "%s", formatOrder(sell, 10, 10, ""))
		if w.RunUntilIdle(); isFillFirst {
			w.AdvanceWithEntries(time.Second)
		}
		result := w.RequireWrite("ok", ana, cancelFormat, bid)
		w.RequireWrite("order_closed", ana, cancelFormat, bid)
		w.AdvanceWithEntries(5 * time.Second)
		w.RequireAssets(ana, expected)
		w.requireState(bid, fmt.Sprintf("cancelled %d for %d fee=0", result.GetFilledQuantity(), 10*result.GetFilledQuantity()))
	}
}

func TestRejections(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w bookWorld, ana, kai string) {
		ask := w.addRestingOrder(ana, sell, 5, 10)
		w.requireOrder("insufficient_quantity 5", kai, formatOrder(buy, 6, 10, "all_or_none: true"))
		w.requireOrder("insufficient_quantity 0", kai, formatOrder(buy, 6, 9, ""))
		w.requireOrder("self_trade 0", ana, formatOrder(buy, 1, 10, rest))
		w.requireOrder("insufficient_funds 1000", kai, formatOrder(buy, 101, 10, ""))
		w.requireOrder("insufficient_items 100", kai, formatOrder(sell, 101, 10, ""))
		w.requireOrder("amount_overflow 0", kai, formatOrder(sell, 2, 1<<62, rest))
		w.RequireWrite("invalid_duration", kai, "%s", formatOrder(sell, 1, 10, "duration_ms: 31536000000"))
		w.RequireWrite("not_tradable", kai, "%s", strings.Replace(formatOrder(sell, 1, 10, rest), "gold", "honor", 1))
		w.RequireWrite("order_not_found", kai, cancelFormat, ask)
		w.RequireAssets(kai, "gold=1000 ore=100")
		w.requireDepth("[] [5@10/1]")

		// An immediate order skips its player's own.
		w.addRestingOrder(kai, sell, 5, 11)
		w.requireOrder("5 for 55 resting=false", ana, formatOrder(buy, 8, 11, ""))
		economytest.RequireEqual(t, "cancellation", describeResult(w.RequireWrite("ok", ana, cancelFormat, ask)), "0 for 0 resting=false")
		w.requireEvents(ana, ask, "held ore=-5; refunded ore=5 order_cancelled")

		// Orders and trades share their IDs.
		tradeID := w.RequireWrite("ok", ana, "open_trade {counterparty: %q duration_ms: 1000}", kai).Reference
		w.RequireWrite("ok", ana, "cancel_trade {trade_id: %d}", tradeID)
		economytest.RequireEqual(t, "get_order", w.SendQuery("get_order {order_id: %d}", tradeID).GetError().GetCode(), "order_not_found")
		economytest.RequireEqual(t, "get_trade", w.SendQuery("get_trade {trade_id: %d}", ask).GetError().GetCode(), "trade_not_found")
	})
}

func TestProceedsCannotOverflow(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	inGems := func(text string) string { return strings.Replace(text, "gold", "gems", 1) }
	for range 2 {
		buyer := w.AddPlayer(0, 0)
		w.MintAsset(buyer, "gems", 1<<62)
		w.requireOrder("0 for 0 resting=true", buyer, inGems(formatOrder(buy, 1, 1<<62, rest)))
	}
	seller := w.addTrader(0)
	w.requireOrder("amount_overflow 0", seller, inGems(formatOrder(sell, 2, 1, "")))
	w.requireOrder(fmt.Sprintf("1 for %d resting=false", 1<<62), seller, inGems(formatOrder(sell, 1, 1, "")))
}

func TestExpiryCountsOnlyOpenTime(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w bookWorld, ana, kai string) {
		ask := w.addRestingOrder(ana, sell, 5, 10)
		w.AdvanceWithEntries(30 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
		w.requireOrder("feature_disabled 0", kai, formatOrder(buy, 1, 10, ""))
		w.AdvanceWithEntries(100 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
		w.AdvanceWithEntries(29 * time.Second)
		w.RestartLeaders()
		w.requireOrder("1 for 10 resting=false", kai, formatOrder(buy, 1, 10, ""))
		w.AdvanceWithEntries(2 * time.Second)
		w.requireState(ask, "expired 1 for 10 fee=1")
		w.requireEvents(ana, ask, "held ore=-5; filled gold=9 (1 for 10, 4 rest); sink gold=-1 sale_fee; refunded ore=4 order_expired")
	})
}

func TestFrozenPlayersOrderDoesNotFill(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w bookWorld, ana, kai string) {
		cheap, expensive := w.addRestingOrder(ana, sell, 5, 10), w.addRestingOrder(ana, sell, 5, 20)
		w.SetFrozen(ana, true)
		w.requireOrder("insufficient_quantity 0", kai, formatOrder(buy, 1, 10, ""))
		w.requireState(cheap, "cancelled 0 for 0 fee=0")
		w.RequireRedirectedWrite("player_frozen", economytest.KeyedWrite{Player: ana, Key: w.NewKey(), Text: fmt.Sprintf(cancelFormat, expensive), IsByPlayer: true})
		w.RequireWrite("ok", ana, cancelFormat, expensive)
		w.RequireAssets(ana, "gold=1000 ore=100")
	})
}

func TestRestrictionOvertakesAnOrderInTransit(t *testing.T) {
	t.Parallel()
	binding := strings.Replace(economytest.CatalogTOML, `"ore", kind = "stackable"`, `"ore", kind = "stackable", soulbound = true`, 1)
	for expected, text := range map[string]string{
		"feature_disabled": fmt.Sprintf(economytest.SwitchFormat, false), "not_tradable": fmt.Sprintf("update_catalog {catalog_toml: %q}", binding),
	} {
		w := newBookWorld(t)
		kai := w.addTrader(w.getRemoteShard())
		w.addRestingOrder(w.addTrader(w.getBookShard("ore")), sell, 5, 10)
		// The operator's shard is in the east, which reaches the book without the delay.
		remote := w.getRemoteShard()
		w.GetDelay = func(source, destination topology.ShardID) time.Duration {
			if source == remote && destination == w.getBookShard("ore") {
				return 10 * time.Second
			}
			return 0
		}
		key := w.QueueWrite(kai, w.NewKey(), "%s", formatOrder(buy, 1, 10, ""))
		w.RunUntilIdle()
		w.BroadcastWrite("%s", text)
		w.AdvanceWithEntries(30 * time.Second)
		w.RequireCode(key, expected)
		w.RequireAssets(kai, "gold=1000 ore=100")
	}
}

func TestUnreachableBookRefusesAndQueuesFills(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	ana, kai := w.addTrader(w.getBookShard("ore")), w.addTrader(w.getRemoteShard())
	ask := w.addRestingOrder(kai, sell, 5, 20)
	w.IsolateRegion(w.getRemoteShard().Region(), true)
	w.RequireWrite("region_unreachable", kai, "%s", formatOrder(sell, 1, 30, rest))
	w.RequireWrite("region_unreachable", kai, cancelFormat, ask)
	w.requireOrder("2 for 40 resting=false", ana, formatOrder(buy, 2, 20, ""))
	w.requireState(ask, "open 0 for 0 fee=0")
	w.CheckInvariants()
	w.HealNetwork()
	w.requireState(ask, "open 2 for 40 fee=2")
	w.RequireAssets(kai, "gold=1038 ore=95")
}

// addUnitOrders adds count sell orders of one unit at the price 1, for one player of shard.
func (w bookWorld) addUnitOrders(shard topology.ShardID, count int, options string) (seller string, keys []command.KeyID) {
	seller = w.AddPlayer(shard, 0)
	w.MintAsset(seller, "ore", int64(count))
	for range count {
		keys = append(keys, w.QueueWrite(seller, w.NewKey(), "%s", formatOrder(sell, 1, 1, options)))
	}
	w.RunUntilIdle()
	return seller, keys
}

// addOtherBook adds an asset whose book is on the shard of ore's, and returns a function that queues one order on it.
func (w bookWorld) addOtherBook() (queueOrder func() command.KeyID) {
	shard, asset := w.getBookShard("ore"), "salt"
	for w.getBookShard(asset) != shard {
		asset += "y"
	}
	w.BroadcastWrite("update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "[\n", fmt.Sprintf("[{id = 13, name = %q, kind = 'stackable'},", asset), 1))
	bystander := w.AddPlayer(shard, 0)
	w.MintAsset(bystander, asset, 1)
	return func() command.KeyID {
		return w.QueueWrite(bystander, w.NewKey(), "%s", strings.Replace(formatOrder(sell, 1, 1, rest), "ore", asset, 1))
	}
}

func TestObsoleteOrdersDelayNoOtherBook(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	book := w.ByID[w.getBookShard("ore")]
	frozen, _ := w.addUnitOrders(book.ID, 6*orderbook.MaxMatchCount, rest)
	w.addUnitOrders(book.ID, 1, rest)
	queueOtherOrder, firstBuyer, secondBuyer := w.addOtherBook(), w.addTrader(book.ID), w.addTrader(book.ID)
	w.SetFrozen(frozen, true)
	firstKey, secondKey := w.QueueWrite(firstBuyer, w.NewKey(), "%s", formatOrder(buy, 1, 1, "")), w.QueueWrite(secondBuyer, w.NewKey(), "%s", formatOrder(buy, 1, 1, ""))
	otherKey := queueOtherOrder()
	for range 3 {
		w.CommitEntry(book)
		w.RequireReload()
	}
	w.RequireCode(otherKey, "ok")
	w.RequireCode(firstKey, "pending")
	w.RunUntilIdle()
	w.RequireCode(firstKey, "ok")
	w.RequireCode(secondKey, "insufficient_quantity")
}

func TestMassExpiryOfOrdersDelaysNoOtherKindOfTimer(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	book := w.ByID[w.getBookShard("ore")]
	seller, _ := w.addUnitOrders(book.ID, 3000, "duration_ms: 5000")
	listing := w.RequireWrite("ok", w.addTrader(book.ID), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' unit_price: 1 duration_ms: 5100}").Reference
	w.Now = w.Now.Add(5500 * time.Millisecond)
	w.CommitEntry(book)
	economytest.RequireEqual(t, "state of the listing", w.GetListing(listing).GetState(), sunreachv1.ListingState_LISTING_STATE_EXPIRED)
	economytest.RequireEqual(t, "some orders have yet to expire", w.GetPlayer(seller).GetAvailable()[0].GetQuantity() < 3000, true)
}

func TestWorkPerEntryIsBounded(t *testing.T) {
	t.Parallel()
	const buyerCount, quantity = 12, 500
	w := newBookWorld(t)
	book := w.ByID[w.getBookShard("ore")]
	w.addUnitOrders(w.getRemoteShard(), buyerCount*quantity, rest)
	// Another book of the same shard must not wait for the whole queue.
	queueOtherOrder := w.addOtherBook()
	var buyers []string
	for range buyerCount + 1 {
		buyers = append(buyers, w.AddPlayer(book.ID, 1000))
	}
	var keys []command.KeyID
	for _, buyer := range buyers {
		keys = append(keys, w.QueueWrite(buyer, w.NewKey(), "%s", formatOrder(buy, quantity, 1, "all_or_none: true")))
	}
	otherKey := queueOtherOrder()
	w.CommitEntry(book)
	economytest.RequireEqual(t, "codes after one entry", w.CountCodes(keys), "ok:4 pending:9")
	w.CheckInvariants()
	w.RestartLeaders()
	w.CommitEntry(book)
	economytest.RequireEqual(t, "codes after two entries", w.CountCodes(keys), "ok:8 pending:5")
	w.RequireCode(otherKey, "ok")
	w.RunUntilIdle()
	economytest.RequireEqual(t, "codes of the earlier buyers", w.CountCodes(keys[:buyerCount]), "ok:12")
	w.RequireCode(keys[buyerCount], "insufficient_quantity")
}

func TestOrderStopsAtMaxMatchCount(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	_, keys := w.addUnitOrders(economytest.SouthShard, orderbook.MaxMatchCount+1, rest)
	for _, key := range keys {
		economytest.RequireEqual(t, "order ID may be rounded", objectid.MayBeRounded(w.Results[key].Reference), false)
	}
	buyer := w.AddPlayer(0, 5000)
	w.requireOrder("insufficient_quantity 1000", buyer, formatOrder(buy, 1001, 1, "all_or_none: true"))
	w.requireOrder("1000 for 1000 resting=false", buyer, formatOrder(buy, 2000, 1, rest))
	w.RequireAssets(buyer, "gold=4000 ore=1000")
	w.requireDepth("[] [1@1/1]")
}

func TestTruncatedOrderIsASelfTradeOnlyIfItFillsNothing(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	buyer := w.addTrader(0)
	w.MintAsset(buyer, "gold", 1000)
	w.addRestingOrder(buyer, sell, 1, 1)
	w.addUnitOrders(0, orderbook.MaxMatchCount, rest)
	w.requireOrder("999 for 999 resting=false", buyer, formatOrder(buy, 1200, 1, rest))

	w = newBookWorld(t)
	seller, _ := w.addUnitOrders(0, orderbook.MaxMatchCount+1, rest)
	w.MintAsset(seller, "gold", 1)
	w.requireOrder("self_trade 0", seller, formatOrder(buy, 1, 1, rest))
}

func TestOrderPassesAnyNumberOfObsoleteOrders(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	frozen, _ := w.addUnitOrders(0, 2*orderbook.MaxMatchCount+1, rest)
	w.addUnitOrders(0, 1, rest)
	w.SetFrozen(frozen, true)
	w.requireOrder("1 for 1 resting=false", w.addTrader(0), formatOrder(buy, 1, 1, "all_or_none: true"))
	w.RequireAssets(frozen, "ore=2001")
}

func TestPlayerTokenHasAQuotaOfOpenOrders(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	seller, keys := w.addUnitOrders(0, 1000, rest)
	w.MintAsset(seller, "ore", 1)
	write := economytest.KeyedWrite{Player: seller, Key: w.NewKey(), Text: formatOrder(sell, 1, 1, rest), IsByPlayer: true}
	refusal := w.RequireRedirectedWrite("quota_exceeded", write)
	economytest.RequireEqual(t, "quota", refusal.GetQuota().String(), "open_orders")
	w.RequireWrite("ok", seller, cancelFormat, w.Results[keys[0]].Reference)
	w.RequireRedirectedWrite("ok", write)

	first := w.SendQuery("list_player_orders {player: %q page_size: 999}", seller).GetOrderPage()
	second := w.SendQuery("list_player_orders {player: %q page_token: %q}", seller, first.GetNextPageToken()).GetOrderPage()
	economytest.RequireEqual(t, "pages", fmt.Sprint(len(first.GetOrders()), len(second.GetOrders()), second.GetNextPageToken() == ""), "999 1 true")
	economytest.RequireEqual(t, "first order", first.GetOrders()[0].GetOrderId(), w.Results[keys[1]].Reference)
}

func TestInvalidOrderNamesItsField(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	valid := formatOrder(buy, 1, 1, "")
	for text, expected := range map[string]string{
		formatOrder("UNSPECIFIED", 1, 1, ""):              "create_order.side=ORDER_SIDE_UNSPECIFIED must be",
		formatOrder(buy, 0, 1, ""):                        "create_order.quantity=0 must be at least 1",
		formatOrder(buy, 1e9+1, 1, ""):                    "create_order.quantity=1000000001 must be at most 1000000000",
		formatOrder(buy, 1, -1, ""):                       "create_order.limit_unit_price=-1 must be at least 1",
		formatOrder(buy, 1, 1, rest+" all_or_none: true"): "create_order.duration_ms=60000 must be 0 with all_or_none",
		strings.Replace(valid, "'ore'", "'sword'", 1):     `create_order.asset="sword" is a unique item type`,
		strings.Replace(valid, "'ore'", "'gold'", 1):      `create_order.asset="gold" must differ from currency`,
		strings.Replace(valid, "'gold'", "'wood'", 1):     `create_order.currency="wood" is of kind stackable`,
		fmt.Sprintf(cancelFormat, 0):                      "cancel_order.order_id is required",
	} {
		if _, failure := w.TranslateWrite("east:1", w.NewKey(), text); failure == nil || !strings.Contains(failure.Message, expected) {
			t.Errorf("%s fails with %v, expected %q", text, failure, expected)
		}
	}
	request, _ := w.TranslateWrite("east:1", "opaque", valid)
	request.IsVariantKnown = true
	economytest.RequireEqual(t, "minimum version", request.GetMinVersion(), format.Version4)
}

func TestFillThatRepaysADebtBesideAFullInventoryIsLoggedOnce(t *testing.T) {
	t.Parallel()
	w := newBookWorld(t)
	buyer := w.AddPlayer(0, 1000)
	w.MintAsset(buyer, "sword", 4)
	w.RequireWrite("ok", buyer, "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: 'ore' quantity: 2}}")
	w.addRestingOrder(w.addTrader(0), sell, 5, 17)
	w.requireOrder("5 for 85 resting=false", buyer, formatOrder(buy, 5, 17, ""))
	var filledQuantity, entryCount int64
	for _, entry := range w.SendQuery("list_ledger_entries {player: %q}", buyer).GetLedgerEntryPage().GetEntries() {
		if filledQuantity += entry.GetFill().GetQuantity(); entry.GetKind() == "filled" {
			entryCount++
		}
	}
	economytest.RequireEqual(t, "quantity of the fills, and their entries", [2]int64{filledQuantity, entryCount}, [2]int64{5, 2})
}
