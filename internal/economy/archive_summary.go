package economy

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// idRange is the IDs from first up to, but excluding, end.
type idRange struct{ first, end uint64 }

// ArchiveSummary has the IDs of one replica's closed listings and trades, for an audit. The zero value is empty.
type ArchiveSummary struct{ ranges []idRange }

// AddKey takes the keys that IsArchiveKey accepts, in order.
func (a *ArchiveSummary) AddKey(key []byte) {
	if len(key) != len(records.ArchivePrefix)+8 {
		return
	}
	id := binary.BigEndian.Uint64(key[len(records.ArchivePrefix):])
	if last := len(a.ranges) - 1; last >= 0 && a.ranges[last].end == id {
		a.ranges[last].end++
	} else {
		a.ranges = append(a.ranges, idRange{id, id + 1})
	}
}

// ListArchiveLosses describes the listings and trades that are neither open nor in stored. IDs are
// consecutive, but it is not recorded where pruning has ended, so the check starts at the oldest mark.
// format.Version1 pruned past open objects, so a mark that follows its upgrade can precede pruned IDs.
func (s *State) ListArchiveLosses(stored *ArchiveSummary) (losses []string) {
	if len(s.archiveMarks) == 0 || s.inventory.IsUpgradedFromVersion1() {
		return nil
	}
	for _, source := range []struct {
		name         string
		kind         objectid.Kind
		markSequence uint64
		openIDs      iter.Seq[uint64]
	}{
		{"listings", objectid.Listing, s.archiveMarks[0].listingSequence, s.listings.OpenIDs},
		{"trades or orders", objectid.Trade, s.archiveMarks[0].tradeSequence, s.visitOpenTradesAndOrders},
	} {
		nextID, endID := objectid.New(s.context.Shard, source.kind, source.markSequence+1), s.context.IDs.GetLastID(source.kind)+1
		ranges := append(slices.Clone(stored.ranges), idRange{endID, endID})
		for id := range source.openIDs {
			ranges = append(ranges, idRange{id, id + 1})
		}
		slices.SortFunc(ranges, func(a, b idRange) int { return cmp.Compare(a.first, b.first) })
		for _, present := range ranges {
			if present.first > endID {
				break
			}
			if present.first > nextID && !s.context.MayEndSkippedRange(source.kind, objectid.GetSequence(present.first-1)) {
				losses = append(losses, fmt.Sprintf("the %s from id=%d to %d are neither open nor stored as closed", source.name, nextID, present.first-1))
			}
			nextID = max(nextID, present.end)
		}
	}
	return losses
}
