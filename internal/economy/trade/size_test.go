package trade_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// mintLargestOffer returns the amounts of an offer with 256 KiB of attributes.
func mintLargestOffer(w *economytest.World, player string) (amounts string) {
	mint := w.RequireWrite("ok", player, "mint {reason: 'r' amounts {asset: 'sword' quantity: %d attributes: %q}}", command.MaxAmountCount, strings.Repeat("a", 1024))
	for offset := range uint64(command.MaxAmountCount) {
		amounts += fmt.Sprintf("amounts {asset: 'sword' quantity: 1 serial: %d} ", mint.Reference+offset)
	}
	return amounts
}

func countOutboxBytes(w *economytest.World, shard topology.ShardID) (sizeBytes int) {
	queue := w.ByID[shard].Leader.State.Outbox()
	for channel := range queue.NonEmptyChannels() {
		for _, encoded := range queue.Messages(channel.Destination, channel.Lane) {
			sizeBytes += len(encoded)
		}
	}
	return sizeBytes
}

func TestRepeatedOfferSendsNoAttributes(t *testing.T) {
	t.Parallel()
	const attributeSizeBytes = 256 << 10
	for _, version := range []format.Version{format.Version2, format.Version3} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2000", 1))
		ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
		id, offer := w.OpenSwordTrade(ana, kai), mintLargestOffer(w, kai)
		w.RequireWrite("ok", kai, "offer_trade {trade_id: %d %s}", id, offer)
		w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return time.Second }
		key := w.QueueWrite(kai, w.NewKey(), "offer_trade {trade_id: %d %s}", id, offer)
		w.RunUntilIdle()
		if sizeBytes := countOutboxBytes(w, economytest.WestShard); sizeBytes == 0 || sizeBytes > attributeSizeBytes != (version == format.Version2) {
			t.Errorf("version=%d: the repeated offer sends %d bytes", version, sizeBytes)
		}
		w.AdvanceTime(time.Second)
		w.AdvanceTime(time.Second)
		w.RequireCode(key, "ok")
		w.QueueWrite(kai, w.NewKey(), economytest.OfferFormat, id, 1)
		w.RunUntilIdle()
		w.AdvanceTime(time.Second)
		if sizeBytes := countOutboxBytes(w, 0); sizeBytes < attributeSizeBytes {
			t.Errorf("version=%d: the refund has %d bytes, so it lacks attributes", version, sizeBytes)
		}
		w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
		w.AdvanceTime(time.Second)
	}
}

// Five offers of 256 KiB are more than the window of their channel, which others' purchases share.
func TestLargeOffersOfOnePlayerDoNotFillAChannel(t *testing.T) {
	t.Parallel()
	const offerCount = 5
	for version, expectedSentCount := range map[format.Version]int{format.Version2: offerCount, format.Version3: 1} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2000", 1))
		ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
		id := w.OpenSwordTrade(ana, kai)
		offers := make([]string, offerCount)
		for index := range offers {
			offers[index] = mintLargestOffer(w, kai)
		}
		w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 100 * time.Millisecond }
		var keys []command.KeyID
		for _, offer := range offers {
			keys = append(keys, w.QueueWrite(kai, w.NewKey(), "offer_trade {trade_id: %d %s}", id, offer))
		}
		small := w.QueueWrite(kai, w.NewKey(), economytest.OfferFormat, id, 1)
		w.RunUntilIdle()
		w.RequireCode(small, "pending")
		for index, key := range keys {
			w.RequireCode(key, map[bool]string{true: "pending", false: "overloaded"}[index < expectedSentCount])
		}
		w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
		w.AdvanceTime(time.Second)
		w.RequireWrite("ok", kai, "offer_trade {trade_id: %d %s}", id, offers[offerCount-1])
	}
}

func TestLargeOffersOfSeveralPlayersDoNotFillAChannel(t *testing.T) {
	t.Parallel()
	const playerCount, windowSizeBytes = 5, 1 << 20 // The window is that of package relay.
	for version, expectedSentCount := range map[format.Version]int{format.Version4: playerCount, format.Version5: 2} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2000", 1))
		var players, offers [playerCount]string
		for index := range players {
			players[index] = w.AddPlayer(economytest.WestShard, 1000)
			offers[index] = fmt.Sprintf("offer_trade {trade_id: %d %s}", w.OpenSwordTrade(w.AddPlayer(0, 1000), players[index]), mintLargestOffer(w, players[index]))
		}
		kai := w.AddPlayer(economytest.WestShard, 1000)
		smallTradeID := w.OpenSwordTrade(w.AddPlayer(0, 1000), kai)
		w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 100 * time.Millisecond }
		var keys []command.KeyID
		for index, player := range players {
			keys = append(keys, w.QueueWrite(player, w.NewKey(), "%s", offers[index]))
		}
		small := w.QueueWrite(kai, w.NewKey(), economytest.OfferFormat, smallTradeID, 1)
		w.RunUntilIdle()
		w.RequireCode(small, "pending")
		for index, key := range keys {
			w.RequireCode(key, map[bool]string{true: "pending", false: "overloaded"}[index < expectedSentCount])
		}
		if sizeBytes := countOutboxBytes(w, economytest.WestShard); sizeBytes >= windowSizeBytes != (version == format.Version4) {
			t.Errorf("version=%d: the offers of %d players have size_bytes=%d in a channel whose window is %d", version, playerCount, sizeBytes, windowSizeBytes)
		}
		w.GetDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
		if w.AdvanceTime(time.Second); version == format.Version5 {
			w.RequireWrite("ok", players[playerCount-1], "%s", offers[playerCount-1])
		}
	}
}
