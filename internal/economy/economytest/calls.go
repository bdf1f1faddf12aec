package economytest

import (
	"fmt"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/keyprobe"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// callRouter is a keyprobe.Router that runs each call to its end, as the engine does.
type callRouter struct{ w *World }

func (r callRouter) SubmitInternal(call *rpc.Call) { r.ResumeCall(call) }

func (r callRouter) ResumeCall(call *rpc.Call) {
	w := r.w
	if call.Command == nil {
		call.Result, call.Response = command.Succeeded, w.sendShardQuery(call.Shard, call.Query)
		r.CompleteCall(call)
		return
	}
	var request command.Command
	RequireNoError(w.T, request.Decode(call.Command))
	call.SetCommand(call.Command)
	w.queueExactCommand(&request)
	if w.RunUntilIdle(); w.Results[request.Key].Code == command.CodeNeedsLookup { // The entry has outdated the lookup.
		w.queueExactCommand(&request)
		w.RunUntilIdle()
	}
	call.Result = w.Results[request.Key]
	r.CompleteCall(call)
}

func (r callRouter) CompleteCall(call *rpc.Call) {
	switch {
	case call.Result.Code == command.CodeKeyRedirect:
		call.SetCommand(command.ReplaceKey(call.Command, call.Result.GetRedirectKey()))
		r.ResumeCall(call)
	case call.Receiver != nil:
		call.Receiver.Complete([]*rpc.Call{call})
	case keyprobe.SuspendCall(call, r.w.Layout, r.w.Shards[0].Leader.State.GetVersion(), r, 0):
	case keyprobe.ReviseCall(call, r.w.Layout):
		r.ResumeCall(call)
	}
}

// SendProbedQuery is SendQuery with the steps of package keyprobe.
func (w *World) SendProbedQuery(format string, arguments ...any) *sunreachv1.ReadResponse {
	w.T.Helper()
	call := w.buildRead(format, arguments...)
	if (callRouter{w}).ResumeCall(call); call.Response == nil {
		return &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&call.Result, w.Layout, w.Shards[0].Leader.State.GetCatalog())}
	}
	return call.Response
}

// buildRead takes a valid ReadRequest in the text format.
func (w *World) buildRead(format string, arguments ...any) *rpc.Call {
	w.T.Helper()
	request := &sunreachv1.ReadRequest{}
	RequireNoError(w.T, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), request))
	translator := protocol.Translator{Layout: w.Layout, Catalog: w.Shards[0].Leader.State.GetCatalog()}
	id, _, failure := translator.ValidateRead(request)
	if failure != nil {
		w.T.Fatal(failure)
	}
	return &rpc.Call{Shard: id, Query: request}
}
