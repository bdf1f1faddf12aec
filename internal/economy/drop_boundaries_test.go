package economy_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Two buckets donate to the south's one waiter. Between their messages, in one entry, the south is sold out.
func TestSurplusDonationDoesNotReopenSoldOutBucket(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 2" + w.formatWeights(1, 1, 0))
	first, second, buckets := w.addPlayer(southShard, 100), w.addPlayer(southShard, 100), w.getDrop(id).GetBuckets()
	keys := w.buyDrop(id, 2, 1)
	w.isolateRegion(2, false)
	w.advanceTime(2 * time.Second)
	keys = append(keys, w.buyDrop(id, 1, 1)...)
	south := w.byID[southShard]
	deliver := func(bucketIndex int) {
		source := topology.ShardID(buckets[bucketIndex].GetShard())
		firstSequence := south.leader.state.Inbox().GetHighWaterMark(source, outbox.LaneMarket) + 1
		south.builder.AddMessages(w.byID[source].leader.state.Outbox().Read(southShard, outbox.LaneMarket, firstSequence, 1<<20))
	}
	deliver(1)
	earlier := w.queueWrite(first, w.newKey(), buyDropFormat, id)
	deliver(0)
	later := w.queueWrite(second, w.newKey(), buyDropFormat, id)
	w.healNetwork()
	w.advanceTime(time.Second)
	w.requireCode(earlier, "sold_out")
	w.requireCode(later, "sold_out")
	requireEqual(t, "codes of the waiters", w.countCodes(keys), "ok:2")
}

func TestDropCancelledBeforeItsAnnouncementStaysHiddenAfterOutage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, creator string
		hasDrop       bool
		version       format.Version
		// refusal is the code of a buy between the restart and the heal.
		refusal string
	}{
		{"down", operator, true, format.Version3, "unavailable"},
		{"down", operator, true, format.Latest, "region_unreachable"},
		{"creator_down", "south:0", true, format.Version3, "unavailable"},
		{"creator_down", "south:0", true, format.Latest, "unavailable"},
		{"cut_at_creation", operator, false, format.Version3, ""},
		{"cut_at_creation", operator, false, format.Latest, ""},
	} {
		t.Run(fmt.Sprintf("%s/version=%d", test.name, test.version), func(t *testing.T) {
			w := newCheckedWorld(t)
			w.setVersion(test.version)
			player, restart := w.addPlayer(southShard, 100), func() {}
			if !test.hasDrop {
				w.isolateRegion(2, true)
			}
			terms := fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d %s", w.now.Add(time.Minute), w.now.Add(24*time.Hour), dropAuctionTerms)
			id := w.requireWrite("ok", test.creator, createDropFormat, terms).Reference
			if test.hasDrop {
				restart = w.stopRegion(2)
			}
			w.requireWrite("ok", operator, controlDropFormat, id, "CANCEL")
			w.advanceTime(time.Hour)
			if restart(); test.hasDrop {
				w.requireWrite(test.refusal, player, buyDropFormat, id)
			}
			w.healNetwork()
			w.requireWrite("drop_not_found", player, buyDropFormat, id)
			requireEqual(t, "unannounced in the south", w.getShardView(southShard, id).GetUnannounced(), true)
			requireEqual(t, "listings in the feeds", w.publishedListingCount, 0)
		})
	}
}

func TestDropIsAnnouncedAfterOutage(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	player := w.addPlayer(southShard, 100)
	id := w.createDrop(fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %[1]d", w.now.Add(time.Minute)))
	restart := w.stopRegion(2)
	w.advanceTime(time.Hour)
	restart()
	w.healNetwork()
	w.requireWrite("ok", player, buyDropFormat, id)
}

// The east's bucket has no request of its own, so only its activeSince shows the wrong date.
func TestShareThatWasResumedUnderWrongDateIsReleasedAfterCorrection(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, trueTime := w.createDrop("stock_count: 2"+w.formatWeights(1, 0, 0)), w.now
	buyer := w.addPlayer(southShard, 100)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceTime(wrongClockLead)
	w.requireKeyedWrite("ok", operator, "resumption", controlDropFormat, id, "RESUME")
	w.acceptClocks(trueTime)
	key := w.queueWrite(buyer, "purchase", buyDropFormat, id)
	w.runUntilIdle()
	w.advanceTime(2*time.Second - time.Microsecond)
	w.requireCode(key, "pending")
	w.advanceTime(time.Microsecond)
	w.requireCode(key, "ok")
}

func TestEntryWindowOfDrawFollowsOnlyItsOpening(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", w.now.Add(time.Hour), drawTerms))
	requireClosingTime := func(delay time.Duration) {
		t.Helper()
		for _, shard := range w.shards {
			requireEqual(t, "closes_at on shard "+shard.id.String(), w.getShardView(shard.id, id).GetDraw().GetClosesAt(), int64(w.now.Add(delay)))
		}
	}
	for _, delay := range []time.Duration{2 * time.Hour, time.Minute} {
		w.requireWrite("ok", operator, rescheduleFormat, id, w.now.Add(delay))
		requireClosingTime(delay + 10*time.Second)
	}
	w.advanceTime(time.Minute)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceTime(time.Minute)
	for range 2 {
		w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
		requireClosingTime(10 * time.Second)
	}
}

func TestDropWithMalformedOptionsDoesNotLoad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	w.createDrop("stock_count: 1 regions: 'east' limit_group: 'season'")
	w.restartLeaders()
	options := (&command.DropOptions{Regions: 1, LimitGroup: "season"}).Append(nil)
	for name, replacement := range map[string][]byte{
		"a region outside the world": (&command.DropOptions{Regions: 9, LimitGroup: "season"}).Append(nil),
		"trailing bytes":             append((&command.DropOptions{Regions: 1, LimitGroup: "seaso"}).Append(nil), 0),
		"a truncated field":          (&command.DropOptions{Regions: 1, LimitGroup: "seasons"}).Append(nil)[:len(options)],
		"":                           options,
	} {
		store, batch := kv.NewMemory(), new(kv.Batch)
		requireNoError(t, kv.ScanRange(w.shards[0].leader.store, []byte{0}, []byte{0xff}, func(key, value []byte) error {
			batch.Set(key, []byte(strings.Replace(string(value), string(options), string(replacement), 1)))
			return nil
		}))
		store.Apply(batch)
		_, err := economy.Load(w.shards[0].id, store)
		requireEqual(t, fmt.Sprintf("options with %q are refused", name), err != nil, name != "")
	}
}

func TestDropWithManyAuctionsCanBeCreatedAfterRestore(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.backUp()()
	w.advanceTime(10 * time.Second)
	key := w.queueWrite(operator, w.newKey(), createDropFormat, "auction_count: 50 auction {starting_bid: 1} auction_duration_ms: 60000")
	w.runUntilIdle()
	var failure error
	if w.results[key].Code != command.CodeOK {
		w.requireCode(key, "id_rate_limited")
		failure = errors.New("a drop with 50 auctions is id_rate_limited 10 s after a restore")
	}
	expectedfailure.Require(t, "K58", failure)
}

func TestShardReleasesDropLongAfterItsEnd(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 1 " + dropAuctionTerms)
	w.requireWrite("ok", operator, controlDropFormat, id, "CANCEL")
	w.advanceTime(10 * 365 * 24 * time.Hour)
	w.advanceWithEntries(time.Second)
	var failure error
	if w.byID[southShard].leader.state.GetView().Drops.Find(id) != nil {
		failure = errors.New("a shard has a drop in memory 10 years after its cancellation")
	}
	expectedfailure.Require(t, "K38", failure)
}

// TestRandomDrawsSurviveReopenings overlaps entries with reschedules, pauses, cuts, an upgrade and a restore.
func TestRandomDrawsSurviveReopenings(t *testing.T) {
	t.Parallel()
	for seed := range getSeedCount() * 5 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 5)), newWorld(t, testLayout, seed)
			w.setVersion(choose(random, format.Version2, format.Latest))
			var players, accepted []string
			for range 30 {
				players = append(players, w.addPlayer(choose(random, w.shards...).id, 100))
			}
			chooseOperator := func() string { return choose(random, w.layout...).Name + ":0" }
			terms := fmt.Sprintf("stock_count: 3 mode: DROP_MODE_DRAW entry_duration_ms: 1000 opens_at: %d", w.now.Add(2*time.Second))
			id := w.requireWrite("ok", chooseOperator(), createDropFormat, terms).Reference
			w.getDelay = func(_, _ topology.ShardID) time.Duration { return time.Duration(random.IntN(300)) * time.Millisecond }
			entrants, version, entryCount, upgradeStep := map[command.KeyID]string{}, uint64(0), uint64(0), random.IntN(100)
			for step := range 600 {
				switch roll := random.IntN(60); {
				case step == upgradeStep:
					w.setVersion(format.Latest)
				case step == 150:
					w.restoreLinks()
				case step == 250:
					w.queueWrite(chooseOperator(), w.newKey(), controlDropFormat, id, "RESUME")
				case step > 150:
				case roll < 3:
					w.isolateRegion(topology.RegionID(random.IntN(len(w.layout))), random.IntN(2) == 0)
				case roll < 5:
					w.restoreLinks()
				case roll < 7:
					w.requireReload()
				case roll < 9:
					w.queueWrite(chooseOperator(), w.newKey(), rescheduleFormat, id, w.now.Add(time.Duration(random.IntN(3000))*time.Millisecond))
				case roll < 13:
					w.queueWrite(chooseOperator(), w.newKey(), controlDropFormat, id, choose(random, "PAUSE", "RESUME", "RESUME"))
				case roll < 14 && step > upgradeStep && seed%2 == 0:
					w.packets = nil
					w.backUp()()
				default:
					player := choose(random, players...)
					entrants[w.queueWrite(player, w.newKey(), enterDrawFormat, id)] = player
				}
				w.now = w.now.Add(time.Duration(random.IntN(100)) * time.Millisecond)
				if w.runCycle(); random.IntN(6) == 0 {
					clear(w.sent)
				}
				drop := w.getDrop(id)
				requireEqual(t, "version and entry_count do not decrease", drop.GetVersion() >= version && drop.GetDraw().GetEntryCount() >= entryCount, true)
				version, entryCount = drop.GetVersion(), drop.GetDraw().GetEntryCount()
			}
			for key, player := range entrants {
				if w.results[key].Code == command.CodeOK {
					accepted = append(accepted, player)
				}
			}
			w.checkInvariants()
			w.checkDrained()
			w.checkDraw(id, accepted)
		})
	}
}
