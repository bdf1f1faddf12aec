package economy_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
)

func (w *world) buyDropCopy(buyer string, id uint64) (serial uint64) {
	result := w.requireWrite("ok", buyer, buyDropFormat, id)
	return result.GetSerial()
}

func TestDropCreatedBeforeRestoredRegionStartsKeepsItsSerials(t *testing.T) {
	w := newCheckedWorld(t)
	buyer := w.addPlayer(southShard, 1000)
	var backups []*kv.Batch
	for _, shard := range w.shards {
		backups = append(backups, w.copyRecords(shard, true))
	}
	for index, shard := range w.shards {
		w.installRecords(shard, backups[index])
	}
	startSouth := w.stopRegion(2)
	w.advanceWithEntries(3 * time.Second)
	id := w.createDrop("regions: 'south' stock_count: 3 " + buyoutAuctionTerms)
	w.advanceWithEntries(time.Second)
	startSouth()
	w.healNetwork()
	w.requireReload()
	drop := w.getDrop(id)
	requireEqual(t, "serial of the first sale", w.buyDropCopy(buyer, id), drop.GetFirstSerial())
	requireEqual(t, "serial of the first auction", w.getListing(drop.GetAuctionListingIds()[0]).GetItem().GetSerial(), drop.GetFirstSerial()+3)
}

// The south is cut off from before the drop's creation until the backup. Only the machine that runs the restore has the true time.
func TestDropRestoredUnderSlowClocksIssuesNoSerialTwice(t *testing.T) {
	for _, wasRestored := range []bool{false, true} {
		w := newWorld(t, testLayout, 1)
		if wasRestored {
			w.backUp()()
		}
		buyer, cutAt := w.addPlayer(southShard, 1000), w.now
		w.isolateRegion(2, true)
		w.advanceTime(time.Second)
		id := w.createDrop("regions: 'south' stock_count: 3")
		restoreAt := w.backUpForRestoreAt()
		w.healNetwork()
		lostSerial, trueTime := w.buyDropCopy(buyer, id), w.now.Add(time.Minute)
		w.now, w.packets = cutAt, nil
		restoreAt(trueTime)
		w.advanceWithEntries(2 * time.Second)
		requireEqual(t, "the serial was issued before", w.buyDropCopy(buyer, id) == lostSerial, false)
	}
}

func TestUpgradeRenewsSerialsOfAuctionsThatVersion2Restored(t *testing.T) {
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	buyer := w.addPlayer(southShard, 1000)
	createAuction := func() uint64 {
		return w.getDrop(w.createDrop("stock_count: 3 " + buyoutAuctionTerms)).GetAuctionListingIds()[0]
	}
	buyAuction := func(id uint64) (serial uint64) {
		result := w.requireWrite("ok", buyer, bidFormat, id, 50)
		return result.GetSerial()
	}
	restoredID := createAuction()
	restoreAt := w.backUpForRestoreAt()
	lostSerial := buyAuction(restoredID)
	w.advanceTime(time.Second)
	restoreAt(0) // Version 2 has no RestoredAt.
	w.advanceWithEntries(3 * time.Second)
	laterID := createAuction()
	expectedSerial := w.getListing(laterID).GetItem().GetSerial()
	w.setVersion(format.Version3)
	w.advanceWithEntries(time.Second)
	requireEqual(t, "the serial was issued before", buyAuction(restoredID) == lostSerial, false)
	requireEqual(t, "serial of an auction created after the restore", buyAuction(laterID), expectedSerial)
}
