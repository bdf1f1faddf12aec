package economy_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// With the background load at full scale, each shard of an isolated region of 45% queues this backlog in 15 hours.
func TestBacklogToUnreachableRegionRefusesNoLocalWrite(t *testing.T) {
	t.Parallel()
	const backlogMessageCount = 16_000_000
	w := newWorld(t, testLayout, 1)
	w.hasFollowers = false
	seller, buyer, remote := w.addPlayer(1, 1000), w.addPlayer(0, 1000), w.addPlayer(westShard, 0)
	listingID := w.listOre(seller, 10, "unit_price: 30")
	w.isolateRegion(0, true)
	const transferFormat = "transfer {recipient: %q amounts {asset: 'gold' quantity: 1}}"
	w.requireWrite("ok", buyer, transferFormat, remote)
	queue := w.byID[0].leader.state.Outbox()
	transfer := queue.Read(westShard, outbox.GetStagingLane(w.now), 1, 1<<10)
	for message := range transfer.Messages() {
		for queue.Len() < backlogMessageCount {
			queue.Append(westShard, outbox.LaneBacklog, message)
		}
	}
	transferKey := w.queueWrite(buyer, w.newKey(), transferFormat, seller)
	buyKey := w.queueWrite(buyer, w.newKey(), buyFormat, listingID, 1, 30)
	w.runUntilIdle()
	if transferCode, buyCode := w.results[transferKey].Code.String(), w.results[buyKey].Code.String(); transferCode != "ok" || buyCode != "ok" {
		t.Errorf("inside the region, a transfer has code=%s and a purchase code=%s; expected ok for both", transferCode, buyCode)
	}
}

func TestBacklogToUnreachableRegionDoesNotRefuseLocalWrites(t *testing.T) {
	t.Parallel()
	const backlogCount = 16_000_000
	w := newWorld(t, testLayout, 1)
	w.hasFollowers = false
	buyer, seller := w.addPlayer(0, 1000), w.addPlayer(0, 1000)
	listingID := w.listOre(seller, 1, "unit_price: 100")
	w.isolateRegion(1, true)
	// These stand for the transfers of a long partition. They are never delivered.
	for range backlogCount {
		w.shards[0].leader.state.Outbox().Append(westShard, outbox.LaneBacklog, nil)
	}
	purchase := w.queueWrite(buyer, w.newKey(), buyFormat, listingID, 1, 100)
	transfer := w.queueWrite(buyer, w.newKey(), transferFormat, seller, 1)
	w.runUntilIdle()
	requireEqual(t, "codes of a buy and a transfer within one shard", w.countCodes([]command.KeyID{purchase, transfer}), "ok:2")
	remoteTransfer := w.queueWrite(buyer, w.newKey(), transferFormat, "west:1", 1)
	w.runUntilIdle()
	w.requireCode(remoteTransfer, "outbox_full")
}
