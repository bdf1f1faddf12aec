package scenario

import (
	"slices"
	"time"
)

// HeavyCallerKind is what a heavy caller's requests do.
type HeavyCallerKind string

// The kinds of heavy callers, by the role of their token. docs/scenario-files.md describes each.
const (
	HeavyInventoryFilters HeavyCallerKind = "inventory_filters"
	HeavyTradeOffers      HeavyCallerKind = "trade_offers"
	HeavyNameSearches     HeavyCallerKind = "name_searches"
	HeavyStreamReopenings HeavyCallerKind = "stream_reopenings"
	HeavyClaims           HeavyCallerKind = "claims"

	HeavyUniqueMints    HeavyCallerKind = "unique_mints"
	HeavyRewards        HeavyCallerKind = "rewards"
	HeavyTransfers      HeavyCallerKind = "transfers"
	HeavyLogins         HeavyCallerKind = "logins"
	HeavyStreamResumes  HeavyCallerKind = "stream_resumes"
	HeavyInventoryPages HeavyCallerKind = "inventory_pages"
	HeavySearches       HeavyCallerKind = "searches"
	HeavyMarketReads    HeavyCallerKind = "market_reads"

	HeavyNestedCatalogs HeavyCallerKind = "nested_catalogs"
	HeavyLedgerPages    HeavyCallerKind = "ledger_pages"
	HeavyItemHistories  HeavyCallerKind = "item_histories"
	HeavyLedgerExports  HeavyCallerKind = "ledger_exports"
	HeavyShardExports   HeavyCallerKind = "shard_exports"
	HeavyStatusReads    HeavyCallerKind = "status_reads"

	HeavyCompensations  HeavyCallerKind = "compensations"
	HeavyFreezes        HeavyCallerKind = "freezes"
	HeavyCatalogUpdates HeavyCallerKind = "catalog_updates"
)

// ListHeavyCallerKinds returns every kind.
func ListHeavyCallerKinds() []HeavyCallerKind {
	return []HeavyCallerKind{
		HeavyInventoryFilters, HeavyTradeOffers, HeavyNameSearches, HeavyStreamReopenings, HeavyClaims,
		HeavyUniqueMints, HeavyRewards, HeavyTransfers, HeavyLogins, HeavyStreamResumes, HeavyInventoryPages, HeavySearches, HeavyMarketReads,
		HeavyNestedCatalogs, HeavyLedgerPages, HeavyItemHistories, HeavyLedgerExports, HeavyShardExports, HeavyStatusReads,
		HeavyCompensations, HeavyFreezes, HeavyCatalogUpdates,
	}
}

// DefaultHeavyCallerTimeout applies to a HeavyCaller without a Timeout.
const DefaultHeavyCallerTimeout = 2 * time.Minute

// HeavyCaller is a client that sends costly requests. They are no bystanders, and each must succeed.
type HeavyCaller struct {
	Kind HeavyCallerKind `toml:"kind"`
	At   Duration        `toml:"at"`
	// Region has the nodes that get the requests. The default is the first region.
	Region       string `toml:"region"`
	RequestCount int    `toml:"request_count"`
	// InFlightCount limits the concurrent requests. Zero sends all at once.
	InFlightCount int `toml:"in_flight_count"`
	// RowCount is the size of the ledger or inventory that the requests read, or the items or assets of each write.
	RowCount int `toml:"row_count"`
	// Timeout covers all requests. If set, it is also the client's timeout.
	Timeout Duration `toml:"timeout"`
}

func (v *validator) checkHeavyCaller(prefix string, caller HeavyCaller) {
	if kinds := ListHeavyCallerKinds(); !slices.Contains(kinds, caller.Kind) {
		v.addError("%skind=%q must be one of %v", prefix, caller.Kind, kinds)
	}
	v.checkInterval(prefix, caller.At, time.Second)
	v.checkOptionalRegion(prefix+"region", caller.Region)
	checkRange(v, prefix+"request_count", caller.RequestCount, 1, 1_000_000)
	checkRange(v, prefix+"in_flight_count", caller.InFlightCount, 0, 1_000_000)
	checkRange(v, prefix+"timeout", caller.Timeout.Duration, 0, maxDuration)
	maxRowCounts := map[HeavyCallerKind]int{
		HeavyInventoryFilters: 50_000, HeavyInventoryPages: 50_000, HeavyTradeOffers: 256, HeavyClaims: 50_000, HeavyUniqueMints: 1000,
		HeavyLedgerPages: maxCount, HeavyLedgerExports: maxCount, HeavyCatalogUpdates: 30_000,
	}
	checkRange(v, prefix+"row_count", caller.RowCount, min(1, maxRowCounts[caller.Kind]), maxRowCounts[caller.Kind])
}
