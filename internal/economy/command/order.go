package command

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// MaxOrderQuantity bounds the units of one order.
const MaxOrderQuantity = 1_000_000_000

// restingFlag is above every filled quantity, with which it shares the Asset of a ResultOrder.
const restingFlag = 1 << 31

// OrderTerms are the parts of an order that only orders have.
type OrderTerms struct {
	Asset               catalog.AssetID
	IsSell, IsAllOrNone bool
}

func (o *OrderTerms) append(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendBool(binary.AppendUvarint(buffer, uint64(o.Asset)), o.IsSell), o.IsAllOrNone)
}

func (o *OrderTerms) decode(decoder *wire.Decoder) {
	o.Asset, o.IsSell, o.IsAllOrNone = catalog.AssetID(decoder.ReadUvarint()), decoder.ReadBool(), decoder.ReadBool()
}

func isValidOrder(c *Command) bool {
	return c.Price > 0 && c.Quantity > 0 && c.Quantity <= MaxOrderQuantity && c.Order.Asset != c.Currency && (!c.Order.IsAllOrNone || c.DurationMilliseconds == 0)
}

// NewOrderResult returns a ResultOrder.
func NewOrderResult(id uint64, filledQuantity, price int64, isResting bool) Result {
	result := Result{Code: CodeOK, Reference: id, Value: price, Asset: catalog.AssetID(filledQuantity)}
	if isResting {
		result.Asset |= restingFlag
	}
	return result
}

// GetFilledQuantity returns the quantity of a ResultOrder.
func (r *Result) GetFilledQuantity() int64 {
	return selectIf(r.hasKind(ResultOrder), int64(r.Asset&^restingFlag))
}

// IsOrderResting reports whether the result is a ResultOrder whose remainder is on the book.
func (r *Result) IsOrderResting() bool { return r.hasKind(ResultOrder) && r.Asset&restingFlag != 0 }
