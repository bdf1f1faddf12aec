package economy_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func formatEscrow(entries []*sunreachv1.Escrow) (fields []string) {
	for _, entry := range entries {
		fields = append(fields, formatAmounts(entry.GetLocation()+":", entry.GetAmounts())...)
	}
	return fields
}

// requireEscrow compares a player's escrow with a summary such as "listed:ore=5 bid:gold=2".
func (w *world) requireEscrow(player, expected string) {
	w.t.Helper()
	requireEqual(w.t, "escrow of "+player, strings.Join(formatEscrow(w.getPlayer(player).GetEscrow()), " "), expected)
}

func (w *world) buildResponse(result command.Result) *sunreachv1.WriteResponse {
	return protocol.BuildWriteResponse(&result, w.layout, w.shards[0].leader.state.GetCatalog())
}

func TestOperatorRecoversConfirmedOfferOfFrozenPlayer(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		id := w.openSwordTrade(ana, kai)
		w.requireWrite("ok", kai, confirmFormat, id, 2)
		w.setFrozen(kai, true)
		w.requireWrite("party_frozen", ana, confirmFormat, id, 2)
		w.requireEscrow(ana, "trade:sword=1(keen)")
		w.requireEscrow(kai, "trade:gold=300")

		request, _ := w.translateWrite(kai, w.newKey(), fmt.Sprintf("cancel_trade {trade_id: %d}", id))
		request.Caller = []byte(command.PlayerCaller)
		w.commitEntry(w.queueCommand(request))
		w.requireCode(request.Key, "player_frozen")
		w.requireWrite("ok", kai, "cancel_trade {trade_id: %d}", id)
		w.requireWrite("ok", kai, "compensate {corrected_entry_id: %d reason: 'exploit' sink {asset: 'gold' quantity: 1000}}", w.getLastEntryID(kai))
		w.requireEscrow(kai, "")
		w.requireAssets(kai, "")
	})
}

func TestFreezeNamesTheRegionThatItHasNotReached(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(westShard, 1000), w.addPlayer(0, 1000)
	id := w.openSwordTrade(ana, kai)
	w.requireWrite("ok", kai, confirmFormat, id, 2)
	w.isolateRegion(1, true)
	requireEqual(t, "unconfirmed_regions", fmt.Sprint(w.buildResponse(w.setFrozen(kai, true)).GetUnconfirmedRegions()), "[west]")
	w.healNetwork()
	w.requireWrite("party_frozen", ana, confirmFormat, id, 2)
	w.restartLeaders()
	requireEqual(t, "unconfirmed region count", len(w.buildResponse(w.setFrozen(kai, false)).GetUnconfirmedRegions()), 0)
	w.restartLeaders()
	w.requireWrite("ok", ana, confirmFormat, id, 2)
	w.requireAssets(ana, "gold=1300")
}

func TestFreezeOfVersion1HoldsEscrowAfterUpgradeOrRestore(t *testing.T) {
	t.Parallel()
	for _, isRestore := range []bool{false, true} {
		t.Run(fmt.Sprintf("restore=%t", isRestore), func(t *testing.T) {
			w := newCheckedWorld(t)
			w.setVersion(format.Version1)
			ana, kai := w.addPlayer(westShard, 1000), w.addPlayer(0, 1000)
			id := w.openSwordTrade(ana, kai)
			w.requireWrite("ok", kai, confirmFormat, id, 2)
			for _, player := range []string{kai, w.addPlayer(0, 0), w.addPlayer(0, 0)} {
				w.setFrozen(player, true)
			}
			if isRestore {
				w.backUp()()
			}
			w.setVersion(format.Version2)
			w.addPlayer(0, 0) // The shard adopts the version with its next entry.
			w.requireWrite("party_frozen", ana, confirmFormat, id, 2)
			w.restartLeaders()
			w.setFrozen(kai, false)
			w.requireWrite("ok", ana, confirmFormat, id, 2)
		})
	}
}

func TestCompensationCanSinkClaimableValue(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	exploiter, accomplice := w.addPlayer(0, 999_900), w.addPlayer(1, 500)
	firstSerial := w.mintAsset(exploiter, "sword", 5)
	w.requireWrite("ok", accomplice, transferFormat, exploiter, 500)
	w.setFrozen(exploiter, true)
	const format = "compensate {corrected_entry_id: %d reason: 'exploit' sink [{asset: 'gold' quantity: %d}, {asset: 'sword' serial: %d}]}"
	entryID := w.getLastEntryID(exploiter)
	w.requireWrite("insufficient_funds", exploiter, format, entryID, 1_000_401, firstSerial+4)
	w.requireWrite("ok", exploiter, format, entryID, 1_000_399, firstSerial+4)
	w.requireAssets(exploiter, "sword=1 sword=1 sword=1 sword=1 claimable:gold=1")
}

func TestReceiptCompletesOnceAfterItsRestrictionEnds(t *testing.T) {
	t.Parallel()
	for code, setRestricted := range map[string]func(w *world, player string, isRestricted bool){
		"player_frozen": func(w *world, player string, isRestricted bool) { w.setFrozen(player, isRestricted) },
		"feature_disabled": func(w *world, _ string, isRestricted bool) {
			w.requireWrite("ok", operator, "set_switch {feature: FEATURE_MINT_REASON reason: 'store' enabled: %t}", !isRestricted)
		},
		"balance_limit": func(w *world, _ string, isRestricted bool) {
			w.updateAsset("gems", fmt.Sprint("balance_limit = ", map[bool]int{true: 1, false: 100}[isRestricted]))
		},
	} {
		for _, text := range []string{"mint {reason: 'store' amounts %s}", "exchange {reason: 'store' mint %s}"} {
			w := newCheckedWorld(t)
			ana, timedKey, text := w.addPlayer(0, 0), w.newKey(), fmt.Sprintf(text, "{asset: 'gems' quantity: 5}")
			setRestricted(w, ana, true)
			requireEqual(t, "outcome of a receipt", w.buildResponse(w.requireKeyedWrite(code, ana, "receipt-1", "%s", text)).GetOutcome(), sunreachv1.Outcome_OUTCOME_ERROR)
			requireEqual(t, "outcome of a UUIDv7", w.buildResponse(w.requireKeyedWrite(code, ana, timedKey, "%s", text)).GetOutcome(), sunreachv1.Outcome_OUTCOME_REJECTED)
			setRestricted(w, ana, false)
			for range 2 {
				w.requireKeyedWrite("ok", ana, "receipt-1", "%s", text)
				w.requireKeyedWrite(code, ana, timedKey, "%s", text)
			}
			w.requireAssets(ana, "gems=5")
		}
	}
}

func TestImportOfEmptyInventoryCompletesAfterFreeze(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 0)
	w.setFrozen(ana, true)
	w.requireKeyedWrite("player_frozen", ana, "import:launch:0", "create_player {}")
	w.setFrozen(ana, false)
	w.requireKeyedWrite("player_exists", ana, "import:launch:0", "create_player {}")
}

func TestNewOfferCountsThePreviousOne(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		id := w.openSwordTrade(ana, kai)
		sword := fmt.Sprintf("{asset: 'sword' serial: %d}", w.getPlayer(ana).GetEscrow()[0].GetAmounts()[0].GetSerial())
		const format = "offer_trade {trade_id: %d amounts [%s, %s]}"
		w.mintAsset(ana, "ore", 5)
		w.requireWrite("insufficient_items", ana, format, id, sword, sword)
		w.requireWrite("ok", ana, format, id, sword, fiveOre)
		w.restartLeaders()
		w.requireEscrow(ana, "trade:sword=1(keen) trade:ore=5")
		w.requireWrite("ok", ana, format, id, "{asset: 'ore' quantity: 2}", sword)
		w.requireAssets(ana, "gold=1000 ore=3")
		w.requireWrite("insufficient_funds", kai, offerFormat, id, 1001)
		version := w.requireWrite("ok", kai, offerFormat, id, 1000).Reference
		w.requireWrite("ok", ana, confirmFormat, id, version)
		w.requireWrite("ok", kai, confirmFormat, id, version)
		w.requireAssets(ana, "gold=2000 ore=3")
		w.requireAssets(kai, "ore=2 sword=1(keen)")
		w.requireEscrow(ana, "")
		w.requireEscrow(kai, "")
	})
}

func TestOfferThatCountsOnAReplacedOneIsRejected(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	id := w.openSwordTrade(ana, kai)
	w.isolateRegion(1, false)
	keys := []command.KeyID{w.queueWrite(kai, w.newKey(), offerFormat, id, 1), w.queueWrite(kai, w.newKey(), offerFormat, id, 900)}
	w.runUntilIdle()
	w.restartLeaders()
	w.requireEscrow(kai, "trade:gold=300 in_transit:gold=1 in_transit:gold=600")
	w.healNetwork()
	requireEqual(t, "codes", w.countCodes(keys), "escrow_changed:1 ok:1")
	w.requireEscrow(kai, "trade:gold=1")
	w.requireAssets(kai, "gold=999")
}

func TestLeaderRaisesBidWithOnlyTheDifference(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, bidder string) {
		id := w.listOre(seller, 1, "auction {starting_bid: 10 min_increment: 5 buyout_price: 990}")
		w.requireWrite("ok", bidder, bidFormat, id, 600)
		w.requireWrite("bid_too_low", bidder, bidFormat, id, 600)
		w.requireWrite("bid_too_low", bidder, bidFormat, id, 604)
		w.requireWrite("insufficient_funds", bidder, bidFormat, id, 1001)
		w.requireWrite("ok", bidder, bidFormat, id, 900)
		w.restartLeaders()
		w.requireAssets(bidder, "gold=100 held:gold=900")
		w.requireEscrow(bidder, "bid:gold=900")
		w.checkDrained()
		requireEqual(t, "price", w.requireWrite("ok", bidder, bidFormat, id, 1000).Value, 990)
		w.requireAssets(bidder, "gold=10 ore=1")
	})
}

func TestRaiseOfAnOutbidBidIsRejected(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, rival, bidder := w.addPlayer(0, 1000), w.addPlayer(1, 1000), w.addPlayer(westShard, 1000)
	id := w.listOre(seller, 1, "auction {starting_bid: 10}")
	w.requireWrite("ok", bidder, bidFormat, id, 600)
	w.isolateRegion(1, false)
	w.requireWrite("ok", rival, bidFormat, id, 700)
	keys := []command.KeyID{w.queueWrite(bidder, w.newKey(), bidFormat, id, 650), w.queueWrite(bidder, w.newKey(), bidFormat, id, 800)}
	w.runUntilIdle()
	w.healNetwork()
	requireEqual(t, "codes", w.countCodes(keys), "bid_too_low:1 escrow_changed:1")
	w.requireAssets(bidder, "gold=1000")
}

func TestRaisedBidCountsOnceTowardThePlayerLimit(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	run := &pathRun{world: w, giver: w.addPlayer(westShard, 1000)}
	run.openDrop("west")
	id := w.getDrop(run.dropID).GetAuctionListingIds()[0]
	w.requireWrite("ok", run.giver, bidFormat, id, 600)
	w.requireWrite("ok", run.giver, bidFormat, id, 700)
	w.requireWrite("player_limit", run.giver, buyDropFormat, run.dropID)
	w.requireWrite("ok", w.addPlayer(0, 1000), bidFormat, id, 800)
	w.requireWrite("ok", run.giver, buyDropFormat, run.dropID)
	w.requireAssets(run.giver, "gold=960 sword=1")
}

func TestPlayerChoosesWhatToClaimOrDiscard(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 0)
	firstSerial := w.mintAsset(ana, "sword", 4)
	prize := fmt.Sprintf("{asset: 'relic' serial: %d}", w.mintAsset(ana, "relic", 1))
	w.mintAsset(ana, "ore", 7)
	w.requireWrite("inventory_full", ana, "claim_deliveries {amounts %s}", prize)
	w.requireWrite("ok", ana, "sink {reason: 'use' amounts {asset: 'sword' serial: %d}}", firstSerial)
	w.requireWrite("inventory_full", ana, "claim_deliveries {amounts [%s, %s]}", prize, fiveOre)
	for _, operation := range []string{"claim_deliveries", "discard_deliveries"} {
		for _, amounts := range []string{prize + "," + prize, fiveOre + "," + fiveOre, fmt.Sprintf("{asset: 'sword' serial: %d}", firstSerial+1)} {
			w.requireWrite("not_claimable", ana, "%s {amounts [%s]}", operation, amounts)
		}
		w.requireWrite("not_claimable", w.addPlayer(0, 0), "%s {amounts %s}", operation, prize)
	}
	w.requireWrite("ok", ana, "claim_deliveries {amounts %s}", prize)
	w.requireWrite("ok", ana, "discard_deliveries {amounts %s}", fiveOre)
	w.requireAssets(ana, "sword=1 sword=1 sword=1 relic=1 claimable:ore=2")

	request, _ := w.translateWrite(ana, w.newKey(), "claim_deliveries {amounts "+fiveOre+"}")
	requireEqual(t, "minimum version of a selective claim", request.GetMinVersion(), format.Version2)
}

func TestEveryListOfAPlayerPagesCompletely(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	w.hasFollowers = false
	ana, kai := w.addPlayer(0, 100_000), w.addPlayer(westShard, 1000)
	const objectCount = 130
	var auctionID uint64
	for range objectCount {
		w.listOre(ana, 1, "unit_price: 100")
		w.requireWrite("ok", ana, openTradeFormat, kai, "amounts {asset: 'gold' quantity: 1}")
		auctionID = w.listOre(kai, 1, "auction {starting_bid: 1}")
		w.requireWrite("ok", ana, bidFormat, auctionID, 1)
	}
	w.mintAsset(ana, "gems", 1)
	for range 3 {
		w.mintAsset(ana, "sword", 1000)
		w.mintAsset(kai, "gems", math.MaxInt64)
		w.requireWrite("ok", kai, "transfer {recipient: %q amounts {asset: 'gems' quantity: %d}}", ana, int64(math.MaxInt64))
	}
	w.mintAsset(ana, "wood", 1)
	w.isolateRegion(1, false)
	for index := range objectCount {
		w.requireWrite("pending", ana, bidFormat, auctionID, 2+index)
	}
	w.advanceTime(time.Millisecond)

	for _, pageSize := range []int{0, 1, 2, 7, 10_000} {
		counts, rows := map[string]int{}, map[string]bool{}
		for token, pageCount := "", 0; token != "" || pageCount == 0; pageCount++ {
			page := w.sendQuery("get_player {player: %q page_size: %d page_token: %q include_listings: true}", ana, pageSize, token).GetPlayer()
			addRows(counts, rows, "available", page.GetAvailable())
			addRows(counts, rows, "claimable", page.GetClaimable())
			addRows(counts, rows, "escrow", page.GetEscrow())
			addRows(counts, rows, "held", page.GetHeld())
			addRows(counts, rows, "pending", page.GetPendingRequests())
			token = page.GetNextPageToken()
		}
		requireEqual(t, fmt.Sprint("rows with page_size=", pageSize), fmt.Sprint(counts), "map[available:6 claimable:3000 escrow:520 held:1 pending:130]")
		// Only the three portions of claimable gems are equal.
		requireEqual(t, "distinct row count", len(rows), 6+3000+520+1+130-2)
	}
}

func addRows[T any](counts map[string]int, rows map[string]bool, list string, page []T) {
	for _, row := range page {
		counts[list]++
		rows[fmt.Sprint(list, row)] = true
	}
}

func TestListingsAreInEscrowOnlyOnRequest(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller := w.addPlayer(0, 100_000)
	for range 101 {
		w.listOre(seller, 1, "unit_price: 100")
	}
	page := w.sendQuery("get_player {player: %q}", seller).GetPlayer()
	requireEqual(t, "entries and token by default", fmt.Sprint(len(page.GetEscrow()), page.GetNextPageToken()), "0")
	if page = w.getPlayer(seller); len(page.GetEscrow()) < 100 || page.GetNextPageToken() == "" {
		t.Errorf("include_listings gave %d entries and token=%q, expected a full page and a token", len(page.GetEscrow()), page.GetNextPageToken())
	}
}
