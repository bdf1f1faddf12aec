package economy_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestExchangeIsAtomic(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 100)
	const format = "exchange {reason: 'craft' sink {asset: 'gold' quantity: 60} sink {asset: 'gold' quantity: %d} mint {asset: %q quantity: %d}}"
	w.requireWrite("insufficient_funds", ana, format, 41, "ore", 1)
	w.requireWrite("balance_limit", ana, format, 40, "gold", 1_000_001)
	w.requireAssets(ana, "gold=100")
	w.requireWrite("ok", ana, format, 40, "gold", 1_000_000)
	first := w.requireWrite("ok", ana, format, 40, "sword", 2).Reference
	w.requireAssets(ana, "gold=999900 sword=1 sword=1")
	w.requireWrite("insufficient_items", ana, "sink {reason: 'r' amounts {asset: 'relic' quantity: 1 serial: %d}}", first)
	w.requireWrite("ok", ana, "sink {reason: 'r' amounts {asset: 'sword' quantity: 1 serial: %d}}", first+1)
	requireEqual(t, "remaining serial", w.getPlayer(ana).GetAvailable()[1].GetSerial(), first)
	w.requireWrite("player_not_found", "east:7", format, 1, "ore", 1)
	w.requireWrite("player_exists", ana, "create_player {}")
}

func TestNonPositiveAmountsChangeNothing(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(0, 100), w.addPlayer(0, 100)
	id := w.listOre(kai, 5, "unit_price: 1")
	w.mintAsset(ana, "ore", 5)
	const listFormat = "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 5000 %s}"
	for _, corruption := range []struct {
		text     string
		getField func(*command.Command) *int64
	}{
		{fmt.Sprintf(transferFormat, kai, 1), func(c *command.Command) *int64 { return &c.Debits[0].Quantity }},
		{"mint {reason: 'r' amounts {asset: 'gold' quantity: 1}}", func(c *command.Command) *int64 { return &c.Credits[0].Quantity }},
		{fmt.Sprintf(buyFormat, id, 1, 1), func(c *command.Command) *int64 { return &c.Quantity }},
		{fmt.Sprintf(buyFormat, id, 1, 1), func(c *command.Command) *int64 { return &c.Price }},
		{fmt.Sprintf(bidFormat, id, 1), func(c *command.Command) *int64 { return &c.Price }},
		{fmt.Sprintf(listFormat, "unit_price: 1"), func(c *command.Command) *int64 { return &c.Price }},
		{fmt.Sprintf(listFormat, "auction {starting_bid: 1}"), func(c *command.Command) *int64 { return &c.Auction.StartingBid }},
	} {
		for _, value := range []int64{-1, 0, math.MinInt64} {
			request, _ := w.translateWrite(ana, w.newKey(), corruption.text)
			*corruption.getField(request) = value
			w.commitEntry(w.queueCommand(request))
			w.requireCode(request.Key, "invalid_argument")
		}
	}
	w.requireAssets(ana, "gold=100 ore=5")
}

func TestSelfTransferIsRejected(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 100)
	request, _ := w.translateWrite(ana, w.newKey(), fmt.Sprintf(transferFormat, "west:1", 40))
	request.Counterparty = request.Player
	w.commitEntry(w.queueCommand(request))
	w.requireCode(request.Key, "self_transfer")
	w.requireAssets(ana, "gold=100")
}

func TestConcurrentDebitsStopAtZero(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
		_, sequenceBefore := w.shards[0].leader.state.Ledger().GetRange()
		var keys []command.KeyID
		for range 50 {
			keys = append(keys, w.queueWrite(ana, w.newKey(), "sink {reason: 'r' amounts {asset: 'gold' quantity: 100}}"))
		}
		w.runUntilIdle()
		requireEqual(t, "codes", w.countCodes(keys), "insufficient_funds:40 ok:10")
		_, sequenceAfter := w.shards[0].leader.state.Ledger().GetRange()
		requireEqual(t, "ledger entry count", sequenceAfter-sequenceBefore, 10)
		w.requireAssets(ana, "")

		keys = nil
		for range 50 {
			keys = append(keys, w.queueWrite(kai, w.newKey(), transferFormat, ana, 100))
		}
		w.runUntilIdle()
		requireEqual(t, "codes", w.countCodes(keys), "insufficient_funds:40 ok:10")
		w.requireAssets(ana, "gold=1000")
	})
}

func TestTransferCarriesUniqueItemAttributes(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		attributes := strings.Repeat("flame", 40)
		serial := w.requireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: %q}}", attributes).Reference
		const format = "transfer {recipient: %q amounts {asset: 'sword' quantity: 1 serial: %d}}"
		w.requireWrite("insufficient_items", kai, format, ana, serial)
		w.requireWrite("ok", ana, format, kai, serial)
		w.requireWrite("insufficient_items", ana, format, kai, serial)
		w.requireWrite("ok", kai, format, "south:404", serial) // The unknown recipient returns it.
		w.restartLeaders()
		w.requireAssets(kai, "gold=1000 sword=1("+attributes+")")
	})
}

func TestOneSerialCannotBeDebitedTwice(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 0)
	request, _ := w.translateWrite(ana, w.newKey(),
		fmt.Sprintf("transfer {recipient: 'west:1' amounts {asset: 'sword' quantity: 1 serial: %d}}", w.mintAsset(ana, "sword", 1)))
	request.Debits = append(request.Debits, request.Debits[0])
	w.commitEntry(w.queueCommand(request))
	w.requireCode(request.Key, "insufficient_items")
}

func TestSoulboundAssetsStayWithTheirOwner(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 100)
	w.mintAsset(ana, "honor", 5)
	w.mintAsset(ana, "ore", 5)
	relic := fmt.Sprintf("{asset: 'relic' quantity: 1 serial: %d}", w.mintAsset(ana, "relic", 1))
	w.requireWrite("not_tradable", ana, "transfer {recipient: 'west:1' amounts %s}", relic)
	w.requireWrite("not_tradable", ana, "transfer {recipient: 'west:1' amounts {asset: 'honor' quantity: 1}}")
	w.requireWrite("not_tradable", ana, "create_listing {item %s currency: 'gold' unit_price: 1 duration_ms: 5000}", relic)
	w.requireWrite("not_tradable", ana, "create_listing {item {asset: 'ore' quantity: 1} currency: 'honor' unit_price: 1 duration_ms: 5000}")
	w.requireWrite("not_tradable", ana, "open_trade {counterparty: 'west:1' amounts %s duration_ms: 5000}", relic)
	w.requireWrite("ok", ana, "sink {reason: 'r' amounts %s}", relic)
}

func TestCreditAboveLimitIsClaimable(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		w.mintAsset(kai, "gold", 998_995)
		w.requireWrite("ok", ana, transferFormat, kai, 100)
		w.requireWrite("ok", ana, transferFormat, kai, 2) // The parked credit does not block its channel.
		w.requireAssets(kai, "gold=999997 claimable:gold=100")
		w.requireWrite("ok", kai, "claim_deliveries {}")
		w.requireAssets(kai, "gold=1000000 claimable:gold=97")
		w.requireWrite("ok", kai, transferFormat, ana, 500)
		w.requireWrite("ok", kai, "claim_deliveries {}")
		w.requireAssets(kai, "gold=999597")
	})
}

func TestClaimableTotalExceeds64Bits(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		for range 4 {
			w.mintAsset(ana, "gems", math.MaxInt64)
			w.requireWrite("ok", ana, "transfer {recipient: %q amounts {asset: 'gems' quantity: %d}}", kai, math.MaxInt64)
		}
		w.restartLeaders()
		w.requireAssets(kai, fmt.Sprintf("gold=1000 gems=%d", math.MaxInt64)+strings.Repeat(fmt.Sprintf(" claimable:gems=%d", math.MaxInt64), 3))
	})
}

func TestRedeliveryAfterRestartCreditsOnce(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		w.dropsAcknowledgements = true
		w.requireWrite("ok", ana, transferFormat, kai, 30)
		w.checkInvariants()
		w.restartLeaders()
		w.healNetwork()
		w.requireAssets(ana, "gold=970")
		w.requireAssets(kai, "gold=1030")
	})
}

func TestOnlyOldTransfersToUnreachableRegionUseBacklogLane(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	destination := topology.NewShardID(1, 0)
	ana, kai := w.addPlayer(0, 100), w.addPlayer(destination, 0)
	w.isolateRegion(1, true)
	for range 10 {
		w.advanceTime(250 * time.Millisecond)
		w.requireWrite("ok", ana, transferFormat, kai, 3)
		w.checkInvariants()
		w.restartLeaders()
	}
	w.requireAssets(kai, "")
	w.healNetwork()
	w.requireAssets(kai, "gold=30")
	_, backlogCount := w.shards[0].leader.state.Outbox().GetRange(destination, outbox.LaneBacklog)
	_, liveCount := w.shards[0].leader.state.Outbox().GetRange(destination, outbox.LaneTransfer)
	if liveCount < 3 || liveCount > 4 || backlogCount+liveCount != 10 {
		t.Errorf("backlog=%d live=%d, expected the last 3 or 4 of 10 transfers in the live lane", backlogCount, liveCount)
	}
}

func TestKeyReturnsItsOriginalResult(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 10 * time.Minute} {
		runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
			for _, keys := range [][2]string{{w.newKey(), w.newKey()}, {"receipt-1", "receipt-2"}} {
				accepted := w.requireKeyedWrite("ok", ana, keys[0], transferFormat, kai, 10)
				rejected := w.requireKeyedWrite("insufficient_funds", ana, keys[1], transferFormat, kai, 5000)
				w.mintAsset(ana, "gold", 5000)
				for range 3 {
					w.advanceTime(age)
					w.requireWrite("ok", ana, "claim_deliveries {}")
					w.restartLeaders()
				}
				requireEqual(t, "retry", w.requireKeyedWrite("ok", ana, keys[0], transferFormat, kai, 10), accepted)
				requireEqual(t, "retry", w.requireKeyedWrite("insufficient_funds", ana, keys[1], transferFormat, kai, 5000), rejected)
				w.requireKeyedWrite("key_conflict", ana, keys[0], transferFormat, kai, 20)
				w.requireKeyedWrite("key_conflict", ana, keys[0], transferFormat, "south:1", 10)
				w.requireKeyedWrite("key_conflict", ana, keys[0], "claim_deliveries {}")
				status := w.sendQuery("get_request_status {player: %q idempotency_key: %q}", ana, keys[0]).GetRequestStatus()
				requireEqual(t, "version in the status", status.GetVersion(), accepted.Version)
				w.requireWrite("ok", ana, "sink {reason: 'r' amounts {asset: 'gold' quantity: 5000}}")
			}
			w.requireAssets(kai, "gold=1020")
		})
	}
}

func TestExpiredKeyIsNeverExecuted(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, key := w.addPlayer(0, 100), w.newKey()
	w.advanceTime(25 * time.Hour)
	w.requireKeyedWrite("key_expired", ana, key, transferFormat, "west:1", 10)
	w.requireAssets(ana, "gold=100")
}

func TestExpectedVersionAndLeaseFenceWrites(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 100)
	const sink = " sink {reason: 'r' amounts {asset: 'gold' quantity: 1}}"
	version := w.requireWrite("ok", ana, "expected_version: 1"+sink).Version
	requireEqual(t, "version in the rejection", w.requireWrite("version_mismatch", ana, "expected_version: 1"+sink).Version, version)

	oldEpoch, newEpoch := w.requireWrite("ok", ana, "acquire_lease {}").Reference, w.requireWrite("ok", ana, "acquire_lease {}").Reference
	key := w.newKey()
	w.requireKeyedWrite("stale_lease", ana, key, "lease_epoch: %d"+sink, oldEpoch)
	w.requireKeyedWrite("ok", ana, key, "lease_epoch: %d"+sink, newEpoch)
	w.requireKeyedWrite("ok", ana, key, "lease_epoch: %d"+sink, oldEpoch) // The recorded result.
	w.requireWrite("ok", ana, sink)
	w.requireAssets(ana, "gold=97")
}

func TestInventoryPagesCoverEveryAssetOnce(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 100)
	w.mintAsset(ana, "ore", 2)
	w.mintAsset(ana, "sword", 2)
	w.mintAsset(ana, "relic", 1)
	for filter, expected := range map[string]string{
		"":                                 "gold=100 ore=2 sword=1 sword=1 relic=1",
		"assets: ['relic', 'ore', 'gold']": "gold=100 ore=2 relic=1",
		"assets: ['ore', 'wood', 'ore']":   "ore=2",
	} {
		for pageSize := 1; pageSize <= 6; pageSize++ {
			var fields []string
			for pageToken, isFirst := "", true; isFirst || pageToken != ""; isFirst = false {
				page := w.sendQuery("get_player {player: %q page_size: %d page_token: %q %s}", ana, pageSize, pageToken, filter).GetPlayer()
				fields, pageToken = append(fields, formatAmounts("", page.GetAvailable())...), page.GetNextPageToken()
			}
			requireEqual(t, "pages", strings.Join(fields, " "), expected)
		}
	}
	requireEqual(t, "code", w.sendQuery("get_player {player: %q page_token: 'x'}", ana).GetError().GetCode(), "invalid_argument")
	requireEqual(t, "code", w.sendQuery("get_player {player: 'east:404'}").GetError().GetCode(), "player_not_found")
}
