package checker

import (
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

// In announcementHistory a drop is moved, announced at 2 s, read, closed, and then bought from.
const announcementHistory = `write 10 20 | idempotency_key:"drop" create_drop{item:"sword" currency:"gold" price:7 stock_count:1 announces_at:1000000 opens_at:1000000} | outcome:OUTCOME_OK version:1 id:4
write 30 40 | idempotency_key:"move" control_drop{drop_id:4 action:DROP_ACTION_RESCHEDULE opens_at:2000000} | outcome:OUTCOME_OK version:2
write 1500000 1500010 | player:"east:1" idempotency_key:"early" buy_drop{drop_id:4} | outcome:OUTCOME_REJECTED version:1 error{code:"drop_not_found"}
read 2000010 2000020 | get_drop{drop_id:4} | drop{version:4}
write 4000000 4000010 | idempotency_key:"close" control_drop{drop_id:4 action:DROP_ACTION_CLOSE} | outcome:OUTCOME_OK version:3
write 5000000 5000010 | player:"east:1" idempotency_key:"late" buy_drop{drop_id:4} | outcome:OUTCOME_REJECTED version:1 error{code:"drop_closed"}
object | drop{drop_id:4 state:"closed" first_serial:90 terms{announces_at:2000000}}
player east:0 3
player east:1 1 gold=1000
player east:2 1 gold=1000
player west:1 1 gold=1000
`

func TestAnnouncedDropThatIsReportedMissingIsFound(t *testing.T) {
	if report := checkTextAtVersion(format.Version3, announcementHistory+strings.Repeat("operator_action\n", 3)); report.ViolationCount != 0 {
		t.Fatalf("violations of the correct history = %q", report.Violations)
	}
	const early, late = "write 1500000 1500010", `"drop_closed"`
	for name, replacements := range map[string][]string{
		"after the close":                               {late, `"drop_not_found"`},
		"after a read":                                  {early, "write 2500000 2500010"},
		"without a read":                                {early, "write 3500000 3500010", "read 2000010 2000020", "read 6000000 6000010"},
		"after a read and an early close":               {late, `"drop_not_found"`, "write 4000000 4000010", "write 2100000 2100010"},
		"after a reschedule that left the announcement": {late, `"drop_not_found"`, "opens_at:2000000", "opens_at:9000000"},
		"for an entry":                                  {early, "write 2500000 2500010", `"early" buy_drop{`, `"early" enter_draw{`},
		"for a control":                                 {`player:"east:1" idempotency_key:"early" buy_drop{`, `idempotency_key:"early" control_drop{action:DROP_ACTION_PAUSE `, "version:1 error{code:\"drop_not_found", "version:2 error{code:\"drop_not_found", "player east:0 3\n", "player east:0 3\noperator_action\n"},
	} {
		report := checkTextAtVersion(format.Version3, strings.NewReplacer(replacements...).Replace(announcementHistory)+strings.Repeat("operator_action\n", 3))
		if report.ViolationCount != 1 || !strings.Contains(report.Violations[0].Message, "version of drop") {
			t.Errorf("drop_not_found %s: violations = %q, expected one about the version of the drop", name, report.Violations)
		}
	}
}
