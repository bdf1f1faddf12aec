package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestClosedListingStaysReadableAfterMaxDurationIsLowered(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	updateMaxDuration := func(duration string) {
		w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}",
			strings.Replace(testCatalog, "[market]", fmt.Sprintf("[market]\nmax_listing_duration = %q", duration), 1))
	}
	advanceDays := func(dayCount int) {
		for range dayCount {
			w.advanceTime(day)
			w.commitEntry(w.shards[0])
		}
		w.restartLeaders()
	}
	seller, buyer := w.addPlayer(0, 1000), w.addPlayer(0, 1000)
	updateMaxDuration("720h")
	w.mintAsset(seller, "ore", 1)
	listingID := w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d unit_price: 100}",
		(30 * day).Milliseconds()).Reference
	updateMaxDuration("48h")
	advanceDays(20)
	w.requireWrite("ok", buyer, buyFormat, listingID, 1, 100)
	advanceDays(1)
	requireEqual(t, "error code of get_listing, 1 day after the sale with retention.ledger=168h",
		w.sendQuery("get_listing {listing_id: %d}", listingID).GetError().GetCode(), "")
	getCode := func() string { return w.sendQuery("get_listing {listing_id: %d}", listingID).GetError().GetCode() }
	advanceDays(5)
	requireEqual(t, "error code 6 days after the sale", getCode(), "")
	advanceDays(4)
	requireEqual(t, "error code 10 days after the sale", getCode(), "listing_not_found")
}
