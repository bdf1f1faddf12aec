package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

// restrictedTrade has east:1 offer 100 gold and confirm, then a restriction, and then the committing confirmation.
const restrictedTrade = `write 1000 1010 | player:"east:1" idempotency_key:"a" open_trade{counterparty:"west:1" duration_ms:5000 amounts{asset:"gold" quantity:100}} | outcome:OUTCOME_OK version:2 timestamp:1005 id:7
write 1020 1030 | player:"east:1" idempotency_key:"b" confirm_trade{trade_id:7 offer_version:1} | outcome:OUTCOME_OK version:4 timestamp:1025
write 1040 1050 | player:"east:1" idempotency_key:"c" %s | outcome:OUTCOME_OK version:6 timestamp:1045 %s
write 1060 1070 | player:"west:1" idempotency_key:"d" confirm_trade{trade_id:7 offer_version:1} | outcome:OUTCOME_OK version:3 timestamp:1065
operator_action
object | trade{trade_id:7 offer_version:1 state:"committed"}
player east:1 7 gold=900
player east:2 1 gold=1000
player west:1 4 gold=1100
`

func TestSettlementUnderAConfirmedRestrictionIsAViolation(t *testing.T) {
	bindingUpdate := fmt.Sprintf("update_catalog{catalog_toml:%q}", strings.Replace(testCatalog, `"currency"`, `"currency", soulbound = true`, 1))
	for restriction, expected := range map[string]string{"freeze_player{frozen:true}": "frozen player=east:1", bindingUpdate: "soulbound asset=gold"} {
		if report := checkTextAtVersion(format.Latest, fmt.Sprintf(restrictedTrade, restriction, "")); report.ViolationCount != 1 || !strings.Contains(fmt.Sprintf("%+v", report), expected) {
			t.Errorf("report = %+v, expected one violation with %q", report, expected)
		}
		if report := checkTextAtVersion(format.Latest, fmt.Sprintf(restrictedTrade, restriction, `unconfirmed_regions:"west"`)); report.ViolationCount != 0 {
			t.Errorf("report with an unconfirmed region = %+v, expected no violation", report)
		}
	}
}
