package protocol

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func (t *Translator) translateAccountOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_SetSystemAccount:
		t.beginOperation(command.OperationSetSystemAccount).IsEnabled = operation.SetSystemAccount.GetEnabled()
	case *sunreachv1.WriteRequest_MovePlayer:
		t.parseClosablePlayer("player", request.GetPlayer())
		c := t.beginOperation(command.OperationMovePlayer)
		c.Counterparty = t.parseClosablePlayer("new_player", operation.MovePlayer.GetNewPlayer())
	case *sunreachv1.WriteRequest_ErasePlayer:
		t.parseClosablePlayer("player", request.GetPlayer())
		t.beginOperation(command.OperationErasePlayer)
	default:
		return false
	}
	return true
}

func (t *Translator) parseClosablePlayer(field, text string) topology.PlayerID {
	player := t.parsePlayer(field, text)
	if player.Account == 0 {
		t.failField(field, "=%s is account 0, which executes the operators' actions of its region", quote(text))
	}
	return player
}
