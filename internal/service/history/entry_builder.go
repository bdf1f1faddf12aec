package history

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	maxSlabEntryCount = 64
	// typicalTextSizeBytes covers an entry's player, reason and service.
	typicalTextSizeBytes = 48
)

// entryBuilder allocates the entries of one batch in slabs that grow with it. The zero value starts a batch.
type entryBuilder struct {
	unused     []sunreachv1.LedgerEntry
	text       []byte
	builtCount int
}

// buildEntry returns nil if the node's catalog is older than the shard's, which has shardAssetCount assets, and lacks the entry's.
func (b *entryBuilder) buildEntry(backend Backend, entry *ledger.Entry, shard topology.ShardID, shardAssetCount uint32) *sunreachv1.LedgerEntry {
	assets := backend.GetCatalog()
	if assets.CountAssets() < int(shardAssetCount) && entry.Asset != 0 && assets.GetAsset(catalog.AssetID(entry.Asset)) == nil {
		return nil
	}
	if len(b.unused) == 0 {
		count := min(2*b.builtCount+2, maxSlabEntryCount)
		b.unused, b.text = make([]sunreachv1.LedgerEntry, count), make([]byte, 0, count*typicalTextSizeBytes)
	}
	built := &b.unused[0]
	b.unused, b.builtCount = b.unused[1:], b.builtCount+1
	b.text = protocol.FillLedgerEntry(built, b.text, entry, shard, backend.GetWorld().Regions, assets)
	return built
}
