package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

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
			w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
			shard, peer := w.Shards[0], w.ByID[topology.NewShardID(1, 0)]
			ana, kai := w.AddPlayer(shard.ID, 1000), w.AddPlayer(peer.ID, 1000)
			transfer := func(count int, sender, recipient string) {
				for range count {
					w.RequireWrite("ok", sender, economytest.TransferFormat, recipient, 1)
				}
			}
			// The checksums start in the middle of a channel that has messages of version 1.
			for _, version := range []format.Version{format.Version1, format.Version2} {
				w.SetVersion(version)
				transfer(1, ana, kai)
			}
			oldDisk := w.CopyRecords(shard, false)
			transfer(test.lostSendCount, ana, kai)
			transfer(test.lostReceiveCount, kai, ana)
			w.InstallRecords(shard, oldDisk)
			w.IsolateRegion(1, false)
			transfer(test.laterSendCount, ana, kai)

			w.RestartLeaders()
			shard.Builder.AddChannelPosition(outbox.NewChannelPosition(peer.Leader.State.Outbox(), peer.Leader.State.Inbox(), shard.ID, outbox.LaneTransfer))
			assets := fmt.Sprintf("gold=%d", 998-test.laterSendCount)
			for range 2 {
				w.RequireWrite(map[bool]string{true: "unavailable", false: "ok"}[test.isHalted], ana, "acquire_lease {}")
				w.RestartLeaders()
				cause, isHalted := shard.Leader.State.GetHaltCause()
				economytest.RequireEqual(t, "is halted by the peer", isHalted && cause == peer.ID, test.isHalted)
				w.RequireAssets(ana, assets)
			}
		})
	}
}

func TestRestoredShardStaysBelowIDsOfNextRestore(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	w.AddPlayer(w.Layout.GetShardMap().GetPlayerShard(topology.PlayerID{}), 0)
	restore := w.BackUp()
	const dropFormat = "create_drop {item: 'sword' currency: 'gold' price: 1 stock_count: %d auction_count: %d auction {starting_bid: 1} auction_duration_ms: 60000}"
	var lastSerial, lastAuctionID uint64
	for range 3 {
		restore()
		w.RequireWrite("id_rate_limited", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 33}}")
		w.Now = w.Now.Add(2 * time.Second)
		w.RequireWrite("id_rate_limited", economytest.Operator, dropFormat, 70_000, 1)
		w.RequireWrite("id_rate_limited", economytest.Operator, dropFormat, 1, 9) // Three are on one shard.
		drop := w.SendQuery("get_drop {drop_id: %d}", w.RequireWrite("ok", economytest.Operator, dropFormat, 60_000, 1).Reference).GetDrop()
		const auctionSequenceMask = 1<<31 - 1
		firstAuctionID := drop.GetAuctionListingIds()[0] & auctionSequenceMask
		economytest.RequireEqual(t, "the serials and auctions are new", drop.GetFirstSerial() > lastSerial && firstAuctionID > lastAuctionID, true)
		lastSerial, lastAuctionID = drop.GetFirstSerial()+60_000, firstAuctionID
	}
}

func TestConfirmationOfLostOfferCommitsNoOtherOffer(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		const offerFormat = "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: %d}}"
		tradeID := w.RequireWrite("ok", ana, "open_trade {counterparty: %q duration_ms: 60000}", kai).Reference
		restore := w.BackUp()
		lostVersion := w.RequireWrite("ok", kai, offerFormat, tradeID, 900).Reference
		restore()
		w.RequireWrite("ok", kai, offerFormat, tradeID, 1)
		w.RequireWrite("offer_changed", ana, "confirm_trade {trade_id: %d offer_version: %d}", tradeID, lostVersion)
	})
}
