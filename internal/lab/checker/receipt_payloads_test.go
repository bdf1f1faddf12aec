package checker

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

func TestOnePayloadOfABlockedKeyMayHaveExecuted(t *testing.T) {
	const (
		attempt = `%s 10 20 | player:"east:1" idempotency_key:"receipt" mint{amounts{asset:"gold" quantity:%d}} | %s` + "\n"
		blocked = `outcome:OUTCOME_ERROR error{code:"player_frozen"}`
		unknown = "outcome:OUTCOME_UNKNOWN"
		players = "player east:1 9 gold=%d\nplayer east:2 9 gold=1000\nplayer west:1 9 gold=1000\noperator_action\noperator_action\n"
	)
	calls := fmt.Sprintf(attempt, "write", 100, blocked)
	for _, quantity := range []int{7, 20} {
		calls += fmt.Sprintf(attempt, "repeat", quantity, unknown) + fmt.Sprintf(attempt, "repeat", quantity, blocked)
	}
	for balance, isViolation := range map[int]bool{1000: false, 1007: false, 1020: false, 1027: true, 1100: true} {
		if report := checkTextAtVersion(format.Latest, calls+fmt.Sprintf(players, balance)); (report.ViolationCount > 0) != isViolation {
			t.Errorf("balance=%d: violations = %q, expected is_violation=%t", balance, report.Violations, isViolation)
		}
	}
}
