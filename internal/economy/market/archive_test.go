package market_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestClosedListingStaysReadableAfterMaxDurationIsLowered(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	updateMaxDuration := func(duration string) {
		w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}",
			strings.Replace(economytest.CatalogTOML, "[market]", fmt.Sprintf("[market]\nmax_listing_duration = %q", duration), 1))
	}
	advanceDays := func(dayCount int) {
		for range dayCount {
			w.AdvanceTime(day)
			w.CommitEntry(w.Shards[0])
		}
		w.RestartLeaders()
	}
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
	updateMaxDuration("720h")
	w.MintAsset(seller, "ore", 1)
	listingID := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d unit_price: 100}",
		(30 * day).Milliseconds()).Reference
	updateMaxDuration("48h")
	advanceDays(20)
	w.RequireWrite("ok", buyer, economytest.BuyFormat, listingID, 1, 100)
	advanceDays(1)
	economytest.RequireEqual(t, "error code of get_listing, 1 day after the sale with retention.ledger=168h",
		w.SendQuery("get_listing {listing_id: %d}", listingID).GetError().GetCode(), "")
	getCode := func() string { return w.SendQuery("get_listing {listing_id: %d}", listingID).GetError().GetCode() }
	advanceDays(5)
	economytest.RequireEqual(t, "error code 6 days after the sale", getCode(), "")
	advanceDays(4)
	economytest.RequireEqual(t, "error code 10 days after the sale", getCode(), "listing_not_found")
}
