package keyprobe

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// ReviseCall takes a submitted call that has a Result. If that is a step of a probe of
// format.Version4, which visits the earlier IDs one after another, it replaces the command and the shard, and returns true.
func ReviseCall(call *rpc.Call, layout topology.Layout) (needsRepetition bool) {
	if call.Result.Code != command.CodeNeedsKeyProbe && call.ProbeStack == nil {
		return false // Nearly every call ends here, before write is zeroed.
	}
	var write command.Command
	switch index := findReturnIndex(call); {
	case call.Result.Code == command.CodeNeedsKeyProbe:
		predecessor, overridesRejection := call.Result.GetNamedPlayer()
		if write.Decode(call.Command) != nil || len(call.IdempotencyKey) == 0 || int(predecessor.Region) >= len(layout) {
			call.SetFailure(command.CodeUnavailable)
			return false
		}
		call.ProbeStack = append(call.ProbeStack, rpc.ProbedCommand{Command: call.Command, OverridesRejection: overridesRejection})
		write.SetKey(predecessor, string(call.IdempotencyKey))
		write.KeyProbe, write.OperatorRequest = command.KeyIsProbe, nil // A probe is no attempt for the trail.
	case index >= 0:
		if write.Decode(call.ProbeStack[index].Command) != nil {
			call.SetFailure(command.CodeUnavailable)
			return false
		}
		call.ProbeStack = call.ProbeStack[:index]
		write.KeyProbe |= command.KeyIsProbed
	default:
		return false
	}
	call.Shard = layout.GetShardMap().GetPlayerShard(write.Player)
	call.SetCommand(write.Append(nil))
	return true
}

// findReturnIndex returns the element of call.ProbeStack with which the call continues after its Result, or -1.
func findReturnIndex(call *rpc.Call) int {
	switch code := call.Result.Code; {
	case call.ProbeStack == nil:
		return -1
	// The last two codes are recorded for a write that has reached a previous ID after the move, and so has not executed.
	case code == command.CodeKeyIsUnused || code == command.CodePlayerMoved || code == command.CodePlayerErased:
		return len(call.ProbeStack) - 1
	case code.Outcome() == command.OutcomeRejected:
		return slices.IndexFunc(call.ProbeStack, func(probed rpc.ProbedCommand) bool { return probed.OverridesRejection })
	}
	return -1
}

// lacksReports reports whether a node may run a binary that does not answer a queries.InheritanceQuery.
func (p probe) lacksReports() bool { return p.version < format.Version5 }
