package market_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

func TestPriceRowsAccumulateSurviveRestartsAndExpire(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	sell := func(quantity, unitPrice int64, terms string) []prices.Row {
		w.RequireWrite("ok", buyer, economytest.BuyFormat, w.ListOre(seller, quantity, terms), quantity, unitPrice)
		w.RestartLeaders()
		return slices.Collect(w.Shards[0].Leader.State.PriceRows())
	}
	sell(2, 10, "unit_price: 10")
	rows := sell(1, 40, "unit_price: 40")
	economytest.RequireEqual(t, "row count", len(rows), 1)
	economytest.RequireEqual(t, "statistics", rows[0].Statistics, prices.Statistics{SaleCount: 2, Quantity: 3, Turnover: 60, MinUnitPrice: 10, MaxUnitPrice: 40})
	firstHour := rows[0].Hour

	w.AdvanceTime(time.Hour)
	economytest.RequireEqual(t, "row count in the next hour", len(sell(1, 10, "unit_price: 10")), 2)
	w.AdvanceTime((prices.RetentionHourCount - 1) * time.Hour)
	rows = sell(1, 10, "unit_price: 10")
	economytest.RequireEqual(t, "row count after the retention", len(rows), 2)
	economytest.RequireEqual(t, "oldest hour", rows[0].Hour, firstHour+1)
}
