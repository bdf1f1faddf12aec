package main

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestRepetitionAfterAnnouncementStaysUnconfirmed(t *testing.T) {
	newDrop := func(announcesAt int64, isUnannounced bool) *sunreachv1.Drop {
		return &sunreachv1.Drop{Unannounced: isUnannounced, Terms: &sunreachv1.CreateDrop{AnnouncesAt: announcesAt}}
	}
	for _, repetition := range []*sunreachv1.WriteResponse{
		{Outcome: sunreachv1.Outcome_OUTCOME_OK, Timestamp: 1300, TimestampLead: 1000, UnconfirmedRegions: []string{"a", "c"}},
		{Outcome: sunreachv1.Outcome_OUTCOME_REJECTED, Timestamp: 300, Error: &sunreachv1.Error{Code: "drop_closed"}},
	} {
		var confirmations controlConfirmations
		first := &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK, Timestamp: 200, UnconfirmedRegions: []string{"b", "c"}}
		confirmations.recordResponse("a", first, 100*time.Microsecond)
		confirmations.recordResponse("b", repetition, 0)
		confirmations.recordResponse("c", nil, 0)
		for name, test := range map[string]struct {
			drop     *sunreachv1.Drop
			expected string
		}{
			"no announcement":             {newDrop(0, false), "[c]"},
			"announced before the action": {newDrop(50, false), "[c]"},
			"retry of a recorded action":  {newDrop(50, true), "[b c]"},
			"late repetition":             {newDrop(200, true), "[b c]"},
			"late repetition on creator":  {newDrop(200, false), "[b c]"},
			"repetition in time":          {newDrop(301, true), "[c]"},
			"failed read":                 {nil, "[b c]"},
		} {
			if actual := fmt.Sprint(confirmations.listUnconfirmedRegions(test.drop, []string{"c"})); actual != test.expected {
				t.Errorf("%s with repetition={%v}: unconfirmed_regions=%s, expected %s", name, repetition, actual, test.expected)
			}
		}
	}
}
