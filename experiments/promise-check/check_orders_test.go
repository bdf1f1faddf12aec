package main

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// plantedDefect is a falsification of the order fixture, and the rules that must report it.
type plantedDefect struct {
	falsify      func(*testing.T, *record)
	rulePrefixes []string
}

func expectDefectsFound(t *testing.T, defects map[string]plantedDefect) {
	for name, defect := range defects {
		t.Run(name, func(t *testing.T) { expectViolationsIn(t, loadOrderFixture, defect.falsify, defect.rulePrefixes...) })
	}
}

// changeEntries replaces each ledger entry of the given kind with a changed copy.
func changeEntries(kind string, change func(*sunreachv1.LedgerEntry)) func(*testing.T, *record) {
	return func(_ *testing.T, recorded *record) {
		recorded.ledger = slices.Clone(recorded.ledger)
		for index, original := range recorded.ledger {
			if original.Kind == kind {
				recorded.ledger[index] = proto.CloneOf(original)
				change(recorded.ledger[index])
			}
		}
	}
}

// changeOrders changes each create_order that has a result.
func changeOrders(change func(*sunreachv1.CreateOrder, *sunreachv1.WriteResponse)) func(*testing.T, *record) {
	return changeWrites(func(request *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
		if request.GetCreateOrder() != nil && result != nil {
			change(request.GetCreateOrder(), result)
		}
	})
}

// forgeRejections turns every result of the requests that match into a rejection with code.
func forgeRejections(code string, matches func(*sunreachv1.WriteRequest) bool) func(*testing.T, *record) {
	return changeWrites(func(request *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
		if result != nil && matches(request) {
			result.Outcome, result.Error = outcomeRejected, &sunreachv1.Error{Code: code}
		}
	})
}

func TestPlantedDefectsOfOrdersAreFound(t *testing.T) {
	t.Parallel()
	getOrder, getDepth := (*sunreachv1.ReadResponse).GetOrder, (*sunreachv1.ReadResponse).GetOrderBook
	isImmediate := func(request *sunreachv1.WriteRequest) bool {
		return request.GetCreateOrder() != nil && request.GetCreateOrder().DurationMs == 0
	}
	expectDefectsFound(t, map[string]plantedDefect{
		"takers pay beyond their limits": {changeOrders(func(_ *sunreachv1.CreateOrder, result *sunreachv1.WriteResponse) { result.Price *= 2 }), []string{
			"OB an order fills at once", "OB the first filled entry", "OB a player's immediate fills", "OB get_order has",
		}},
		"all_or_none fills in part": {changeOrders(func(terms *sunreachv1.CreateOrder, _ *sunreachv1.WriteResponse) { terms.AllOrNone = true }), []string{
			"OB an order rests, returns",
		}},
		"makers fill beyond their quantity": {changeEntries("filled", func(entry *sunreachv1.LedgerEntry) { entry.Fill.Quantity += 10 }), []string{"OB a resting order fills"}},
		"players trade with themselves": {changeEntries("filled", func(entry *sunreachv1.LedgerEntry) { entry.Counterparty = entry.Player }), []string{
			"OB no player trades with itself", "OB a later fill comes",
		}},
		"refunds are short": {changeEntries("refunded", func(entry *sunreachv1.LedgerEntry) { entry.Quantity-- }), []string{"OB an order's unused escrow"}},
		"fills create value": {changeReads(getOrder, func(shown *sunreachv1.Order) {
			if shown.Terms.Side == sideSell {
				shown.FilledQuantity, shown.Fee = shown.FilledQuantity+1, shown.Fee+1
			}
		}), []string{"OB buyers get", "OB a seller's fee", "OB one cancellation"}},
		"orders stay open": {changeReads(getOrder, func(shown *sunreachv1.Order) { shown.State = "open" }), []string{"OB an order ends"}},
		"orders expire early": {changeOrders(func(terms *sunreachv1.CreateOrder, _ *sunreachv1.WriteResponse) { terms.DurationMs *= 100 }), []string{
			"OB no order expires early", "OB orders fill by price", "OB an order with a remainder", "OB no order rests across", "OB the depth has every",
		}},
		"later orders fill first": {changeOrders(func(_ *sunreachv1.CreateOrder, result *sunreachv1.WriteResponse) {
			// An order that came after the others of its price now seems to precede them.
			if result.Resting && result.Id%3 == 0 {
				result.Timestamp, result.TimestampLead = result.Timestamp-3*second, result.TimestampLead-3*second
			}
		}), []string{"OB orders fill by price"}},
		"the book hides its orders": {forgeRejections("insufficient_quantity", isImmediate), []string{"OB insufficient_quantity"}},
		"self_trade is invented":    {forgeRejections("self_trade", isImmediate), []string{"OB self_trade"}},
		"orders are lost": {forgeRejections("order_not_found", func(request *sunreachv1.WriteRequest) bool { return request.GetCancelOrder() != nil }), []string{
			"G1 an acknowledged order",
		}},
		"the depth is wrong": {changeReads(getDepth, func(depth *sunreachv1.OrderBook) { depth.Bids, depth.Asks = depth.Asks, depth.Bids }), []string{
			"OB the depth has the best", "OB the depth has every", "OB the depth has no",
		}},
	})
}

func TestPlantedDefectsOfItemsAreFound(t *testing.T) {
	t.Parallel()
	isExchange := func(request *sunreachv1.WriteRequest) bool { return request.GetExchange() != nil }
	changeUpdates := func(change func(*sunreachv1.ItemUpdate)) func(*testing.T, *record) {
		return changeWrites(func(request *sunreachv1.WriteRequest, _ *sunreachv1.WriteResponse) {
			for _, update := range request.GetExchange().GetUpdate() {
				change(update)
			}
		})
	}
	expectDefectsFound(t, map[string]plantedDefect{
		"an update executes twice": {repeatWrite(isExchange), []string{"EC item versions increase", "EC each item update"}},
		"expected_item_version is ignored": {changeUpdates(func(update *sunreachv1.ItemUpdate) { update.ExpectedItemVersion = new(uint64(never)) }), []string{
			"EC expected_item_version",
		}},
		"a property is lost": {changeUpdates(func(update *sunreachv1.ItemUpdate) { update.Properties = map[string]int64{"lost": 1} }), []string{
			"EC a read shows an item's state", "EC an updated entry",
		}},
		"a binding is ignored": {changeWrites(func(request *sunreachv1.WriteRequest, _ *sunreachv1.WriteResponse) {
			for _, amount := range request.GetMint().GetAmounts() {
				amount.Soulbound = true
			}
		}), []string{"EC a soulbound item"}},
		"reads miss updates": {changeReads((*sunreachv1.ReadResponse).GetPlayer, func(shown *sunreachv1.Player) {
			for _, amount := range shown.Available {
				amount.ItemVersion = 0
			}
		}), []string{"G6 an inventory includes"}},
		"absent items are updated":          {changeUpdates(func(update *sunreachv1.ItemUpdate) { update.Serial = 1 }), []string{"EC only available items"}},
		"not_tradable is invented":          {forgeRejections("not_tradable", isTransfer), []string{"EC not_tradable"}},
		"insufficient_items is invented":    {forgeRejections("insufficient_items", isExchange), []string{"EC insufficient_items"}},
		"item_version_mismatch is invented": {forgeRejections("item_version_mismatch", isExchange), []string{"EC item_version_mismatch"}},
	})
}

func TestPlantedDefectsOfReadsAndOutagesAreFound(t *testing.T) {
	t.Parallel()
	expectDefectsFound(t, map[string]plantedDefect{
		"packed stacks are truncated": {changeReads((*sunreachv1.ReadResponse).GetPlayer, func(shown *sunreachv1.Player) {
			shown.PackedStacks = []byte{1}
			unpackStacks(shown)
		}), []string{"G3 a packed inventory"}},
		"a shard stops with a demoted node": {func(_ *testing.T, recorded *record) {
			outage, shard := recorded.episodes[0], getShard(recorded.ledger[0].Id)
			recorded.ledger = slices.DeleteFunc(slices.Clone(recorded.ledger), func(entry *sunreachv1.LedgerEntry) bool {
				return getShard(entry.Id) == shard && entry.Timestamp > outage.start && entry.Timestamp < outage.end+second
			})
		}, []string{"NO a cell serves"}},
	})
}

// The fixture is from a build that had this defect.
func TestFrozenPlayersOrderInTheDepthIsFound(t *testing.T) {
	expectViolationsIn(t, loadOrderFixture, func(_ *testing.T, recorded *record) { recorded.excludesFrozenOrders = true }, "OB the depth has no ended order")
}
