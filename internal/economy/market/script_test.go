package market_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// TestListingScripts runs the schedules in testdata/scripts, as TestDropScripts does, with the steps of listingScript too.
func TestListingScripts(t *testing.T) {
	t.Parallel()
	economytest.RunScripts(t, "scripts", func(script *economytest.Script) { script.ExtraSteps = (&listingScript{Script: script}).listSteps() })
}

// listingScript has one seller in the south, who starts with 1,000 gold. The steps of Script use the latest listing.
type listingScript struct {
	*economytest.Script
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
			return s.SendPlayerWrite(region, fmt.Sprintf(economytest.BuyFormat, s.Auction, 1, 100), func(player string) { s.Bidder = player })
		},
		"seller": func(string, string) string {
			return strings.Join(economytest.FormatAmounts("", s.GetPlayer(s.seller).GetAvailable()), " ")
		},
		"unfreeze": func(string, string) string { return s.SendWrite(s.Bidder, "freeze_player {frozen: false}") },
		"bind": func(asset, _ string) string {
			return s.SendWrite(economytest.Operator, fmt.Sprintf(economytest.UpdateCatalogFormat, economytest.FormatCatalogWithAsset(asset, "soulbound = true")))
		},
		// trading takes "on" or "off", and optionally a control_version.
		"trading": func(region, text string) string {
			state, version, hasVersion := strings.Cut(text, " version=")
			if text = fmt.Sprintf(economytest.SwitchFormat, state == "on"); hasVersion {
				text += " control_version: " + version
			}
			return s.SendWrite(s.GetOperator(region), text)
		},
		"accept":  s.acceptSouthOffset,
		"backup":  func(string, string) string { s.restoreWorld = s.BackUp(); return "" },
		"restore": s.restoreBackup,
	}
}

// createListing lists one ore for a number of seconds, with one of scriptedListingTerms.
func (s *listingScript) createListing(kind, seconds string) string {
	if s.seller == "" {
		s.seller = s.AddPlayer(economytest.SouthShard, 1000)
	}
	s.MintAsset(s.seller, "ore", 1)
	s.Auction = s.RequireWrite("ok", s.seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}",
		s.ParseSeconds(seconds).Milliseconds(), scriptedListingTerms[kind]).Reference
	return ""
}

// acceptSouthOffset is `clock accept` after the south's clocks have stepped to an offset from the true time.
func (s *listingScript) acceptSouthOffset(seconds, _ string) string {
	shard := s.ByID[economytest.SouthShard]
	s.CellTimeOffsets[economytest.SouthShard.Region()] = s.ParseSeconds(seconds)
	shard.Continuity = hlc.Accepted
	s.CommitEntry(shard)
	s.RunUntilIdle()
	return ""
}

func (s *listingScript) restoreBackup(string, string) string {
	for _, shard := range s.Shards {
		shard.WasDown = true
	}
	s.restoreWorld()
	s.RunUntilIdle()
	return ""
}
