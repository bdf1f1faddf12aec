package keyprobe

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// After a service's abandon_key has answered with a rejection, no write executes under the key. A closed ID cannot
// promise that, so the abandonment continues to the current ID before the caller gets player_moved.

func isAbandonmentStep(call *rpc.Call) bool {
	code := call.Result.Code
	return (code == command.CodePlayerMoved && !call.HasCurrentPlayer || code == command.CodeKeyAbandoned && call.MovedResult != nil) &&
		call.Header.Operation == command.OperationAbandonKey && len(call.ProbeStack) == 0
}

// followAbandonment sends the call to the next ID, or completes it. Only key_abandoned is replaced with the first ID's answer.
func (p probe) followAbandonment() {
	call, abandonment := p.call, p.decodeWrite()
	switch {
	case abandonment == nil:
	case call.Result.Code == command.CodeKeyAbandoned:
		call.Result, call.MovedResult = *call.MovedResult, nil
		fallthrough
	case abandonment.IsByPlayer(): // A player token is valid for one ID.
		call.HasCurrentPlayer = true
		p.router.CompleteCall(call)
	default:
		// The result does not serve here, because format.Version4 can name a wrong ID in it.
		p.readSuccessor(abandonment.Player, func(successor topology.PlayerID, step *rpc.Call) {
			if successor.Account == 0 {
				p.handleMissingSuccessor(step)
				return
			}
			if call.MovedResult == nil {
				call.MovedResult = new(call.Result)
				call.MovedResult.SetNamedPlayer(successor, true)
			}
			abandonment.SetKey(successor, string(call.IdempotencyKey))
			abandonment.Inheritance, abandonment.KeyProbe = nil, 0
			call.Shard = p.layout.GetShardMap().GetPlayerShard(successor)
			p.resumeWrite(abandonment)
		})
	}
}

// handleMissingSuccessor refuses the call unless step has found the player erased, so that no ID executes anything.
func (p probe) handleMissingSuccessor(step *rpc.Call) {
	if p.call.HasCurrentPlayer = true; step.Response.GetError().GetCode() == command.CodePlayerErased.String() {
		p.router.CompleteCall(p.call)
	} else {
		p.refuseCall(step.Result)
	}
}
