package economy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// TestListingScripts runs the schedules in testdata/market, as TestDropScripts does, with the steps of listingScript too.
func TestListingScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, "market", func(script *dropScript) { script.extraSteps = (&listingScript{dropScript: script}).listSteps() })
}

// listingScript has one seller in the south, who starts with 1,000 gold. The steps of dropScript use the latest listing.
type listingScript struct {
	*dropScript
	seller       string
	restoreWorld func()
}

var scriptedListingTerms = map[string]string{
	"auction":  "auction {starting_bid: 10}",
	"extended": "auction {starting_bid: 10 extension_ms: 10000 max_extension_ms: 15000}",
	"fixed":    "unit_price: 100",
}

func (s *listingScript) listSteps() map[string]func(argument, rest string) string {
	return map[string]func(argument, rest string) string{
		"list": s.createListing,
		"buy": func(region, _ string) string {
			return s.sendPlayerWrite(region, fmt.Sprintf(buyFormat, s.auction, 1, 100), func(player string) { s.bidder = player })
		},
		"seller": func(string, string) string {
			return strings.Join(formatAmounts("", s.getPlayer(s.seller).GetAvailable()), " ")
		},
		"unfreeze": func(string, string) string { return s.sendWrite(s.bidder, "freeze_player {frozen: false}") },
		"bind": func(asset, _ string) string {
			return s.sendWrite(operator, fmt.Sprintf(updateCatalogFormat, formatCatalogWithAsset(asset, "soulbound = true")))
		},
		// trading takes "on" or "off", and optionally a control_version.
		"trading": func(region, text string) string {
			state, version, hasVersion := strings.Cut(text, " version=")
			if text = fmt.Sprintf(switchFormat, state == "on"); hasVersion {
				text += " control_version: " + version
			}
			return s.sendWrite(s.getOperator(region), text)
		},
		"accept":  s.acceptSouthOffset,
		"backup":  func(string, string) string { s.restoreWorld = s.backUp(); return "" },
		"restore": s.restoreBackup,
	}
}

// createListing lists one ore for a number of seconds, with one of scriptedListingTerms.
func (s *listingScript) createListing(kind, seconds string) string {
	if s.seller == "" {
		s.seller = s.addPlayer(southShard, 1000)
	}
	s.mintAsset(s.seller, "ore", 1)
	s.auction = s.requireWrite("ok", s.seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}",
		s.parseSeconds(seconds).Milliseconds(), scriptedListingTerms[kind]).Reference
	return ""
}

// acceptSouthOffset is `clock accept` after the south's clocks have stepped to an offset from the true time.
func (s *listingScript) acceptSouthOffset(seconds, _ string) string {
	shard := s.byID[southShard]
	s.cellTimeOffsets[southShard.Region()] = s.parseSeconds(seconds)
	shard.continuity = hlc.Accepted
	s.commitEntry(shard)
	s.runUntilIdle()
	return ""
}

func (s *listingScript) restoreBackup(string, string) string {
	for _, shard := range s.shards {
		shard.wasDown = true
	}
	s.restoreWorld()
	s.runUntilIdle()
	return ""
}
