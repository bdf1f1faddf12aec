package protocol

import (
	"slices"
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
)

// BuildCatalogPage returns a page without its assets, and their range in the catalog's list.
func BuildCatalogPage(source *catalog.Catalog, firstID catalog.AssetID, pageSize int) (page *sunreachv1.CatalogPage, start, end int) {
	rules := source.GetRules()
	page = &sunreachv1.CatalogPage{Revision: source.GetRevision(), Rules: &sunreachv1.CatalogRules{
		ListingDepositBasisPoints: uint32(rules.ListingDeposit), SaleFeeBasisPoints: uint32(rules.SaleFee),
		MaxListingDurationMs: rules.MaxListingDuration.Milliseconds(), InventoryCapacitySlots: int64(rules.InventoryCapacity),
		LedgerRetentionMs: rules.LedgerRetention.Milliseconds(), LedgerBytesPerShard: rules.LedgerSizeLimitBytes,
		IdempotencyKeyRetentionMs: rules.KeyRetention.Milliseconds(),
	}}
	ids := source.ListIDs()
	start, _ = slices.BinarySearch(ids, firstID)
	if end = min(start+pageSize, len(ids)); end < len(ids) {
		page.NextPageToken = strconv.FormatUint(uint64(ids[end]), 10)
	}
	return page, start, end
}

// BuildCatalogAssets returns the rows of a page.
func BuildCatalogAssets(source *catalog.Catalog, ids []catalog.AssetID) []*sunreachv1.CatalogAsset {
	rows, built := make([]sunreachv1.CatalogAsset, len(ids)), make([]*sunreachv1.CatalogAsset, len(ids))
	for index, id := range ids {
		asset := source.GetAsset(id)
		rows[index], built[index] = sunreachv1.CatalogAsset{
			Id: uint32(asset.ID), Name: asset.Name, Kind: asset.Kind.String(), DisplayName: asset.DisplayName, Category: asset.Category,
			Soulbound: asset.IsSoulbound, BalanceLimit: asset.BalanceLimit, DisplayNames: asset.DisplayNames.BuildMap(), Properties: asset.Properties.BuildMap(),
		}, &rows[index]
	}
	return built
}
