package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

const itemHistory = `write 10 20 | player:"east:1" idempotency_key:"a" mint{amounts{asset:"sword" quantity:1 attributes:"old" properties{key:"level" value:5}}} | outcome:OUTCOME_OK version:2 serial:9
write 30 40 | player:"east:1" idempotency_key:"b" exchange{update{serial:9 expected_item_version:0 soulbound:true properties{key:"fire" value:3}}} | outcome:OUTCOME_OK version:3 item_version:1
write 50 60 | player:"east:1" idempotency_key:"c" exchange{update{serial:9 expected_item_version:1 soulbound:false removed_properties:"level"}} | outcome:OUTCOME_OK version:4 item_version:2
read 70 80 | get_player{player:"east:1"} | player{version:4 available{asset:"gold" quantity:1000} available{asset:"sword" quantity:1 serial:9 attributes:"old" properties{key:"fire" value:3} item_version:2}}
write 90 95 | player:"east:1" idempotency_key:"d" transfer{recipient:"west:1" amounts{asset:"sword" serial:9}} | outcome:OUTCOME_OK version:5
player east:1 5 gold=1000
player east:2 1 gold=1000
player west:1 2 gold=1000 sword#9
`

// requirePlantedViolations checks that text has no violation, and that each replacement of its first string by its second has one with its third.
func requirePlantedViolations(t *testing.T, text string, defects [][3]string) {
	t.Helper()
	if report := checkTextAtVersion(format.Latest, text); report.ViolationCount != 0 {
		t.Fatalf("the correct history has violations: %v", report.Violations)
	}
	for _, defect := range defects {
		report := checkTextAtVersion(format.Latest, strings.Replace(text, defect[0], defect[1], 1))
		if !strings.Contains(fmt.Sprint(report.Violations), defect[2]) {
			t.Errorf("replacing %q by %q gives the violations %v, expected one with %q", defect[0], defect[1], report.Violations, defect[2])
		}
	}
}

func TestWrongItemStateIsAViolation(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, itemHistory, [][3]string{
		{"expected_item_version:1", "expected_item_version:0", "got item_version=2"},
		{"version:4 item_version:2", "version:4 item_version:1", "got item_version=1"},
		{"soulbound:false", "", "soulbound item with serial=9"},
		{"value:3} item_version:2", "value:4} item_version:2", "expected the state"},
		{`properties{key:"fire" value:3} item_version:2`, `properties{key:"level" value:5}`, "without an acknowledged update"},
	})
}
