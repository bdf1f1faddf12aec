package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestBuyFromAfterTheOpeningIsNotRejectedByLaggingShard(t *testing.T) {
	w := newCheckedWorld(t)
	buyer, opensAt := w.addPlayer(0, 1000), w.now.Add(time.Second)
	id := w.createDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
	early, punctual := w.queuePurchase(buyer, "early", id, opensAt-1), w.queuePurchase(buyer, "punctual", id, opensAt)
	w.runUntilIdle()
	w.requireCode(early, "drop_not_open")
	w.requireCode(punctual, "unavailable")
	w.advanceTime(2 * time.Second)
	w.queuePurchase(buyer, "punctual", id, w.now)
	w.runUntilIdle()
	w.advanceTime(time.Second)
	w.requireCode(punctual, "ok")
}

func TestBuyWithExpiredNotAfterOnlyReturnsItsRecord(t *testing.T) {
	const recordedKey = "9f1c2d3e-4a5b-4c6d-8e7f-a0b1c2d3e4f5"
	w := newCheckedWorld(t)
	buyer, id := w.addPlayer(0, 1000), w.createDrop("stock_count: 30")
	w.queuePurchase(buyer, recordedKey, id, w.now)
	w.runUntilIdle()
	w.advanceTime(time.Second)
	for _, test := range []struct{ key, expectedCode string }{{recordedKey, "ok"}, {"unused", "unavailable"}, {strings.ToUpper(recordedKey), "key_redirect"}} {
		request, _ := w.translateWrite(buyer, test.key, fmt.Sprintf(buyDropFormat, id))
		request.NotAfter, request.CanonicalKey = 1, command.NewCanonicalKeyID(request.Player, test.key)
		w.queueCommand(request)
		w.runUntilIdle()
		w.requireCode(request.Key, test.expectedCode)
	}
}

func TestBuyFromAfterTheOpeningIsNotRejectedByLaggingBucket(t *testing.T) {
	for shardIndex := range 3 {
		w, shard := newCheckedWorld(t), topology.NewShardID(0, shardIndex)
		buyer, opensAt := w.addPlayer(shard, 1000), w.now.Add(time.Second)
		id := w.createDrop(fmt.Sprintf("stock_count: 30 buckets_per_region: 1 opens_at: %d", opensAt))
		w.runUntilIdle()
		key := w.queuePurchase(buyer, "punctual", id, opensAt)
		w.now = opensAt
		w.commitEntry(w.byID[shard])
		w.now = opensAt.Add(-450 * time.Millisecond)
		w.runUntilIdle()
		w.advanceTime(time.Second)
		w.requireCode(key, "ok")
	}
}
