package checker

import (
	"strings"
	"testing"
)

// In drawHistory the tickets are in the order east:1, east:2, west:1. The winner's purchase is reversed, and it then buys from a drop of the same group.
const drawHistory = `write 10 20 | idempotency_key:"draw" create_drop{item:"sword" currency:"gold" price:50 stock_count:2 mode:DROP_MODE_DRAW limit_group:"week"} | outcome:OUTCOME_OK version:1 id:3
write 21 22 | idempotency_key:"drop" create_drop{item:"sword" currency:"gold" price:7 stock_count:1 limit_group:"week" regions:"east" regions:"west"} | outcome:OUTCOME_OK version:2 id:4
read 25 26 | get_drop{drop_id:3} | drop{draw{seed_hash:"\x19\xb2\x58\x56\xe1\xc1\x50\xca\x83\x4c\xff\xc8\xb5\x9b\x23\xad\xbd\x0e\xc0\x38\x9e\x58\xeb\x22\xb3\xb6\x47\x68\x09\x8d\x00\x2b"}}
write 30 40 | player:"east:1" idempotency_key:"entry" enter_draw{drop_id:3} | outcome:OUTCOME_OK version:2
write 31 41 | player:"east:2" idempotency_key:"entry" enter_draw{drop_id:3} | outcome:OUTCOME_OK version:2
write 32 42 | player:"west:1" idempotency_key:"entry" enter_draw{drop_id:3} | outcome:OUTCOME_OK version:2
read 50 60 | list_drop_winners{drop_id:3} | drop_winner_page{winners{player:"east:2" serial:81}}
read 51 61 | watch_drop{id:3} | drop{draw{seed:"seed" seed_hash:"\x19\xb2\x58\x56\xe1\xc1\x50\xca\x83\x4c\xff\xc8\xb5\x9b\x23\xad\xbd\x0e\xc0\x38\x9e\x58\xeb\x22\xb3\xb6\x47\x68\x09\x8d\x00\x2b"}}
write 70 80 | player:"east:1" idempotency_key:"reversal" reverse_drop_sale{drop_id:3 serial:80} | outcome:OUTCOME_OK version:4 price:50
write 90 99 | player:"east:1" idempotency_key:"copy" buy_drop{drop_id:4} | outcome:OUTCOME_OK version:6 serial:90 price:7
object | drop{drop_id:3 state:"sold_out" first_serial:80 sold_count:2 draw{entry_count:3 seed:"seed" seed_hash:"\x19\xb2\x58\x56\xe1\xc1\x50\xca\x83\x4c\xff\xc8\xb5\x9b\x23\xad\xbd\x0e\xc0\x38\x9e\x58\xeb\x22\xb3\xb6\x47\x68\x09\x8d\x00\x2b"}}
object | drop{drop_id:4 first_serial:90 sold_count:1}
player east:0 2
player east:1 6 gold=993 sword#90
player east:2 3 gold=950 sword#81
player west:1 3 gold=1000
operator_action
operator_action
operator_action
`

func TestPlantedDefectsOfADrawAreFound(t *testing.T) {
	if report := checkText(drawHistory); report.ViolationCount != 0 || report.UndeterminedPlayerCount != 0 || report.DropSoldCount != 3 {
		t.Fatalf("report of the correct history = %+v", report)
	}
	for _, defect := range []struct{ original, replacement, expected string }{
		{"3 gold=1000", "3 gold=950", "final inventory that its results do not explain"},
		{"gold=950 sword#81", "gold=1000", "final inventory that its results do not explain"},
		{"entry_count:3", "entry_count:2", "from the 3 accepted entries"},
		{`entry_count:3 seed:"seed"`, `entry_count:3 seed:"other"`, "and the hashes"},
		{`entry_count:3 seed:"seed"`, "", "without a draw"},
		{"write 32 42", "write 62 63", "after it had published its seed"},
		{`"east:2" idempotency_key:"entry"`, `"east:1" idempotency_key:"second"`, "two entries"},
		{"serial:81}}", "serial:80}}", "as the winner of serial=80"},
		{"version:4 price:50", "version:4 price:51", "one that it did not make"},
		{"write 70 80", "#", `limit_group="week"`},
		{` regions:"east"`, "", "not eligible"},
	} {
		report := checkText(strings.Replace(drawHistory, defect.original, defect.replacement, 1))
		isFound := false
		for _, violation := range report.Violations {
			isFound = isFound || strings.Contains(violation.Message, defect.expected)
		}
		if !isFound {
			t.Errorf("with %q instead of %q: violations = %q, expected %q", defect.replacement, defect.original, report.Violations, defect.expected)
		}
	}
}

func TestBlockedMintGrantsEligibilityOnlyAfterUnknownAttempt(t *testing.T) {
	const (
		mint    = `player:"east:7" idempotency_key:"receipt" mint{reason:"test" amounts{asset:"pass" quantity:1}} | `
		blocked = `outcome:OUTCOME_ERROR error{code:"player_frozen"}`
	)
	restricted := strings.Replace(drawHistory, "price:7 stock_count:1", `price:7 stock_count:1 eligibility_asset:"pass"`, 1)
	// A player of the initial population is not checked.
	restricted = strings.Replace(restricted, `"east:1" idempotency_key:"copy"`, `"east:7" idempotency_key:"copy"`, 1)
	restricted = `write 5 6 | player:"east:7" idempotency_key:"funds" mint{reason:"test" amounts{asset:"gold" quantity:7}} | outcome:OUTCOME_OK version:2` + "\n" + restricted
	for _, test := range []struct {
		firstResponse, finalHoldings string
		isViolationExpected          bool
	}{
		{"outcome:OUTCOME_UNKNOWN", "sword#90 pass=1", false},
		{"outcome:OUTCOME_UNKNOWN", "sword#90", true},
		{blocked, "sword#90 pass=1", true},
		{blocked, "sword#90", true},
	} {
		text := strings.Replace(restricted, "player west:1", "player east:7 6 "+test.finalHoldings+"\nplayer west:1", 1)
		report, isFound := checkText("write 1 2 | "+mint+test.firstResponse+"\nrepeat 3 4 | "+mint+blocked+"\n"+text), false
		for _, violation := range report.Violations {
			isFound = isFound || strings.Contains(violation.Message, "not eligible")
		}
		if isFound != test.isViolationExpected {
			t.Errorf("%+v: violations = %q", test, report.Violations)
		}
	}
}
