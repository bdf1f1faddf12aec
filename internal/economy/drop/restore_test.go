package drop_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const buyoutAuctionTerms = "auction_count: 2 auction {starting_bid: 10 buyout_price: 50} auction_duration_ms: 600000"

func TestRestoredDropIssuesNoSerialOrVersionTwice(t *testing.T) {
	t.Parallel()
	for version := format.Oldest; version <= format.Latest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(version)
			buyers := []string{w.AddPlayer(0, 1000), w.AddPlayer(economytest.SouthShard, 1000)}
			w.IsolateRegion(1, true) // The definition is still on its way to the west at the backup.
			id := w.CreateDrop("stock_count: 30 player_limit: 3 " + buyoutAuctionTerms)
			w.RequireWrite("ok", buyers[0], economytest.BuyDropFormat, id)
			restore, issued, lastVersion := w.BackUp(), map[uint64]bool{}, uint64(0)
			w.SetVersion(format.Latest)
			for range 3 {
				w.HealNetwork()
				economytest.RequireEqual(t, "version exceeds all earlier ones", w.GetDrop(id).GetVersion() > lastVersion, true)
				auctions := w.GetDrop(id).GetAuctionListingIds()
				for index, buyer := range buyers {
					listed := w.GetListing(auctions[index]).GetItem().GetSerial()
					won, bought := w.RequireWrite("ok", buyer, economytest.BidFormat, auctions[index], 50), w.RequireWrite("ok", buyer, economytest.BuyDropFormat, id)
					economytest.RequireEqual(t, "serial of the auctioned copy", won.GetSerial(), listed)
					for _, serial := range []uint64{won.GetSerial(), bought.GetSerial()} {
						economytest.RequireEqual(t, fmt.Sprintf("serial %d was issued before", serial), issued[serial], false)
						issued[serial] = true
					}
				}
				lastVersion = w.GetDrop(id).GetVersion()
				w.CheckInvariants()
				w.Packets = nil
				restore()
			}
		})
	}
}

func TestReversalOfRestoredAuctionFreesLimit(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, buyer := w.CreateDrop("stock_count: 9 "+buyoutAuctionTerms), w.AddPlayer(0, 1000)
	w.BackUp()()
	auctions := w.GetDrop(id).GetAuctionListingIds()
	for _, text := range []string{fmt.Sprintf(economytest.BidFormat, auctions[0], 50), fmt.Sprintf(economytest.BuyDropFormat, id), fmt.Sprintf(economytest.BidFormat, auctions[1], 50)} {
		sold := w.RequireWrite("ok", buyer, "%s", text)
		w.RequireWrite("player_limit", buyer, economytest.BuyDropFormat, id)
		w.RequireReload()
		w.RequireWrite("ok", buyer, "reverse_drop_sale {drop_id: %d serial: %d}", id, sold.GetSerial())
	}
	w.RequireAssets(buyer, "gold=1000")
	w.RequireWrite("ok", buyer, economytest.BuyDropFormat, id)
	w.RequireWrite("player_limit", buyer, economytest.BidFormat, auctions[0], 50)
}

func TestRestoredDrawGetsNewSeedAndSerials(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Latest} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		id := w.CreateDrop("stock_count: 2 " + economytest.DrawTerms)
		players := append(w.EnterDraw(id, 0, 2), w.EnterDraw(id, economytest.SouthShard, 2)...)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
		restore, published := w.BackUp(), map[string]bool{}
		w.SetVersion(format.Latest)
		for range 3 {
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
			entrants := slices.Concat(players, w.EnterDraw(id, 1, 1))
			w.AdvanceTime(10 * time.Second)
			w.CheckDraw(id, entrants)
			for _, value := range []string{fmt.Sprintf("seed=%x", w.GetDrop(id).GetDraw().GetSeed()), fmt.Sprint("first_serial=", w.GetDrop(id).GetFirstSerial())} {
				economytest.RequireEqual(t, value+" was published before", published[value], false)
				published[value] = true
			}
			restore()
		}
	}
}

func TestRestoredDrawWithClosedEntriesKeepsItsWinners(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 2 " + economytest.DrawTerms)
	players := append(w.EnterDraw(id, 0, 2), w.EnterDraw(id, economytest.SouthShard, 2)...)
	w.AdvanceWithEntries(10*time.Second - time.Millisecond)
	w.Now = w.Now.Add(time.Millisecond)
	for range 3 { // The shards close, the creator counts them, and its next entry has the entropy.
		w.RunCycle()
	}
	economytest.RequireEqual(t, "state at the backup", w.GetDrop(id).GetState(), "drawing")
	restore := w.BackUp()
	w.RunUntilIdle()
	expected := fmt.Sprint(w.ListDrawEntries(id, 9))
	w.Packets = nil
	restore()
	w.RunUntilIdle()
	w.CheckDraw(id, players)
	economytest.RequireEqual(t, "entries", fmt.Sprint(w.ListDrawEntries(id, 9)), expected)
}

// readRecordValues returns the concatenated values of a shard's store, or of its export.
func readRecordValues(w *economytest.World, shard *economytest.Shard, isExport bool) (values []byte) {
	w.RestartLeaders()
	economytest.RequireNoError(w.T, kv.ScanRange(shard.Leader.Store, []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) error {
		if isExport {
			value = economy.RedactRecord(key, value)
		}
		values = append(values, value...)
		return nil
	}))
	return values
}

func TestOnlyCreatorStoresSecretOfOpenDraw(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Latest} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		if version == format.Latest {
			w.IsolateRegion(2, true) // The creator's outbox keeps the definition.
		}
		id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
		w.SetVersion(format.Latest)
		creator, hash := w.ByID[topology.GetObjectCreator(id)], w.GetDrop(id).GetDraw().GetSeedHash()
		w.CommitEntry(creator)
		players := w.EnterDraw(id, 1, 2)
		var readable []byte
		for _, shard := range w.Shards {
			readable = append(readable, readRecordValues(w, shard, shard == creator)...)
		}
		stored := readRecordValues(w, creator, false)
		w.HealNetwork()
		w.AdvanceTime(10 * time.Second)
		w.CheckDraw(id, players)
		decided := w.GetDrop(id).GetDraw()
		economytest.RequireEqual(t, "seed_hash", string(decided.GetSeedHash()), string(hash))
		economytest.RequireEqual(t, "an export or another shard had the secret", bytes.Contains(readable, decided.GetSecret()), false)
		economytest.RequireEqual(t, "the creator had the secret", bytes.Contains(stored, decided.GetSecret()), true)
		economytest.RequireEqual(t, "the creator had the seed", bytes.Contains(stored, decided.GetSeed()), false)
	}
}

// Two worlds have the same logs, and so the same stores and memory, until the creator has applied the last close.
func TestStateAtTheCloseDoesNotDetermineTickets(t *testing.T) {
	t.Parallel()
	var logs, seeds [2]string
	for index := range logs {
		w := economytest.NewCheckedWorld(t)
		id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
		players, creator := append(w.EnterDraw(id, 0, 2), w.EnterDraw(id, economytest.SouthShard, 2)...), w.ByID[topology.GetObjectCreator(id)]
		w.AdvanceWithEntries(10*time.Second - time.Millisecond)
		for w.Now = w.Now.Add(time.Millisecond); !creator.Leader.State.GetView().Drops.Draws.NeedsEntropy(); {
			economytest.RequireEqual(t, "a shard has work before the last close", w.RunCycle(), true)
		}
		for _, shard := range w.Shards {
			logs[index] += fmt.Sprint(shard.Log)
		}
		w.Random = rand.New(rand.NewPCG(uint64(index), 2))
		w.RunUntilIdle()
		w.CheckDraw(id, players)
		seeds[index] = string(w.GetDrop(id).GetDraw().GetSeed())
	}
	economytest.RequireEqual(t, "the logs are equal", logs[0] == logs[1], true)
	economytest.RequireEqual(t, "the seeds are equal", seeds[0] == seeds[1], false)
}

func TestDropOfVersion1CountsItsAuctionsAfterUpgrade(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	buyer := w.AddPlayer(economytest.SouthShard, 1000)
	laterID, earlierID := w.CreateDrop("stock_count: 1 player_limit: 9 "+buyoutAuctionTerms+formatWeights(w, 0, 0, 1)), w.CreateDrop("player_limit: 9 "+buyoutAuctionTerms)
	w.RequireWrite("ok", buyer, economytest.BidFormat, w.GetDrop(earlierID).GetAuctionListingIds()[1], 50)
	w.SetVersion(format.Latest)
	for _, shard := range w.Shards {
		w.CommitEntry(shard)
	}
	describe := func(id uint64) string {
		w.RequireReload()
		drop := w.GetDrop(id)
		return fmt.Sprint(drop.GetState(), " ", drop.GetOpenAuctionCount(), drop.GetSoldAuctionCount())
	}
	w.RequireWrite("ok", buyer, economytest.BuyDropFormat, laterID)
	economytest.RequireEqual(t, "drop with open auctions", describe(laterID), "open 2 0")
	for _, auction := range w.GetDrop(laterID).GetAuctionListingIds() {
		w.RequireWrite("ok", buyer, economytest.BidFormat, auction, 50)
	}
	economytest.RequireEqual(t, "drop whose auctions have sold", describe(laterID), "sold_out 0 2")
	economytest.RequireEqual(t, "open auctions of the drop with an earlier sale", w.GetDrop(earlierID).GetOpenAuctionCount(), 1)
	w.RequireWrite("ok", buyer, economytest.BidFormat, w.GetDrop(earlierID).GetAuctionListingIds()[0], 50)
	economytest.RequireEqual(t, "drop with a sale before the upgrade", describe(earlierID), "sold_out 0 2")
}

// At the upgrade one auction has expired, one copy is on its way to its winner, and one auction has a leading bid.
func TestUpgradeCountsEachSaleOfVersion1AuctionOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	buyer := w.AddPlayer(economytest.SouthShard, 1000)
	expiredID := w.CreateDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 1000")
	inTransitID, openID := w.CreateDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 2000"), w.CreateDrop(buyoutAuctionTerms)
	for _, id := range []uint64{inTransitID, openID} {
		w.RequireWrite("ok", buyer, economytest.BidFormat, w.GetDrop(id).GetAuctionListingIds()[0], 10)
	}
	w.IsolateRegion(2, true)
	w.AdvanceTime(2 * time.Second)
	w.SetVersion(format.Latest)
	for _, shard := range w.Shards {
		w.CommitEntry(shard)
	}
	w.HealNetwork()
	for id, expected := range map[uint64]string{expiredID: "closed 0 0", inTransitID: "sold_out 0 1", openID: "open 2 0"} {
		drop := w.GetDrop(id)
		economytest.RequireEqual(t, "state and auction counts", fmt.Sprint(drop.GetState(), " ", drop.GetOpenAuctionCount(), drop.GetSoldAuctionCount()), expected)
	}
}

// The stock of the draws exceeds the serials that their creator owns until the next restore.
func TestRestoredDrawsTakeNoSerialOfLaterRestore(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	var ids []uint64
	entrants := map[uint64][]string{}
	for range 11 {
		id := w.CreateDrop("stock_count: 10000 " + economytest.DrawTerms)
		ids, entrants[id] = append(ids, id), w.EnterDraw(id, 0, 1)
	}
	restore, lastSerial := w.BackUp(), uint64(0)
	for _, id := range []uint64{ids[10], ids[0]} {
		restore()
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CLOSE")
		w.RequireReload()
		w.AdvanceWithEntries(500 * time.Millisecond)
		w.CheckDraw(id, entrants[id])
		economytest.RequireEqual(t, "first_serial is above the serials of the previous restore", w.GetDrop(id).GetFirstSerial() > lastSerial, true)
		lastSerial = w.GetDrop(id).GetFirstSerial()
	}
}

// The winner's region is the last to reach version 3, and has the copy or still waits for it.
func TestSoldOutDropOfVersion1IsNeverClosedDuringUpgrade(t *testing.T) {
	t.Parallel()
	for _, isDelivered := range []bool{false, true} {
		t.Run(fmt.Sprint("is_delivered=", isDelivered), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			w.SetVersion(format.Version1)
			buyer, id := w.AddPlayer(economytest.SouthShard, 10), w.CreateDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 1000")
			if w.RequireWrite("ok", buyer, economytest.BidFormat, w.GetDrop(id).GetAuctionListingIds()[0], 10); !isDelivered {
				w.GetDelay = func(_, destination topology.ShardID) time.Duration {
					return time.Duration(destination.Region()/2) * 3 * time.Second
				}
			}
			w.AdvanceTime(time.Second)
			if w.SetVersion(format.Latest); isDelivered {
				w.IsolateRegion(2, true)
			}
			w.AdvanceWithEntries(time.Second)
			w.RequireReload()
			economytest.RequireEqual(t, "state before the winner's report", w.GetDrop(id).GetState(), "open")
			w.HealNetwork()
			w.AdvanceWithEntries(10 * time.Second) // The confirmations take two round trips.
			economytest.RequireEqual(t, "final state", w.GetDrop(id).GetState(), "sold_out")
		})
	}
}
