package economy_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/prices"
)

func TestSplittingGainsNothingInFees(t *testing.T) {
	t.Parallel()
	for _, split := range []struct{ listingQuantity, buyQuantity, expectedFee int64 }{
		{100, 100, 95}, {100, 1, 95}, {100, 25, 95}, {50, 1, 96}, {1, 1, 100},
	} {
		w := newCheckedWorld(t)
		seller, buyer := w.addPlayer(0, 1000), w.addPlayer(1, 1900)
		for range 100 / split.listingQuantity {
			id := w.listOre(seller, split.listingQuantity, "unit_price: 19")
			for range split.listingQuantity / split.buyQuantity {
				w.requireWrite("ok", buyer, buyFormat, id, split.buyQuantity, 19)
			}
		}
		w.requireAssets(seller, fmt.Sprint("gold=", 2900-split.expectedFee))
	}
}

func TestFeeAndMeanPriceAtLargestPrice(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	for _, price := range []int64{math.MaxInt64, math.MaxInt64, 1} {
		seller, buyer := w.addPlayer(0, 0), w.addPlayer(0, 0)
		w.mintAsset(seller, "ore", 1)
		w.mintAsset(seller, "gems", max(price/100, 1))
		w.mintAsset(buyer, "gems", price)
		id := w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gems' duration_ms: 60000 unit_price: %d}", price).Reference
		w.requireWrite("ok", buyer, "buy {listing_id: %d quantity: 1 currency: 'gems' max_unit_price: %d}", id, price)
		w.requireAssets(seller, fmt.Sprint("gems=", price-(price/20+1)+max(price/100, 1)))
		w.restartLeaders()
	}
	row := slices.Collect(w.shards[0].leader.state.PriceRows())[0]
	quantity, turnover := row.GetSums()
	requireEqual(t, "sums", [2]int64{quantity, turnover}, [2]int64{3, math.MaxInt64})
	requireEqual(t, "mean unit price", row.GetMeanUnitPrice(), (2*math.MaxInt64+1)/3)

	row.Subtract(prices.NewSale(1, math.MaxInt64))
	requireEqual(t, "mean unit price without one sale", row.GetMeanUnitPrice(), (math.MaxInt64+1)/2)
}
