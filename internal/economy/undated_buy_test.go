package economy_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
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

	const playerKey, unusedKey = "player-key", "0A1C2D3E-4A5B-4C6D-8E7F-A0B1C2D3E4F5"
	w.requireRedirectedWrite("ok", keyedWrite{player: buyer, key: playerKey, text: "claim_deliveries {}", isByPlayer: true})
	otherID := w.createDrop("stock_count: 30")
	for _, test := range []struct {
		key          string
		dropID       uint64
		expectedCode string
	}{{strings.ToUpper(recordedKey), id, "ok"}, {unusedKey, otherID, "unavailable"}, {playerKey, otherID, "unavailable"}} {
		request, _ := w.translateWrite(buyer, test.key, fmt.Sprintf(buyDropFormat, test.dropID))
		request.NotAfter, request.CanonicalKey = 1, command.NewCanonicalKeyID(request.Player, test.key)
		w.queueCommand(request)
		w.runUntilIdle()
		w.requireCode(request.Key, "key_redirect")
		redirect := w.results[request.Key]
		requireNoError(t, request.Decode(command.ReplaceKey(request.Append(nil), redirect.GetRedirectKey())))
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

// checkCode returns an error unless the result of key has expectedCode.
func (w *world) checkCode(key command.KeyID, expectedCode string) error {
	if code := w.results[key].Code.String(); code != expectedCode {
		return fmt.Errorf("code=%s; expected %s", code, expectedCode)
	}
	return nil
}

func TestBuyOfVersion1DropIsNotRejectedByLaggingBucket(t *testing.T) {
	var failure error
	for shardIndex := range 3 {
		w, shard := newCheckedWorld(t), topology.NewShardID(0, shardIndex)
		w.setVersion(format.Version1)
		buyer, opensAt := w.addPlayer(shard, 1000), w.now.Add(time.Second)
		id := w.createDrop(fmt.Sprintf("stock_count: 30 buckets_per_region: 1 opens_at: %d", opensAt))
		w.finalizeVersion(format.Version3)
		w.runUntilIdle()
		key := w.queuePurchase(buyer, w.newKey(), id, opensAt)
		w.now = opensAt
		w.commitEntry(w.byID[shard])
		w.now = opensAt.Add(-450 * time.Millisecond)
		w.runUntilIdle()
		w.advanceTime(time.Second)
		failure = errors.Join(failure, w.checkCode(key, "ok"))
	}
	expectedfailure.Require(t, "drop-not-open-for-version-1-drop", failure)
}

// The shard has the true time. clockOffset is that of the other region, whose node dates the buy.
func TestOpeningDoesNotDependOnClocksOfReceivingRegion(t *testing.T) {
	for _, test := range []struct {
		bugID, expectedCode       string
		clockOffset, sinceOpening time.Duration
	}{
		{"early-buy-unavailable-through-fast-region", "drop_not_open", 450 * time.Millisecond, -350 * time.Millisecond},
		{"drop-not-open-through-slow-region", "ok", -450 * time.Millisecond, 250 * time.Millisecond},
	} {
		w := newCheckedWorld(t)
		buyer, opensAt := w.addPlayer(0, 1000), w.now.Add(time.Second)
		id := w.createDrop(fmt.Sprintf("stock_count: 30 opens_at: %d", opensAt))
		w.advanceTime(opensAt.Sub(w.now) + test.sinceOpening)
		key := w.queuePurchase(buyer, "forwarded", id, w.now.Add(test.clockOffset))
		w.runUntilIdle()
		w.advanceTime(time.Second)
		expectedfailure.Require(t, test.bugID, w.checkCode(key, test.expectedCode))
	}
}
