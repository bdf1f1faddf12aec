package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCompactionRateFollowsTheDepthOfLevel0(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		category vfs.DiskWriteCategory
		depth    int
		expected time.Duration
	}{
		{compactionCategory, 0, time.Second},
		{compactionCategory, targetDepth + 2*depthPerDoubling, time.Second / 4},
		{"pebble-memtable-flush", 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startedAt := newCompactionPacer(vfs.NewMem()), time.Now()
			pacer.start(func() int { return test.depth })
			file, err := pacer.Create("1.sst", test.category)
			if err == nil {
				_, err = file.Write(make([]byte, minCompactionRate+tableWriteSizeBytes))
			}
			if elapsed := time.Since(startedAt).Round(time.Millisecond); err != nil || elapsed != test.expected {
				t.Errorf("category=%s at depth=%d took %v of simulated time with error=%v, expected %v", test.category, test.depth, elapsed, err, test.expected)
			}
		})
	}
}

// Closing the store waits for its compactions.
func TestStoppedPacerDelaysNoOpenFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pacer, startedAt := newCompactionPacer(vfs.NewMem()), time.Now()
		pacer.start(func() int { return 0 })
		file, err := pacer.Create("1.sst", compactionCategory)
		if pacer.stop(); err == nil {
			_, err = file.Write(make([]byte, 2*minCompactionRate))
		}
		if elapsed := time.Since(startedAt); err != nil || elapsed != 0 {
			t.Errorf("the write took %v of simulated time with error=%v, expected neither", elapsed, err)
		}
	})
}
