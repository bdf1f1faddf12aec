package economy

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

// expiredPriceRowCount is the number of expired rows that each new row removes.
// More than one lets the table shrink, with no timer and bounded work.
const expiredPriceRowCount = 2

type priceKey struct {
	hour prices.Hour
	prices.Market
}

// priceHistory has the shard's hourly sale statistics. They are replicated, so
// that price history survives a restart of every node.
type priceHistory struct {
	// rows has the consecutive keys from firstKey on, in order of creation and so of hour.
	rows     table[prices.Row]
	firstKey uint64
	keys     flat.Map[priceKey, uint64]
}

func appendPriceRow(buffer []byte, source *row[prices.Row]) []byte {
	return source.value.Append(buffer)
}

// loadRow is called in ascending order of key.
func (h *priceHistory) loadRow(decoder *wire.Decoder, target *row[prices.Row]) {
	if h.keys.Len() == 0 {
		h.firstKey = target.key
	}
	target.value = prices.ReadRow(decoder)
	h.keys.Set(priceKey{target.value.Hour, target.value.Market}, target.key)
}

func (h *priceHistory) findOrInsertRow(key priceKey) *row[prices.Row] {
	if rowKey, exists := h.keys.Get(key); exists {
		return h.rows.find(rowKey)
	}
	created := h.rows.insert(h.firstKey + uint64(h.keys.Len()))
	created.value = prices.Row{Hour: key.hour, Market: key.Market}
	h.keys.Set(key, created.key)
	for range expiredPriceRowCount {
		if oldest := h.rows.find(h.firstKey); oldest.value.Hour <= key.hour-prices.RetentionHourCount {
			h.keys.Delete(priceKey{oldest.value.Hour, oldest.value.Market})
			h.rows.remove(oldest)
			h.firstKey++
		}
	}
	return created
}

func (s *State) getPriceKey(value *listing) priceKey {
	return priceKey{prices.GetHour(s.clock.Now), prices.Market{Asset: value.Asset, Currency: value.Currency}}
}

// recordSalePrice adds a sale from a listing to the current hour's row.
func (s *State) recordSalePrice(value *listing, sold sale) {
	key := s.getPriceKey(value)
	changed := s.prices.rows.edit(s.prices.findOrInsertRow(key))
	changed.Add(prices.NewSale(sold.quantity, sold.price))
	changes := s.output.PriceChanges
	if last := len(changes) - 1; last >= 0 && changes[last].Market == key.Market {
		changes = changes[:last]
	}
	s.output.PriceChanges = append(changes, *changed)
}

// PriceRows iterates over the shard's hourly sale statistics, oldest first.
func (s *State) PriceRows() iter.Seq[prices.Row] {
	return func(yield func(prices.Row) bool) {
		for offset := range uint64(s.prices.keys.Len()) {
			if !yield(s.prices.rows.find(s.prices.firstKey + offset).value) {
				return
			}
		}
	}
}
