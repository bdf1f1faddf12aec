package economy_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/prices"
)

func TestPriceRowsAccumulateSurviveRestartsAndExpire(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	sell := func(quantity, unitPrice int64, terms string) []prices.Row {
		w.requireWrite("ok", buyer, buyFormat, w.listOre(seller, quantity, terms), quantity, unitPrice)
		w.restartLeaders()
		return slices.Collect(w.shards[0].leader.state.PriceRows())
	}
	sell(2, 10, "unit_price: 10")
	rows := sell(1, 40, "unit_price: 40")
	requireEqual(t, "row count", len(rows), 1)
	requireEqual(t, "statistics", rows[0].Statistics, prices.Statistics{SaleCount: 2, Quantity: 3, Turnover: 60, MinUnitPrice: 10, MaxUnitPrice: 40})
	firstHour := rows[0].Hour

	w.advanceTime(time.Hour)
	requireEqual(t, "row count in the next hour", len(sell(1, 10, "unit_price: 10")), 2)
	w.advanceTime((prices.RetentionHourCount - 1) * time.Hour)
	rows = sell(1, 10, "unit_price: 10")
	requireEqual(t, "row count after the retention", len(rows), 2)
	requireEqual(t, "oldest hour", rows[0].Hour, firstHour+1)
}
