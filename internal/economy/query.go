package economy

import (
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// DiskQuery finishes a read from the store. It may run on any goroutine.
type DiskQuery = func(kv.Reader) (*sunreachv1.ReadResponse, error)

// Query answers a read. It returns either the response or, if the store is
// needed, a DiskQuery. A read that fails has a response with an error.
func (s *State) Query(request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		return s.queryPlayer(query.GetPlayer), nil
	case *sunreachv1.ReadRequest_GetListing:
		return s.queryListing(query.GetListing.GetListingId())
	case *sunreachv1.ReadRequest_GetDrop:
		return s.queryDrop(query.GetDrop.GetDropId()), nil
	case *sunreachv1.ReadRequest_GetRequestStatus:
		return s.queryRequestStatus(query.GetRequestStatus)
	case *sunreachv1.ReadRequest_GetTrade:
		return s.queryTrade(query.GetTrade.GetTradeId())
	case *sunreachv1.ReadRequest_ListPlayerListings:
		return s.queryPlayerListings(query.ListPlayerListings), nil
	case *sunreachv1.ReadRequest_ListPlayerBids:
		return s.queryPlayerBids(query.ListPlayerBids), nil
	case *sunreachv1.ReadRequest_ListLedgerEntries:
		return s.queryLedgerEntries(query.ListLedgerEntries)
	case *sunreachv1.ReadRequest_ReadShardLedger:
		return s.queryShardLedger(query.ReadShardLedger)
	}
	return protocol.BuildReadError(command.CodeInvalidArgument, "query=%T is not one that a shard answers", request.GetQuery()), nil
}

// GetSkippedRowCount returns how many records all queries so far have examined
// and left out of their responses. With a response's size, it gives a query's cost.
func (s *State) GetSkippedRowCount() int { return s.skippedRowCount }

// Formatter converts IDs to the API's names. It is immutable, so a DiskQuery may keep it.
type Formatter struct {
	Layout  topology.Layout
	Catalog *catalog.Catalog
}

func (s *State) getFormatter() Formatter { return Formatter{s.layout, s.catalog} }

func (f Formatter) buildAmount(amount command.Amount) *sunreachv1.Amount {
	built := new(sunreachv1.Amount)
	f.fillAmount(built, amount)
	return built
}

func (f Formatter) fillAmount(target *sunreachv1.Amount, amount command.Amount) {
	target.Asset, target.Quantity = f.Catalog.GetAssetName(amount.Asset), amount.Quantity
	target.Serial, target.Attributes = amount.Serial, string(amount.Attributes)
}

func (s *State) formatToken() string {
	return token.Format(uint8(s.shard.Region()), int64(s.clock.Timestamp))
}

// parseOwnPlayer returns the ID of a player of this shard, or an error response.
func (s *State) parseOwnPlayer(name string) (topology.PlayerID, *sunreachv1.ReadResponse) {
	id, err := s.layout.ParsePlayer(name)
	if err != nil {
		return id, protocol.BuildReadError(command.CodeInvalidArgument, "player: %v", err)
	}
	if s.layout.GetPlayerShard(id) != s.shard {
		return id, protocol.BuildReadError(command.CodeInvalidArgument, "player=%q does not belong to shard %s", name, s.shard)
	}
	return id, nil
}

// findQueriedPlayer returns an existing player of this shard, or an error response.
func (s *State) findQueriedPlayer(name string) (*playerRow, *sunreachv1.ReadResponse) {
	id, failure := s.parseOwnPlayer(name)
	if failure != nil {
		return nil, failure
	}
	if owner := s.players.find(id.Account); owner != nil {
		return owner, nil
	}
	return nil, protocol.BuildReadError(command.CodePlayerNotFound, "player=%q does not exist", name)
}

// parsePageToken returns the first key of a page. A token is that key in
// decimal, so it stays valid across changes and failovers.
func parsePageToken(text string) (uint64, *sunreachv1.ReadResponse) {
	if text == "" {
		return 0, nil
	}
	firstKey, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, buildPageTokenError(text)
	}
	return firstKey, nil
}

func buildPageTokenError(text string) *sunreachv1.ReadResponse {
	return protocol.BuildReadError(command.CodeInvalidArgument, "page_token=%.64q is not a next_page_token of this query", text)
}

func formatPageToken(firstKey uint64) string { return strconv.FormatUint(firstKey, 10) }

func (s *State) queryRequestStatus(request *sunreachv1.GetRequestStatusRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	id, failure := s.parseOwnPlayer(request.GetPlayer())
	if failure != nil {
		return failure, nil
	}
	formatter, key := s.getFormatter(), request.GetIdempotencyKey()
	record, status, findOnDisk := s.keys.Find(command.NewKeyID(id, key))
	if status != idempotency.StatusNeedsLookup {
		return formatter.buildStatusResponse(key, record, status), nil
	}
	return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		record, status, err := findOnDisk(reader)
		return formatter.buildStatusResponse(key, record, status), err
	}
}

func (f Formatter) buildStatusResponse(key string, record idempotency.Record, status idempotency.Status) *sunreachv1.ReadResponse {
	switch status {
	case idempotency.StatusPending, idempotency.StatusFinal:
		response := protocol.BuildWriteResponse(&record.Result, f.Layout, f.Catalog)
		return &sunreachv1.ReadResponse{
			ConsistencyToken: response.GetConsistencyToken(), Result: &sunreachv1.ReadResponse_RequestStatus{RequestStatus: response},
		}
	case idempotency.StatusExpired:
		return protocol.BuildReadError(command.CodeKeyExpired, "idempotency_key=%q is older than the retention", key)
	}
	return protocol.BuildReadError(command.CodeKeyNotFound, "no request is recorded under idempotency_key=%q", key)
}

// queryArchive answers a read of a closed listing or trade. build gets nil if
// the record is pruned.
func (s *State) queryArchive(id uint64, build func(record []byte) *sunreachv1.ReadResponse) (*sunreachv1.ReadResponse, DiskQuery) {
	if record := s.archive.findRecord(id); record != nil {
		return build(record), nil
	}
	return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		record, err := reader.Get(formatArchiveKey(id))
		if err != nil {
			return nil, err
		}
		return build(record), nil
	}
}
