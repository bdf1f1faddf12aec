package market

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// expiredPriceRowCount is the number of expired rows that each new row removes.
// More than one lets the table shrink, with no timer and bounded work.
const expiredPriceRowCount = 2

func newPriceKey(hour prices.Hour, market prices.Market) flat.Pair {
	return flat.Pair{First: uint64(hour), Second: uint64(market.Asset)<<32 | uint64(market.Currency)}
}

// priceHistory has the shard's hourly sale statistics. They are replicated, so
// that price history survives a restart of every node.
type priceHistory struct {
	// rows has the consecutive keys from firstKey on, in order of creation and so of hour.
	rows     records.Table[prices.Row]
	firstKey uint64
	// keys has the row of each newPriceKey.
	keys flat.Map[flat.Pair, flat.Handle]
}

func appendPriceRow(buffer []byte, source *records.Row[prices.Row]) []byte {
	return source.Value.Append(buffer)
}

// loadRow is called in ascending order of key.
func (h *priceHistory) loadRow(decoder *wire.Decoder, target *records.Row[prices.Row]) {
	if h.keys.Len() == 0 {
		h.firstKey = target.Key
	}
	target.Value = prices.ReadRow(decoder)
	h.keys.Set(newPriceKey(target.Value.Hour, target.Value.Market), target.GetHandle())
}

func (h *priceHistory) findOrInsertRow(hour prices.Hour, market prices.Market) *records.Row[prices.Row] {
	key := newPriceKey(hour, market)
	if handle, exists := h.keys.Get(key); exists {
		return h.rows.GetRow(handle)
	}
	created := h.rows.Insert(h.firstKey + uint64(h.keys.Len()))
	created.Value = prices.Row{Hour: hour, Market: market}
	h.keys.Set(key, created.GetHandle())
	for range expiredPriceRowCount {
		if oldest := h.rows.Find(h.firstKey); oldest.Value.Hour <= hour-prices.RetentionHourCount {
			h.keys.Delete(newPriceKey(oldest.Value.Hour, oldest.Value.Market))
			h.rows.Remove(oldest)
			h.firstKey++
		}
	}
	return created
}

func (r *record) getMarket() prices.Market {
	return prices.Market{Asset: r.Asset, Currency: r.Currency}
}

func (l *Listings) getPriceKey(value *record) flat.Pair {
	return newPriceKey(prices.GetHour(l.Clock.Now), value.getMarket())
}

// RecordSale adds a sale from a listing or an order book to the current hour's row. price is for the whole quantity.
func (l *Listings) RecordSale(market prices.Market, quantity, price int64) {
	changed := l.prices.rows.Edit(l.prices.findOrInsertRow(prices.GetHour(l.Clock.Now), market))
	if changed.Add(prices.NewSale(quantity, price)); l.Superseded.SaturatesPriceSums {
		changed.Saturate()
	}
	changes := l.PriceChanges
	if last := len(changes) - 1; last >= 0 && changes[last].Market == market {
		changes = changes[:last]
	}
	l.PriceChanges = append(changes, *changed)
}

// PriceRows iterates over the shard's hourly sale statistics, oldest first.
func (l *Listings) PriceRows() iter.Seq[prices.Row] {
	return func(yield func(prices.Row) bool) {
		for offset := range uint64(l.prices.keys.Len()) {
			if !yield(l.prices.rows.Find(l.prices.firstKey + offset).Value) {
				return
			}
		}
	}
}
