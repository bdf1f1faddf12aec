package control

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
)

func TestWarningNamesOnlyWhatCanHaveHappened(t *testing.T) {
	t.Parallel()
	const delivery = "A region that lacks the action applies it when it is reachable again."
	for name, test := range map[string]struct {
		version format.Version
		action  sunreachv1.DropAction
		// responses has the fields of each region's success. Region a has created the drop.
		responses      map[string]string
		expectedSuffix string
	}{
		"confirmed":               {format.Version4, cancelDrop, map[string]string{"a": "drop_announced: true"}, ""},
		"confirmed by repetition": {format.Version4, cancelDrop, map[string]string{"a": "unconfirmed_regions: 'b'", "b": "unconfirmed_regions: 'a'"}, ""},
		"unannounced":             {format.Version4, reschedule, map[string]string{"a": "unconfirmed_regions: 'b'"}, "Not confirmed in b. " + delivery},
		"announced":               {format.Version4, cancelDrop, map[string]string{"a": "unconfirmed_regions: 'b' drop_announced: true"}, "opening time that it knows."},
		"creator is unreachable":  {format.Version4, cancelDrop, map[string]string{"b": "unconfirmed_regions: 'a'"}, "creator, a, announces it on schedule until then."},
		"resumption":              {format.Version4, resume, map[string]string{"a": "unconfirmed_regions: 'b' drop_announced: true"}, delivery},
		"superseded behind a cut": {format.Version4, resume, map[string]string{"a": "unconfirmed_regions: 'b'", "b": "unconfirmed_regions: 'b' superseded_by: 7"}, "(control_version=7). To override that one, submit this as a new action."},
		"deadline is ahead":       {format.Version3, reschedule, map[string]string{"a": "unconfirmed_regions: 'b' confirmation_deadline: 4102444800000000"}, "at 2100-01-01T00:00:00Z, or earlier if it has also missed a postponement."},
		"deadline has passed":     {format.Version3, reschedule, map[string]string{"a": "unconfirmed_regions: 'b' confirmation_deadline: 1000000"}, "may have seen or bought the drop since 1970-01-01T00:00:01Z."},
	} {
		regions := &scriptedRegions{responses: responseMap{}}
		for region, fields := range test.responses {
			regions.responses[region] = &sunreachv1.WriteResponse{}
			if err := prototext.Unmarshal([]byte("outcome: OUTCOME_OK "+fields), regions.responses[region]); err != nil {
				t.Fatal(err)
			}
		}
		_, result := executeAction(t, newExecutor(testLayout, test.version, regions), newDropControl(test.action))
		if !strings.HasSuffix(result.Warning, test.expectedSuffix) || (result.Warning == "") != (test.expectedSuffix == "") {
			t.Errorf("%s: warning=%q, expected the suffix %q", name, result.Warning, test.expectedSuffix)
		}
	}
}
