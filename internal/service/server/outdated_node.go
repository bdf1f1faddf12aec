package server

import (
	"context"
	"errors"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/settings"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A node's catalog or layout may be outdated, for example after a pause. A failure of validation is final, so a node
// answers one that an update could end only once a shard has confirmed, after the request arrived, that there was none.

// freshnessCheckInterval is the least time between the starts of two reads of one freshnessCheck.
const freshnessCheckInterval = 20 * time.Millisecond

// assetCountQuery reads no ledger entry. Its response has the sizes of the shard's catalog and layout.
var assetCountQuery = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadShardLedger{
	ReadShardLedger: &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64},
}}

// validationBasis is what a request was validated against, or an earlier state of the node. Its catalog may be nil.
type validationBasis struct {
	layout  topology.Layout
	catalog *catalog.Catalog
}

func (s *Server) getValidationBasis() validationBasis {
	return validationBasis{s.config.Backend.GetWorld().Regions, s.config.Backend.GetCatalog()}
}

func (b *callBuilder) getValidationBasis() validationBasis {
	return validationBasis{b.translator.Layout, b.translator.Catalog}
}

// freshnessCheck confirms the failures that have one protocol.Error.Cause.
type freshnessCheck struct {
	cause    error
	reader   *sharedReader
	isBehind func(used validationBasis, current *sunreachv1.ShardLedger) bool
	refusal  *protocol.Error
}

func (s *Server) newFreshnessChecks() (catalogCheck, layoutCheck *freshnessCheck) {
	newReader := func(getShard func() topology.ShardID) *sharedReader {
		return s.newSharedReader(freshnessCheckInterval, func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			return s.readShard(ctx, getShard(), request)
		})
	}
	catalogCheck = &freshnessCheck{
		cause: protocol.ErrNotInCatalog,
		// Only the shard that orders the catalog's updates has the latest.
		reader: newReader(func() topology.ShardID { return settings.GetCatalogShard(s.config.Backend.GetWorld().Regions) }),
		isBehind: func(used validationBasis, current *sunreachv1.ShardLedger) bool {
			return used.catalog == nil || isCatalogBehind(used.catalog, current)
		},
		refusal: protocol.NewErrorf(command.CodeUnavailable, "the request names an asset or category that is not in this node's catalog, which may be outdated"),
	}
	layoutCheck = &freshnessCheck{
		cause: topology.ErrUnknownRegion,
		// Every shard logs a region before that region serves, so one of the node's own region suffices.
		reader: newReader(func() topology.ShardID { return topology.GetControlShard(s.getRegion()) }),
		isBehind: func(used validationBasis, current *sunreachv1.ShardLedger) bool {
			return int(current.GetRegionCount()) > len(used.layout)
		},
		refusal: protocol.NewErrorf(command.CodeUnavailable, "the request names a region, or an ID of a region, that is not in this node's topology, which may be outdated"),
	}
	return catalogCheck, layoutCheck
}

// isCatalogBehind compares used with the answer to assetCountQuery.
func isCatalogBehind(used *catalog.Catalog, current *sunreachv1.ShardLedger) bool {
	return int(current.GetAssetCount()) > used.CountAssets() || current.GetCatalogRevision() > used.GetRevision()
}

// findFreshnessCheck returns nil if err is final by itself.
func (s *Server) findFreshnessCheck(err error) *freshnessCheck {
	if failure, _ := errors.AsType[*protocol.Error](err); failure != nil {
		for _, check := range [...]*freshnessCheck{s.catalogCheck, s.layoutCheck} {
			if failure.HasCause(check.cause) {
				return check
			}
		}
	}
	return nil
}

func (c *freshnessCheck) isConfirmed(used validationBasis, response *sunreachv1.ReadResponse) bool {
	return response.GetShardLedger() != nil && !c.isBehind(used, response.GetShardLedger())
}

// startCheck passes call, which has failed, to receiver. It replaces the failure by a refusal unless used is confirmed as current.
func (c *freshnessCheck) startCheck(call *rpc.Call, used validationBasis, receiver rpc.Receiver) {
	c.reader.startRead(assetCountQuery, nil, nil, func(response *sunreachv1.ReadResponse) {
		if !c.isConfirmed(used, response) {
			failCall(call, c.refusal)
		}
		receiver.Complete([]*rpc.Call{call})
	})
}

// refuseIfOutdated returns the refusal that replaces err unless used is confirmed as current, or nil. It may block.
func (s *Server) refuseIfOutdated(ctx context.Context, err error, used validationBasis) *protocol.Error {
	if check := s.findFreshnessCheck(err); check != nil {
		if response, _ := check.reader.waitForRead(ctx, assetCountQuery); !check.isConfirmed(used, response) {
			return check.refusal
		}
	}
	return nil
}

// readWithCurrentLayout repeats read if a region was added while it ran, because it may have left that region out. That
// suffices for a read that asks a shard: the Backend completes a call only once the node has every region of that shard.
func (s *Server) readWithCurrentLayout(ctx context.Context, read readFunc, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	for {
		regionCount := len(s.config.Backend.GetWorld().Regions)
		if response, err := read(ctx, request); len(s.config.Backend.GetWorld().Regions) == regionCount {
			return response, err
		}
	}
}

// validateIndexQuery finds again why a handler has failed request, because a response has no protocol.Error.Cause. It may return nil.
func (b validationBasis) validateIndexQuery(request *sunreachv1.ReadRequest) *protocol.Error {
	translator := protocol.Translator{Layout: b.layout, Catalog: b.catalog}
	return translator.ValidateIndexQuery(request)
}
