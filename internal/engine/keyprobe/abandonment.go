package keyprobe

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/account"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// After a service's abandon_key has answered with a rejection, no write executes under the key. A closed ID cannot
// promise that, so the abandonment continues to the current ID before the caller gets player_moved.

func isAbandonmentStep(call *rpc.Call) bool {
	code := call.Result.Code
	isClosed := code == command.CodePlayerMoved || code == command.CodePlayerErased
	return (isClosed && !call.HasCurrentPlayer || code == command.CodeKeyAbandoned && call.MovedResult != nil) &&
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
			switch {
			case successor.Account != 0:
				p.forwardAbandonment(abandonment, successor)
			case step.Response.GetError().GetCode() == command.CodePlayerErased.String():
				p.followErasedID(abandonment)
			default:
				call.HasCurrentPlayer = true
				p.refuseCall(step.Result)
			}
		})
	}
}

func (p probe) forwardAbandonment(abandonment *command.Command, successor topology.PlayerID) {
	call := p.call
	if call.MovedResult == nil {
		call.MovedResult = new(call.Result)
		account.RestoreSuccessor(call.MovedResult, successor)
	}
	abandonment.SetKey(successor, string(call.IdempotencyKey))
	abandonment.Inheritance, abandonment.KeyProbe = nil, 0
	call.Shard = p.layout.GetShardMap().GetPlayerShard(successor)
	p.resumeWrite(abandonment)
}

// followErasedID continues past an erased ID, because a later one may have executed the write. Only the
// inheritance.Report of format.Version5 names its successor. Without one, the answer is player_erased.
func (p probe) followErasedID(abandonment *command.Command) {
	completeAsErased := func() {
		if p.call.HasCurrentPlayer = true; p.call.Result.Code != command.CodePlayerErased {
			p.call.SetFailure(command.CodePlayerErased)
		}
		p.router.CompleteCall(p.call)
	}
	if p.lacksReports() {
		completeAsErased()
		return
	}
	query := queries.InheritanceQuery{Key: string(p.call.IdempotencyKey)}
	p.readReports(query, []topology.PlayerID{abandonment.Player}, func(reports []inheritance.Report) {
		if successor := reports[0].Successor; successor.Account != 0 {
			p.forwardAbandonment(abandonment, successor)
		} else {
			completeAsErased()
		}
	})
}
