// Package history serves the ledger: a player's entries, a unique item's
// provenance, game servers' event streams and the export.
//
// It keeps no state of its own. It reads each shard's ledger from the shard's
// leader, so any node serves any request, and a cursor resumes on any node.
package history

import (
	"context"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// MaxPlayerCount bounds the players of one event stream. The server bounds the number of streams, exports and item queries.
const MaxPlayerCount = 20_000

// Backend is the node that reads the shards. It is safe for concurrent use.
type Backend interface {
	Submit(calls []*rpc.Call)
	GetWorld() *topology.World
	// GetCatalog returns nil until the node has loaded a shard.
	GetCatalog() *catalog.Catalog
	GetCellTime() time.Time
	IsCellTimeConfirmed() bool
}

// ReadFunc validates, authorizes and executes a client's query. It passes
// get_item_history on to Service.ReadItemHistory.
type ReadFunc func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)

// Service implements sunreachv1.HistoryServiceServer.
type Service struct {
	sunreachv1.UnsafeHistoryServiceServer
	read   ReadFunc
	index  Index
	reader *shardReader
}

// NewService returns the history service of a node.
func NewService(backend Backend, index Index, read ReadFunc) *Service {
	return &Service{read: read, index: index, reader: newShardReader(backend)}
}

// ListLedgerEntries returns one page of a player's ledger.
func (s *Service) ListLedgerEntries(ctx context.Context, request *sunreachv1.ListLedgerEntriesRequest) (*sunreachv1.LedgerEntryPage, error) {
	response, err := s.read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: request}})
	return response.GetLedgerEntryPage(), err
}

// GetItemHistory returns a unique item's location and one page of its entries.
func (s *Service) GetItemHistory(ctx context.Context, request *sunreachv1.GetItemHistoryRequest) (*sunreachv1.ItemHistory, error) {
	response, err := s.read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{GetItemHistory: request}})
	return response.GetItemHistory(), err
}

// StreamEvents streams the new entries of a set of players.
func (s *Service) StreamEvents(request *sunreachv1.StreamEventsRequest, output grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	events, err := newEventStream(output.Context(), s.reader, s.index, request)
	if err != nil {
		return err
	}
	return events.run(output.Context(), output.Send)
}

// ExportLedger streams every retained entry.
func (s *Service) ExportLedger(request *sunreachv1.ExportLedgerRequest, output grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	export, err := newExportStream(s.reader, request)
	if err != nil {
		return err
	}
	return export.run(output.Context(), output.Send)
}

func listRegionNames(layout topology.Layout, regions topology.RegionSet) (names []string) {
	for index, region := range layout {
		if regions.Contains(topology.RegionID(index)) {
			names = append(names, region.Name)
		}
	}
	return names
}
