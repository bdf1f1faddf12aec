package history

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

func TestCursorAtAGapExpiresOnlyIfItMissesAnEntry(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		position, firstRetained uint64
		isExpired               bool
	}{{5, 100, false}, {4, 100, true}, {6, 100, true}, {5, 101, true}} {
		pruned := chunk{ShardLedger: &sunreachv1.ShardLedger{FirstRetained: testCase.firstRetained, NextSequence: 101, GapBounds: []uint64{5, 100}}}
		if err := pruned.visitEntries(0, testCase.position, func(*ledger.Entry) {}); (err != nil) != testCase.isExpired {
			t.Errorf("case=%+v has error=%v", testCase, err)
		}
	}
}
