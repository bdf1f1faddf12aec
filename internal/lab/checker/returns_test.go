package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

func TestReturnNeedsABindingThatTheSourceMayHaveLacked(t *testing.T) {
	const (
		update   = `write %d %d | idempotency_key:"update-%[1]d" update_catalog{catalog_toml:%[3]q} | outcome:OUTCOME_OK version:%[1]d %[4]s` + "\n"
		transfer = `write 70 80 | player:"east:1" idempotency_key:"t" transfer{recipient:"west:1" amounts{asset:"gold" quantity:100}} | outcome:OUTCOME_OK version:2` + "\n"
		trade    = `write 70 72 | player:"east:1" idempotency_key:"a" open_trade{counterparty:"west:1" duration_ms:5000 amounts{asset:"gold" quantity:100}} | outcome:OUTCOME_OK version:2 timestamp:71 id:7
write 74 76 | player:"east:1" idempotency_key:"b" confirm_trade{trade_id:7 offer_version:1} | outcome:OUTCOME_OK version:4 timestamp:75
write 78 80 | player:"west:1" idempotency_key:"d" confirm_trade{trade_id:7 offer_version:1} | outcome:OUTCOME_OK version:3 timestamp:79
object | trade{trade_id:7 offer_version:1 state:"committed"}
`
		returned = "player east:0 999\nplayer east:1 9 gold=1000\nplayer east:2 9 gold=1000\nplayer west:1 9 gold=1000\noperator_action\noperator_action\n"
	)
	bound := strings.Replace(testCatalog, `"currency"`, `"currency", soulbound = true`, 1)
	formatUpdates := func(start int, result string) string {
		return fmt.Sprintf(update, start, start+10, bound, result) + fmt.Sprintf(update, start+20, start+30, testCatalog, result)
	}
	for updates, isViolation := range map[string]bool{
		formatUpdates(30, `unconfirmed_regions:"west"`): true, formatUpdates(30, `unconfirmed_regions:"east"`): false, formatUpdates(100, ""): false,
	} {
		for _, sent := range []string{transfer, trade} {
			if report := checkTextAtVersion(format.Latest, updates+sent+returned); (report.ViolationCount > 0) != isViolation {
				t.Errorf("%s%s: violations = %q, expected is_violation=%t", updates, sent, report.Violations, isViolation)
			}
		}
	}
}
