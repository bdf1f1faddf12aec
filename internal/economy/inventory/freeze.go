package inventory

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// reserveFreeze tells every shard, because any may have the player's value in
// escrow. The setting follows the player's earlier requests in each channel, so a
// shard that has applied it has decided those too.
func (r *Rules) reserveFreeze(request *command.Command, owner *holdings.Player) command.Result {
	parameters, result := fmt.Sprintf("frozen=%t", request.IsEnabled), command.Succeeded
	if r.Version < format.Version2 {
		r.Holdings.LogOperatorAction(request, owner, 0, parameters)
	} else {
		setting := wire.AppendBool(command.AppendPlayer([]byte{byte(message.SettingFreeze)}, request.Player), request.IsEnabled)
		result = r.Holds.Broadcast(request, owner, 0, parameters, setting)
	}
	owner.Value.IsFrozen = request.IsEnabled
	return result
}

func (r *Rules) applyFreeze(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	if player, isFrozen := command.ReadPlayer(&decoder), decoder.ReadBool(); decoder.Err() == nil {
		r.Holdings.SetRemoteFreeze(player, isFrozen)
	}
	return decoder.Err()
}
