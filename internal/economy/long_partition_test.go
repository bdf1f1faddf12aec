package economy_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// With the background load at full scale, each shard of an isolated region of 45% queues this backlog in 15 hours.
func TestBacklogToUnreachableRegionRefusesNoLocalWrite(t *testing.T) {
	t.Parallel()
	const backlogMessageCount = 16_000_000
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.HasFollowers = false
	seller, buyer, remote := w.AddPlayer(1, 1000), w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 0)
	listingID := w.ListOre(seller, 10, "unit_price: 30")
	w.IsolateRegion(0, true)
	const transferFormat = "transfer {recipient: %q amounts {asset: 'gold' quantity: 1}}"
	w.RequireWrite("ok", buyer, transferFormat, remote)
	queue := w.ByID[0].Leader.State.Outbox()
	transfer := queue.Read(economytest.WestShard, outbox.GetStagingLane(w.Now), 1, 1<<10)
	for message := range transfer.Messages() {
		for queue.Len() < backlogMessageCount {
			queue.Append(economytest.WestShard, outbox.LaneBacklog, message)
		}
	}
	transferKey := w.QueueWrite(buyer, w.NewKey(), transferFormat, seller)
	buyKey := w.QueueWrite(buyer, w.NewKey(), economytest.BuyFormat, listingID, 1, 30)
	w.RunUntilIdle()
	if transferCode, buyCode := w.Results[transferKey].Code.String(), w.Results[buyKey].Code.String(); transferCode != "ok" || buyCode != "ok" {
		t.Errorf("inside the region, a transfer has code=%s and a purchase code=%s; expected ok for both", transferCode, buyCode)
	}
}

func TestBacklogToUnreachableRegionDoesNotRefuseLocalWrites(t *testing.T) {
	t.Parallel()
	const backlogCount = 16_000_000
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.HasFollowers = false
	buyer, seller := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
	listingID := w.ListOre(seller, 1, "unit_price: 100")
	w.IsolateRegion(1, true)
	// These stand for the transfers of a long partition. They are never delivered.
	for range backlogCount {
		w.Shards[0].Leader.State.Outbox().Append(economytest.WestShard, outbox.LaneBacklog, nil)
	}
	purchase := w.QueueWrite(buyer, w.NewKey(), economytest.BuyFormat, listingID, 1, 100)
	transfer := w.QueueWrite(buyer, w.NewKey(), economytest.TransferFormat, seller, 1)
	w.RunUntilIdle()
	economytest.RequireEqual(t, "codes of a buy and a transfer within one shard", w.CountCodes([]command.KeyID{purchase, transfer}), "ok:2")
	remoteTransfer := w.QueueWrite(buyer, w.NewKey(), economytest.TransferFormat, "west:1", 1)
	w.RunUntilIdle()
	w.RequireCode(remoteTransfer, "outbox_full")
}
