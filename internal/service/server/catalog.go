package server

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/superseded"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const maxCatalogPageSize = 1000

var (
	errCatalogOutdated    = protocol.NewErrorf(command.CodeUnavailable, "the node has not received the latest catalog update yet")
	errCatalogUnconfirmed = protocol.NewErrorf(command.CodeUnavailable, "the shard that orders the catalog's updates has not confirmed the node's copy")
)

// readCatalog returns the node's catalog, unless the shard that orders the updates has a later one. isConfirmed is false if that shard has not answered.
func (s *Server) readCatalog(ctx context.Context) (assets *catalog.Catalog, isConfirmed bool, err error) {
	answered := make(chan *sunreachv1.ShardLedger, 1)
	s.catalogChecker.startRead(assetCountQuery, nil, func(response *sunreachv1.ReadResponse) { answered <- response.GetShardLedger() })
	select {
	case current := <-answered:
		if assets = s.config.Backend.GetCatalog(); assets == nil {
			return nil, false, errNoCatalog
		} else if current != nil && isCatalogBehind(assets, current) {
			return nil, false, errCatalogOutdated
		}
		return assets, current != nil, nil
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}

func (e *economyService) ListAssets(ctx context.Context, request *sunreachv1.ListAssetsRequest) (*sunreachv1.CatalogPage, error) {
	if request.GetPageSize() > maxCatalogPageSize {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "page_size=%d must be at most %d", request.GetPageSize(), maxCatalogPageSize)
	}
	firstID, err := strconv.ParseUint(cmp.Or(request.GetPageToken(), "0"), 10, 32)
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "page_token=%.64q is not one that this API returned", request.GetPageToken())
	}
	assets, isConfirmed, err := e.server.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	page := buildCatalogPage(assets, catalog.AssetID(firstID), int(cmp.Or(request.GetPageSize(), maxCatalogPageSize)))
	page.Stale = !isConfirmed
	if !superseded.SelectRules(e.server.config.Backend.GetWorld().GetClusterVersion()).OmitsNameChecksum {
		page.NameChecksum = assets.GetNameChecksum()
	}
	return page, nil
}

func buildCatalogPage(source *catalog.Catalog, firstID catalog.AssetID, pageSize int) *sunreachv1.CatalogPage {
	rules := source.GetRules()
	page := &sunreachv1.CatalogPage{Revision: source.GetRevision(), Rules: &sunreachv1.CatalogRules{
		ListingDepositBasisPoints: uint32(rules.ListingDeposit), SaleFeeBasisPoints: uint32(rules.SaleFee),
		MaxListingDurationMs: rules.MaxListingDuration.Milliseconds(), InventoryCapacitySlots: int64(rules.InventoryCapacity),
		LedgerRetentionMs: rules.LedgerRetention.Milliseconds(), LedgerBytesPerShard: rules.LedgerSizeLimitBytes,
		IdempotencyKeyRetentionMs: rules.KeyRetention.Milliseconds(),
	}}
	assets := source.ListAssets()
	firstIndex, _ := slices.BinarySearchFunc(assets, firstID, func(asset catalog.Asset, id catalog.AssetID) int { return cmp.Compare(asset.ID, id) })
	if assets = assets[firstIndex:]; len(assets) > pageSize {
		assets, page.NextPageToken = assets[:pageSize], strconv.FormatUint(uint64(assets[pageSize].ID), 10)
	}
	rows := make([]sunreachv1.CatalogAsset, len(assets))
	page.Assets = make([]*sunreachv1.CatalogAsset, len(assets))
	for index, asset := range assets {
		rows[index], page.Assets[index] = sunreachv1.CatalogAsset{
			Id: uint32(asset.ID), Name: asset.Name, Kind: asset.Kind.String(), DisplayName: asset.DisplayName, Category: asset.Category,
			Soulbound: asset.IsSoulbound, BalanceLimit: asset.BalanceLimit,
		}, &rows[index]
	}
	return page
}

func (a *adminService) GetCatalog(ctx context.Context, request *sunreachv1.GetCatalogRequest) (*sunreachv1.GetCatalogResponse, error) {
	assets := a.backend.GetCatalog()
	if request.GetRequireCurrent() {
		var isConfirmed bool
		var err error
		if assets, isConfirmed, err = a.readCatalog(ctx); err != nil {
			return nil, err
		} else if !isConfirmed {
			return nil, errCatalogUnconfirmed
		}
	}
	if assets == nil {
		return nil, errNoCatalog
	}
	return &sunreachv1.GetCatalogResponse{Catalog: assets.Append(nil)}, nil
}
