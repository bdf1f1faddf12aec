package drop_test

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
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Two buckets donate to the south's one waiter. Between their messages, in one entry, the south is sold out.
func TestSurplusDonationDoesNotReopenSoldOutBucket(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 2" + formatWeights(w, 1, 1, 0))
	first, second, buckets := w.AddPlayer(economytest.SouthShard, 100), w.AddPlayer(economytest.SouthShard, 100), w.GetDrop(id).GetBuckets()
	keys := buyDrop(w, id, 2, 1)
	w.IsolateRegion(2, false)
	w.AdvanceTime(2 * time.Second)
	keys = append(keys, buyDrop(w, id, 1, 1)...)
	south := w.ByID[economytest.SouthShard]
	deliver := func(bucketIndex int) {
		source := topology.ShardID(buckets[bucketIndex].GetShard())
		firstSequence := south.Leader.State.Inbox().GetHighWaterMark(source, outbox.LaneMarket) + 1
		south.Builder.AddMessages(w.ByID[source].Leader.State.Outbox().Read(economytest.SouthShard, outbox.LaneMarket, firstSequence, 1<<20))
	}
	deliver(1)
	earlier := w.QueueWrite(first, w.NewKey(), economytest.BuyDropFormat, id)
	deliver(0)
	later := w.QueueWrite(second, w.NewKey(), economytest.BuyDropFormat, id)
	w.HealNetwork()
	w.AdvanceTime(time.Second)
	w.RequireCode(earlier, "sold_out")
	w.RequireCode(later, "sold_out")
	economytest.RequireEqual(t, "codes of the waiters", w.CountCodes(keys), "ok:2")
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
		{"down", economytest.Operator, true, format.Version3, "unavailable"},
		{"down", economytest.Operator, true, format.Latest, "region_unreachable"},
		{"creator_down", "south:0", true, format.Version3, "unavailable"},
		{"creator_down", "south:0", true, format.Latest, "unavailable"},
		{"cut_at_creation", economytest.Operator, false, format.Version3, ""},
		{"cut_at_creation", economytest.Operator, false, format.Latest, ""},
	} {
		t.Run(fmt.Sprintf("%s/version=%d", test.name, test.version), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(test.version)
			player, restart := w.AddPlayer(economytest.SouthShard, 100), func() {}
			if !test.hasDrop {
				w.IsolateRegion(2, true)
			}
			terms := fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d %s", w.Now.Add(time.Minute), w.Now.Add(24*time.Hour), economytest.DropAuctionTerms)
			id := w.RequireWrite("ok", test.creator, economytest.CreateDropFormat, terms).Reference
			if test.hasDrop {
				restart = w.StopRegion(2)
			}
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
			w.AdvanceTime(time.Hour)
			if restart(); test.hasDrop {
				w.RequireWrite(test.refusal, player, economytest.BuyDropFormat, id)
			}
			w.HealNetwork()
			w.RequireWrite("drop_not_found", player, economytest.BuyDropFormat, id)
			economytest.RequireEqual(t, "unannounced in the south", w.GetShardView(economytest.SouthShard, id).GetUnannounced(), true)
			economytest.RequireEqual(t, "listings in the feeds", w.PublishedListingCount, 0)
		})
	}
}

func TestDropIsAnnouncedAfterOutage(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(economytest.SouthShard, 100)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %[1]d", w.Now.Add(time.Minute)))
	restart := w.StopRegion(2)
	w.AdvanceTime(time.Hour)
	restart()
	w.HealNetwork()
	w.RequireWrite("ok", player, economytest.BuyDropFormat, id)
}

// The east's bucket has no request of its own, so only its activeSince shows the wrong date.
func TestShareThatWasResumedUnderWrongDateIsReleasedAfterCorrection(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, trueTime := w.CreateDrop("stock_count: 2"+formatWeights(w, 1, 0, 0)), w.Now
	buyer := w.AddPlayer(economytest.SouthShard, 100)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceTime(wrongClockLead)
	w.RequireKeyedWrite("ok", economytest.Operator, "resumption", economytest.ControlDropFormat, id, "RESUME")
	w.AcceptClocks(trueTime)
	key := w.QueueWrite(buyer, "purchase", economytest.BuyDropFormat, id)
	w.RunUntilIdle()
	w.AdvanceTime(2*time.Second - time.Microsecond)
	w.RequireCode(key, "pending")
	w.AdvanceTime(time.Microsecond)
	w.RequireCode(key, "ok")
}

func TestEntryWindowOfDrawFollowsOnlyItsOpening(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", w.Now.Add(time.Hour), economytest.DrawTerms))
	requireClosingTime := func(delay time.Duration) {
		t.Helper()
		for _, shard := range w.Shards {
			economytest.RequireEqual(t, "closes_at on shard "+shard.ID.String(), w.GetShardView(shard.ID, id).GetDraw().GetClosesAt(), int64(w.Now.Add(delay)))
		}
	}
	for _, delay := range []time.Duration{2 * time.Hour, time.Minute} {
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now.Add(delay))
		requireClosingTime(delay + 10*time.Second)
	}
	w.AdvanceTime(time.Minute)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceTime(time.Minute)
	for range 2 {
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
		requireClosingTime(10 * time.Second)
	}
}

func TestDropWithMalformedOptionsDoesNotLoad(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.CreateDrop("stock_count: 1 regions: 'east' limit_group: 'season'")
	w.RestartLeaders()
	options := (&command.DropOptions{Regions: 1, LimitGroup: "season"}).Append(nil)
	for name, replacement := range map[string][]byte{
		"a region outside the world": (&command.DropOptions{Regions: 9, LimitGroup: "season"}).Append(nil),
		"trailing bytes":             append((&command.DropOptions{Regions: 1, LimitGroup: "seaso"}).Append(nil), 0),
		"a truncated field":          (&command.DropOptions{Regions: 1, LimitGroup: "seasons"}).Append(nil)[:len(options)],
		"":                           options,
	} {
		store, batch := kv.NewMemory(), new(kv.Batch)
		economytest.RequireNoError(t, kv.ScanRange(w.Shards[0].Leader.Store, []byte{0}, []byte{0xff}, func(key, value []byte) error {
			batch.Set(key, []byte(strings.Replace(string(value), string(options), string(replacement), 1)))
			return nil
		}))
		store.Apply(batch)
		_, err := economy.Load(w.Shards[0].ID, store)
		economytest.RequireEqual(t, fmt.Sprintf("options with %q are refused", name), err != nil, name != "")
	}
}

func TestDropWithManyAuctionsCanBeCreatedAfterRestore(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.BackUp()()
	w.AdvanceTime(10 * time.Second)
	key := w.QueueWrite(economytest.Operator, w.NewKey(), economytest.CreateDropFormat, "auction_count: 1000 auction {starting_bid: 1} auction_duration_ms: 60000")
	w.RunUntilIdle()
	var failure error
	if w.Results[key].Code != command.CodeOK {
		w.RequireCode(key, "id_rate_limited")
		failure = errors.New("a drop with 1,000 auctions is id_rate_limited 10 s after a restore")
	}
	expectedfailure.Require(t, "K58", failure)
}

// TestRandomDrawsSurviveReopenings overlaps entries with reschedules, pauses, cuts, an upgrade and a restore.
func TestRandomDrawsSurviveReopenings(t *testing.T) {
	t.Parallel()
	for seed := range economytest.GetSeedCount() * 5 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 5)), economytest.NewWorld(t, economytest.DefaultLayout, seed)
			w.SetVersion(economytest.ChooseValue(random, format.Version2, format.Latest))
			var players, accepted []string
			for range 30 {
				players = append(players, w.AddPlayer(economytest.ChooseValue(random, w.Shards...).ID, 100))
			}
			chooseOperator := func() string { return economytest.ChooseValue(random, w.Layout...).Name + ":0" }
			terms := fmt.Sprintf("stock_count: 3 mode: DROP_MODE_DRAW entry_duration_ms: 1000 opens_at: %d", w.Now.Add(2*time.Second))
			id := w.RequireWrite("ok", chooseOperator(), economytest.CreateDropFormat, terms).Reference
			w.GetDelay = func(_, _ topology.ShardID) time.Duration { return time.Duration(random.IntN(300)) * time.Millisecond }
			entrants, version, entryCount, upgradeStep := map[command.KeyID]string{}, uint64(0), uint64(0), random.IntN(100)
			for step := range 600 {
				switch roll := random.IntN(60); {
				case step == upgradeStep:
					w.SetVersion(format.Latest)
				case step == 150:
					w.RestoreLinks()
				case step == 250:
					w.QueueWrite(chooseOperator(), w.NewKey(), economytest.ControlDropFormat, id, "RESUME")
				case step > 150:
				case roll < 3:
					w.IsolateRegion(topology.RegionID(random.IntN(len(w.Layout))), random.IntN(2) == 0)
				case roll < 5:
					w.RestoreLinks()
				case roll < 7:
					w.RequireReload()
				case roll < 9:
					w.QueueWrite(chooseOperator(), w.NewKey(), economytest.RescheduleFormat, id, w.Now.Add(time.Duration(random.IntN(3000))*time.Millisecond))
				case roll < 13:
					w.QueueWrite(chooseOperator(), w.NewKey(), economytest.ControlDropFormat, id, economytest.ChooseValue(random, "PAUSE", "RESUME", "RESUME"))
				case roll < 14 && step > upgradeStep && seed%2 == 0:
					w.Packets = nil
					w.BackUp()()
				default:
					player := economytest.ChooseValue(random, players...)
					entrants[w.QueueWrite(player, w.NewKey(), economytest.EnterDrawFormat, id)] = player
				}
				w.Now = w.Now.Add(time.Duration(random.IntN(100)) * time.Millisecond)
				if w.RunCycle(); random.IntN(6) == 0 {
					clear(w.Sent)
				}
				drop := w.GetDrop(id)
				economytest.RequireEqual(t, "version and entry_count do not decrease", drop.GetVersion() >= version && drop.GetDraw().GetEntryCount() >= entryCount, true)
				version, entryCount = drop.GetVersion(), drop.GetDraw().GetEntryCount()
			}
			for key, player := range entrants {
				if w.Results[key].Code == command.CodeOK {
					accepted = append(accepted, player)
				}
			}
			w.CheckInvariants()
			w.CheckDrained()
			w.CheckDraw(id, accepted)
		})
	}
}

func TestShardReleasesDropLongAfterItsEnd(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 1 " + economytest.DropAuctionTerms)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
	w.AdvanceTime(10 * 365 * 24 * time.Hour)
	w.AdvanceWithEntries(time.Second)
	var failure error
	if w.ByID[economytest.SouthShard].Leader.State.GetView().Drops.Find(id) != nil {
		failure = errors.New("a shard has a drop in memory 10 years after its cancellation")
	}
	expectedfailure.Require(t, "U77", failure)
}
