package control

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestUncertainAttemptOfVersion3IsReportedUntilItExpires(t *testing.T) {
	for _, responses := range []responseMap{{"a": newSuccess("b"), "b": unknown}, {"a": unknown, "b": newSuccess("a")}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			regions := &scriptedRegions{responses: responses}
			_, result := executeAction(t, newExecutor(testLayout, format.Version3, regions), newSwitch(false))
			if len(result.UndecidedRegions) != 1 || responses[result.UndecidedRegions[0]] != unknown {
				t.Errorf("undecided_regions=%v, expected the one with the unknown outcome", result.UndecidedRegions)
			}
			result.WaitForExpiry(t.Context())
			for _, request := range regions.requests {
				hasExpired := request.GetNotAfter() != 0 && request.GetNotAfter() < time.Now().UnixMicro()
				if request.GetSetSwitch() != nil && (!hasExpired || request.GetControlVersion() != 0) || len(result.UndecidedRegions) > 0 {
					t.Errorf("after the wait: request={%v} undecided_regions=%v", request, result.UndecidedRegions)
				}
			}
		})
	}
}

func TestRetryOfVersion3ExecutesInNoOtherRegion(t *testing.T) {
	t.Parallel()
	regions := &scriptedRegions{responses: responseMap{"a": newSuccess("c"), "b": newSuccess()}}
	executor := newExecutor(testLayout, format.Version3, regions)
	key, _ := executeAction(t, executor, newSwitch(false))
	retry := Write{Request: newSwitch(false), Key: key, MayBeRetry: true}
	regions.responses["c"] = newSuccess()
	if _, err := executor.Execute(t.Context(), retry); err != nil {
		t.Error(err)
	}
	delete(regions.responses, "a")
	if _, err := executor.Execute(t.Context(), retry); !errors.Is(err, ErrMayHaveExecuted) {
		t.Errorf("a retry without the deciding region returned error=%v, expected %v", err, ErrMayHaveExecuted)
	}
	if actual := fmt.Sprint(regions.listWrittenRegions()); actual != "[a a]" {
		t.Errorf("the switch was sent to %s, expected only to a", actual)
	}
}

func TestEarlierKeyWithoutVersionIsAbandonedFirstOrReported(t *testing.T) {
	t.Parallel()
	freeze := &sunreachv1.WriteRequest{Player: "b:42", Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{}}}
	all := responseMap{"a": newSuccess(), "b": newSuccess(), "c": newSuccess()}
	for name, test := range map[string]struct {
		request     *sunreachv1.WriteRequest
		responses   responseMap
		pendingKeys []string
		// expected has the number of abandonments, and the undecided keys.
		expected string
	}{
		"switch":                {newSwitch(true), all, nil, "3 map[]"},
		"region is down":        {newSwitch(true), responseMap{"b": newSuccess()}, nil, "1 map[earlier:[a c]]"},
		"pending reschedule":    {newDropControl(reschedule), all, []string{"earlier"}, "1 map[earlier:[a]]"},
		"freeze":                {freeze, responseMap{"b": newSuccess()}, nil, "1 map[]"},
		"freeze in dead region": {freeze, responseMap{"a": newSuccess()}, nil, "0 map[earlier:[b]]"},
	} {
		for _, version := range []format.Version{format.Version3, format.Version4} {
			regions := &scriptedRegions{responses: test.responses, pendingKeys: test.pendingKeys}
			_, result := executeAction(t, newExecutor(testLayout, version, regions), test.request, "earlier")
			abandonmentCount := 0
			for _, request := range regions.requests {
				if request.GetIdempotencyKey() != "earlier" || test.request == freeze && request.GetPlayer() != freeze.GetPlayer() {
					break
				}
				abandonmentCount++
			}
			if actual := fmt.Sprint(abandonmentCount, result.UndecidedEarlierKeys); actual != test.expected {
				t.Errorf("%s in version %d: abandonments and undecided keys = %q, expected %q", name, version, actual, test.expected)
			}
		}
	}
}

func TestEverySpellingOfAKeyHasOneStartKey(t *testing.T) {
	t.Parallel()
	const uuidV4, uuidV7 = "6f1c2a9e-3b4d-4c5e-8f70-a1b2c3d4e5f6", "019a2a9e-3b4d-7c5e-8f70-a1b2c3d4e5f6"
	for _, testCase := range []struct {
		key, otherKey string
		isSameKey     bool
	}{
		{uuidV4, strings.ToUpper(uuidV4), true},
		{uuidV7, strings.ToUpper(uuidV7), true},
		{"caf\u00e9", "cafe\u0301", true},
		{"ticket", "TICKET", false},
	} {
		if actual := formatStartKey(testCase.key) == formatStartKey(testCase.otherKey); actual != testCase.isSameKey {
			t.Errorf("keys %+q and %+q have equal start keys: %t, expected %t", testCase.key, testCase.otherKey, actual, testCase.isSameKey)
		}
	}
}

func TestRepetitionAfterAnnouncementStaysUnconfirmed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstDeadline, repeatedDeadline int64
		// The repetition in region b is decided at 300, and succeeds or is drop_closed.
		expectedAfterSuccess, expectedAfterRejection string
	}{
		"no pending announcement":          {0, 0, "[c]", "[c]"},
		"retry of a recorded action":       {50, 0, "[b c]", "[b c]"},
		"late repetition":                  {200, 0, "[b c]", "[b c]"},
		"repetition at the deadline":       {300, 0, "[b c]", "[b c]"},
		"repetition in time":               {301, 301, "[c]", "[c]"},
		"announced in the other region":    {301, 0, "[b c]", "[c]"},
		"repetition under an earlier one":  {400, 350, "[c]", "[c]"},
		"later one, decided in time":       {301, 400, "[c]", "[c]"},
		"later one, decided at the first":  {300, 400, "[b c]", "[b c]"},
		"repetition waits to the deadline": {250, 250, "[c]", "[b c]"},
		"repetition under a later one":     {250, 400, "[b c]", "[b c]"},
	} {
		first, success, rejection := newSuccess("b", "c"), newSuccess("a", "c"), proto.CloneOf(closed)
		first.Timestamp, first.ConfirmationDeadline = 200, test.firstDeadline
		success.Timestamp, success.TimestampLead, success.ConfirmationDeadline = 1300, 1000, test.repeatedDeadline
		rejection.Timestamp = 300
		for repetition, expected := range map[*sunreachv1.WriteResponse]string{success: test.expectedAfterSuccess, rejection: test.expectedAfterRejection} {
			regions := &scriptedRegions{responses: responseMap{"a": first, "b": repetition, "c": unavailable}}
			_, result := executeAction(t, newExecutor(testLayout, format.Version3, regions), newDropControl(cancelDrop))
			if actual := fmt.Sprint(result.Response.GetUnconfirmedRegions()); actual != expected || !isSuccess(result.Response) {
				t.Errorf("%s with repetition={%v}: response={%v}, expected unconfirmed_regions=%s", name, repetition, result.Response, expected)
			}
		}
	}
}
