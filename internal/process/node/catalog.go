package node

import (
	"context"
	"fmt"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
)

// catalogPollInterval is how often a node without a replica asks for a newer catalog.
const catalogPollInterval = 250 * time.Millisecond

// installCatalog ignores the catalog of a replica that lags behind another.
// Updates never remove an asset. It runs on the event loop.
func (n *Node) installCatalog(next *catalog.Catalog) {
	if current := n.GetCatalog(); current == nil || n.isCatalogPolled || next.GetRevision() >= current.GetRevision() && next.CountAssets() >= current.CountAssets() {
		n.catalog.Store(next)
	}
	n.isCatalogPolled = false
}

// installPolledCatalog runs on the event loop. Any later catalog replaces next, because a restore of its shard's cell can undo an update.
func (n *Node) installPolledCatalog(next *catalog.Catalog) {
	n.catalog.Store(next)
	n.isCatalogPolled = true
}

// startCatalogPolling keeps the catalog current while the node has no replica to get it from.
func (n *Node) startCatalogPolling() (stop func()) {
	var checksum uint64
	return startPolling(catalogPollInterval, func(ctx context.Context) { checksum = n.pollCatalog(ctx, checksum) })
}

// pollCatalog takes and returns the checksum of the polled catalog that the node has, or zero.
func (n *Node) pollCatalog(ctx context.Context, knownChecksum uint64) uint64 {
	world, hasReplica := n.GetWorld(), false
	_, cell := world.FindNode(n.config.NodeID)
	err := n.loop.execute(ctx, func() { hasReplica = n.loop.engine.HasReplica() })
	if err != nil || hasReplica || cell == nil {
		return 0
	}
	fetched, checksum, err := fetchCatalog(knownChecksum, func(request *sunreachv1.ReadCatalogRequest) *sunreachv1.CatalogPart {
		query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadCatalog{ReadCatalog: request}}
		call := &rpc.Call{Shard: topology.NewShardID(cell.Region, 0), Query: query}
		if synchronous.ExecuteCall(ctx, n, call) != nil {
			return nil
		}
		return call.Response.GetCatalogPart()
	})
	if err == nil && fetched != nil {
		err = n.loop.execute(ctx, func() {
			if !n.loop.engine.HasReplica() {
				n.installPolledCatalog(fetched)
			}
		})
	}
	if err != nil {
		n.logger.Debug("could not fetch the catalog", "error", err)
		return knownChecksum
	}
	return checksum
}

// fetchCatalog returns a nil catalog if the shard's has knownChecksum. readPart returns nil if it fails.
func fetchCatalog(knownChecksum uint64, readPart func(*sunreachv1.ReadCatalogRequest) *sunreachv1.CatalogPart) (*catalog.Catalog, uint64, error) {
	var encoded []byte
	for checksum := knownChecksum; ; {
		part := readPart(&sunreachv1.ReadCatalogRequest{KnownChecksum: knownChecksum, Offset: uint64(len(encoded))})
		switch {
		case part != nil && part.GetChecksum() == knownChecksum:
			return nil, knownChecksum, nil
		case len(part.GetData()) == 0 || len(encoded) > 0 && part.GetChecksum() != checksum:
			return nil, 0, fmt.Errorf("the shard did not answer, or its catalog changed, at offset=%d", len(encoded))
		}
		if encoded, checksum = append(encoded, part.GetData()...), part.GetChecksum(); uint64(len(encoded)) >= part.GetSizeBytes() {
			decoded, err := catalog.Decode(encoded)
			return decoded, checksum, err
		}
	}
}
