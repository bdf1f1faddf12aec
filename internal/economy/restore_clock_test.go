package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRestoreUnderWrongClockIssuesNoSerialTwice(t *testing.T) {
	t.Parallel()
	const offset = time.Hour
	// Each step restores the last backup under the given errors of two clocks, and then mints.
	type step struct {
		cellError, operatorError time.Duration
		// isCellClockReset starts the cells at one fixed time, as on machines without a time server.
		isCellClockReset, isBackedUp bool
	}
	for name, steps := range map[string][]step{
		"cells behind the backup":        {{cellError: -offset}, {cellError: -offset}},
		"cells start at one time":        {{isCellClockReset: true}, {isCellClockReset: true}},
		"cells ahead at one restore":     {{cellError: offset, isBackedUp: true}, {}, {}},
		"operator ahead at one restore":  {{operatorError: offset, isBackedUp: true}, {}, {isBackedUp: true}, {}},
		"operator behind at any restore": {{operatorError: -offset, isBackedUp: true}, {operatorError: -offset}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
			ana := w.AddPlayer(0, 1000)
			restoreAt, startTime, trueTime := w.BackUpForRestoreAt(), w.Now, w.Now
			issued := map[uint64]bool{}
			for index, step := range steps {
				trueTime = trueTime.Add(time.Minute)
				if w.Now = trueTime.Add(step.cellError); step.isCellClockReset {
					w.Now = startTime
				}
				restoreAt(trueTime.Add(step.operatorError))
				if step.isBackedUp {
					restoreAt = w.BackUpForRestoreAt()
				}
				serial := w.RequireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}").Reference
				economytest.RequireEqual(t, fmt.Sprintf("serial=%d of step=%d was issued before", serial, index), issued[serial], false)
				issued[serial] = true
			}
		})
	}
}

func TestRestoreUnderTwoWrongClocksIssuesNoSerialTwice(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	ana := w.AddPlayer(0, 1000)
	restoreAt, startTime := w.BackUpForRestoreAt(), w.Now
	var serials [2]uint64
	for index := range serials {
		w.Now = startTime // The cells and the operator's machine start at one fixed time.
		restoreAt(startTime)
		serials[index] = w.RequireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}").Reference
	}
	var failure error
	if serials[0] == serials[1] {
		failure = fmt.Errorf("both restored worlds issued serial=%d", serials[0])
	}
	expectedfailure.Require(t, "K18", failure)
}

func TestRestoredShardIssuesIDsAfterItsClockIsSetBack(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	ana, trueTime := w.AddPlayer(0, 1000), w.Now
	restore := w.BackUp()
	w.Now = w.Now.Add(time.Hour)
	restore()
	w.Now = trueTime.Add(time.Minute)
	w.Shards[0].Builder.AddCellTime(hlc.EntryTime{CellTime: w.Now, Continuity: hlc.Accepted})
	w.CommitEntry(w.Shards[0])
	w.Now = w.Now.Add(time.Millisecond)
	w.RequireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}")
}

func TestFreezeAfterTheBackupOutlastsAWholeRestore(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	ana := w.AddPlayer(0, 1000)
	restore := w.BackUp()
	w.SetFrozen(ana, true)
	restore()
	var failure error
	if !w.GetPlayer(ana).GetFrozen() {
		failure = fmt.Errorf("player=%s has frozen=false after the restore, expected true", ana)
	}
	expectedfailure.Require(t, "U4", failure)
}
