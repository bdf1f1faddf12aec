package drop_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestBuyFromAfterTheOpeningIsNotRejectedByLaggingShard(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer, opensAt := w.AddPlayer(0, 1000), w.Now.Add(time.Second)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
	early, punctual := queuePurchase(w, buyer, "early", id, opensAt-1), queuePurchase(w, buyer, "punctual", id, opensAt)
	w.RunUntilIdle()
	w.RequireCode(early, "drop_not_open")
	w.RequireCode(punctual, "unavailable")
	w.AdvanceTime(2 * time.Second)
	queuePurchase(w, buyer, "punctual", id, w.Now)
	w.RunUntilIdle()
	w.AdvanceTime(time.Second)
	w.RequireCode(punctual, "ok")
}

func TestBuyWithExpiredNotAfterOnlyReturnsItsRecord(t *testing.T) {
	t.Parallel()
	const recordedKey = "9f1c2d3e-4a5b-4c6d-8e7f-a0b1c2d3e4f5"
	w := economytest.NewCheckedWorld(t)
	buyer, id := w.AddPlayer(0, 1000), w.CreateDrop("stock_count: 30")
	queuePurchase(w, buyer, recordedKey, id, w.Now)
	w.RunUntilIdle()
	w.AdvanceTime(time.Second)
	for _, test := range []struct{ key, expectedCode string }{{recordedKey, "ok"}, {"unused", "unavailable"}, {strings.ToUpper(recordedKey), "key_redirect"}} {
		request, _ := w.TranslateWrite(buyer, test.key, fmt.Sprintf(economytest.BuyDropFormat, id))
		request.NotAfter, request.CanonicalKey = 1, command.NewCanonicalKeyID(request.Player, test.key)
		w.QueueCommand(request)
		w.RunUntilIdle()
		w.RequireCode(request.Key, test.expectedCode)
	}

	const playerKey, unusedKey = "player-key", "0A1C2D3E-4A5B-4C6D-8E7F-A0B1C2D3E4F5"
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: buyer, Key: playerKey, Text: "claim_deliveries {}", IsByPlayer: true})
	otherID := w.CreateDrop("stock_count: 30")
	for _, test := range []struct {
		key          string
		dropID       uint64
		expectedCode string
	}{{strings.ToUpper(recordedKey), id, "ok"}, {unusedKey, otherID, "unavailable"}, {playerKey, otherID, "unavailable"}} {
		request, _ := w.TranslateWrite(buyer, test.key, fmt.Sprintf(economytest.BuyDropFormat, test.dropID))
		request.NotAfter, request.CanonicalKey = 1, command.NewCanonicalKeyID(request.Player, test.key)
		w.QueueCommand(request)
		w.RunUntilIdle()
		w.RequireCode(request.Key, "key_redirect")
		redirect := w.Results[request.Key]
		economytest.RequireNoError(t, request.Decode(command.ReplaceKey(request.Append(nil), redirect.GetRedirectKey())))
		w.QueueCommand(request)
		w.RunUntilIdle()
		w.RequireCode(request.Key, test.expectedCode)
	}
}

func TestBuyFromAfterTheOpeningIsNotRejectedByLaggingBucket(t *testing.T) {
	t.Parallel()
	for shardIndex := range 3 {
		w, shard := economytest.NewCheckedWorld(t), topology.NewShardID(0, shardIndex)
		buyer, opensAt := w.AddPlayer(shard, 1000), w.Now.Add(time.Second)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 30 buckets_per_region: 1 opens_at: %d", opensAt))
		w.RunUntilIdle()
		key := queuePurchase(w, buyer, "punctual", id, opensAt)
		w.Now = opensAt
		w.CommitEntry(w.ByID[shard])
		w.Now = opensAt.Add(-450 * time.Millisecond)
		w.RunUntilIdle()
		w.AdvanceTime(time.Second)
		w.RequireCode(key, "ok")
	}
}

func TestBuyOfVersion1DropIsNotRejectedByLaggingBucket(t *testing.T) {
	t.Parallel()
	for shardIndex := range 3 {
		w, shard := economytest.NewCheckedWorld(t), topology.NewShardID(0, shardIndex)
		w.SetVersion(format.Version1)
		buyer, opensAt := w.AddPlayer(shard, 1000), w.Now.Add(time.Second)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 30 buckets_per_region: 1 opens_at: %d", opensAt))
		w.FinalizeVersion(format.Version3)
		w.RunUntilIdle()
		key := queuePurchase(w, buyer, w.NewKey(), id, opensAt)
		w.Now = opensAt
		w.CommitEntry(w.ByID[shard])
		w.Now = opensAt.Add(-450 * time.Millisecond)
		w.RunUntilIdle()
		w.AdvanceTime(time.Second)
		w.RequireCode(key, "ok")
	}
}

// commitEntryWithLag commits an entry of a leader whose time may be early by maxLag.
func commitEntryWithLag(w *economytest.World, shard *economytest.Shard, maxLag time.Duration) {
	shard.Builder.AddCellTime(hlc.EntryTime{Timestamp: w.Now, CellTime: w.Now, MaxLag: maxLag})
	w.CommitEntry(shard)
}

func TestRequestIsRejectedOnlyIfOpeningIsAfterLatestTime(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player, opensAt := w.AddPlayer(0, 1000), w.Now.Add(time.Second)
	opening := fmt.Sprintf(" opens_at: %d", opensAt)
	auctionID := w.GetDrop(w.CreateDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000" + opening)).AuctionListingIds[0]
	drawID, saleID := w.CreateDrop("stock_count: 1 "+economytest.DrawTerms+opening), w.CreateDrop("stock_count: 1"+opening)
	untilOpening := opensAt.Sub(w.Now)
	for _, text := range []string{fmt.Sprintf(economytest.BidFormat, auctionID, 10), fmt.Sprintf(economytest.EnterDrawFormat, drawID), fmt.Sprintf(economytest.BuyDropFormat, saleID)} {
		request, _ := w.TranslateWrite(player, w.NewKey(), text)
		commitEntryWithLag(w, w.QueueCommand(request), untilOpening)
		w.RequireCode(request.Key, "unavailable")
		commitEntryWithLag(w, w.QueueCommand(request), untilOpening-time.Microsecond)
		w.RequireCode(request.Key, "drop_not_open")
	}
}

func TestLeaderWithUncertainTimeDoesNotRevealHiddenDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player, announcesAt := w.AddPlayer(0, 1000), w.Now.Add(5*time.Second)
	hiddenID := w.CreateDrop(fmt.Sprintf("stock_count: 1 opens_at: %d announces_at: %[1]d", announcesAt))
	getCode := func(id uint64) command.Code {
		request, _ := w.TranslateWrite(player, w.NewKey(), fmt.Sprintf(economytest.BuyDropFormat, id))
		commitEntryWithLag(w, w.QueueCommand(request), 10*time.Second)
		w.RunUntilIdle()
		return w.Results[request.Key].Code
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
		w := economytest.NewCheckedWorld(t)
		opensAt := w.Now.Add(600 * time.Millisecond)
		id := w.CreateDrop(fmt.Sprintf("auction_count: 1 auction {starting_bid: 10 buyout_price: 20} auction_duration_ms: 60000 opens_at: %d", opensAt))
		auctionID := w.GetDrop(id).AuctionListingIds[0]
		owner := w.ByID[w.Layout.GetShardMap().GetObjectShard(auctionID)]
		request, _ := w.TranslateWrite(w.AddPlayer(topology.NewShardID(1, 0), 1000), w.NewKey(), fmt.Sprintf(economytest.BidFormat, auctionID, 20))
		w.RunUntilIdle()
		w.Now = opensAt
		w.CommitEntry(w.QueueCommand(request))
		w.Now = opensAt.Add(-lag)
		owner.Builder.AddCellTime(hlc.EntryTime{MaxLag: maxLag})
		w.RunUntilIdle()
		w.AdvanceTime(time.Second)
		w.RequireCode(request.Key, "drop_not_open")
	}
}
