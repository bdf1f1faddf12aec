package search

import (
	"cmp"
	"context"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

// hourPrices has the rows of one hour. Its keys are results of getMarketKey.
type hourPrices struct {
	hour prices.Hour
	rows flat.Map[uint64, prices.Statistics]
	keys []uint64
}

const assetIDBitCount = 32

func getMarketKey(market prices.Market) uint64 {
	return uint64(market.Asset)<<assetIDBitCount | uint64(market.Currency)
}

// priceTable has hours in the order of their first rows. The zero value is empty.
type priceTable []*hourPrices

// findHour returns nil for an hour without rows.
func (t priceTable) findHour(hour prices.Hour) *hourPrices {
	for _, candidate := range slices.Backward(t) {
		if candidate.hour == hour {
			return candidate
		}
	}
	return nil
}

func (t priceTable) prefetchRow(queue *prefetch.Queue, row *prices.Row) {
	if found := t.findHour(row.Hour); found != nil {
		found.rows.Prefetch(queue, getMarketKey(row.Market))
	}
}

// getStatistics returns the zero value for a row that the table lacks.
func (t priceTable) getStatistics(row *prices.Row) (statistics prices.Statistics) {
	if found := t.findHour(row.Hour); found != nil {
		statistics, _ = found.rows.Get(getMarketKey(row.Market))
	}
	return statistics
}

// put stores row. The first row of an hour expires the hours beyond the retention.
func (t *priceTable) put(row *prices.Row) {
	target := t.findHour(row.Hour)
	if target == nil {
		target = &hourPrices{hour: row.Hour}
		*t = append(slices.DeleteFunc(*t, func(old *hourPrices) bool { return int64(old.hour) <= int64(row.Hour)-prices.RetentionHourCount }), target)
	}
	if target.rows.Set(getMarketKey(row.Market), row.Statistics); target.rows.Len() > len(target.keys) {
		target.keys = append(target.keys, getMarketKey(row.Market))
	}
}

// visitRows skips the rows whose sales were all retracted.
func (t priceTable) visitRows(visit func(*prices.Row)) {
	var row prices.Row
	for _, source := range t {
		for _, key := range source.keys {
			row = prices.Row{Hour: source.hour, Market: prices.Market{Asset: catalog.AssetID(key >> assetIDBitCount), Currency: catalog.AssetID(key)}}
			if row.Statistics, _ = source.rows.Get(key); row.SaleCount > 0 {
				visit(&row)
			}
		}
	}
}

func (t priceTable) appendRows(payload []byte) []byte {
	t.visitRows(func(row *prices.Row) { payload = AppendPriceRow(payload, row) })
	return payload
}

// AppendPriceRow appends to a payload an item that adds or replaces row.
func AppendPriceRow(payload []byte, row *prices.Row) []byte {
	payload, bodyOffset := beginItem(payload, itemPriceRow)
	return finishItem(row.Append(payload), bodyOffset)
}

// putPriceRow adds to the world's totals the sales that the shard's row has
// gained. A row only grows, except by retractLostSales, so a repeated one changes nothing.
func (x *Index) putPriceRow(contents *shardContents, row prices.Row) {
	previous := contents.prices.getStatistics(&row)
	if row.SaleCount <= previous.SaleCount {
		return
	}
	contents.prices.put(&row)
	gained := row.Statistics
	gained.Subtract(previous)
	row.Statistics = x.prices.getStatistics(&row)
	row.Add(gained)
	x.prices.put(&row)
}

// retractLostSales replaces the shard's rows that have sales which snapshot lacks, as after a restore.
// Extremes cannot be subtracted, so it adds up the world's rows again from those of all shards.
func (x *Index) retractLostSales(contents *shardContents, snapshot []byte) {
	const stepRowCount = 16
	if len(contents.prices) == 0 {
		return
	}
	var current priceTable
	for decoder := wire.NewDecoder(snapshot); decoder.Len() > 0; {
		if kind, body := readItem(&decoder); kind == itemPriceRow {
			current.put(new(prices.ReadRow(new(wire.NewDecoder(body)))))
		}
	}
	var replacements []prices.Row
	contents.prices.visitRows(func(row *prices.Row) {
		next := current.getStatistics(row)
		if hasGrown := next.SaleCount > row.SaleCount && next.MinUnitPrice <= row.MinUnitPrice && next.MaxUnitPrice >= row.MaxUnitPrice; !hasGrown && next != row.Statistics {
			replacements = append(replacements, prices.Row{Hour: row.Hour, Market: row.Market, Statistics: next})
		}
	})
	if len(replacements) == 0 {
		return
	}
	x.runSteps(context.Background(), func() (isDone bool) {
		count := min(len(replacements), stepRowCount)
		for _, row := range replacements[:count] {
			contents.prices.put(&row)
			row.Statistics = prices.Statistics{}
			for _, shard := range x.shardIDs {
				row.Add(x.findShard(shard).prices.getStatistics(&row))
			}
			x.prices.put(&row)
		}
		replacements = replacements[count:]
		return len(replacements) == 0
	})
}

// GetPriceHistory returns the world's sales in market from firstHour on, oldest
// first. Each row covers intervalHourCount hours; one without sales is omitted.
func (x *Index) GetPriceHistory(market prices.Market, firstHour, intervalHourCount prices.Hour) []prices.Row {
	var hourly []prices.Row
	x.lock.lockForReader()
	for _, source := range x.prices {
		if statistics, _ := source.rows.Get(getMarketKey(market)); statistics.SaleCount > 0 && source.hour >= firstHour {
			hourly = append(hourly, prices.Row{Hour: source.hour - source.hour%intervalHourCount, Market: market, Statistics: statistics})
		}
	}
	x.lock.unlockForReader()
	slices.SortFunc(hourly, func(a, b prices.Row) int { return cmp.Compare(a.Hour, b.Hour) })
	var rows []prices.Row
	for _, row := range hourly {
		if last := len(rows) - 1; last >= 0 && rows[last].Hour == row.Hour {
			rows[last].Add(row.Statistics)
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}
