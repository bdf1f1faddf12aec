// Package prices defines the hourly sale statistics behind price history. Each
// shard keeps the rows of its own sales, and the search index adds them up.
package prices

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// RetentionHourCount is the number of hours of history that is kept.
const RetentionHourCount = 7 * 24

const microsecondsPerHour = hlc.Timestamp(time.Hour / time.Microsecond)

// Hour counts hours since the Unix epoch.
type Hour int32

// GetHour returns the hour that contains timestamp.
func GetHour(timestamp hlc.Timestamp) Hour { return Hour(timestamp / microsecondsPerHour) }

// GetStart returns the first timestamp of the hour.
func (h Hour) GetStart() hlc.Timestamp { return hlc.Timestamp(h) * microsecondsPerHour }

// Market is an item type and the currency that it sold for.
type Market struct {
	Asset, Currency catalog.AssetID
}

// Statistics summarizes sales. The sums saturate at math.MaxInt64.
type Statistics struct {
	SaleCount, Quantity, Turnover int64
	MinUnitPrice, MaxUnitPrice    int64
}

// NewSale returns the statistics of one sale. quantity must be positive.
func NewSale(quantity, totalPrice int64) Statistics {
	return Statistics{1, quantity, totalPrice, totalPrice / quantity, totalPrice / quantity}
}

// AddSaturating returns the sum of two non-negative values, at most math.MaxInt64.
func AddSaturating(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

// Add includes the sales of other.
func (s *Statistics) Add(other Statistics) {
	if s.SaleCount == 0 {
		*s = other
	} else if other.SaleCount > 0 {
		*s = Statistics{
			SaleCount:    AddSaturating(s.SaleCount, other.SaleCount),
			Quantity:     AddSaturating(s.Quantity, other.Quantity),
			Turnover:     AddSaturating(s.Turnover, other.Turnover),
			MinUnitPrice: min(s.MinUnitPrice, other.MinUnitPrice),
			MaxUnitPrice: max(s.MaxUnitPrice, other.MaxUnitPrice),
		}
	}
}

// Row is one shard's sales in one market and hour.
type Row struct {
	Hour Hour
	Market
	Statistics
}

// Append appends the row's encoding to buffer.
func (r *Row) Append(buffer []byte) []byte {
	for _, value := range [...]int64{
		int64(r.Hour), int64(r.Asset), int64(r.Currency), r.SaleCount, r.Quantity, r.Turnover, r.MinUnitPrice, r.MaxUnitPrice,
	} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

// ReadRow reads a value written by Row.Append.
func ReadRow(decoder *wire.Decoder) Row {
	readValue := func() int64 { return int64(decoder.ReadUvarint() & math.MaxInt64) }
	return Row{
		Hour:       Hour(readValue()),
		Market:     Market{catalog.AssetID(readValue()), catalog.AssetID(readValue())},
		Statistics: Statistics{readValue(), readValue(), readValue(), readValue(), readValue()},
	}
}
