package market_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

func TestSplittingGainsNothingInFees(t *testing.T) {
	t.Parallel()
	for _, split := range []struct{ listingQuantity, buyQuantity, expectedFee int64 }{
		{100, 100, 95}, {100, 1, 95}, {100, 25, 95}, {50, 1, 96}, {1, 1, 100},
	} {
		w := economytest.NewCheckedWorld(t)
		seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(1, 1900)
		for range 100 / split.listingQuantity {
			id := w.ListOre(seller, split.listingQuantity, "unit_price: 19")
			for range split.listingQuantity / split.buyQuantity {
				w.RequireWrite("ok", buyer, economytest.BuyFormat, id, split.buyQuantity, 19)
			}
		}
		w.RequireAssets(seller, fmt.Sprint("gold=", 2900-split.expectedFee))
	}
}

func TestFeeAndMeanPriceAtLargestPrice(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	for _, price := range []int64{math.MaxInt64, math.MaxInt64, 1} {
		seller, buyer := w.AddPlayer(0, 0), w.AddPlayer(0, 0)
		w.MintAsset(seller, "ore", 1)
		w.MintAsset(seller, "gems", max(price/100, 1))
		w.MintAsset(buyer, "gems", price)
		id := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gems' duration_ms: 60000 unit_price: %d}", price).Reference
		w.RequireWrite("ok", buyer, "buy {listing_id: %d quantity: 1 currency: 'gems' max_unit_price: %d}", id, price)
		w.RequireAssets(seller, fmt.Sprint("gems=", price-(price/20+1)+max(price/100, 1)))
		w.RestartLeaders()
	}
	row := slices.Collect(w.Shards[0].Leader.State.PriceRows())[0]
	quantity, turnover := row.GetSums()
	economytest.RequireEqual(t, "sums", [2]int64{quantity, turnover}, [2]int64{3, math.MaxInt64})
	economytest.RequireEqual(t, "mean unit price", row.GetMeanUnitPrice(), (2*math.MaxInt64+1)/3)

	row.Subtract(prices.NewSale(1, math.MaxInt64))
	economytest.RequireEqual(t, "mean unit price without one sale", row.GetMeanUnitPrice(), (math.MaxInt64+1)/2)
}
