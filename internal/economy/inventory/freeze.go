package inventory

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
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
		result = r.Holds.Broadcast(request, owner, 0, parameters, encodeFreeze(request.Player, request.IsEnabled))
	}
	owner.Value.IsFrozen = request.IsEnabled
	return result
}

// BroadcastFreezes tells every shard of this shard's frozen players, which format.Version1 has not done.
func (r *Rules) BroadcastFreezes() {
	for _, account := range r.Holdings.ListFrozenAccounts() {
		player := r.GetPlayerID(account)
		setting := encodeFreeze(player, true)
		for _, shard := range r.Layout.ListShards() {
			r.Messages.SendNotice(shard, &message.Notice{Kind: message.KindSetting, Player: player, Payload: setting})
		}
	}
}

func encodeFreeze(player topology.PlayerID, isFrozen bool) []byte {
	return wire.AppendBool(command.AppendPlayer([]byte{byte(message.SettingFreeze)}, player), isFrozen)
}

func (r *Rules) applyFreeze(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	if player, isFrozen := command.ReadPlayer(&decoder), decoder.ReadBool(); decoder.Err() == nil {
		r.Holdings.SetRemoteFreeze(player, isFrozen)
	}
	return decoder.Err()
}
