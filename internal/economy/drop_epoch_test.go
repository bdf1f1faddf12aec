package economy_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
)

func (w *world) buyDropCopy(buyer string, id uint64) (serial uint64) {
	result := w.requireWrite("ok", buyer, buyDropFormat, id)
	return result.GetSerial()
}

func TestDropCreatedBeforeRestoredRegionStartsKeepsItsSerials(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestUpgradeRenewsSeedOfDrawThatVersion2Restored(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	restoredID := w.createDrop("stock_count: 2 " + drawTerms)
	players := w.enterDraw(restoredID, southShard, 3)
	getSeedHash := func(id uint64) []byte { return w.getDrop(id).GetDraw().GetSeedHash() }
	restoreAt, usedHashes := w.backUpForRestoreAt(), map[string]bool{string(getSeedHash(restoredID)): true}
	for _, isRaisedByMessage := range []bool{false, false, true, true} {
		w.setVersion(format.Version2)
		w.now = w.now.Add(time.Second)
		restoreAt(0)
		laterID := w.createDrop("stock_count: 2 " + drawTerms)
		laterHash := getSeedHash(laterID)
		if isRaisedByMessage {
			w.byID[southShard].builder.Version = format.Version3
			w.requireWrite("ok", "south:0", controlDropFormat, laterID, "PAUSE")
		}
		w.setVersion(format.Version3)
		w.advanceWithEntries(100 * time.Millisecond)
		hash := string(getSeedHash(restoredID))
		requireEqual(t, fmt.Sprint("the seed was used before, with isRaisedByMessage=", isRaisedByMessage), usedHashes[hash], false)
		requireEqual(t, "a draw created after the restore keeps its seed", bytes.Equal(getSeedHash(laterID), laterHash), true)
		usedHashes[hash] = true
	}
	w.advanceWithEntries(time.Minute)
	w.checkDraw(restoredID, players)
}

// checkSerialAfterRestore restores a backup of format.Version1 from before a purchase, and repeats the purchase.
// The first release restored the records unchanged, and later ones mark them.
func checkSerialAfterRestore(t *testing.T, marksRecords bool) error {
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	buyer, id := w.addPlayer(southShard, 1000), w.createDrop("stock_count: 3")
	var backups []*kv.Batch
	for _, shard := range w.shards {
		backups = append(backups, w.copyRecords(shard, marksRecords))
	}
	lostSerial := w.buyDropCopy(buyer, id)
	for index, shard := range w.shards {
		w.installRecords(shard, backups[index])
	}
	if !marksRecords {
		w.advanceWithEntries(time.Second)
	}
	w.setVersion(format.Latest)
	w.advanceWithEntries(time.Second)
	if w.buyDropCopy(buyer, id) == lostSerial {
		return fmt.Errorf("serial=%d was issued before the restore too", lostSerial)
	}
	return nil
}

func TestRestoreRenewsSerialsOfDropOfVersion1(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkSerialAfterRestore(t, true))
}

func TestUpgradeRenewsSerialsOfDropThatVersion1Restored(t *testing.T) {
	t.Parallel()
	expectedfailure.Require(t, "changes-4", checkSerialAfterRestore(t, false))
}
