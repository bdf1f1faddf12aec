// Package prices defines the hourly sale statistics behind price history. Each
// shard keeps the rows of its own sales, and the search index adds them up.
package prices

import (
	"encoding/binary"
	"math"
	"math/big"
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

// Statistics summarizes sales.
type Statistics struct {
	// Quantity and Turnover are the sums modulo 2^63; see GetSums.
	SaleCount, Quantity, Turnover int64
	MinUnitPrice, MaxUnitPrice    int64
	// The carries count the multiples of 2^63, so that the mean stays exact.
	quantityCarry, turnoverCarry int64
}

// NewSale returns the statistics of one sale. quantity must be positive.
func NewSale(quantity, totalPrice int64) Statistics {
	return Statistics{SaleCount: 1, Quantity: quantity, Turnover: totalPrice, MinUnitPrice: totalPrice / quantity, MaxUnitPrice: totalPrice / quantity}
}

// addSums adds the count and the sums of other, multiplied by sign, which is 1 or -1.
func (s *Statistics) addSums(other Statistics, sign int64) {
	addSum := func(sum, carry *int64, otherSum, otherCarry int64) {
		*sum, *carry = *sum+sign*otherSum, *carry+sign*otherCarry
		if *sum < 0 {
			*sum, *carry = *sum&math.MaxInt64, *carry+sign
		}
	}
	s.SaleCount += sign * other.SaleCount
	addSum(&s.Quantity, &s.quantityCarry, other.Quantity, other.quantityCarry)
	addSum(&s.Turnover, &s.turnoverCarry, other.Turnover, other.turnoverCarry)
}

// Add includes the sales of other.
func (s *Statistics) Add(other Statistics) {
	if s.SaleCount == 0 {
		*s = other
	} else if other.SaleCount > 0 {
		s.addSums(other, 1)
		s.MinUnitPrice, s.MaxUnitPrice = min(s.MinUnitPrice, other.MinUnitPrice), max(s.MaxUnitPrice, other.MaxUnitPrice)
	}
}

// Subtract removes the count and the sums of earlier, which s includes.
func (s *Statistics) Subtract(earlier Statistics) { s.addSums(earlier, -1) }

// GetSums returns the quantity and the turnover, each at most math.MaxInt64.
func (s *Statistics) GetSums() (quantity, turnover int64) {
	return s.Quantity | min(s.quantityCarry, 1)*math.MaxInt64, s.Turnover | min(s.turnoverCarry, 1)*math.MaxInt64
}

// Saturate replaces the sums with those of GetSums, as format.Version1 stores them.
func (s *Statistics) Saturate() {
	s.Quantity, s.Turnover = s.GetSums()
	s.quantityCarry, s.turnoverCarry = 0, 0
}

// GetMeanUnitPrice returns the turnover per unit, rounded down. It is within the
// extremes even if a sum was saturated.
func (s *Statistics) GetMeanUnitPrice() int64 {
	getSum := func(sum, carry int64) *big.Int {
		total := big.NewInt(carry)
		return total.Add(total.Lsh(total, 63), big.NewInt(sum))
	}
	mean, quantity := getSum(s.Turnover, s.turnoverCarry), getSum(s.Quantity, s.quantityCarry)
	if quantity.Sign() == 0 || !mean.Quo(mean, quantity).IsInt64() {
		return s.MaxUnitPrice
	}
	// MaxUnitPrice is rounded down, and so is the mean.
	return min(max(mean.Int64(), s.MinUnitPrice), s.MaxUnitPrice)
}

// The tags of a row's optional fields.
const (
	tagQuantityCarry = iota + 1
	tagTurnoverCarry
)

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
	buffer = wire.AppendOptional(buffer, tagQuantityCarry, uint64(r.quantityCarry))
	return wire.AppendOptional(buffer, tagTurnoverCarry, uint64(r.turnoverCarry))
}

// ReadRow reads a value written by Row.Append.
func ReadRow(decoder *wire.Decoder) Row {
	readValue := func() int64 { return int64(decoder.ReadUvarint() & math.MaxInt64) }
	return Row{
		Hour:   Hour(readValue()),
		Market: Market{catalog.AssetID(readValue()), catalog.AssetID(readValue())},
		Statistics: Statistics{
			readValue(), readValue(), readValue(), readValue(), readValue(),
			int64(decoder.ReadOptional(tagQuantityCarry) & math.MaxInt64), int64(decoder.ReadOptional(tagTurnoverCarry) & math.MaxInt64),
		},
	}
}
