package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestMassExpiryIsPacedByLogTime(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.seedPlayers(10)
	const listingCount = 10_000
	closesAt := c.now.Add(time.Second)
	c.runCommands(listingCount, func(_ int, request *command.Command) {
		request.Operation, request.Currency, request.Price = command.OperationCreateListing, goldID, 200
		request.Debits = append(request.Debits, command.Amount{Asset: firstStackID, Quantity: 1})
		request.DurationMilliseconds = uint64(closesAt-c.now) / 1000
	})
	economytest.RequireEqual(t, "open listing count", c.states[0].GetCounts().Listings, listingCount)
	// 4,000 in the first second and 2,000 for its delay; the second has the rest.
	for c.now < closesAt.Add(time.Second) {
		c.runCycle()
	}
	if openCount := c.states[0].GetCounts().Listings; openCount < 4000 || openCount > 4500 {
		t.Errorf("open_count=%d after 1 s, expected 4,000 to 4,500", openCount)
	}
	for c.now < closesAt.Add(1600*time.Millisecond) {
		c.runCycle()
	}
	economytest.RequireEqual(t, "open listing count", c.states[0].GetCounts().Listings, 0)
}

func TestLargeTradesExpireInSeparateEntries(t *testing.T) {
	t.Parallel()
	const tradeCount, itemCount = 4, 64
	for version, expectedCounts := range map[format.Version][]int{format.Version4: {0}, format.Latest: {3, 2, 1, 0}} {
		w := economytest.NewCheckedWorldAt(t, version)
		w.BroadcastWrite("update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 1000", 1))
		shard := w.Shards[0]
		opener, counterparty := w.AddPlayer(shard.ID, 1), w.AddPlayer(shard.ID, 1)
		firstSerial := w.MintAsset(opener, "sword", tradeCount*itemCount)
		for trade := range uint64(tradeCount) {
			var amounts strings.Builder
			for item := range uint64(itemCount) {
				fmt.Fprintf(&amounts, "amounts {asset: 'sword' quantity: 1 serial: %d} ", firstSerial+trade*itemCount+item)
			}
			w.QueueWrite(opener, w.NewKey(), "open_trade {counterparty: %q duration_ms: 10000 %s}", counterparty, amounts.String())
		}
		w.CommitEntry(shard)
		w.Now = w.Now.Add(10*time.Second - time.Millisecond)
		w.CommitEntry(shard)
		economytest.RequireEqual(t, "open trade count before the deadline", shard.Leader.State.GetCounts().Trades, tradeCount)
		for _, expectedCount := range expectedCounts {
			w.Now = w.Now.Add(time.Millisecond)
			w.CommitEntry(shard)
			economytest.RequireEqual(t, "open trade count", shard.Leader.State.GetCounts().Trades, expectedCount)
		}
	}
}

func TestEarlierTradesAddNoWeightToAnExpiry(t *testing.T) {
	t.Parallel()
	const tradeCount, itemCount = 4, 64
	w := economytest.NewCheckedWorld(t)
	w.BroadcastWrite("update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 1000", 1))
	shard := w.Shards[0]
	opener, counterparty := w.AddPlayer(shard.ID, 1), w.AddPlayer(shard.ID, 1)
	firstSerial, deadline := w.MintAsset(counterparty, "sword", itemCount), w.Now.Add(10*time.Second)
	var amounts strings.Builder
	for item := range uint64(itemCount) {
		fmt.Fprintf(&amounts, "amounts {asset: 'sword' quantity: 1 serial: %d} ", firstSerial+item)
	}
	cancelled := w.RequireWrite("ok", opener, "open_trade {counterparty: %q duration_ms: 10000}", counterparty)
	w.RequireWrite("ok", counterparty, "offer_trade {trade_id: %d %s}", cancelled.Reference, amounts.String())
	w.RequireWrite("ok", opener, "cancel_trade {trade_id: %d}", cancelled.Reference)
	for range tradeCount {
		w.RequireWrite("ok", opener, "open_trade {counterparty: %q duration_ms: %d}", counterparty, deadline.Sub(w.Now).Milliseconds())
	}
	for _, step := range []struct {
		offset        time.Duration
		expectedCount int
	}{{-time.Millisecond, tradeCount}, {0, 0}} {
		w.Now = deadline.Add(step.offset)
		w.CommitEntry(shard)
		economytest.RequireEqual(t, "open trade count", shard.Leader.State.GetCounts().Trades, step.expectedCount)
	}
}

func TestLargeOffersOfAnotherShardExpireInSeparateEntries(t *testing.T) {
	t.Parallel()
	const tradeCount, itemCount = 4, 64
	for version, expectedCounts := range map[format.Version][]int{format.Version4: {0}, format.Latest: {3, 2, 1, 0}} {
		w := economytest.NewCheckedWorldAt(t, version)
		w.BroadcastWrite("update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 1000", 1))
		shard := w.Shards[0]
		opener, counterparty := w.AddPlayer(shard.ID, 1), w.AddPlayer(w.Shards[1].ID, 1)
		firstSerial := w.MintAsset(counterparty, "sword", tradeCount*itemCount)
		deadline := w.Now.Add(10 * time.Second)
		for trade := range uint64(tradeCount) {
			var amounts strings.Builder
			for item := range uint64(itemCount) {
				fmt.Fprintf(&amounts, "amounts {asset: 'sword' quantity: 1 serial: %d} ", firstSerial+trade*itemCount+item)
			}
			opened := w.RequireWrite("ok", opener, "open_trade {counterparty: %q duration_ms: %d}", counterparty, deadline.Sub(w.Now).Milliseconds())
			w.RequireWrite("ok", counterparty, "offer_trade {trade_id: %d %s}", opened.Reference, amounts.String())
		}
		w.Now = deadline.Add(-time.Millisecond)
		w.CommitEntry(shard)
		economytest.RequireEqual(t, "open trade count before the deadline", shard.Leader.State.GetCounts().Trades, tradeCount)
		for _, expectedCount := range expectedCounts {
			w.Now = w.Now.Add(time.Millisecond)
			w.CommitEntry(shard)
			economytest.RequireEqual(t, "open trade count", shard.Leader.State.GetCounts().Trades, expectedCount)
		}
	}
}
