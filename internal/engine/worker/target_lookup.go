package worker

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// targetLookup is the Receiver of a read that asks another shard about the target of original, which its own shard does not know.
type targetLookup struct {
	router   Router
	original *rpc.Call
	lookup   *queries.TargetLookup
}

func (w *Worker) startTargetLookup(original *rpc.Call, lookup *queries.TargetLookup) {
	original.EnterStage(rpc.StageRemoteShard, w.config.Node.Now)
	router := w.config.Router
	router.SubmitInternal(&rpc.Call{Shard: lookup.Owner, Query: lookup.Query, Receiver: &targetLookup{router, original, lookup}})
}

// Complete refuses the original call unless its target does not exist. Then a read keeps its response, and a write is repeated.
// A call is also repeated, once, if its shard may have learned of the target during the lookup.
func (t *targetLookup) Complete(calls []*rpc.Call) {
	read, original := calls[0], t.original
	switch isAbsent := t.lookup.IsAbsent(read.Response); {
	case isAbsent && original.Command == nil:
		t.router.CompleteCall(original)
	case isAbsent:
		original.IsTargetAbsent = true
		t.router.RepeatCall(original)
	case t.lookup.MayHaveArrived(read.Response) && !original.HasAwaitedTarget:
		original.HasAwaitedTarget, original.Response = true, nil
		t.router.RepeatCall(original)
	case read.Result.Code == command.CodeRegionUnreachable && original.Command == nil:
		// A write gets this refusal only from the log, after the check of its key.
		original.Result, original.Response = read.Result, nil
		t.router.CompleteCall(original)
	default:
		original.Response = nil
		t.router.FailCall(original, command.CodeUnavailable)
	}
}
