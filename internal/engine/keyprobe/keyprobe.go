// Package keyprobe takes the write of a player who has moved to that player's previous IDs and back; see command.KeyProbe.
// A key's ID is a hash of the player, so only the node that has the key's text can ask for it under another ID.
package keyprobe

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// ReviseCall takes a submitted call that has a Result. If that is a step of a probe, it replaces the command and the shard, and returns true.
func ReviseCall(call *rpc.Call, layout topology.Layout) (needsRepetition bool) {
	code := call.Result.Code
	if (code == command.CodePlayerMoved || code == command.CodePlayerErased) && isProbe(call) {
		code = command.CodeKeyIsUnused // The write reached the previous ID after the move, and passed the probes from there.
	}
	if code != command.CodeNeedsKeyProbe && code != command.CodeKeyIsUnused {
		return false
	}
	if call.ProbedCommand == nil {
		call.ProbedCommand = call.Command
	}
	var write command.Command
	predecessor, _ := call.Result.GetNamedPlayer()
	if write.Decode(call.ProbedCommand) != nil || len(call.IdempotencyKey) == 0 || int(predecessor.Region) >= len(layout) {
		call.SetFailure(command.CodeUnavailable)
		return false
	}
	if write.KeyProbe = command.KeyIsProbed; code == command.CodeNeedsKeyProbe {
		write.SetKey(predecessor, string(call.IdempotencyKey))
		write.KeyProbe, write.OperatorRequest = command.KeyIsBeingProbed, nil // A probe is no attempt for the trail.
	}
	call.Shard = layout.GetShardMap().GetPlayerShard(write.Player)
	call.SetCommand(write.Append(nil))
	return true
}

func isProbe(call *rpc.Call) bool {
	var write command.Command
	return call.ProbedCommand != nil && write.Decode(call.Command) == nil && write.KeyProbe == command.KeyIsBeingProbed
}
