package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const reversalFormat = "reverse_drop_sale {drop_id: %d serial: %d}"

func TestDropAdmitsOnlyEligiblePlayers(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	const restrictions = " eligibility_asset: 'honor' regions: ['west', 'south'] player_limit: 3"
	id, drawID := w.createDrop("stock_count: 4 "+dropAuctionTerms+restrictions), w.createDrop("stock_count: 1 "+drawTerms+restrictions)
	requireEqual(t, "stock of the excluded region", w.getDrop(id).GetBuckets()[0].GetAllocatedCount(), 0)
	for _, auction := range w.getDrop(id).GetAuctionListingIds() {
		requireEqual(t, "an auction is in the excluded region", topology.GetObjectRegion(auction) == 0, false)
	}
	requireCodes := func(expectedCode, player string) {
		t.Helper()
		w.requireWrite(expectedCode, player, buyDropFormat, id)
		w.requireWrite(expectedCode, player, bidFormat, w.getDrop(id).GetAuctionListingIds()[0], 10)
		w.requireWrite(expectedCode, player, enterDrawFormat, drawID)
	}
	excluded, invited := w.addPlayer(0, 1000), w.addPlayer(topology.NewShardID(1, 1), 1000)
	w.mintAsset(excluded, "honor", 1)
	w.restartLeaders()
	requireCodes("not_eligible", excluded)
	requireCodes("not_eligible", invited)
	w.mintAsset(invited, "honor", 1)
	requireCodes("ok", invited)
	w.advanceTime(time.Minute)
	w.requireAssets(invited, "gold=790 honor=1 sword=1 sword=1 sword=1")
	w.requireWrite("invalid_argument", operator, createDropFormat, "stock_count: 1 eligibility_asset: 'ore'")
}

func TestExcludedRegionDoesNotCallADrawClosedAfterMissingItsPause(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, excluded := w.createDrop("stock_count: 1 regions: ['east', 'west'] "+drawTerms), w.addPlayer(southShard, 1000)
	w.isolateRegion(2, true)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(11 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
	w.healNetwork()
	requireEqual(t, "state", w.getDrop(id).GetState(), "open")
	w.requireWrite("not_eligible", excluded, enterDrawFormat, id)
}

func TestInvalidDropOptionsNameTheirField(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	for terms, expected := range map[string]string{
		"stock_count: 1 entry_duration_ms: 5":                    "entry_duration_ms=5",
		"stock_count: 1 mode: DROP_MODE_DRAW":                    "entry_duration_ms=0",
		"stock_count: 10001 " + drawTerms:                        "stock_count=10001",
		"stock_count: 1 " + drawTerms + " " + dropAuctionTerms:   "auction_count",
		"stock_count: 1 mode: 9":                                 "mode=9",
		"stock_count: 1 eligibility_asset: 'relic'":              `eligibility_asset="relic"`,
		"stock_count: 1 regions: 'mars'":                         `regions[0]="mars"`,
		"stock_count: 1 regions: 'west'" + w.formatWeights(1, 1): `region="east"`,
	} {
		_, failure := w.translateWrite(operator, w.newKey(), fmt.Sprintf(createDropFormat, terms))
		requireEqual(t, fmt.Sprintf("%v contains %s", failure, expected), failure != nil && strings.Contains(failure.Message, expected), true)
	}
}

func TestOneLimitCountsSeveralDrops(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	const group = " limit_group: 'winter' player_limit: 2"
	first, second, drawID := w.createDrop("stock_count: 9"+group), w.createDrop(dropAuctionTerms+group), w.createDrop("stock_count: 1 "+drawTerms+group)
	player, auction := w.addPlayer(1, 1000), w.getDrop(second).GetAuctionListingIds()[0]
	w.requireWrite("ok", player, bidFormat, auction, 10)
	w.requireWrite("ok", player, enterDrawFormat, drawID)
	w.restartLeaders()
	w.requireWrite("player_limit", player, buyDropFormat, first)
	w.requireWrite("ok", player, buyDropFormat, w.createDrop("stock_count: 9 limit_group: 'spring'"))
	w.requireWrite("ok", w.addPlayer(0, 100), bidFormat, auction, 20)
	w.requireWrite("ok", player, buyDropFormat, first)
	w.requireWrite("player_limit", player, bidFormat, auction, 30)
	w.requireWrite("ok", operator, controlDropFormat, drawID, "CANCEL")
	w.requireWrite("ok", player, buyDropFormat, first)
	w.requireWrite("player_limit", player, buyDropFormat, first)
}

func TestReversalRefundsABuyerWhoHasTheCopyOnce(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 3 limit_group: 'winter' auction_count: 1 auction {starting_bid: 10 buyout_price: 70} auction_duration_ms: 1000" + w.formatWeights(1, 0, 0))
	shard := w.layout.GetShardMap().GetObjectShard(id)
	keeper, giver, bidder, full := w.addPlayer(shard, 100), w.addPlayer(shard, 100), w.addPlayer(shard, 100), w.addPlayer(shard, 100)
	w.mintAsset(full, "relic", 4)
	kept, given := w.requireWrite("ok", keeper, buyDropFormat, id).Reference, w.requireWrite("ok", giver, buyDropFormat, id).Reference
	claimable, won := w.requireWrite("ok", full, buyDropFormat, id).Reference, w.requireWrite("ok", bidder, bidFormat, w.getDrop(id).GetAuctionListingIds()[0], 70).Reference
	w.requireWrite("sold_out", w.addPlayer(shard, 100), buyDropFormat, id)
	w.requireWrite("ok", giver, "transfer {recipient: %q amounts {asset: 'sword' serial: %d}}", keeper, given)
	w.requireWrite("ok", keeper, "freeze_player {frozen: true}")

	w.requireWrite("insufficient_items", giver, reversalFormat, id, given)
	w.requireWrite("sale_not_found", keeper, reversalFormat, id, given)
	w.requireWrite("sale_not_found", keeper, reversalFormat, id+1, kept)
	for player, serial := range map[string]uint64{keeper: kept, full: claimable, bidder: won} {
		w.requireWrite("ok", player, reversalFormat, id, serial)
		w.restartLeaders()
		w.requireWrite("sale_not_found", player, reversalFormat, id, serial)
	}
	w.requireAssets(keeper, "gold=100 sword=1")
	w.requireAssets(full, "gold=100 relic=1 relic=1 relic=1 relic=1")
	w.requireAssets(bidder, "gold=100")
	w.requireWrite("ok", bidder, buyDropFormat, w.createDrop("stock_count: 3 limit_group: 'winter'"))

	page := w.sendQuery("list_drop_winners {drop_id: %d page_size: 2 page_token: '%d'}", id, given).GetDropWinnerPage()
	actual := fmt.Sprint(page.GetDemand()[0].GetRequestCount(), page.GetDemand()[0].GetSoldCount(), " ", page.GetNextPageToken())
	for _, winner := range page.GetWinners() {
		actual += fmt.Sprint(" ", winner.GetPlayer(), " ", winner.GetReversed())
	}
	requireEqual(t, "page of winners", actual, fmt.Sprintf("5 4 %d %s false %s true", won, giver, full))
}
