package audit

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
)

func TestListingsThatVersion1PrunedPastAnOpenOneAreNoLoss(t *testing.T) {
	east := newTestShard(t, 0)
	east.version = format.Version1
	applyText := func(text string, arguments ...any) {
		request := &sunreachv1.WriteRequest{}
		if err := prototext.Unmarshal(fmt.Appendf(nil, text, arguments...), request); err != nil {
			t.Fatal(err)
		}
		east.applyWrite(request)
	}
	const listingFormat = `player: "east:1" create_listing {item {asset: "iron_ore" quantity: 1} currency: "gold" unit_price: 1 duration_ms: %d}`
	east.mintAsset("east:1", "iron_ore", 2)
	applyText(listingFormat, (48 * time.Hour).Milliseconds())
	applyText(listingFormat, time.Minute.Milliseconds())
	shortened := strings.NewReplacer(`max_listing_duration = "48h"`, `max_listing_duration = "1h"`, `ledger = "168h"`, `ledger = "1h"`).Replace(string(catalog.GetDefaultFile()))
	applyText("update_catalog {catalog_toml: %q confirm_pruning: true}", shortened)
	east.advanceTime(6 * time.Hour)
	east.version = format.Latest
	east.advanceTime(time.Minute)
	if violations := runAudit(t, newTestShard(t, 1).takeCheckpoint(), east.takeCheckpoint()).Violations; len(violations) > 0 {
		t.Errorf("the intact replica has violations=%q", violations)
	}
}
