package simulator

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestOneEntryHasFewLargeMints(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		var getResponses []func() *sunreachv1.WriteResponse
		for range 24 {
			getResponses = append(getResponses, s.beginWrite(s.sender, `mint{reason:"reward" amounts{asset:"mount" quantity:1000}}`))
		}
		mintCounts := map[int64]int{}
		for _, getResponse := range getResponses {
			s.runUntil(s.now+recoveryTimeout, func() bool { return getResponse() != nil })
			if getResponse().GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
				s.failRun("a mint has response {%v}, expected ok", getResponse())
			}
			if mintCounts[getResponse().GetTimestamp()]++; mintCounts[getResponse().GetTimestamp()] > 3 {
				s.failRun("the entry with timestamp=%d mints over 3,000 unique items", getResponse().GetTimestamp())
			}
		}
	}))
}
