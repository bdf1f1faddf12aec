package queries

import (
	"cmp"
	"encoding/binary"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/orderbook"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const defaultLevelCount = 20

func (f Formatter) buildOrder(id uint64, order *orderbook.Order) *sunreachv1.Order {
	terms := &sunreachv1.CreateOrder{
		Side: sunreachv1.OrderSide_ORDER_SIDE_BUY, Asset: f.Catalog.GetAssetName(order.Asset), Quantity: order.Quantity,
		Currency: f.Catalog.GetAssetName(order.Currency), LimitUnitPrice: order.UnitPrice, DurationMs: order.DurationMilliseconds, AllOrNone: order.IsAllOrNone,
	}
	if order.IsSell {
		terms.Side = sunreachv1.OrderSide_ORDER_SIDE_SELL
	}
	return &sunreachv1.Order{
		OrderId: id, Player: f.Layout.FormatPlayer(topology.PlayerID{Region: topology.GetObjectRegion(id), Account: order.Account}),
		State: order.State.String(), Terms: terms, FilledQuantity: order.FilledQuantity, FilledPrice: order.TotalPrice, Fee: order.GetFee(),
		CreatedAt: int64(order.CreatedAt), ExpiresAt: int64(order.ExpiresAt),
	}
}

func (r *Reader) queryOrder(id uint64) (*sunreachv1.ReadResponse, DiskQuery) {
	formatter := r.getFormatter()
	buildResponse := func(order *orderbook.Order) *sunreachv1.ReadResponse {
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Order{Order: formatter.buildOrder(id, order)}}
	}
	if order := r.Orders.Find(id); order != nil {
		return buildResponse(order), nil
	}
	buildArchived := func(record []byte) *sunreachv1.ReadResponse {
		if !orderbook.IsArchivedOrder(record) {
			return protocol.BuildReadError(command.CodeOrderNotFound, "order_id=%d does not exist, or closed before the retention", id)
		}
		order, err := orderbook.DecodeArchivedOrder(record)
		if err != nil {
			return protocol.BuildReadError(command.CodeInternal, "order_id=%d: %v", id, err)
		}
		return buildResponse(&order)
	}
	if !r.IDs.HasAllocated(objectid.Order, id) {
		return buildArchived(nil), nil
	}
	return r.queryArchive(id, buildArchived)
}

func (r *Reader) queryPlayerOrders(request *sunreachv1.ListPlayerOrdersRequest) *sunreachv1.ReadResponse {
	page := &sunreachv1.OrderPage{}
	nextPageToken, failure := r.scanPage(request, holdings.IndexOrders, func(id uint64) int {
		built := r.getFormatter().buildOrder(id, r.Orders.Find(id))
		page.Orders = append(page.Orders, built)
		return len(built.GetPlayer()) + len(built.GetTerms().GetAsset()) + len(built.GetTerms().GetCurrency())
	})
	page.NextPageToken = nextPageToken
	return cmp.Or(failure, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_OrderPage{OrderPage: page}})
}

func (r *Reader) queryOrderBook(request *sunreachv1.GetOrderBookRequest) *sunreachv1.ReadResponse {
	asset, currency := r.Catalog.FindAsset(request.GetAsset()), r.Catalog.FindAsset(request.GetCurrency())
	if asset == nil || currency == nil {
		return protocol.BuildReadError(command.CodeUnavailable, "the book's shard has not received the catalog update that adds asset=%q or currency=%q",
			request.GetAsset(), request.GetCurrency())
	}
	if !r.Books.IsDepthCurrent() {
		return protocol.BuildReadError(command.CodeUnavailable, "the depth of asset=%q in currency=%q may still count orders of a mass expiry on its shard",
			request.GetAsset(), request.GetCurrency())
	}
	market, levelCount := prices.Market{Asset: asset.ID, Currency: currency.ID}, int(cmp.Or(request.GetLevelCount(), defaultLevelCount))
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_OrderBook{OrderBook: &sunreachv1.OrderBook{
		Bids: r.buildLevels(market, false, levelCount), Asks: r.buildLevels(market, true, levelCount),
		Region: r.Layout[r.Shard.Region()].Name, Timestamp: int64(r.Clock.Timestamp),
	}}}
}

func (r *Reader) buildLevels(market prices.Market, isSell bool, maxCount int) []*sunreachv1.PriceLevel {
	// One allocation backs all levels.
	storage := make([]sunreachv1.PriceLevel, min(maxCount, r.Books.CountDepthLevels(market, isSell)))
	levels := make([]*sunreachv1.PriceLevel, 0, len(storage))
	r.Books.VisitDepth(market, isSell, func(unitPrice int64, level *orderbook.DepthLevel) bool {
		built := &storage[len(levels)]
		built.UnitPrice, built.Quantity, built.OrderCount, levels = unitPrice, level.Quantity, uint32(level.OrderCount), append(levels, built)
		return len(levels) < len(storage)
	})
	return levels
}

// VisitOrders is VisitListingsAndTrades for the orders of the shard's players.
func (r *Reader) VisitOrders(store kv.Reader, visit func(*sunreachv1.Order)) error {
	formatter := r.getFormatter()
	for id := range r.Orders.OpenIDs {
		visit(formatter.buildOrder(id, r.Orders.Find(id)))
	}
	return kv.ScanPrefix(store, records.ArchivePrefix, func(key, record []byte) error {
		id := binary.BigEndian.Uint64(key)
		if objectid.GetKind(id) != objectid.Order || !orderbook.IsArchivedOrder(record) {
			return nil
		}
		order, err := orderbook.DecodeArchivedOrder(record)
		visit(formatter.buildOrder(id, &order))
		return err
	})
}
