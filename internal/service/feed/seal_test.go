package feed

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

func TestSealingStepOfBacklogNeitherCopiesNorRetainsItsRest(t *testing.T) {
	const segmentSizeBytes, entryCount = 1024, 64
	var log changeLog
	for index := uint64(1); index <= entryCount; index++ {
		log.appendEntry(Position{Index: index, Timestamp: hlc.Timestamp(index)}, make([]byte, segmentSizeBytes))
	}
	for step := range entryCount / 2 {
		first, last := &log.data[0], &log.data[len(log.data)-1]
		log.applied = log.records[0].Position
		log.sealRecords(segmentSizeBytes)
		if len(log.history.segments) != step+1 {
			t.Fatalf("step %d: the history has %d segments", step, len(log.history.segments))
		}
		if &log.history.segments[step].data[0] == first {
			t.Fatalf("step %d: the segment retains the array of the unapplied records", step)
		}
		if &log.data[len(log.data)-1] != last {
			t.Fatalf("step %d: the unapplied records were copied", step)
		}
	}
}
