package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// Shard 0 owns the auction of correctHistory, whose deadline is 1205, and has created the drop of announcementHistory.
func TestGapExcusesOnlyADelayOnItsOwnShard(t *testing.T) {
	t.Parallel()
	const acceptedBid, closesAt = "version:8 timestamp:245", "closes_at:1205"
	announcedHistory := announcementHistory + strings.Repeat("operator_action\n", 3)
	const earlyBuy, firstRead = "write 1500000 1500010", "read 2000010 2000020"
	for name, test := range map[string]struct {
		history      string
		replacements []string
		expected     string
		isExcused    bool
	}{
		"bid before a moved close":  {correctHistory, []string{acceptedBid, "version:8 timestamp:1205", closesAt, "closes_at:1206"}, "after the listing had ended", true},
		"bid at a moved close":      {correctHistory, []string{acceptedBid, "version:8 timestamp:1206", closesAt, "closes_at:1206"}, "after the listing had ended", false},
		"close before the deadline": {correctHistory, []string{closesAt, "closes_at:1204"}, "its final state is wrong", false},
		"late announcement":         {announcedHistory, []string{earlyBuy, "write 3500000 3500010", firstRead, "read 6000000 6000010"}, "version of drop", true},
		"hidden after a read":       {announcedHistory, []string{earlyBuy, "write 2500000 2500010"}, "version of drop", false},
	} {
		for _, gapShard := range []topology.ShardID{0, topology.NewShardID(1, 0)} {
			report := checkText(strings.NewReplacer(test.replacements...).Replace(test.history) + fmt.Sprintf("gap %d\n", gapShard))
			expected := !test.isExcused || gapShard != 0
			if isFound := strings.Contains(fmt.Sprint(report.Violations), test.expected); isFound != expected {
				t.Errorf("%s with a gap on shard=%d: violations = %q, expected %q to be found: %t", name, gapShard, report.Violations, test.expected, expected)
			}
		}
	}
}
