package history

import (
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// sendOpeningTotals sends the sums of the entries that the shard has pruned, with a cursor
// that has moved past them. first is the shard's first chunk in an export without a position.
func (s *stream) sendOpeningTotals(shard topology.ShardID, first *chunk) error {
	if len(first.GetPrunedTotals()) == 0 {
		return protocol.NewErrorf(command.CodeUnavailable, "the leader of shard %s cannot report its pruned entries until it is upgraded", shard)
	}
	assets, err := ledger.DecodeTotals(first.GetPrunedTotals())
	if err != nil {
		return fmt.Errorf("decode the pruned totals of shard %s: %w", shard, err)
	}
	names := s.reader.backend.GetCatalog()
	for _, totals := range assets {
		if totals.Asset == 0 {
			continue // An operator's action has no asset.
		}
		asset := names.GetAsset(catalog.AssetID(totals.Asset))
		if asset == nil {
			return newOlderCatalogError(shard, totals.Asset)
		}
		s.openingTotals = append(s.openingTotals, &sunreachv1.OpeningTotals{
			Shard: s.world.Regions.FormatShard(shard), Asset: asset.Name,
			Minted: totals.Minted, Sunk: totals.Sunk, Available: totals.Available, Claimable: totals.Claimable,
		})
	}
	s.positions[shard] = first.GetFirstRetained()
	return s.sendBatch()
}

func newOlderCatalogError(shard topology.ShardID, asset uint32) error {
	return protocol.NewErrorf(command.CodeUnavailable, "the node's catalog is older than that of shard %s, and lacks asset id=%d", shard, asset)
}
