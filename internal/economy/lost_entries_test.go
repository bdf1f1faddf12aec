package economy_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// copyRecords checkpoints a shard and copies its store. A copy for a restore is marked.
func (w *world) copyRecords(shard *testShard, isRestore bool) *kv.Batch {
	w.restartLeaders()
	batch := new(kv.Batch)
	requireNoError(w.t, kv.ScanRange(shard.leader.store, []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) (err error) {
		if isRestore {
			value, err = economy.MarkRestored(shard.id, w.now, key, economy.RedactRecord(key, value))
		}
		batch.Set(key, value)
		return err
	}))
	return batch
}

// installRecords replaces all disks of a shard.
func (w *world) installRecords(shard *testShard, records *kv.Batch) {
	shard.log = nil
	for _, target := range []*replica{&shard.leader, &shard.follower} {
		target.store, target.checkpointIndex = kv.NewMemory(), 0
		target.store.Apply(records)
		w.restartReplica(shard, target)
	}
	clear(w.sent)
}

// backUp returns a function that restores the whole world, a second later.
func (w *world) backUp() (restore func()) {
	var backups []*kv.Batch
	for _, shard := range w.shards {
		backups = append(backups, w.copyRecords(shard, true))
	}
	return func() {
		w.now = w.now.Add(time.Second)
		for index, shard := range w.shards {
			w.installRecords(shard, backups[index])
			requireEqual(w.t, "is initial", shard.leader.state.IsInitial(), true)
			w.commitEntry(shard)
		}
		w.now = w.now.Add(time.Millisecond)
	}
}

func TestShardBehindItsPeerHalts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// The shard sends and receives in the entries that it loses, and sends again afterwards.
		lostSendCount, lostReceiveCount, laterSendCount int
		isHalted                                        bool
	}{
		"nothing lost":               {laterSendCount: 1},
		"behind the sequence":        {lostSendCount: 2, laterSendCount: 1, isHalted: true},
		"at the sequence again":      {lostSendCount: 2, laterSendCount: 2, isHalted: true},
		"past the sequence again":    {lostSendCount: 2, laterSendCount: 3, isHalted: true},
		"behind its acknowledgement": {lostReceiveCount: 1, isHalted: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testLayout, 1)
			shard, peer := w.shards[0], w.byID[topology.NewShardID(1, 0)]
			ana, kai := w.addPlayer(shard.id, 1000), w.addPlayer(peer.id, 1000)
			transfer := func(count int, sender, recipient string) {
				for range count {
					w.requireWrite("ok", sender, transferFormat, recipient, 1)
				}
			}
			// The checksums start in the middle of a channel that has messages of version 1.
			for _, version := range []format.Version{format.Version1, format.Version2} {
				w.setVersion(version)
				transfer(1, ana, kai)
			}
			oldDisk := w.copyRecords(shard, false)
			transfer(test.lostSendCount, ana, kai)
			transfer(test.lostReceiveCount, kai, ana)
			w.installRecords(shard, oldDisk)
			w.isolateRegion(1, false)
			transfer(test.laterSendCount, ana, kai)

			w.restartLeaders()
			shard.builder.AddChannelPosition(outbox.NewChannelPosition(peer.leader.state.Outbox(), peer.leader.state.Inbox(), shard.id, outbox.LaneTransfer))
			assets := fmt.Sprintf("gold=%d", 998-test.laterSendCount)
			for range 2 {
				w.requireWrite(map[bool]string{true: "unavailable", false: "ok"}[test.isHalted], ana, "acquire_lease {}")
				w.restartLeaders()
				cause, isHalted := shard.leader.state.GetHaltCause()
				requireEqual(t, "is halted by the peer", isHalted && cause == peer.id, test.isHalted)
				w.requireAssets(ana, assets)
			}
		})
	}
}

func TestRestoredShardStaysBelowIDsOfNextRestore(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 1000)
	w.addPlayer(w.layout.GetShardMap().GetPlayerShard(topology.PlayerID{}), 0)
	restore := w.backUp()
	const dropFormat = "create_drop {item: 'sword' currency: 'gold' price: 1 stock_count: %d auction_count: %d auction {starting_bid: 1} auction_duration_ms: 60000}"
	var lastSerial, lastAuctionID uint64
	for range 3 {
		restore()
		w.requireWrite("id_rate_limited", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 33}}")
		w.now = w.now.Add(2 * time.Second)
		w.requireWrite("id_rate_limited", operator, dropFormat, 70_000, 1)
		w.requireWrite("id_rate_limited", operator, dropFormat, 1, 3)
		drop := w.sendQuery("get_drop {drop_id: %d}", w.requireWrite("ok", operator, dropFormat, 60_000, 1).Reference).GetDrop()
		const auctionSequenceMask = 1<<31 - 1
		firstAuctionID := drop.GetAuctionListingIds()[0] & auctionSequenceMask
		requireEqual(t, "the serials and auctions are new", drop.GetFirstSerial() > lastSerial && firstAuctionID > lastAuctionID, true)
		lastSerial, lastAuctionID = drop.GetFirstSerial()+60_000, firstAuctionID
	}
}

func TestConfirmationOfLostOfferCommitsNoOtherOffer(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
		const offerFormat = "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: %d}}"
		tradeID := w.requireWrite("ok", ana, "open_trade {counterparty: %q duration_ms: 60000}", kai).Reference
		restore := w.backUp()
		lostVersion := w.requireWrite("ok", kai, offerFormat, tradeID, 900).Reference
		restore()
		w.requireWrite("ok", kai, offerFormat, tradeID, 1)
		w.requireWrite("offer_changed", ana, "confirm_trade {trade_id: %d offer_version: %d}", tradeID, lostVersion)
	})
}
