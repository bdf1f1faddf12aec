package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestBuyFromAfterTheOpeningIsNotRejectedByLaggingShard(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestBuyOfVersion1DropIsNotRejectedByLaggingBucket(t *testing.T) {
	t.Parallel()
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
		w.requireCode(key, "ok")
	}
}

// commitEntryWithLag commits an entry of a leader whose time may be early by maxLag.
func (w *world) commitEntryWithLag(shard *testShard, maxLag time.Duration) {
	shard.builder.AddCellTime(hlc.EntryTime{Timestamp: w.now, CellTime: w.now, MaxLag: maxLag})
	w.commitEntry(shard)
}

func TestRequestIsRejectedOnlyIfOpeningIsAfterLatestTime(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	player, opensAt := w.addPlayer(0, 1000), w.now.Add(time.Second)
	opening := fmt.Sprintf(" opens_at: %d", opensAt)
	auctionID := w.getDrop(w.createDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000" + opening)).AuctionListingIds[0]
	drawID, saleID := w.createDrop("stock_count: 1 "+drawTerms+opening), w.createDrop("stock_count: 1"+opening)
	untilOpening := opensAt.Sub(w.now)
	for _, text := range []string{fmt.Sprintf(bidFormat, auctionID, 10), fmt.Sprintf(enterDrawFormat, drawID), fmt.Sprintf(buyDropFormat, saleID)} {
		request, _ := w.translateWrite(player, w.newKey(), text)
		w.commitEntryWithLag(w.queueCommand(request), untilOpening)
		w.requireCode(request.Key, "unavailable")
		w.commitEntryWithLag(w.queueCommand(request), untilOpening-time.Microsecond)
		w.requireCode(request.Key, "drop_not_open")
	}
}

func TestLeaderWithUncertainTimeDoesNotRevealHiddenDrop(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	player, announcesAt := w.addPlayer(0, 1000), w.now.Add(5*time.Second)
	hiddenID := w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d announces_at: %[1]d", announcesAt))
	getCode := func(id uint64) command.Code {
		request, _ := w.translateWrite(player, w.newKey(), fmt.Sprintf(buyDropFormat, id))
		w.commitEntryWithLag(w.queueCommand(request), 10*time.Second)
		w.runUntilIdle()
		return w.results[request.Key].Code
	}
	if hiddenCode, unusedCode := getCode(hiddenID), getCode(hiddenID+1000); hiddenCode != unusedCode {
		t.Errorf("the hidden drop has code=%s, and an unused ID has code=%s", hiddenCode, unusedCode)
	}
}

// The bidder's cell has reached the opening, but its clocks may be fast.
func TestAuctionAdmitsNoBidBeforeItsOwnOpening(t *testing.T) {
	t.Parallel()
	const lag = 450 * time.Millisecond
	for _, maxLag := range []time.Duration{0, lag / 2, lag, 10 * time.Second} {
		w := newCheckedWorld(t)
		opensAt := w.now.Add(600 * time.Millisecond)
		id := w.createDrop(fmt.Sprintf("auction_count: 1 auction {starting_bid: 10 buyout_price: 20} auction_duration_ms: 60000 opens_at: %d", opensAt))
		auctionID := w.getDrop(id).AuctionListingIds[0]
		owner := w.byID[w.layout.GetShardMap().GetObjectShard(auctionID)]
		request, _ := w.translateWrite(w.addPlayer(topology.NewShardID(1, 0), 1000), w.newKey(), fmt.Sprintf(bidFormat, auctionID, 20))
		w.runUntilIdle()
		w.now = opensAt
		w.commitEntry(w.queueCommand(request))
		w.now = opensAt.Add(-lag)
		owner.builder.AddCellTime(hlc.EntryTime{MaxLag: maxLag})
		w.runUntilIdle()
		w.advanceTime(time.Second)
		w.requireCode(request.Key, "drop_not_open")
	}
}
