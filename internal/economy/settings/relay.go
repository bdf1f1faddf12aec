package settings

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// A shard that applies a new catalog revision or switch passes it on: to shard 0 of its
// region, which passes it to its region and to shard 0 of the others. So a setting reaches every region
// that can reach one that has it, whatever has happened to the shard that broadcast it.

func isRelayLink(source, destination topology.ShardID) bool {
	isSourceFirst, isDestinationFirst := source == topology.NewShardID(source.Region(), 0), destination == topology.NewShardID(destination.Region(), 0)
	if source.Region() == destination.Region() {
		return isSourceFirst != isDestinationFirst
	}
	return isSourceFirst && isDestinationFirst
}

// Relay passes on a setting that has changed this shard's copy, unless origin, which has broadcast it, is this shard.
func Relay(services module.Services, origin topology.ShardID, kind message.SettingKind, setting []byte) {
	if origin == services.Shard {
		return
	}
	notice := message.Notice{Kind: message.KindSetting, Payload: append([]byte{byte(kind)}, setting...)}
	notice.Arguments.Signed = int64(services.SettingDecidedAt)
	for _, shard := range services.Layout.ListShards() {
		if shard != origin && isRelayLink(services.Shard, shard) {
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
