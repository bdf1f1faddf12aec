package search

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

type priceTable map[prices.Hour]map[prices.Market]prices.Statistics

// put stores row. The first row of an hour expires the hours beyond the retention.
func (t priceTable) put(row prices.Row) {
	if t[row.Hour] == nil {
		t[row.Hour] = map[prices.Market]prices.Statistics{}
		maps.DeleteFunc(t, func(hour prices.Hour, _ map[prices.Market]prices.Statistics) bool {
			return int64(hour) <= int64(row.Hour)-prices.RetentionHourCount
		})
	}
	t[row.Hour][row.Market] = row.Statistics
}

func (t priceTable) appendRows(payload []byte) []byte {
	for hour, markets := range t {
		for market, statistics := range markets {
			payload = AppendPriceRow(payload, &prices.Row{Hour: hour, Market: market, Statistics: statistics})
		}
	}
	return payload
}

// AppendPriceRow appends to a payload an item that adds or replaces row.
func AppendPriceRow(payload []byte, row *prices.Row) []byte {
	payload, bodyOffset := beginItem(payload, itemPriceRow)
	return finishItem(row.Append(payload), bodyOffset)
}

// putPriceRow adds to the world's totals the sales that the shard's row has
// gained. A row only grows, so a repeated one changes nothing.
func (w *writer) putPriceRow(contents *shardContents, body []byte) error {
	decoder := wire.NewDecoder(body)
	row := prices.ReadRow(&decoder)
	previous := contents.prices[row.Hour][row.Market]
	if decoder.Err() != nil || row.SaleCount <= previous.SaleCount {
		return decoder.Err()
	}
	contents.prices.put(row)
	gained := row.Statistics
	gained.Subtract(previous)
	row.Statistics = w.prices[row.Hour][row.Market]
	row.Add(gained)
	w.prices.put(row)
	return nil
}

// GetPriceHistory returns the world's sales in market from firstHour on, oldest
// first. Each row covers intervalHourCount hours; one without sales is omitted.
func (x *Index) GetPriceHistory(market prices.Market, firstHour, intervalHourCount prices.Hour) []prices.Row {
	var hourly []prices.Row
	x.lock.lockForReader()
	for hour, markets := range x.prices {
		if statistics, exists := markets[market]; exists && hour >= firstHour {
			hourly = append(hourly, prices.Row{Hour: hour - hour%intervalHourCount, Market: market, Statistics: statistics})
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
