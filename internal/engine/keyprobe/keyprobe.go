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
	var write command.Command
	switch code, depth := call.Result.Code, len(call.ProbeStack); {
	case code == command.CodeNeedsKeyProbe:
		predecessor, _ := call.Result.GetNamedPlayer()
		if write.Decode(call.Command) != nil || len(call.IdempotencyKey) == 0 || int(predecessor.Region) >= len(layout) {
			call.SetFailure(command.CodeUnavailable)
			return false
		}
		call.ProbeStack = append(call.ProbeStack, call.Command)
		write.SetKey(predecessor, string(call.IdempotencyKey))
		write.KeyProbe, write.OperatorRequest = command.KeyIsProbe, nil // A probe is no attempt for the trail.
	// The last two codes are recorded for a write that has reached a previous ID after the move, and so has not executed.
	case depth > 0 && (code == command.CodeKeyIsUnused || code == command.CodePlayerMoved || code == command.CodePlayerErased):
		if write.Decode(call.ProbeStack[depth-1]) != nil {
			call.SetFailure(command.CodeUnavailable)
			return false
		}
		call.ProbeStack = call.ProbeStack[:depth-1]
		write.KeyProbe |= command.KeyIsProbed
	default:
		return false
	}
	call.Shard = layout.GetShardMap().GetPlayerShard(write.Player)
	call.SetCommand(write.Append(nil))
	return true
}
