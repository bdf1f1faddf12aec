package protocol

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// maxLevelCount bounds the level_count of get_order_book.
const maxLevelCount = 200

// translateBook validates the two names of an order book, and returns their IDs and the book's.
func (t *Translator) translateBook(assetName, currencyName string) (assetID, currencyID catalog.AssetID, bookID uint64) {
	asset := t.findAsset("asset", assetName)
	switch currencyID = t.findCurrency(currencyName); {
	case asset == nil:
	case asset.Kind == catalog.KindUnique:
		t.failField("asset", "=%q is a unique item type, which only a listing can sell", assetName)
	case asset.ID == currencyID:
		t.failField("asset", "=%q must differ from currency", assetName)
	default:
		assetID = asset.ID
	}
	return assetID, currencyID, t.Layout.GetShardMap().GetBookID(assetName, currencyName)
}

func (t *Translator) translateCreateOrder(order *sunreachv1.CreateOrder) {
	c, side := t.beginOperation(command.OperationCreateOrder), order.GetSide()
	if side != sunreachv1.OrderSide_ORDER_SIDE_BUY && side != sunreachv1.OrderSide_ORDER_SIDE_SELL {
		t.failField("side", "=%v must be ORDER_SIDE_BUY or ORDER_SIDE_SELL", side)
	}
	c.Order = command.OrderTerms{IsSell: side == sunreachv1.OrderSide_ORDER_SIDE_SELL, IsAllOrNone: order.GetAllOrNone()}
	c.Order.Asset, c.Currency, c.Target = t.translateBook(order.GetAsset(), order.GetCurrency())
	c.Quantity = checkRange(t, "quantity", order.GetQuantity(), 1, command.MaxOrderQuantity)
	c.Price = t.checkPositive("limit_unit_price", order.GetLimitUnitPrice())
	if c.DurationMilliseconds = t.checkDuration("duration_ms", order.GetDurationMs(), 0); c.Order.IsAllOrNone && c.DurationMilliseconds > 0 {
		t.failField("duration_ms", "=%d must be 0 with all_or_none, because such an order cannot rest", c.DurationMilliseconds)
	}
}

// validateBookQuery returns the book's ID.
func (t *Translator) validateBookQuery(query *sunreachv1.GetOrderBookRequest) uint64 {
	_, _, bookID := t.translateBook(query.GetAsset(), query.GetCurrency())
	checkRange(t, "level_count", query.GetLevelCount(), 0, maxLevelCount)
	return bookID
}

// buildFill takes the details of an entry of ledger.KindFilled.
func buildFill(details []byte) *sunreachv1.Fill {
	decoder := wire.NewDecoder(details)
	return &sunreachv1.Fill{Quantity: int64(decoder.ReadUvarint()), Price: int64(decoder.ReadUvarint()), RestingQuantity: int64(decoder.ReadUvarint())}
}
