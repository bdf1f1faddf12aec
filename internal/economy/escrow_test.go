package economy_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func buildResponse(w *economytest.World, result command.Result) *sunreachv1.WriteResponse {
	return protocol.BuildWriteResponse(&result, w.Layout, w.Shards[0].Leader.State.GetCatalog())
}

func TestOperatorRecoversConfirmedOfferOfFrozenPlayer(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		id := w.OpenSwordTrade(ana, kai)
		w.RequireWrite("ok", kai, economytest.ConfirmFormat, id, 2)
		w.SetFrozen(kai, true)
		w.RequireWrite("party_frozen", ana, economytest.ConfirmFormat, id, 2)
		w.RequireEscrow(ana, "trade:sword=1(keen)")
		w.RequireEscrow(kai, "trade:gold=300")

		request, _ := w.TranslateWrite(kai, w.NewKey(), fmt.Sprintf("cancel_trade {trade_id: %d}", id))
		request.Caller = []byte(command.PlayerCaller)
		w.CommitEntry(w.QueueCommand(request))
		w.RequireCode(request.Key, "player_frozen")
		w.RequireWrite("ok", kai, "cancel_trade {trade_id: %d}", id)
		w.RequireWrite("ok", kai, "compensate {corrected_entry_id: %d reason: 'exploit' sink {asset: 'gold' quantity: 1000}}", getLastEntryID(w, kai))
		w.RequireEscrow(kai, "")
		w.RequireAssets(kai, "")
	})
}

func TestFreezeNamesTheRegionThatItHasNotReached(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(economytest.WestShard, 1000), w.AddPlayer(0, 1000)
	id := w.OpenSwordTrade(ana, kai)
	w.RequireWrite("ok", kai, economytest.ConfirmFormat, id, 2)
	w.IsolateRegion(1, true)
	economytest.RequireEqual(t, "unconfirmed_regions", fmt.Sprint(buildResponse(w, w.SetFrozen(kai, true)).GetUnconfirmedRegions()), "[west]")
	w.HealNetwork()
	w.RequireWrite("party_frozen", ana, economytest.ConfirmFormat, id, 2)
	w.RestartLeaders()
	economytest.RequireEqual(t, "unconfirmed region count", len(buildResponse(w, w.SetFrozen(kai, false)).GetUnconfirmedRegions()), 0)
	w.RestartLeaders()
	w.RequireWrite("ok", ana, economytest.ConfirmFormat, id, 2)
	w.RequireAssets(ana, "gold=1300")
}

func TestFreezeOfVersion1HoldsEscrowAfterUpgradeOrRestore(t *testing.T) {
	t.Parallel()
	for _, isRestore := range []bool{false, true} {
		t.Run(fmt.Sprintf("restore=%t", isRestore), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(format.Version1)
			ana, kai := w.AddPlayer(economytest.WestShard, 1000), w.AddPlayer(0, 1000)
			id := w.OpenSwordTrade(ana, kai)
			w.RequireWrite("ok", kai, economytest.ConfirmFormat, id, 2)
			for _, player := range []string{kai, w.AddPlayer(0, 0), w.AddPlayer(0, 0)} {
				w.SetFrozen(player, true)
			}
			if isRestore {
				w.BackUp()()
			}
			w.SetVersion(format.Version2)
			w.AddPlayer(0, 0) // The shard adopts the version with its next entry.
			w.RequireWrite("party_frozen", ana, economytest.ConfirmFormat, id, 2)
			w.RestartLeaders()
			w.SetFrozen(kai, false)
			w.RequireWrite("ok", ana, economytest.ConfirmFormat, id, 2)
		})
	}
}

func TestCompensationCanSinkClaimableValue(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	exploiter, accomplice := w.AddPlayer(0, 999_900), w.AddPlayer(1, 500)
	firstSerial := w.MintAsset(exploiter, "sword", 5)
	w.RequireWrite("ok", accomplice, economytest.TransferFormat, exploiter, 500)
	w.SetFrozen(exploiter, true)
	const format = "compensate {corrected_entry_id: %d reason: 'exploit' sink [{asset: 'gold' quantity: %d}, {asset: 'sword' serial: %d}]}"
	entryID := getLastEntryID(w, exploiter)
	w.RequireWrite("insufficient_funds", exploiter, format, entryID, 1_000_401, firstSerial+4)
	w.RequireWrite("ok", exploiter, format, entryID, 1_000_399, firstSerial+4)
	w.RequireAssets(exploiter, "sword=1 sword=1 sword=1 sword=1 claimable:gold=1")
}

func TestReceiptCompletesOnceAfterItsRestrictionEnds(t *testing.T) {
	t.Parallel()
	for code, setRestricted := range map[string]func(w *economytest.World, player string, isRestricted bool){
		"player_frozen": func(w *economytest.World, player string, isRestricted bool) { w.SetFrozen(player, isRestricted) },
		"feature_disabled": func(w *economytest.World, _ string, isRestricted bool) {
			w.RequireWrite("ok", economytest.Operator, "set_switch {feature: FEATURE_MINT_REASON reason: 'store' enabled: %t}", !isRestricted)
		},
		"balance_limit": func(w *economytest.World, _ string, isRestricted bool) {
			w.UpdateAsset("gems", fmt.Sprint("balance_limit = ", map[bool]int{true: 1, false: 100}[isRestricted]))
		},
	} {
		for _, text := range []string{"mint {reason: 'store' amounts %s}", "exchange {reason: 'store' mint %s}"} {
			w := economytest.NewCheckedWorld(t)
			ana, timedKey, text := w.AddPlayer(0, 0), w.NewKey(), fmt.Sprintf(text, "{asset: 'gems' quantity: 5}")
			setRestricted(w, ana, true)
			economytest.RequireEqual(t, "outcome of a receipt", buildResponse(w, w.RequireKeyedWrite(code, ana, "receipt-1", "%s", text)).GetOutcome(), sunreachv1.Outcome_OUTCOME_ERROR)
			economytest.RequireEqual(t, "outcome of a UUIDv7", buildResponse(w, w.RequireKeyedWrite(code, ana, timedKey, "%s", text)).GetOutcome(), sunreachv1.Outcome_OUTCOME_REJECTED)
			setRestricted(w, ana, false)
			for range 2 {
				w.RequireKeyedWrite("ok", ana, "receipt-1", "%s", text)
				w.RequireKeyedWrite(code, ana, timedKey, "%s", text)
			}
			w.RequireAssets(ana, "gems=5")
		}
	}
}

func TestImportOfEmptyInventoryCompletesAfterFreeze(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 0)
	w.SetFrozen(ana, true)
	w.RequireKeyedWrite("player_frozen", ana, "import:launch:0", "create_player {}")
	w.SetFrozen(ana, false)
	w.RequireKeyedWrite("player_exists", ana, "import:launch:0", "create_player {}")
}

func TestRaisedBidCountsOnceTowardThePlayerLimit(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	run := &pathRun{World: w, giver: w.AddPlayer(economytest.WestShard, 1000)}
	run.openDrop("west")
	id := w.GetDrop(run.dropID).GetAuctionListingIds()[0]
	w.RequireWrite("ok", run.giver, economytest.BidFormat, id, 600)
	w.RequireWrite("ok", run.giver, economytest.BidFormat, id, 700)
	w.RequireWrite("player_limit", run.giver, economytest.BuyDropFormat, run.dropID)
	w.RequireWrite("ok", w.AddPlayer(0, 1000), economytest.BidFormat, id, 800)
	w.RequireWrite("ok", run.giver, economytest.BuyDropFormat, run.dropID)
	w.RequireAssets(run.giver, "gold=960 sword=1")
}

func TestPlayerChoosesWhatToClaimOrDiscard(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 0)
	firstSerial := w.MintAsset(ana, "sword", 4)
	prize := fmt.Sprintf("{asset: 'relic' serial: %d}", w.MintAsset(ana, "relic", 1))
	w.MintAsset(ana, "ore", 7)
	w.RequireWrite("inventory_full", ana, "claim_deliveries {amounts %s}", prize)
	w.RequireWrite("ok", ana, "sink {reason: 'use' amounts {asset: 'sword' serial: %d}}", firstSerial)
	w.RequireWrite("inventory_full", ana, "claim_deliveries {amounts [%s, %s]}", prize, economytest.FiveOre)
	for _, operation := range []string{"claim_deliveries", "discard_deliveries"} {
		for _, amounts := range []string{prize + "," + prize, economytest.FiveOre + "," + economytest.FiveOre, fmt.Sprintf("{asset: 'sword' serial: %d}", firstSerial+1)} {
			w.RequireWrite("not_claimable", ana, "%s {amounts [%s]}", operation, amounts)
		}
		w.RequireWrite("not_claimable", w.AddPlayer(0, 0), "%s {amounts %s}", operation, prize)
	}
	w.RequireWrite("ok", ana, "claim_deliveries {amounts %s}", prize)
	w.RequireWrite("ok", ana, "discard_deliveries {amounts %s}", economytest.FiveOre)
	w.RequireAssets(ana, "sword=1 sword=1 sword=1 relic=1 claimable:ore=2")

	request, _ := w.TranslateWrite(ana, w.NewKey(), "claim_deliveries {amounts "+economytest.FiveOre+"}")
	economytest.RequireEqual(t, "minimum version of a selective claim", request.GetMinVersion(), format.Version2)
}

func TestEveryListOfAPlayerPagesCompletely(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.HasFollowers = false
	ana, kai := w.AddPlayer(0, 100_000), w.AddPlayer(economytest.WestShard, 1000)
	const objectCount = 130
	var auctionID uint64
	for range objectCount {
		w.ListOre(ana, 1, "unit_price: 100")
		w.RequireWrite("ok", ana, economytest.OpenTradeFormat, kai, "amounts {asset: 'gold' quantity: 1}")
		auctionID = w.ListOre(kai, 1, "auction {starting_bid: 1}")
		w.RequireWrite("ok", ana, economytest.BidFormat, auctionID, 1)
	}
	w.MintAsset(ana, "gems", 1)
	for range 3 {
		w.MintAsset(ana, "sword", 1000)
		w.MintAsset(kai, "gems", math.MaxInt64)
		w.RequireWrite("ok", kai, "transfer {recipient: %q amounts {asset: 'gems' quantity: %d}}", ana, int64(math.MaxInt64))
	}
	w.MintAsset(ana, "wood", 1)
	w.IsolateRegion(1, false)
	for index := range objectCount {
		w.RequireWrite("pending", ana, economytest.BidFormat, auctionID, 2+index)
	}
	w.AdvanceTime(time.Millisecond)

	for _, pageSize := range []int{0, 1, 2, 7, 10_000} {
		counts, rows := map[string]int{}, map[string]bool{}
		for token, pageCount := "", 0; token != "" || pageCount == 0; pageCount++ {
			page := w.SendQuery("get_player {player: %q page_size: %d page_token: %q include_listings: true}", ana, pageSize, token).GetPlayer()
			addRows(counts, rows, "available", page.GetAvailable())
			addRows(counts, rows, "claimable", page.GetClaimable())
			addRows(counts, rows, "escrow", page.GetEscrow())
			addRows(counts, rows, "held", page.GetHeld())
			addRows(counts, rows, "pending", page.GetPendingRequests())
			token = page.GetNextPageToken()
		}
		economytest.RequireEqual(t, fmt.Sprint("rows with page_size=", pageSize), fmt.Sprint(counts), "map[available:6 claimable:3000 escrow:520 held:1 pending:130]")
		// Only the three portions of claimable gems are equal.
		economytest.RequireEqual(t, "distinct row count", len(rows), 6+3000+520+1+130-2)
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
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(0, 100_000)
	for range 101 {
		w.ListOre(seller, 1, "unit_price: 100")
	}
	page := w.SendQuery("get_player {player: %q}", seller).GetPlayer()
	economytest.RequireEqual(t, "entries and token by default", fmt.Sprint(len(page.GetEscrow()), page.GetNextPageToken()), "0")
	if page = w.GetPlayer(seller); len(page.GetEscrow()) < 100 || page.GetNextPageToken() == "" {
		t.Errorf("include_listings gave %d entries and token=%q, expected a full page and a token", len(page.GetEscrow()), page.GetNextPageToken())
	}
}
