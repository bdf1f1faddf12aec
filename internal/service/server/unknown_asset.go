package server

import (
	"context"
	"math"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/settings"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A node's catalog may be behind, for example after a pause. unknown_asset is
// final, so a node answers it only once the shard that orders the updates has confirmed,
// after the request arrived, that its catalog has no more assets and no later revision than the node's had.

// catalogCheckInterval is the least time between the starts of two such checks.
const catalogCheckInterval = 20 * time.Millisecond

// assetCountQuery reads no ledger entry. Its response has the size of the shard's catalog.
var assetCountQuery = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadShardLedger{
	ReadShardLedger: &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64},
}}

var errCatalogBehind = protocol.NewErrorf(command.CodeUnavailable,
	"the request names an asset or category that is not in this node's catalog, which may be outdated")

func (s *Server) newCatalogChecker() *sharedReader {
	return s.newSharedReader(catalogCheckInterval, func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		return s.readShard(ctx, settings.GetCatalogShard(s.config.Backend.GetWorld().Regions), request)
	})
}

// isCatalogBehind compares used with the answer to assetCountQuery.
func isCatalogBehind(used *catalog.Catalog, current *sunreachv1.ShardLedger) bool {
	return int(current.GetAssetCount()) > used.CountAssets() || current.GetCatalogRevision() > used.GetRevision()
}

// hasUnknownAsset also covers a search for a category that the catalog lacks.
func hasUnknownAsset(call *rpc.Call) bool {
	failure := call.Response.GetError()
	return failure.GetCode() == command.CodeUnknownAsset.String() ||
		call.Query.GetSearchListings().GetCategory() != "" && strings.HasPrefix(failure.GetMessage(), "category=")
}

// startCatalogCheck passes call, which failed because used lacks an asset, to
// receiver. It replaces the failure by a refusal unless used is confirmed as current.
func (s *Server) startCatalogCheck(call *rpc.Call, used *catalog.Catalog, receiver rpc.Receiver) {
	s.catalogChecker.startRead(assetCountQuery, nil, func(response *sunreachv1.ReadResponse) {
		if current := response.GetShardLedger(); current == nil || isCatalogBehind(used, current) {
			failCall(call, errCatalogBehind)
		}
		receiver.Complete([]*rpc.Call{call})
	})
}

// checkCatalog is startCatalogCheck for any answered call, and blocks.
func (s *Server) checkCatalog(call *rpc.Call, used *catalog.Catalog) {
	if hasUnknownAsset(call) {
		done := make(synchronous.Signal)
		s.startCatalogCheck(call, used, done)
		<-done
	}
}
