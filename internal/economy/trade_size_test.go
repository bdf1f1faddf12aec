package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// mintLargestOffer returns the amounts of an offer with 256 KiB of attributes.
func (w *world) mintLargestOffer(player string) (amounts string) {
	mint := w.requireWrite("ok", player, "mint {reason: 'r' amounts {asset: 'sword' quantity: %d attributes: %q}}", command.MaxAmountCount, strings.Repeat("a", 1024))
	for offset := range uint64(command.MaxAmountCount) {
		amounts += fmt.Sprintf("amounts {asset: 'sword' quantity: 1 serial: %d} ", mint.Reference+offset)
	}
	return amounts
}

func (w *world) countOutboxBytes(shard topology.ShardID) (sizeBytes int) {
	queue := w.byID[shard].leader.state.Outbox()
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
		w := newCheckedWorld(t)
		w.setVersion(version)
		w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}", strings.Replace(testCatalog, "capacity_slots = 4", "capacity_slots = 2000", 1))
		ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
		id, offer := w.openSwordTrade(ana, kai), w.mintLargestOffer(kai)
		w.requireWrite("ok", kai, "offer_trade {trade_id: %d %s}", id, offer)
		w.getDelay = func(topology.ShardID, topology.ShardID) time.Duration { return time.Second }
		key := w.queueWrite(kai, w.newKey(), "offer_trade {trade_id: %d %s}", id, offer)
		w.runUntilIdle()
		if sizeBytes := w.countOutboxBytes(westShard); sizeBytes == 0 || sizeBytes > attributeSizeBytes != (version == format.Version2) {
			t.Errorf("version=%d: the repeated offer sends %d bytes", version, sizeBytes)
		}
		w.advanceTime(time.Second)
		w.advanceTime(time.Second)
		w.requireCode(key, "ok")
		w.queueWrite(kai, w.newKey(), offerFormat, id, 1)
		w.runUntilIdle()
		w.advanceTime(time.Second)
		if sizeBytes := w.countOutboxBytes(0); sizeBytes < attributeSizeBytes {
			t.Errorf("version=%d: the refund has %d bytes, so it lacks attributes", version, sizeBytes)
		}
		w.getDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
		w.advanceTime(time.Second)
	}
}

// Five offers of 256 KiB are more than the window of their channel, which others' purchases share.
func TestLargeOffersOfOnePlayerDoNotFillAChannel(t *testing.T) {
	t.Parallel()
	const offerCount = 5
	for version, expectedSentCount := range map[format.Version]int{format.Version2: offerCount, format.Version3: 1} {
		w := newCheckedWorld(t)
		w.setVersion(version)
		w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}", strings.Replace(testCatalog, "capacity_slots = 4", "capacity_slots = 2000", 1))
		ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
		id := w.openSwordTrade(ana, kai)
		offers := make([]string, offerCount)
		for index := range offers {
			offers[index] = w.mintLargestOffer(kai)
		}
		w.getDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 100 * time.Millisecond }
		var keys []command.KeyID
		for _, offer := range offers {
			keys = append(keys, w.queueWrite(kai, w.newKey(), "offer_trade {trade_id: %d %s}", id, offer))
		}
		small := w.queueWrite(kai, w.newKey(), offerFormat, id, 1)
		w.runUntilIdle()
		w.requireCode(small, "pending")
		for index, key := range keys {
			w.requireCode(key, map[bool]string{true: "pending", false: "overloaded"}[index < expectedSentCount])
		}
		w.getDelay = func(topology.ShardID, topology.ShardID) time.Duration { return 0 }
		w.advanceTime(time.Second)
		w.requireWrite("ok", kai, "offer_trade {trade_id: %d %s}", id, offers[offerCount-1])
	}
}
