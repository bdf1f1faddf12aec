package shard

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// dropLookup is the Receiver of a read that asks a drop's creator whether the
// target of original exists, because original's shard does not have the drop or has not announced it.
type dropLookup struct {
	engine   *Engine
	original *Call
	lookup   *queries.DropLookup
}

func (e *Engine) startDropLookup(original *Call, lookup *queries.DropLookup) {
	e.startCall(&Call{Shard: lookup.Creator, Query: lookup.Query, Receiver: &dropLookup{e, original, lookup}, Attempt: rpc.Attempt{Origin: e.self}})
}

// Complete refuses the original call unless its target does not exist. Then a read keeps its response, and a write is repeated.
// A call is also repeated, once, if the drop was announced during the lookup.
func (d *dropLookup) Complete(calls []*Call) {
	read := calls[0]
	switch isAbsent := d.lookup.IsAbsent(read.Response); {
	case isAbsent && d.original.Command == nil:
		d.engine.completeCall(d.original)
	case isAbsent:
		d.original.IsTargetAbsent = true
		d.engine.repeatCall(d.original)
	case d.lookup.IsAnnounced(read.Response) && !d.original.IsTargetAnnounced:
		d.original.IsTargetAnnounced, d.original.Response = true, nil
		d.engine.repeatCall(d.original)
	case read.Result.Code == command.CodeRegionUnreachable && d.original.Command == nil:
		// A write gets this refusal only from the log, after the check of its key.
		d.original.Result, d.original.Response = read.Result, nil
		d.engine.completeCall(d.original)
	default:
		d.original.Response = nil
		d.engine.failCall(d.original, command.CodeUnavailable)
	}
}
