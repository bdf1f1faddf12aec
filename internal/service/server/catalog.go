package server

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/superseded"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const maxCatalogPageSize, maxNamePageSize = 1000, 10_000

var (
	errCatalogOutdated    = protocol.NewErrorf(command.CodeUnavailable, "the node has not received the latest catalog update yet")
	errCatalogUnconfirmed = protocol.NewErrorf(command.CodeUnavailable, "the shard that orders the catalog's updates has not confirmed the node's copy")
)

// readCatalog returns the node's catalog, unless the shard that orders the updates has a later one. isConfirmed is false if that shard has not answered.
func (s *Server) readCatalog(ctx context.Context) (assets *catalog.Catalog, isConfirmed bool, err error) {
	answered := make(chan *sunreachv1.ShardLedger, 1)
	s.catalogCheck.reader.startRead(assetCountQuery, nil, nil, func(response *sunreachv1.ReadResponse) { answered <- response.GetShardLedger() })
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
	maxPageSize := uint32(maxCatalogPageSize)
	if request.GetNamesOnly() {
		maxPageSize = maxNamePageSize
	}
	if request.GetPageSize() > maxPageSize {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "page_size=%d must be at most %d", request.GetPageSize(), maxPageSize)
	}
	firstID, err := strconv.ParseUint(cmp.Or(request.GetPageToken(), "0"), 10, 32)
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "page_token=%.64q is not one that this API returned", request.GetPageToken())
	}
	assets, isConfirmed, err := e.server.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	pageSize := int(cmp.Or(request.GetPageSize(), maxPageSize))
	if !request.GetNamesOnly() {
		var sizeBytes int
		pageSize, sizeBytes = fitCatalogPage(assets, catalog.AssetID(firstID), pageSize)
		ticket := e.server.openFixedCostTicket(ctx, scheduler.ClassScan, scanCost+sizeBytes/diskBytesPerUnit)
		if ticket == nil {
			return nil, errNodeOverloaded
		}
		defer ticket.close()
	}
	page, start, end := protocol.BuildCatalogPage(assets, catalog.AssetID(firstID), pageSize)
	if request.GetNamesOnly() {
		page.ProtoReflect().SetUnknown(e.server.assetNames.getRows(assets, start, end))
	} else {
		page.Assets = protocol.BuildCatalogAssets(assets, assets.ListIDs()[start:end])
	}
	page.Stale = !isConfirmed
	if !superseded.SelectRules(e.server.config.Backend.GetWorld().GetClusterVersion()).OmitsNameChecksum {
		page.NameChecksum = assets.GetNameChecksum()
	}
	return page, nil
}

// maxCatalogPageSizeBytes keeps a page of assets with many translations or properties below the 4 MiB that gRPC clients accept by default.
const maxCatalogPageSizeBytes = 1 << 20

// fitCatalogPage returns how many of maxCount assets from firstID on a page has, and about their size.
func fitCatalogPage(source *catalog.Catalog, firstID catalog.AssetID, maxCount int) (count, sizeBytes int) {
	ids := source.ListIDs()
	start, _ := slices.BinarySearch(ids, firstID)
	for ; count < min(maxCount, len(ids)-start) && sizeBytes < maxCatalogPageSizeBytes; count++ {
		asset := source.GetAsset(ids[start+count])
		sizeBytes += len(asset.Name) + len(asset.DisplayName) + len(asset.Category) + len(asset.DisplayNames) + len(asset.Properties)
	}
	return count, sizeBytes
}

var catalogAssetsField = grpccodec.GetFieldNumber[*sunreachv1.CatalogPage]("assets")

// encodedAssetNames has the rows of the pages with names_only for one catalog, which every client of a region fetches.
type encodedAssetNames struct {
	mutex        sync.Mutex
	nameChecksum uint64
	// The row of the asset with index n starts at offsets[n] in rows, which never change.
	rows    []byte
	offsets []int
}

// getRows returns encoded elements of CatalogPage.assets for a range in the list of source.
func (n *encodedAssetNames) getRows(source *catalog.Catalog, start, end int) []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.nameChecksum != source.GetNameChecksum() {
		n.nameChecksum, n.rows, n.offsets = source.GetNameChecksum(), nil, append(n.offsets[:0], 0)
		var row sunreachv1.CatalogAsset
		for _, id := range source.ListIDs() {
			row.Id, row.Name = uint32(id), source.GetAsset(id).Name
			n.rows = grpccodec.AppendField(n.rows, catalogAssetsField, &row)
			n.offsets = append(n.offsets, len(n.rows))
		}
	}
	return slices.Clip(n.rows[n.offsets[start]:n.offsets[end]])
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
