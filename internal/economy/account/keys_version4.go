package account

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// CheckKeyAge passes unless a previous ID of owner, who may be nil, must be probed for request. See rpc.ProbedCommand for overridesRejection.
func (m *Module) CheckKeyAge(request *command.Command, owner *holdings.Player, overridesRejection bool) command.Result {
	if !m.Superseded.ProbesKeysInSequence || request.KeyProbe&command.KeyIsProbed != 0 || !mayPrecedeMove(request.Key, m.Holdings.GetAccount(owner)) {
		return command.Passed
	}
	predecessors := m.Holdings.ListPredecessors(owner)
	return command.NewPlayerResult(command.CodeNeedsKeyProbe, predecessors[len(predecessors)-1], overridesRejection)
}
