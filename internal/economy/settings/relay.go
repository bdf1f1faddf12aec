package settings

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// RelayFunc passes on a setting that has changed this shard's copy, unless origin, which has broadcast it, is this shard.
// So a setting spreads whatever has happened to origin.
type RelayFunc func(services module.Services, origin topology.ShardID, kind message.SettingKind, setting []byte)

func isRelayLink(source, destination topology.ShardID) bool {
	isSourceFirst, isDestinationFirst := source == topology.NewShardID(source.Region(), 0), destination == topology.NewShardID(destination.Region(), 0)
	if source.Region() == destination.Region() {
		return isSourceFirst != isDestinationFirst
	}
	return isSourceFirst && isDestinationFirst
}

// Relay is the RelayFunc of large or frequent settings. A shard sends to shard 0 of its region, which sends to its region and to shard 0 of the others.
func Relay(services module.Services, origin topology.ShardID, kind message.SettingKind, setting []byte) {
	relayOverLinks(services, origin, kind, setting, isRelayLink)
}

// RelayControl is the RelayFunc of switches and the controls of drops. It sends to every shard, because
// any cell can stop and a shard does not know which cell has another.
func RelayControl(services module.Services, origin topology.ShardID, kind message.SettingKind, setting []byte) {
	if services.Superseded.RelaysThroughFirstShards {
		Relay(services, origin, kind, setting)
		return
	}
	relayOverLinks(services, origin, kind, setting, func(source, destination topology.ShardID) bool { return source != destination })
}

func relayOverLinks(services module.Services, origin topology.ShardID, kind message.SettingKind, setting []byte, isLink func(source, destination topology.ShardID) bool) {
	if origin == services.Shard {
		return
	}
	notice := message.Notice{Kind: message.KindSetting, Payload: append([]byte{byte(kind)}, setting...)}
	notice.Arguments.Signed = int64(services.SettingDecidedAt)
	for _, shard := range services.Layout.ListShards() {
		if shard != origin && isLink(services.Shard, shard) {
			services.Messages.SendNotice(shard, &notice)
		}
	}
}

// GetCatalogShard returns the shard that orders the catalog updates.
func GetCatalogShard(layout topology.Layout) topology.ShardID {
	return layout.GetShardMap().GetPlayerShard(topology.PlayerID{})
}

// SendsCatalogPatches reports whether the market lane from source to destination has every catalog
// revision of source, ahead of the messages that source has created under that revision.
func SendsCatalogPatches(layout topology.Layout, source, destination topology.ShardID) bool {
	return source == GetCatalogShard(layout) || isRelayLink(source, destination)
}
