package settings

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// mayHaveUndeliveredCatalog reports whether a shard may lack an update from before format.Version3, which a relayed patch can overtake.
func (r *Registers) mayHaveUndeliveredCatalog() bool {
	return r.Catalog.GetRevision() == 0 && slices.ContainsFunc(r.Layout.ListShards(), func(shard topology.ShardID) bool {
		for encoded := range r.Messages.Outbox.Read(shard, outbox.LaneMarket, 0, 0).Messages() {
			if version, _ := outbox.SplitMessageVersion(encoded); version < format.Version3 {
				return true
			}
		}
		return false
	})
}

// applyCatalog ignores an update from before format.Version3 that a patch has overtaken.
func (r *Registers) applyCatalog(encoded []byte) error {
	if r.Catalog.GetRevision() > 0 {
		return nil
	}
	return r.storeCatalog(encoded)
}

func (r *Registers) storeCatalog(encoded []byte) error {
	r.Records.Next.Set(CatalogKey, encoded)
	decoded, err := catalog.Decode(encoded)
	if err == nil {
		r.setCatalog(decoded)
	}
	return err
}
