package drop_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestDropAdmitsOnlyEligiblePlayers(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	const restrictions = " eligibility_asset: 'honor' regions: ['west', 'south'] player_limit: 3"
	id, drawID := w.CreateDrop("stock_count: 4 "+economytest.DropAuctionTerms+restrictions), w.CreateDrop("stock_count: 1 "+economytest.DrawTerms+restrictions)
	economytest.RequireEqual(t, "stock of the excluded region", w.GetDrop(id).GetBuckets()[0].GetAllocatedCount(), 0)
	for _, auction := range w.GetDrop(id).GetAuctionListingIds() {
		economytest.RequireEqual(t, "an auction is in the excluded region", topology.GetObjectRegion(auction) == 0, false)
	}
	requireCodes := func(expectedCode, player string) {
		t.Helper()
		w.RequireWrite(expectedCode, player, economytest.BuyDropFormat, id)
		w.RequireWrite(expectedCode, player, economytest.BidFormat, w.GetDrop(id).GetAuctionListingIds()[0], 10)
		w.RequireWrite(expectedCode, player, economytest.EnterDrawFormat, drawID)
	}
	excluded, invited := w.AddPlayer(0, 1000), w.AddPlayer(topology.NewShardID(1, 1), 1000)
	w.MintAsset(excluded, "honor", 1)
	w.RestartLeaders()
	requireCodes("not_eligible", excluded)
	requireCodes("not_eligible", invited)
	w.MintAsset(invited, "honor", 1)
	requireCodes("ok", invited)
	w.AdvanceTime(time.Minute)
	w.RequireAssets(invited, "gold=790 honor=1 sword=1 sword=1 sword=1")
	w.RequireWrite("invalid_argument", economytest.Operator, economytest.CreateDropFormat, "stock_count: 1 eligibility_asset: 'ore'")
}

func TestExcludedRegionDoesNotCallADrawClosedAfterMissingItsPause(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, excluded := w.CreateDrop("stock_count: 1 regions: ['east', 'west'] "+economytest.DrawTerms), w.AddPlayer(economytest.SouthShard, 1000)
	w.IsolateRegion(2, true)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(11 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
	w.HealNetwork()
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "open")
	w.RequireWrite("not_eligible", excluded, economytest.EnterDrawFormat, id)
}

func TestInvalidDropOptionsNameTheirField(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	for terms, expected := range map[string]string{
		"stock_count: 1 entry_duration_ms: 5":                                          "entry_duration_ms=5",
		"stock_count: 1 mode: DROP_MODE_DRAW":                                          "entry_duration_ms=0",
		"stock_count: 10001 " + economytest.DrawTerms:                                  "stock_count=10001",
		"stock_count: 1 " + economytest.DrawTerms + " " + economytest.DropAuctionTerms: "auction_count",
		"stock_count: 1 mode: 9":                                                       "mode=9",
		"stock_count: 1 eligibility_asset: 'relic'":                                    `eligibility_asset="relic"`,
		"stock_count: 1 regions: 'mars'":                                               `regions[0]="mars"`,
		"stock_count: 1 regions: 'west'" + formatWeights(w, 1, 1):                      `region="east"`,
	} {
		_, failure := w.TranslateWrite(economytest.Operator, w.NewKey(), fmt.Sprintf(economytest.CreateDropFormat, terms))
		economytest.RequireEqual(t, fmt.Sprintf("%v contains %s", failure, expected), failure != nil && strings.Contains(failure.Message, expected), true)
	}
}

func TestOneLimitCountsSeveralDrops(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	const group = " limit_group: 'winter' player_limit: 2"
	first, second, drawID := w.CreateDrop("stock_count: 9"+group), w.CreateDrop(economytest.DropAuctionTerms+group), w.CreateDrop("stock_count: 1 "+economytest.DrawTerms+group)
	player, auction := w.AddPlayer(1, 1000), w.GetDrop(second).GetAuctionListingIds()[0]
	w.RequireWrite("ok", player, economytest.BidFormat, auction, 10)
	w.RequireWrite("ok", player, economytest.EnterDrawFormat, drawID)
	w.RestartLeaders()
	w.RequireWrite("player_limit", player, economytest.BuyDropFormat, first)
	w.RequireWrite("ok", player, economytest.BuyDropFormat, w.CreateDrop("stock_count: 9 limit_group: 'spring'"))
	w.RequireWrite("ok", w.AddPlayer(0, 100), economytest.BidFormat, auction, 20)
	w.RequireWrite("ok", player, economytest.BuyDropFormat, first)
	w.RequireWrite("player_limit", player, economytest.BidFormat, auction, 30)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, drawID, "CANCEL")
	w.RequireWrite("ok", player, economytest.BuyDropFormat, first)
	w.RequireWrite("player_limit", player, economytest.BuyDropFormat, first)
}

func TestReversalRefundsABuyerWhoHasTheCopyOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 3 limit_group: 'winter' auction_count: 1 auction {starting_bid: 10 buyout_price: 70} auction_duration_ms: 1000" + formatWeights(w, 1, 0, 0))
	shard := w.Layout.GetShardMap().GetObjectShard(id)
	keeper, giver, bidder, full := w.AddPlayer(shard, 100), w.AddPlayer(shard, 100), w.AddPlayer(shard, 100), w.AddPlayer(shard, 100)
	w.MintAsset(full, "relic", 4)
	kept, given := w.RequireWrite("ok", keeper, economytest.BuyDropFormat, id).Reference, w.RequireWrite("ok", giver, economytest.BuyDropFormat, id).Reference
	claimable, won := w.RequireWrite("ok", full, economytest.BuyDropFormat, id).Reference, w.RequireWrite("ok", bidder, economytest.BidFormat, w.GetDrop(id).GetAuctionListingIds()[0], 70).Reference
	w.RequireWrite("sold_out", w.AddPlayer(shard, 100), economytest.BuyDropFormat, id)
	w.RequireWrite("ok", giver, "transfer {recipient: %q amounts {asset: 'sword' serial: %d}}", keeper, given)
	w.RequireWrite("ok", keeper, "freeze_player {frozen: true}")

	w.RequireWrite("insufficient_items", giver, economytest.ReversalFormat, id, given)
	w.RequireWrite("sale_not_found", keeper, economytest.ReversalFormat, id, given)
	w.RequireWrite("sale_not_found", keeper, economytest.ReversalFormat, id+1, kept)
	for player, serial := range map[string]uint64{keeper: kept, full: claimable, bidder: won} {
		w.RequireWrite("ok", player, economytest.ReversalFormat, id, serial)
		w.RestartLeaders()
		w.RequireWrite("sale_not_found", player, economytest.ReversalFormat, id, serial)
	}
	w.RequireAssets(keeper, "gold=100 sword=1")
	w.RequireAssets(full, "gold=100 relic=1 relic=1 relic=1 relic=1")
	w.RequireAssets(bidder, "gold=100")
	w.RequireWrite("ok", bidder, economytest.BuyDropFormat, w.CreateDrop("stock_count: 3 limit_group: 'winter'"))

	page := w.SendQuery("list_drop_winners {drop_id: %d page_size: 2 page_token: '%d'}", id, given).GetDropWinnerPage()
	actual := fmt.Sprint(page.GetDemand()[0].GetRequestCount(), page.GetDemand()[0].GetSoldCount(), " ", page.GetNextPageToken())
	for _, winner := range page.GetWinners() {
		actual += fmt.Sprint(" ", winner.GetPlayer(), " ", winner.GetReversed())
	}
	economytest.RequireEqual(t, "page of winners", actual, fmt.Sprintf("5 4 %d %s false %s true", won, giver, full))
}
