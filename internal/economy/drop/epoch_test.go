package drop_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func buyDropCopy(w *economytest.World, buyer string, id uint64) (serial uint64) {
	result := w.RequireWrite("ok", buyer, economytest.BuyDropFormat, id)
	return result.GetSerial()
}

func TestDropCreatedBeforeRestoredRegionStartsKeepsItsSerials(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer := w.AddPlayer(economytest.SouthShard, 1000)
	var backups []*kv.Batch
	for _, shard := range w.Shards {
		backups = append(backups, w.CopyRecords(shard, true))
	}
	for index, shard := range w.Shards {
		w.InstallRecords(shard, backups[index])
	}
	startSouth := w.StopRegion(2)
	w.AdvanceWithEntries(3 * time.Second)
	id := w.CreateDrop("regions: 'south' stock_count: 3 " + buyoutAuctionTerms)
	w.AdvanceWithEntries(time.Second)
	startSouth()
	w.HealNetwork()
	w.RequireReload()
	drop := w.GetDrop(id)
	economytest.RequireEqual(t, "serial of the first sale", buyDropCopy(w, buyer, id), drop.GetFirstSerial())
	economytest.RequireEqual(t, "serial of the first auction", w.GetListing(drop.GetAuctionListingIds()[0]).GetItem().GetSerial(), drop.GetFirstSerial()+3)
}

// The south is cut off from before the drop's creation until the backup. Only the machine that runs the restore has the true time.
func TestDropRestoredUnderSlowClocksIssuesNoSerialTwice(t *testing.T) {
	t.Parallel()
	for _, wasRestored := range []bool{false, true} {
		w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
		if wasRestored {
			w.BackUp()()
		}
		buyer, cutAt := w.AddPlayer(economytest.SouthShard, 1000), w.Now
		w.IsolateRegion(2, true)
		w.AdvanceTime(time.Second)
		id := w.CreateDrop("regions: 'south' stock_count: 3")
		restoreAt := w.BackUpForRestoreAt()
		w.HealNetwork()
		lostSerial, trueTime := buyDropCopy(w, buyer, id), w.Now.Add(time.Minute)
		w.Now, w.Packets = cutAt, nil
		restoreAt(trueTime)
		w.AdvanceWithEntries(2 * time.Second)
		economytest.RequireEqual(t, "the serial was issued before", buyDropCopy(w, buyer, id) == lostSerial, false)
	}
}

func TestUpgradeRenewsSerialsOfAuctionsThatVersion2Restored(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	buyer := w.AddPlayer(economytest.SouthShard, 1000)
	createAuction := func() uint64 {
		return w.GetDrop(w.CreateDrop("stock_count: 3 " + buyoutAuctionTerms)).GetAuctionListingIds()[0]
	}
	buyAuction := func(id uint64) (serial uint64) {
		result := w.RequireWrite("ok", buyer, economytest.BidFormat, id, 50)
		return result.GetSerial()
	}
	restoredID := createAuction()
	restoreAt := w.BackUpForRestoreAt()
	lostSerial := buyAuction(restoredID)
	w.AdvanceTime(time.Second)
	restoreAt(0) // Version 2 has no RestoredAt.
	w.AdvanceWithEntries(3 * time.Second)
	laterID := createAuction()
	expectedSerial := w.GetListing(laterID).GetItem().GetSerial()
	w.SetVersion(format.Version3)
	w.AdvanceWithEntries(time.Second)
	economytest.RequireEqual(t, "the serial was issued before", buyAuction(restoredID) == lostSerial, false)
	economytest.RequireEqual(t, "serial of an auction created after the restore", buyAuction(laterID), expectedSerial)
}

func TestUpgradeRenewsSeedOfDrawThatVersion2Restored(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	restoredID := w.CreateDrop("stock_count: 2 " + economytest.DrawTerms)
	players := w.EnterDraw(restoredID, economytest.SouthShard, 3)
	getSeedHash := func(id uint64) []byte { return w.GetDrop(id).GetDraw().GetSeedHash() }
	restoreAt, usedHashes := w.BackUpForRestoreAt(), map[string]bool{string(getSeedHash(restoredID)): true}
	for _, isRaisedByMessage := range []bool{false, false, true, true} {
		w.SetVersion(format.Version2)
		w.Now = w.Now.Add(time.Second)
		restoreAt(0)
		laterID := w.CreateDrop("stock_count: 2 " + economytest.DrawTerms)
		laterHash := getSeedHash(laterID)
		if isRaisedByMessage {
			w.ByID[economytest.SouthShard].Builder.Version = format.Version3
			w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, laterID, "PAUSE")
		}
		w.SetVersion(format.Version3)
		w.AdvanceWithEntries(100 * time.Millisecond)
		hash := string(getSeedHash(restoredID))
		economytest.RequireEqual(t, fmt.Sprint("the seed was used before, with isRaisedByMessage=", isRaisedByMessage), usedHashes[hash], false)
		economytest.RequireEqual(t, "a draw created after the restore keeps its seed", bytes.Equal(getSeedHash(laterID), laterHash), true)
		usedHashes[hash] = true
	}
	w.AdvanceWithEntries(time.Minute)
	w.CheckDraw(restoredID, players)
}

// checkSerialAfterRestore restores a backup of format.Version1 from before a purchase, and repeats the purchase.
// The first release restored the records unchanged, and later ones mark them.
func checkSerialAfterRestore(t *testing.T, marksRecords bool) error {
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	buyer, id := w.AddPlayer(economytest.SouthShard, 1000), w.CreateDrop("stock_count: 3")
	var backups []*kv.Batch
	for _, shard := range w.Shards {
		backups = append(backups, w.CopyRecords(shard, marksRecords))
	}
	lostSerial := buyDropCopy(w, buyer, id)
	for index, shard := range w.Shards {
		w.InstallRecords(shard, backups[index])
	}
	if !marksRecords {
		w.AdvanceWithEntries(time.Second)
	}
	w.SetVersion(format.Latest)
	w.AdvanceWithEntries(time.Second)
	if buyDropCopy(w, buyer, id) == lostSerial {
		return fmt.Errorf("serial=%d was issued before the restore too", lostSerial)
	}
	return nil
}

func TestRestoreRenewsSerialsOfDropOfVersion1(t *testing.T) {
	t.Parallel()
	economytest.RequireNoError(t, checkSerialAfterRestore(t, true))
}

func TestUpgradeRenewsSerialsOfDropThatVersion1Restored(t *testing.T) {
	t.Parallel()
	expectedfailure.Require(t, "changes-4", checkSerialAfterRestore(t, false))
}
