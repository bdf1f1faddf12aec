package economy_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
)

// backUpForRestoreAt returns a function that restores the whole world on a machine whose clock reads restoredAt.
func (w *world) backUpForRestoreAt() func(restoredAt hlc.Timestamp) {
	var backups []*kv.Memory
	for index, shard := range w.shards {
		backups = append(backups, kv.NewMemory())
		backups[index].Apply(w.copyRecords(shard, false))
	}
	return func(restoredAt hlc.Timestamp) {
		for index, shard := range w.shards {
			batch := new(kv.Batch)
			requireNoError(w.t, kv.ScanRange(backups[index], []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) error {
				value, err := economy.MarkRestored(shard.id, restoredAt, key, value)
				batch.Set(key, value)
				return err
			}))
			w.installRecords(shard, batch)
			w.commitEntry(shard)
		}
		w.now = w.now.Add(time.Millisecond)
	}
}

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
			w := newWorld(t, testLayout, 1)
			ana := w.addPlayer(0, 1000)
			restoreAt, startTime, trueTime := w.backUpForRestoreAt(), w.now, w.now
			issued := map[uint64]bool{}
			for index, step := range steps {
				trueTime = trueTime.Add(time.Minute)
				if w.now = trueTime.Add(step.cellError); step.isCellClockReset {
					w.now = startTime
				}
				restoreAt(trueTime.Add(step.operatorError))
				if step.isBackedUp {
					restoreAt = w.backUpForRestoreAt()
				}
				serial := w.requireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}").Reference
				requireEqual(t, fmt.Sprintf("serial=%d of step=%d was issued before", serial, index), issued[serial], false)
				issued[serial] = true
			}
		})
	}
}

func TestRestoreUnderTwoWrongClocksIssuesNoSerialTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	ana := w.addPlayer(0, 1000)
	restoreAt, startTime := w.backUpForRestoreAt(), w.now
	var serials [2]uint64
	for index := range serials {
		w.now = startTime // The cells and the operator's machine start at one fixed time.
		restoreAt(startTime)
		serials[index] = w.requireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}").Reference
	}
	var failure error
	if serials[0] == serials[1] {
		failure = fmt.Errorf("both restored worlds issued serial=%d", serials[0])
	}
	expectedfailure.Require(t, "K18", failure)
}

func TestRestoredShardIssuesIDsAfterItsClockIsSetBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	ana, trueTime := w.addPlayer(0, 1000), w.now
	restore := w.backUp()
	w.now = w.now.Add(time.Hour)
	restore()
	w.now = trueTime.Add(time.Minute)
	w.shards[0].builder.AddCellTime(hlc.EntryTime{CellTime: w.now, Continuity: hlc.Accepted})
	w.commitEntry(w.shards[0])
	w.now = w.now.Add(time.Millisecond)
	w.requireWrite("ok", ana, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1}}")
}
