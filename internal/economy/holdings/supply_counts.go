package holdings

import "github.com/sulvane/sunreach/internal/base/catalog"

// maxSupplySeriesCount bounds the series of a shard's metrics, because callers choose the reasons.
const maxSupplySeriesCount = 512

// otherReason stands for the reasons beyond maxSupplySeriesCount.
const otherReason = "(other)"

// SupplyCount is what has been minted and sunk for one reason since the state was loaded. It is for
// metrics: no rule uses it, it is not stored, and replicas differ in it.
type SupplyCount struct {
	Reason string
	// Currency is zero for all item types together.
	Currency     catalog.AssetID
	Minted, Sunk float64
}

type supplyKey struct {
	reason   string
	currency catalog.AssetID
}

// recentSupplyCounts is a direct-mapped cache, because hashing a reason takes longer than the rest of a mint.
type recentSupplyCounts [32]*SupplyCount

func (h *Holdings) getSupplyCount(asset catalog.AssetID, reason []byte) *SupplyCount {
	if h.getAsset(asset).Kind != catalog.KindCurrency {
		asset = 0
	}
	hash := uint(asset)*7 + uint(len(reason))
	if len(reason) > 0 {
		hash += 2 * uint(reason[len(reason)-1])
	}
	recent := &h.recentSupplyCounts[hash%uint(len(h.recentSupplyCounts))]
	if *recent == nil || (*recent).Currency != asset || (*recent).Reason != string(reason) {
		*recent = h.findOrAddSupplyCount(asset, reason)
	}
	return *recent
}

func (h *Holdings) findOrAddSupplyCount(asset catalog.AssetID, reason []byte) *SupplyCount {
	if count := h.supplyCounts[supplyKey{string(reason), asset}]; count != nil {
		return count
	}
	key := supplyKey{otherReason, asset}
	if len(h.supplyCounts) < maxSupplySeriesCount {
		key.reason = string(reason)
	}
	if h.supplyCounts[key] == nil {
		h.supplyCounts[key] = &SupplyCount{Reason: key.reason, Currency: asset}
	}
	return h.supplyCounts[key]
}

// ListSupplyCounts returns the counts, in no order.
func (h *Holdings) ListSupplyCounts() []SupplyCount {
	counts := make([]SupplyCount, 0, len(h.supplyCounts))
	for _, count := range h.supplyCounts {
		counts = append(counts, *count)
	}
	return counts
}
