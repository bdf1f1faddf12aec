package inventory_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestExchangeIsAtomic(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 100)
	const format = "exchange {reason: 'craft' sink {asset: 'gold' quantity: 60} sink {asset: 'gold' quantity: %d} mint {asset: %q quantity: %d}}"
	w.RequireWrite("insufficient_funds", ana, format, 41, "ore", 1)
	w.RequireWrite("balance_limit", ana, format, 40, "gold", 1_000_001)
	w.RequireAssets(ana, "gold=100")
	w.RequireWrite("ok", ana, format, 40, "gold", 1_000_000)
	first := w.RequireWrite("ok", ana, format, 40, "sword", 2).Reference
	w.RequireAssets(ana, "gold=999900 sword=1 sword=1")
	w.RequireWrite("insufficient_items", ana, "sink {reason: 'r' amounts {asset: 'relic' quantity: 1 serial: %d}}", first)
	w.RequireWrite("ok", ana, "sink {reason: 'r' amounts {asset: 'sword' quantity: 1 serial: %d}}", first+1)
	economytest.RequireEqual(t, "remaining serial", w.GetPlayer(ana).GetAvailable()[1].GetSerial(), first)
	w.RequireWrite("player_not_found", "east:7", format, 1, "ore", 1)
	w.RequireWrite("player_exists", ana, "create_player {}")
}

func TestNonPositiveAmountsChangeNothing(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 100), w.AddPlayer(0, 100)
	id := w.ListOre(kai, 5, "unit_price: 1")
	w.MintAsset(ana, "ore", 5)
	const listFormat = "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 5000 %s}"
	for _, corruption := range []struct {
		text     string
		getField func(*command.Command) *int64
	}{
		{fmt.Sprintf(economytest.TransferFormat, kai, 1), func(c *command.Command) *int64 { return &c.Debits[0].Quantity }},
		{"mint {reason: 'r' amounts {asset: 'gold' quantity: 1}}", func(c *command.Command) *int64 { return &c.Credits[0].Quantity }},
		{fmt.Sprintf(economytest.BuyFormat, id, 1, 1), func(c *command.Command) *int64 { return &c.Quantity }},
		{fmt.Sprintf(economytest.BuyFormat, id, 1, 1), func(c *command.Command) *int64 { return &c.Price }},
		{fmt.Sprintf(economytest.BidFormat, id, 1), func(c *command.Command) *int64 { return &c.Price }},
		{fmt.Sprintf(listFormat, "unit_price: 1"), func(c *command.Command) *int64 { return &c.Price }},
		{fmt.Sprintf(listFormat, "auction {starting_bid: 1}"), func(c *command.Command) *int64 { return &c.Auction.StartingBid }},
	} {
		for _, value := range []int64{-1, 0, math.MinInt64} {
			request, _ := w.TranslateWrite(ana, w.NewKey(), corruption.text)
			*corruption.getField(request) = value
			w.CommitEntry(w.QueueCommand(request))
			w.RequireCode(request.Key, "invalid_argument")
		}
	}
	w.RequireAssets(ana, "gold=100 ore=5")
}

func TestSelfTransferIsRejected(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 100)
	request, _ := w.TranslateWrite(ana, w.NewKey(), fmt.Sprintf(economytest.TransferFormat, "west:1", 40))
	request.Counterparty = request.Player
	w.CommitEntry(w.QueueCommand(request))
	w.RequireCode(request.Key, "self_transfer")
	w.RequireAssets(ana, "gold=100")
}

func TestConcurrentDebitsStopAtZero(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		_, sequenceBefore := w.Shards[0].Leader.State.Ledger().GetRange()
		var keys []command.KeyID
		for range 50 {
			keys = append(keys, w.QueueWrite(ana, w.NewKey(), "sink {reason: 'r' amounts {asset: 'gold' quantity: 100}}"))
		}
		w.RunUntilIdle()
		economytest.RequireEqual(t, "codes", w.CountCodes(keys), "insufficient_funds:40 ok:10")
		_, sequenceAfter := w.Shards[0].Leader.State.Ledger().GetRange()
		economytest.RequireEqual(t, "ledger entry count", sequenceAfter-sequenceBefore, 10)
		w.RequireAssets(ana, "")

		keys = nil
		for range 50 {
			keys = append(keys, w.QueueWrite(kai, w.NewKey(), economytest.TransferFormat, ana, 100))
		}
		w.RunUntilIdle()
		economytest.RequireEqual(t, "codes", w.CountCodes(keys), "insufficient_funds:40 ok:10")
		w.RequireAssets(ana, "gold=1000")
	})
}

func TestTransferCarriesUniqueItemAttributes(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		attributes := strings.Repeat("flame", 40)
		serial := w.RequireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: %q}}", attributes).Reference
		const format = "transfer {recipient: %q amounts {asset: 'sword' quantity: 1 serial: %d}}"
		w.RequireWrite("insufficient_items", kai, format, ana, serial)
		w.RequireWrite("ok", ana, format, kai, serial)
		w.RequireWrite("insufficient_items", ana, format, kai, serial)
		w.RequireWrite("ok", kai, format, "south:404", serial) // The unknown recipient returns it.
		w.RestartLeaders()
		w.RequireAssets(kai, "gold=1000 sword=1("+attributes+")")
	})
}

func TestOneSerialCannotBeDebitedTwice(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 0)
	request, _ := w.TranslateWrite(ana, w.NewKey(),
		fmt.Sprintf("transfer {recipient: 'west:1' amounts {asset: 'sword' quantity: 1 serial: %d}}", w.MintAsset(ana, "sword", 1)))
	request.Debits = append(request.Debits, request.Debits[0])
	w.CommitEntry(w.QueueCommand(request))
	w.RequireCode(request.Key, "insufficient_items")
}

func TestSoulboundAssetsStayWithTheirOwner(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 100)
	w.MintAsset(ana, "honor", 5)
	w.MintAsset(ana, "ore", 5)
	relic := fmt.Sprintf("{asset: 'relic' quantity: 1 serial: %d}", w.MintAsset(ana, "relic", 1))
	w.RequireWrite("not_tradable", ana, "transfer {recipient: 'west:1' amounts %s}", relic)
	w.RequireWrite("not_tradable", ana, "transfer {recipient: 'west:1' amounts {asset: 'honor' quantity: 1}}")
	w.RequireWrite("not_tradable", ana, "create_listing {item %s currency: 'gold' unit_price: 1 duration_ms: 5000}", relic)
	w.RequireWrite("not_tradable", ana, "create_listing {item {asset: 'ore' quantity: 1} currency: 'honor' unit_price: 1 duration_ms: 5000}")
	w.RequireWrite("not_tradable", ana, "open_trade {counterparty: 'west:1' amounts %s duration_ms: 5000}", relic)
	w.RequireWrite("ok", ana, "sink {reason: 'r' amounts %s}", relic)
}

func TestCreditAboveLimitIsClaimable(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		w.MintAsset(kai, "gold", 998_995)
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 100)
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 2) // The parked credit does not block its channel.
		w.RequireAssets(kai, "gold=999997 claimable:gold=100")
		w.RequireWrite("ok", kai, "claim_deliveries {}")
		w.RequireAssets(kai, "gold=1000000 claimable:gold=97")
		w.RequireWrite("ok", kai, economytest.TransferFormat, ana, 500)
		w.RequireWrite("ok", kai, "claim_deliveries {}")
		w.RequireAssets(kai, "gold=999597")
	})
}

func TestClaimableTotalExceeds64Bits(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		for range 4 {
			w.MintAsset(ana, "gems", math.MaxInt64)
			w.RequireWrite("ok", ana, "transfer {recipient: %q amounts {asset: 'gems' quantity: %d}}", kai, math.MaxInt64)
		}
		w.RestartLeaders()
		w.RequireAssets(kai, fmt.Sprintf("gold=1000 gems=%d", math.MaxInt64)+strings.Repeat(fmt.Sprintf(" claimable:gems=%d", math.MaxInt64), 3))
	})
}

func TestRedeliveryAfterRestartCreditsOnce(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		w.DropsAcknowledgements = true
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 30)
		w.CheckInvariants()
		w.RestartLeaders()
		w.HealNetwork()
		w.RequireAssets(ana, "gold=970")
		w.RequireAssets(kai, "gold=1030")
	})
}

func TestOnlyOldTransfersToUnreachableRegionUseBacklogLane(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	destination := topology.NewShardID(1, 0)
	ana, kai := w.AddPlayer(0, 100), w.AddPlayer(destination, 0)
	w.IsolateRegion(1, true)
	for range 10 {
		w.AdvanceTime(250 * time.Millisecond)
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 3)
		w.CheckInvariants()
		w.RestartLeaders()
	}
	w.RequireAssets(kai, "")
	w.HealNetwork()
	w.RequireAssets(kai, "gold=30")
	_, backlogCount := w.Shards[0].Leader.State.Outbox().GetRange(destination, outbox.LaneBacklog)
	_, liveCount := w.Shards[0].Leader.State.Outbox().GetRange(destination, outbox.LaneTransfer)
	if liveCount < 3 || liveCount > 4 || backlogCount+liveCount != 10 {
		t.Errorf("backlog=%d live=%d, expected the last 3 or 4 of 10 transfers in the live lane", backlogCount, liveCount)
	}
}

func TestExpectedVersionAndLeaseFenceWrites(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 100)
	const sink = " sink {reason: 'r' amounts {asset: 'gold' quantity: 1}}"
	version := w.RequireWrite("ok", ana, "expected_version: 1"+sink).Version
	economytest.RequireEqual(t, "version in the rejection", w.RequireWrite("version_mismatch", ana, "expected_version: 1"+sink).Version, version)

	oldEpoch, newEpoch := w.RequireWrite("ok", ana, "acquire_lease {}").Reference, w.RequireWrite("ok", ana, "acquire_lease {}").Reference
	key := w.NewKey()
	w.RequireKeyedWrite("stale_lease", ana, key, "lease_epoch: %d"+sink, oldEpoch)
	w.RequireKeyedWrite("ok", ana, key, "lease_epoch: %d"+sink, newEpoch)
	w.RequireKeyedWrite("ok", ana, key, "lease_epoch: %d"+sink, oldEpoch) // The recorded result.
	w.RequireWrite("ok", ana, sink)
	w.RequireAssets(ana, "gold=97")
}

func TestInventoryPagesCoverEveryAssetOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 100)
	w.MintAsset(ana, "ore", 2)
	w.MintAsset(ana, "sword", 2)
	w.MintAsset(ana, "relic", 1)
	for filter, expected := range map[string]string{
		"":                                 "gold=100 ore=2 sword=1 sword=1 relic=1",
		"assets: ['relic', 'ore', 'gold']": "gold=100 ore=2 relic=1",
		"assets: ['ore', 'wood', 'ore']":   "ore=2",
	} {
		for pageSize := 1; pageSize <= 6; pageSize++ {
			var fields []string
			for pageToken, isFirst := "", true; isFirst || pageToken != ""; isFirst = false {
				page := w.SendQuery("get_player {player: %q page_size: %d page_token: %q %s}", ana, pageSize, pageToken, filter).GetPlayer()
				fields, pageToken = append(fields, economytest.FormatAmounts("", page.GetAvailable())...), page.GetNextPageToken()
			}
			economytest.RequireEqual(t, "pages", strings.Join(fields, " "), expected)
		}
	}
	economytest.RequireEqual(t, "code", w.SendQuery("get_player {player: %q page_token: 'x'}", ana).GetError().GetCode(), "invalid_argument")
	economytest.RequireEqual(t, "code", w.SendQuery("get_player {player: 'east:404'}").GetError().GetCode(), "player_not_found")
}
