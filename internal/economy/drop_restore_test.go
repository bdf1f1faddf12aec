package economy_test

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
)

const buyoutAuctionTerms = "auction_count: 2 auction {starting_bid: 10 buyout_price: 50} auction_duration_ms: 600000"

func TestRestoredDropIssuesNoSerialOrVersionTwice(t *testing.T) {
	t.Parallel()
	for version := format.Oldest; version <= format.Latest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			w := newCheckedWorld(t)
			w.setVersion(version)
			buyers := []string{w.addPlayer(0, 1000), w.addPlayer(southShard, 1000)}
			w.isolateRegion(1, true) // The definition is still on its way to the west at the backup.
			id := w.createDrop("stock_count: 30 player_limit: 3 " + buyoutAuctionTerms)
			w.requireWrite("ok", buyers[0], buyDropFormat, id)
			restore, issued, lastVersion := w.backUp(), map[uint64]bool{}, uint64(0)
			w.setVersion(format.Latest)
			for range 3 {
				w.healNetwork()
				requireEqual(t, "version exceeds all earlier ones", w.getDrop(id).GetVersion() > lastVersion, true)
				auctions := w.getDrop(id).GetAuctionListingIds()
				for index, buyer := range buyers {
					listed := w.getListing(auctions[index]).GetItem().GetSerial()
					won, bought := w.requireWrite("ok", buyer, bidFormat, auctions[index], 50), w.requireWrite("ok", buyer, buyDropFormat, id)
					requireEqual(t, "serial of the auctioned copy", won.GetSerial(), listed)
					for _, serial := range []uint64{won.GetSerial(), bought.GetSerial()} {
						requireEqual(t, fmt.Sprintf("serial %d was issued before", serial), issued[serial], false)
						issued[serial] = true
					}
				}
				lastVersion = w.getDrop(id).GetVersion()
				w.checkInvariants()
				w.packets = nil
				restore()
			}
		})
	}
}

func TestReversalOfRestoredAuctionFreesLimit(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, buyer := w.createDrop("stock_count: 9 "+buyoutAuctionTerms), w.addPlayer(0, 1000)
	w.backUp()()
	auctions := w.getDrop(id).GetAuctionListingIds()
	for _, text := range []string{fmt.Sprintf(bidFormat, auctions[0], 50), fmt.Sprintf(buyDropFormat, id), fmt.Sprintf(bidFormat, auctions[1], 50)} {
		sold := w.requireWrite("ok", buyer, "%s", text)
		w.requireWrite("player_limit", buyer, buyDropFormat, id)
		w.requireReload()
		w.requireWrite("ok", buyer, "reverse_drop_sale {drop_id: %d serial: %d}", id, sold.GetSerial())
	}
	w.requireAssets(buyer, "gold=1000")
	w.requireWrite("ok", buyer, buyDropFormat, id)
	w.requireWrite("player_limit", buyer, bidFormat, auctions[0], 50)
}

func TestRestoredDrawGetsNewSeedAndSerials(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Latest} {
		w := newCheckedWorld(t)
		w.setVersion(version)
		id := w.createDrop("stock_count: 2 " + drawTerms)
		players := append(w.enterDraw(id, 0, 2), w.enterDraw(id, southShard, 2)...)
		w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
		restore, published := w.backUp(), map[string]bool{}
		w.setVersion(format.Latest)
		for range 3 {
			w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
			entrants := slices.Concat(players, w.enterDraw(id, 1, 1))
			w.advanceTime(10 * time.Second)
			w.checkDraw(id, entrants)
			for _, value := range []string{fmt.Sprintf("seed=%x", w.getDrop(id).GetDraw().GetSeed()), fmt.Sprint("first_serial=", w.getDrop(id).GetFirstSerial())} {
				requireEqual(t, value+" was published before", published[value], false)
				published[value] = true
			}
			restore()
		}
	}
}

func TestRestoredDrawWithClosedEntriesKeepsItsWinners(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 2 " + drawTerms)
	players := append(w.enterDraw(id, 0, 2), w.enterDraw(id, southShard, 2)...)
	w.advanceWithEntries(10*time.Second - time.Millisecond)
	w.now = w.now.Add(time.Millisecond)
	for range 3 { // The shards close, the creator counts them, and its next entry has the entropy.
		w.runCycle()
	}
	requireEqual(t, "state at the backup", w.getDrop(id).GetState(), "drawing")
	restore := w.backUp()
	w.runUntilIdle()
	expected := fmt.Sprint(w.listDrawEntries(id, 9))
	w.packets = nil
	restore()
	w.runUntilIdle()
	w.checkDraw(id, players)
	requireEqual(t, "entries", fmt.Sprint(w.listDrawEntries(id, 9)), expected)
}

// readRecordValues returns the concatenated values of a shard's store, or of its export.
func (w *world) readRecordValues(shard *testShard, isExport bool) (values []byte) {
	w.restartLeaders()
	requireNoError(w.t, kv.ScanRange(shard.leader.store, []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) error {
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
		w := newCheckedWorld(t)
		w.setVersion(version)
		if version == format.Latest {
			w.isolateRegion(2, true) // The creator's outbox keeps the definition.
		}
		id := w.createDrop("stock_count: 1 " + drawTerms)
		w.setVersion(format.Latest)
		creator, hash := w.byID[topology.GetObjectCreator(id)], w.getDrop(id).GetDraw().GetSeedHash()
		w.commitEntry(creator)
		players := w.enterDraw(id, 1, 2)
		var readable []byte
		for _, shard := range w.shards {
			readable = append(readable, w.readRecordValues(shard, shard == creator)...)
		}
		stored := w.readRecordValues(creator, false)
		w.healNetwork()
		w.advanceTime(10 * time.Second)
		w.checkDraw(id, players)
		decided := w.getDrop(id).GetDraw()
		requireEqual(t, "seed_hash", string(decided.GetSeedHash()), string(hash))
		requireEqual(t, "an export or another shard had the secret", bytes.Contains(readable, decided.GetSecret()), false)
		requireEqual(t, "the creator had the secret", bytes.Contains(stored, decided.GetSecret()), true)
		requireEqual(t, "the creator had the seed", bytes.Contains(stored, decided.GetSeed()), false)
	}
}

// Two worlds have the same logs, and so the same stores and memory, until the creator has applied the last close.
func TestStateAtTheCloseDoesNotDetermineTickets(t *testing.T) {
	t.Parallel()
	var logs, seeds [2]string
	for index := range logs {
		w := newCheckedWorld(t)
		id := w.createDrop("stock_count: 1 " + drawTerms)
		players, creator := append(w.enterDraw(id, 0, 2), w.enterDraw(id, southShard, 2)...), w.byID[topology.GetObjectCreator(id)]
		w.advanceWithEntries(10*time.Second - time.Millisecond)
		for w.now = w.now.Add(time.Millisecond); !creator.leader.state.GetView().Drops.Draws.NeedsEntropy(); {
			requireEqual(t, "a shard has work before the last close", w.runCycle(), true)
		}
		for _, shard := range w.shards {
			logs[index] += fmt.Sprint(shard.log)
		}
		w.random = rand.New(rand.NewPCG(uint64(index), 2))
		w.runUntilIdle()
		w.checkDraw(id, players)
		seeds[index] = string(w.getDrop(id).GetDraw().GetSeed())
	}
	requireEqual(t, "the logs are equal", logs[0] == logs[1], true)
	requireEqual(t, "the seeds are equal", seeds[0] == seeds[1], false)
}

func TestDropOfVersion1CountsItsAuctionsAfterUpgrade(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	buyer := w.addPlayer(southShard, 1000)
	laterID, earlierID := w.createDrop("stock_count: 1 player_limit: 9 "+buyoutAuctionTerms+w.formatWeights(0, 0, 1)), w.createDrop("player_limit: 9 "+buyoutAuctionTerms)
	w.requireWrite("ok", buyer, bidFormat, w.getDrop(earlierID).GetAuctionListingIds()[1], 50)
	w.setVersion(format.Latest)
	for _, shard := range w.shards {
		w.commitEntry(shard)
	}
	describe := func(id uint64) string {
		w.requireReload()
		drop := w.getDrop(id)
		return fmt.Sprint(drop.GetState(), " ", drop.GetOpenAuctionCount(), drop.GetSoldAuctionCount())
	}
	w.requireWrite("ok", buyer, buyDropFormat, laterID)
	requireEqual(t, "drop with open auctions", describe(laterID), "open 2 0")
	for _, auction := range w.getDrop(laterID).GetAuctionListingIds() {
		w.requireWrite("ok", buyer, bidFormat, auction, 50)
	}
	requireEqual(t, "drop whose auctions have sold", describe(laterID), "sold_out 0 2")
	requireEqual(t, "open auctions of the drop with an earlier sale", w.getDrop(earlierID).GetOpenAuctionCount(), 1)
	w.requireWrite("ok", buyer, bidFormat, w.getDrop(earlierID).GetAuctionListingIds()[0], 50)
	requireEqual(t, "drop with a sale before the upgrade", describe(earlierID), "sold_out 0 2")
}

// At the upgrade one auction has expired, one copy is on its way to its winner, and one auction has a leading bid.
func TestUpgradeCountsEachSaleOfVersion1AuctionOnce(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	buyer := w.addPlayer(southShard, 1000)
	expiredID := w.createDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 1000")
	inTransitID, openID := w.createDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 2000"), w.createDrop(buyoutAuctionTerms)
	for _, id := range []uint64{inTransitID, openID} {
		w.requireWrite("ok", buyer, bidFormat, w.getDrop(id).GetAuctionListingIds()[0], 10)
	}
	w.isolateRegion(2, true)
	w.advanceTime(2 * time.Second)
	w.setVersion(format.Latest)
	for _, shard := range w.shards {
		w.commitEntry(shard)
	}
	w.healNetwork()
	for id, expected := range map[uint64]string{expiredID: "closed 0 0", inTransitID: "sold_out 0 1", openID: "open 2 0"} {
		drop := w.getDrop(id)
		requireEqual(t, "state and auction counts", fmt.Sprint(drop.GetState(), " ", drop.GetOpenAuctionCount(), drop.GetSoldAuctionCount()), expected)
	}
}

// The stock of the draws exceeds the serials that their creator owns until the next restore.
func TestRestoredDrawsTakeNoSerialOfLaterRestore(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	var ids []uint64
	entrants := map[uint64][]string{}
	for range 11 {
		id := w.createDrop("stock_count: 10000 " + drawTerms)
		ids, entrants[id] = append(ids, id), w.enterDraw(id, 0, 1)
	}
	restore, lastSerial := w.backUp(), uint64(0)
	for _, id := range []uint64{ids[10], ids[0]} {
		restore()
		w.requireWrite("ok", operator, controlDropFormat, id, "CLOSE")
		w.requireReload()
		w.advanceWithEntries(500 * time.Millisecond)
		w.checkDraw(id, entrants[id])
		requireEqual(t, "first_serial is above the serials of the previous restore", w.getDrop(id).GetFirstSerial() > lastSerial, true)
		lastSerial = w.getDrop(id).GetFirstSerial()
	}
}

// The winner's region is the last to reach version 3, and has the copy or still waits for it.
func TestSoldOutDropOfVersion1IsNeverClosedDuringUpgrade(t *testing.T) {
	t.Parallel()
	for _, isDelivered := range []bool{false, true} {
		t.Run(fmt.Sprint("is_delivered=", isDelivered), func(t *testing.T) {
			w := newCheckedWorld(t)
			w.setVersion(format.Version1)
			buyer, id := w.addPlayer(southShard, 10), w.createDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 1000")
			if w.requireWrite("ok", buyer, bidFormat, w.getDrop(id).GetAuctionListingIds()[0], 10); !isDelivered {
				w.getDelay = func(_, destination topology.ShardID) time.Duration {
					return time.Duration(destination.Region()/2) * 3 * time.Second
				}
			}
			w.advanceTime(time.Second)
			if w.setVersion(format.Latest); isDelivered {
				w.isolateRegion(2, true)
			}
			w.advanceWithEntries(time.Second)
			w.requireReload()
			requireEqual(t, "state before the winner's report", w.getDrop(id).GetState(), "open")
			w.healNetwork()
			w.advanceWithEntries(10 * time.Second) // The confirmations take two round trips.
			requireEqual(t, "final state", w.getDrop(id).GetState(), "sold_out")
		})
	}
}
