package message

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// EncodeFreeze returns a SettingFreeze.
func EncodeFreeze(player topology.PlayerID, isFrozen bool) []byte {
	return wire.AppendBool(command.AppendPlayer([]byte{byte(SettingFreeze)}, player), isFrozen)
}

// SendFreeze tells destination that player is frozen, and asks for no acknowledgement.
func (s *Sender) SendFreeze(destination topology.ShardID, player topology.PlayerID) {
	s.SendNotice(destination, &Notice{Kind: KindSetting, Player: player, Payload: EncodeFreeze(player, true)})
}
