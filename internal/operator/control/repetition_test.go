package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var testLayout = topology.Layout{{Name: "a"}, {Name: "b"}, {Name: "c"}}

const (
	pause      = sunreachv1.DropAction_DROP_ACTION_PAUSE
	resume     = sunreachv1.DropAction_DROP_ACTION_RESUME
	reschedule = sunreachv1.DropAction_DROP_ACTION_RESCHEDULE
	cancelDrop = sunreachv1.DropAction_DROP_ACTION_CANCEL
)

func newDropControl(action sunreachv1.DropAction) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: &sunreachv1.ControlDrop{DropId: 1, Action: action}}}
}

func newSwitch(isEnabled bool) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{
		SetSwitch: &sunreachv1.SetSwitch{Feature: sunreachv1.Feature_FEATURE_TRADING, Enabled: isEnabled},
	}}
}

func newSuccess(unconfirmedRegions ...string) *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK, UnconfirmedRegions: unconfirmedRegions}
}

func newFailure(outcome sunreachv1.Outcome, code string) *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: outcome, Error: &sunreachv1.Error{Code: code}}
}

var (
	closed      = newFailure(sunreachv1.Outcome_OUTCOME_REJECTED, "drop_closed")
	notFound    = newFailure(sunreachv1.Outcome_OUTCOME_REJECTED, "drop_not_found")
	unreachable = newFailure(sunreachv1.Outcome_OUTCOME_REFUSED, "region_unreachable")
	unavailable = newFailure(sunreachv1.Outcome_OUTCOME_REFUSED, "unavailable")
	unknown     = newFailure(sunreachv1.Outcome_OUTCOME_UNKNOWN, "unknown")
	pending     = &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_PENDING}
)

// responseMap has the response of each region that answers.
type responseMap = map[string]*sunreachv1.WriteResponse

// scriptedRegions answers each write from responses, and records every abandon_key unless its key is among pendingKeys.
type scriptedRegions struct {
	responses   responseMap
	pendingKeys []string
	// drop is the creator's, unless isDropUnreadable.
	drop             sunreachv1.Drop
	isDropUnreadable bool
	mutex            sync.Mutex
	requests         []*sunreachv1.WriteRequest
}

func getRegion(request *sunreachv1.WriteRequest) string {
	region, _, _ := strings.Cut(request.GetPlayer(), ":")
	return max(region, "a")
}

func (s *scriptedRegions) listDeciders(_ context.Context, key string) (deciders []decider) {
	for _, region := range testLayout {
		if candidate := newDecider(region.Name); s.responses[region.Name] != nil {
			candidate.hasKey = slices.ContainsFunc(s.requests, func(sent *sunreachv1.WriteRequest) bool {
				return getRegion(sent) == region.Name && sent.GetIdempotencyKey() == key
			})
			deciders = append(deciders, candidate)
		}
	}
	return deciders
}

func (s *scriptedRegions) send(_ context.Context, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := s.responses[getRegion(request)]
	if response == nil {
		return unavailable
	}
	s.requests = append(s.requests, request)
	switch {
	case request.GetAbandonKey() == nil:
		return response
	case slices.Contains(s.pendingKeys, request.GetIdempotencyKey()):
		return pending
	default:
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REJECTED, Timestamp: time.Now().UnixMicro()}
	}
}

func (*scriptedRegions) readVersion(context.Context, *sunreachv1.WriteRequest) int64 { return 0 }

func (s *scriptedRegions) readDrop(context.Context, uint64) ([]*sunreachv1.Drop, error) {
	drops := make([]*sunreachv1.Drop, len(testLayout))
	if !s.isDropUnreadable {
		drops[0] = &s.drop
	}
	return drops, nil
}

// listWrittenRegions returns the sorted regions that have received a write other than abandon_key.
func (s *scriptedRegions) listWrittenRegions() (regions []string) {
	for _, request := range s.requests {
		if request.GetAbandonKey() == nil {
			regions = append(regions, getRegion(request))
		}
	}
	slices.Sort(regions)
	return regions
}

func executeAction(t *testing.T, executor *Executor, request *sunreachv1.WriteRequest, earlierKeys ...string) (key string, result *Result) {
	t.Helper()
	key = executor.ChooseKey(t.Context(), request, earlierKeys)
	result, err := executor.Execute(t.Context(), Write{Request: request, Key: key, EarlierKeys: earlierKeys})
	if err != nil {
		t.Fatal(err)
	}
	return key, result
}

func TestControlGoesToEveryRegionThatMayLackIt(t *testing.T) {
	t.Parallel()
	createdInC := newDropControl(cancelDrop)
	createdInC.GetControlDrop().DropId |= 2 << 60
	for name, test := range map[string]struct {
		request   *sunreachv1.WriteRequest
		responses responseMap
		// expected has the regions that got the request, the error code and the unconfirmed regions.
		expected string
	}{
		"no cut":                     {newDropControl(cancelDrop), responseMap{"a": newSuccess(), "b": closed}, "[a]  []"},
		"cut":                        {newDropControl(cancelDrop), responseMap{"a": newSuccess("b", "c"), "b": newSuccess("a", "c")}, "[a b]  [c]"},
		"creator is first":           {createdInC, responseMap{"a": unreachable, "c": newSuccess()}, "[c]  []"},
		"first has cancelled":        {newDropControl(cancelDrop), responseMap{"a": closed, "b": newSuccess("a", "c")}, "[a b]  [c]"},
		"two have cancelled":         {newDropControl(cancelDrop), responseMap{"a": closed, "b": closed, "c": newSuccess("a", "b")}, "[a b c]  []"},
		"all that answer have":       {newDropControl(cancelDrop), responseMap{"a": closed, "b": closed}, "[a b] drop_closed [c]"},
		"cancelled and unknown":      {newDropControl(cancelDrop), responseMap{"a": closed, "b": unknown}, "[a b] unknown []"},
		"first lacks the drop":       {newDropControl(cancelDrop), responseMap{"a": unreachable, "b": newSuccess("a")}, "[a b]  [a]"},
		"creator has no quorum":      {newDropControl(pause), responseMap{"b": unavailable, "c": newSuccess("a", "b")}, "[b c]  [a b]"},
		"second refuses":             {newDropControl(cancelDrop), responseMap{"a": newSuccess("b", "c"), "b": unreachable, "c": newSuccess("a", "b")}, "[a b c]  [b]"},
		"second refuses after close": {newDropControl(cancelDrop), responseMap{"a": closed, "b": unreachable, "c": newSuccess("a", "b")}, "[a b c]  [b]"},
		"first is pending":           {newDropControl(cancelDrop), responseMap{"a": pending, "b": newSuccess()}, "[a b]  []"},
		"first is unknown":           {newSwitch(false), responseMap{"a": unknown, "b": newSuccess("a")}, "[a b]  [a]"},
		"first becomes unreachable":  {newSwitch(false), responseMap{"a": unreachable, "b": newSuccess("a")}, "[a b]  [a]"},
		"unknown and then refused":   {newSwitch(false), responseMap{"a": unknown, "b": unavailable}, "[a b] unknown []"},
		"unknown and then rejected":  {newDropControl(pause), responseMap{"a": unknown, "b": notFound, "c": notFound}, "[a b] unknown []"},
		"rejection":                  {newDropControl(pause), responseMap{"a": notFound, "b": newSuccess()}, "[a] drop_not_found []"},
		"resumption of closed drop":  {newDropControl(resume), responseMap{"a": closed, "b": newSuccess()}, "[a] drop_closed []"},
		"reschedule":                 {newDropControl(reschedule), responseMap{"a": newSuccess("b"), "b": newSuccess()}, "[a]  [b]"},
		"no region answers":          {newSwitch(false), responseMap{}, "[] unavailable []"},
	} {
		for _, version := range []format.Version{format.Version3, format.Version4} {
			regions := &scriptedRegions{responses: test.responses}
			_, result := executeAction(t, newExecutor(testLayout, version, regions), test.request)
			actual := fmt.Sprintf("%v %s %v", regions.listWrittenRegions(), result.Response.GetError().GetCode(), result.Response.GetUnconfirmedRegions())
			if actual != test.expected {
				t.Errorf("%s in version %d: regions, code and unconfirmed regions = %q, expected %q", name, version, actual, test.expected)
			}
		}
	}
}

func TestRepeatedCancellationSaysWhetherTheCreatorHadAnnounced(t *testing.T) {
	t.Parallel()
	for expected, regions := range map[string]*scriptedRegions{
		"true []":   {},
		"false []":  {drop: sunreachv1.Drop{Unannounced: true}},
		"false [a]": {isDropUnreadable: true},
	} {
		regions.responses = responseMap{"a": closed, "b": newSuccess("a")}
		_, result := executeAction(t, newExecutor(testLayout, format.Version4, regions), newDropControl(cancelDrop))
		if actual := fmt.Sprint(result.Response.GetDropAnnounced(), result.Response.GetUnconfirmedRegions()); actual != expected {
			t.Errorf("drop_announced and unconfirmed_regions = %q, expected %q", actual, expected)
		}
	}
}

func TestControlReportsARegionInWhichTheEndOfTheDropPrevails(t *testing.T) {
	t.Parallel()
	for _, action := range []sunreachv1.DropAction{pause, sunreachv1.DropAction_DROP_ACTION_CLOSE} {
		for ended, responses := range map[string]responseMap{
			"a": {"a": closed, "b": newSuccess("a")},
			"b": {"a": newSuccess("b"), "b": closed},
		} {
			_, result := executeAction(t, newExecutor(testLayout, format.Version4, &scriptedRegions{responses: responses}), newDropControl(action))
			if regions := result.Response.GetUnconfirmedRegions(); !slices.Equal(regions, []string{ended}) || !strings.Contains(result.Warning, "cancellation in "+ended) {
				t.Errorf("%s has unconfirmed_regions=%v and warning=%q, expected both to name %s", action, regions, result.Warning, ended)
			}
		}
	}
}
