package history

import (
	"cmp"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// totalsFlag marks the position of a shard whose opening totals are not all sent.
	// Its bits from totalsBatchShift on count the batches that are, and the lower ones are the first retained sequence number.
	totalsFlag       = 1 << 62
	totalsBatchShift = 48
	// maxBatchTotalsCount keeps a batch far below gRPC's default limit of 4 MiB.
	maxBatchTotalsCount = 4096
)

// hasUnsentTotals reports whether an export at position starts with the shard's opening totals, if there are any.
func hasUnsentTotals(position uint64) bool {
	return position == 0 || position&(startTimeFlag|totalsFlag) == totalsFlag
}

// startShardExport sends the sums of the entries that the shard has pruned, and moves its position to the first retained entry.
// first is the shard's first chunk in an export for which hasUnsentTotals holds.
//
// An empty batch first fixes that position. A consumer that has stored its cursor
// gets the same totals and entries again after a crash, or cursor_expired, but never totals that include them.
func (s *stream) startShardExport(shard topology.ShardID, first *chunk) error {
	position, firstRetained := s.positions[shard], first.GetFirstRetained()
	if position != 0 && topology.GetObjectSequence(position) != firstRetained {
		return newPrunedCursorError(shard, topology.GetObjectSequence(position), firstRetained)
	}
	totals, err := s.buildOpeningTotals(shard, first)
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(totals, maxBatchTotalsCount))
	setSentCount := func(batchCount int) {
		if s.positions[shard] = firstRetained; batchCount < len(batches) {
			s.positions[shard] |= totalsFlag | uint64(batchCount)<<totalsBatchShift
		}
	}
	if position == 0 && s.entries.count > 0 {
		err = s.sendBatch()
	}
	sentCount := int((position &^ totalsFlag) >> totalsBatchShift)
	if setSentCount(sentCount); position == 0 && err == nil {
		err = s.sendBatch()
	}
	for ; sentCount < len(batches) && err == nil; sentCount++ {
		s.openingTotals = batches[sentCount]
		setSentCount(sentCount + 1)
		err = s.sendBatch()
	}
	return err
}

// buildOpeningTotals returns the totals in the order of the assets' IDs.
func (s *stream) buildOpeningTotals(shard topology.ShardID, first *chunk) (built []*sunreachv1.OpeningTotals, err error) {
	if first.GetFirstRetained() == 1 {
		return nil, nil
	}
	assets, err := ledger.DecodeTotals(first.GetPrunedTotals())
	if err != nil {
		return nil, fmt.Errorf("decode the pruned totals of shard %s: %w", shard, err)
	}
	slices.SortFunc(assets, func(a, b ledger.AssetTotals) int { return cmp.Compare(a.Asset, b.Asset) })
	names := s.reader.backend.GetCatalog()
	for _, totals := range assets {
		if totals.Asset == 0 {
			continue // An operator's action has no asset.
		}
		asset := names.GetAsset(catalog.AssetID(totals.Asset))
		if asset == nil {
			return nil, newOlderCatalogError(shard, totals.Asset)
		}
		built = append(built, &sunreachv1.OpeningTotals{
			Shard: s.world.Regions.FormatShard(shard), Asset: asset.Name,
			Minted: totals.Minted, Sunk: totals.Sunk, Available: totals.Available, Claimable: totals.Claimable, Debt: totals.Debt,
		})
	}
	return built, nil
}

func newOlderCatalogError(shard topology.ShardID, asset uint32) error {
	return protocol.NewErrorf(command.CodeUnavailable, "the node's catalog is older than that of shard %s, and lacks asset id=%d", shard, asset)
}
