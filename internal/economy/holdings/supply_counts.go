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

func (h *Holdings) getSupplyCount(asset catalog.AssetID, reason []byte) *SupplyCount {
	if h.getAsset(asset).Kind != catalog.KindCurrency {
		asset = 0
	}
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
