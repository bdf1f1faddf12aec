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

func TestUncertaintyExcusesOnlyWhatItCanCause(t *testing.T) {
	const (
		players      = "player east:1 9 gold=%d\nplayer east:2 9 gold=%d\nplayer west:1 9 gold=%d\noperator_action\noperator_action\n"
		blockedMint  = `player:"east:1" idempotency_key:"receipt" mint{amounts{asset:"gold" quantity:100}} | `
		lateReceipt  = "write 10 20 | " + blockedMint + "outcome:OUTCOME_UNKNOWN\nrepeat 30 40 | " + blockedMint + `outcome:OUTCOME_ERROR error{code:"player_frozen"}` + "\n"
		transfer     = `write %d %d | player:"east:1" idempotency_key:"t" transfer{recipient:%q amounts{asset:"gold" quantity:100}} | outcome:OUTCOME_OK version:2` + "\n"
		update       = `write %d %d | idempotency_key:"update-%[1]d" update_catalog{catalog_toml:%[3]q} | outcome:OUTCOME_OK version:%[1]d` + "\n"
		tradingOn    = `write 1 2 | idempotency_key:"on" set_switch{feature:FEATURE_TRADING enabled:true} | outcome:OUTCOME_OK` + "\n"
		operator     = "player east:0 99\n"
		bidAt245     = "outcome:OUTCOME_OK version:8 timestamp:245"
		bidAfterEnd  = "outcome:OUTCOME_OK version:8 timestamp:1300"
		laterClosing = "closes_at:1400"
	)
	binding := fmt.Sprintf(update, 30, 40, strings.Replace(testCatalog, `"currency"`, `"currency", soulbound = true`, 1)) + fmt.Sprintf(update, 50, 60, testCatalog) + operator
	lateBid := tradingOn + strings.Repeat("operator_action\n", 9) + strings.Replace(correctHistory, bidAt245, bidAfterEnd, 1)
	for name, testCase := range map[string]struct {
		text        string
		isViolation bool
	}{
		"receipt did not arrive":           {lateReceipt + fmt.Sprintf(players, 1000, 1000, 1000), false},
		"receipt arrived":                  {lateReceipt + fmt.Sprintf(players, 1100, 1000, 1000), false},
		"receipt arrived twice":            {lateReceipt + fmt.Sprintf(players, 1200, 1000, 1000), true},
		"return before a binding":          {binding + fmt.Sprintf(transfer, 10, 20, "west:1") + fmt.Sprintf(players, 1000, 1000, 1000), false},
		"return after the last binding":    {binding + fmt.Sprintf(transfer, 70, 80, "west:1") + fmt.Sprintf(players, 1000, 1000, 1000), true},
		"return within one shard":          {binding + fmt.Sprintf(transfer, 10, 20, "east:2") + fmt.Sprintf(players, 1000, 1000, 1000), true},
		"bid within the added time":        {strings.Replace(lateBid, "closes_at:1205", laterClosing, 1), false},
		"bid after the final closing time": {lateBid, true},
	} {
		if report := checkTextAtVersion(format.Latest, testCase.text); (report.ViolationCount > 0) != testCase.isViolation {
			t.Errorf("%s: violations = %q, expected is_violation=%t", name, report.Violations, testCase.isViolation)
		}
	}
}
