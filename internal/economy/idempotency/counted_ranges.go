package idempotency

import (
	"errors"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// ListCountedRanges returns the keys that are stored individually. The shard must have run no version before format.Version3.
func ListCountedRanges(checkpoint kv.Reader) ([]kv.CountedRange, error) {
	stored, err := loadWatermarks(checkpoint)
	opaqueCount := uint64(0)
	if last := len(stored.keyCounts) - 1; last >= 0 && stored.keyCounts[last].bucket == opaqueBucket {
		opaqueCount, stored.keyCounts = stored.keyCounts[last].keyCount, stored.keyCounts[:last]
	}
	firstTimed := makeRecordKey(individualPrefix, command.KeyID{High: stored.getFirstBucketStart() << generationShift})
	firstOpaque := makeRecordKey(individualPrefix, command.KeyID{}.GetPermanentID())
	timed := kv.CountedRange{Retained: kv.Range{Lower: firstTimed[:], Upper: firstOpaque[:]}, Pruned: kv.Range{Lower: individualPrefix[:], Upper: firstTimed[:]}}
	// A bucket's count includes the keys in generations.
	timed.IsComplete = func() (bool, error) {
		summary := StoreSummary{watermarks: stored}
		addRecord := func(key, value []byte) error {
			_, err := summary.AddRecord(key, value)
			return err
		}
		err := errors.Join(kv.ScanRange(checkpoint, generationPrefix[:], kv.GetPrefixEnd(generationPrefix[:]), addRecord),
			kv.ScanRange(checkpoint, firstTimed[:], firstOpaque[:], addRecord))
		return len(summary.ListLosses()) == 0, err
	}
	opaque := kv.Range{Lower: firstOpaque[:], Upper: kv.GetPrefixEnd(individualPrefix[:])}
	return []kv.CountedRange{timed, kv.NewCountedRange(checkpoint, opaque, opaqueCount, kv.CountRecord)}, err
}
