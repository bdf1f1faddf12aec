package search

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

func TestSnapshotRetractsLostSales(t *testing.T) {
	t.Parallel()
	const restoredShard, otherShard topology.ShardID = 0, 1
	market := prices.Market{Asset: 2, Currency: 1}
	buildRow := func(unitPrices ...int64) *prices.Row {
		row := &prices.Row{Hour: 1, Market: market}
		for _, price := range unitPrices {
			row.Add(prices.NewSale(1, price))
		}
		return row
	}
	for _, otherPrices := range [][]int64{nil, {500}} {
		for _, restoredPrices := range [][]int64{nil, {10}, {1000, 1500, 2000}, {10, 10, 10, 10}, {10, 1000, 1000, 2000, 3000}} {
			index, snapshot := NewIndex(nil), []byte(nil)
			requirePrices := func(err error) {
				t.Helper()
				var expected []prices.Row
				if row := buildRow(slices.Concat(otherPrices, restoredPrices)...); row.SaleCount > 0 {
					expected = append(expected, *row)
				}
				if actual := index.GetPriceHistory(market, 0, 1); err != nil || !slices.Equal(actual, expected) {
					t.Fatalf("rows=%+v with err=%v, expected %+v", actual, err, expected)
				}
			}
			for shard, row := range map[topology.ShardID]*prices.Row{restoredShard: buildRow(1000, 1000, 2000), otherShard: buildRow(otherPrices...)} {
				if err := index.applyPayload(shard, AppendPriceRow(nil, row)); err != nil {
					t.Fatal(err)
				}
			}
			if restoredPrices != nil {
				snapshot = AppendPriceRow(nil, buildRow(restoredPrices...))
			}
			requirePrices(index.ApplySnapshot(restoredShard, snapshot))
			if actual := index.EncodeSnapshot(restoredShard); !slices.Equal(actual, snapshot) {
				t.Errorf("snapshot=%x, expected %x", actual, snapshot)
			}
			restoredPrices = append(restoredPrices, 20)
			requirePrices(index.applyPayload(restoredShard, AppendPriceRow(nil, buildRow(restoredPrices...))))
		}
	}
}
