package worker

import (
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// outcomeRouter names what happens to the original call of a lookup.
type outcomeRouter struct {
	Router
	outcome string
}

func (r *outcomeRouter) CompleteCall(call *rpc.Call)             { r.outcome = call.Result.Code.String() }
func (r *outcomeRouter) FailCall(_ *rpc.Call, code command.Code) { r.outcome = code.String() }

func (r *outcomeRouter) RepeatCall(call *rpc.Call) {
	r.outcome = fmt.Sprint("repeated is_target_absent=", call.IsTargetAbsent)
}

func TestOnlyTheOwnersAnswerShowsThatATargetIsAbsent(t *testing.T) {
	t.Parallel()
	absent := rpc.Call{Response: &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: command.CodeDropNotFound.String()}}}
	present := rpc.Call{Response: &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{}}}}
	unreachable := rpc.Call{Result: command.Result{Code: command.CodeRegionUnreachable}}
	read, write := rpc.Call{Result: command.Result{Code: command.CodeOK}}, rpc.Call{Command: []byte{1}}
	for index, testCase := range []struct {
		original, answer rpc.Call
		expected         string
	}{
		{read, absent, "ok"}, {read, present, "unavailable"}, {read, unreachable, "region_unreachable"},
		{write, absent, "repeated is_target_absent=true"}, {write, present, "unavailable"}, {write, unreachable, "unavailable"},
	} {
		router := new(outcomeRouter)
		lookup := targetLookup{router, &testCase.original, new(queries.TargetLookup)}
		if lookup.Complete([]*rpc.Call{&testCase.answer}); router.outcome != testCase.expected {
			t.Errorf("case %d: outcome=%q, expected %q", index, router.outcome, testCase.expected)
		}
	}
}
