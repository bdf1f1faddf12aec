package shard

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// updateCatalogRevision follows each entry. It keeps a shard from applying messages under
// an older catalog than their source had when it sent them.
func (l *leader) updateCatalogRevision() {
	revision := l.replica.GetCatalog().GetRevision()
	l.sender.SetCatalogRevision(revision)
	l.receiver.SetCatalogRevision(revision)
}

// SendsCatalogPatches implements relay.Network.
func (n *relayNetwork) SendsCatalogPatches(source, destination topology.ShardID, lane outbox.Lane) bool {
	return lane == outbox.LaneMarket && settings.SendsCatalogPatches(n.world.Regions, source, destination)
}
