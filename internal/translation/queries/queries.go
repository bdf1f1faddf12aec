// Package queries answers the API's reads from the state of one shard.
package queries

import (
	"strconv"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/chainindex"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Reader answers the reads of one replica. It runs where the state's Apply does.
type Reader struct {
	economy.View
	// CellTime is the current time, or zero. The state's is that of its last entry, which may precede a downtime.
	CellTime hlc.Timestamp
	// RecentStep is the part of CellTime that is from steps forward, which the state may not have recorded yet.
	RecentStep time.Duration
	// MaxTimeLag is how early CellTime may be.
	MaxTimeLag time.Duration
	// TimestampLead is how far the latest timestamp of any cell is ahead of CellTime.
	TimestampLead time.Duration
	// IsEntryImminent is set by a refusal that the shard's next entries should end. The caller clears it, and may repeat the query.
	IsEntryImminent bool
	// LedgerIndex serves players' ledgers. Its owner runs its steps.
	LedgerIndex     *chainindex.Index
	state           *economy.State
	skippedRowCount int
	inventory       inventoryBuffers
	knownCatalogs   knownCatalogs
	// scannedIDs is the buffer of listIndexedIDs.
	scannedIDs []uint64
	// archivedRecord is the buffer of findArchived.
	archivedRecord []byte
	// bidCache is indexed by a hash of the account.
	bidCache []cachedBids
	// arena is &reusedArena during AppendResponse, and otherwise nil.
	arena          *arena
	reusedArena    arena
	ledgerFilters  filterCache
	ledgerTail     ledger.Tail
	tailSelection  ledger.Selection
	dropTokens     map[auctionState]string
	hiddenAuctions hiddenAuctions
}

// NewReader returns a reader that follows state.
func NewReader(state *economy.State) *Reader {
	r := &Reader{View: state.GetView(), state: state, LedgerIndex: chainindex.New(nil)}
	r.ObserveCatalog()
	return r
}

// ObserveCatalog lets clients that have the state's current catalog keep reading packed stacks after its next updates.
func (r *Reader) ObserveCatalog() { r.knownCatalogs.observeCatalog(r.Catalog) }

// PrefetchQueries loads into the processor's cache the players and listings that count requests name.
func (r *Reader) PrefetchQueries(count int, getRequest func(index int) *sunreachv1.ReadRequest) {
	r.state.PrefetchReads(count, func(index int) (prediction economy.ReadPrediction) {
		switch query := getRequest(index).GetQuery().(type) {
		case *sunreachv1.ReadRequest_GetPlayer:
			id, err := r.Layout.ParsePlayer(query.GetPlayer.GetPlayer())
			prediction.HasAccount, prediction.Account = err == nil, id.Account
		case *sunreachv1.ReadRequest_ListPlayerListings:
			id, err := r.Layout.ParsePlayer(query.ListPlayerListings.GetPlayer())
			prediction.HasAccount, prediction.Account = err == nil, id.Account
		case *sunreachv1.ReadRequest_GetListing:
			prediction.ListingID = query.GetListing.GetListingId()
		}
		return prediction
	})
}

// DiskQuery finishes a read from the store. It may run on any goroutine.
type DiskQuery = func(kv.Reader) (*sunreachv1.ReadResponse, error)

// Query answers a read; a Player needs protocol.DecodeRows unless it is marshalled.
// It returns either the response or, if the store is
// needed, a DiskQuery. A read that fails has a response with an error.
func (r *Reader) Query(request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	switch query := request.GetQuery().(type) {
	case nil:
		if ids := ParseDropPhasesRequest(request); ids != nil {
			return r.queryDropPhases(ids), nil
		}
		return r.queryInheritance(request)
	case *sunreachv1.ReadRequest_GetPlayer:
		return r.queryPlayer(query.GetPlayer), nil
	case *sunreachv1.ReadRequest_GetListing:
		return r.queryListing(query.GetListing.GetListingId())
	case *sunreachv1.ReadRequest_GetDrop:
		return r.queryDrop(query.GetDrop.GetDropId()), nil
	case *sunreachv1.ReadRequest_ListDrawEntries:
		return r.queryDrawEntries(query.ListDrawEntries), nil
	case *sunreachv1.ReadRequest_ListDropWinners:
		return r.queryDropWinners(query.ListDropWinners), nil
	case *sunreachv1.ReadRequest_ListDrops:
		return r.queryDrops(query.ListDrops), nil
	case *sunreachv1.ReadRequest_GetRequestStatus:
		return r.queryRequestStatus(query.GetRequestStatus)
	case *sunreachv1.ReadRequest_GetTrade:
		return r.queryTrade(query.GetTrade.GetTradeId())
	case *sunreachv1.ReadRequest_GetOrder:
		return r.queryOrder(query.GetOrder.GetOrderId())
	case *sunreachv1.ReadRequest_ListPlayerOrders:
		return r.queryPlayerOrders(query.ListPlayerOrders), nil
	case *sunreachv1.ReadRequest_GetReceipt:
		return r.queryReceipt(query.GetReceipt.GetReceiptId())
	case *sunreachv1.ReadRequest_ListPlayerMail:
		return r.queryPlayerMail(query.ListPlayerMail), nil
	case *sunreachv1.ReadRequest_ListTradeInvitations:
		return r.queryTradeInvitations(query.ListTradeInvitations), nil
	case *sunreachv1.ReadRequest_GetOrderBook:
		return r.queryOrderBook(query.GetOrderBook), nil
	case *sunreachv1.ReadRequest_ListPlayerListings:
		return r.queryPlayerListings(query.ListPlayerListings), nil
	case *sunreachv1.ReadRequest_ListPlayerBids:
		return r.queryPlayerBids(query.ListPlayerBids), nil
	case *sunreachv1.ReadRequest_ListLedgerEntries:
		return r.queryLedgerEntries(query.ListLedgerEntries)
	case *sunreachv1.ReadRequest_GetSwitches:
		return r.querySwitches(), nil
	case *sunreachv1.ReadRequest_ListOperatorActions:
		return nil, r.queryOperatorActions(query.ListOperatorActions)
	case *sunreachv1.ReadRequest_ReadShardLedger:
		return r.queryShardLedger(query.ReadShardLedger)
	}
	return protocol.BuildReadError(command.CodeInvalidArgument, "query=%T is not one that a shard answers", request.GetQuery()), nil
}

// AppendResponse is Query for a caller that only marshals the response. It appends a frequent kind
// of successful response to buffer, without allocating. It returns any other as Query does, and buffer unchanged.
func (r *Reader) AppendResponse(buffer []byte, request *sunreachv1.ReadRequest) ([]byte, *sunreachv1.ReadResponse, DiskQuery) {
	if !r.canUseArena(request) {
		response, readDisk := r.Query(request)
		return buffer, response, readDisk
	}
	r.arena = &r.reusedArena
	response, readDisk := r.Query(request)
	if response.GetResult() != nil { // An error is on the heap.
		buffer, response = grpccodec.AppendMessage(buffer, response), nil
	}
	r.arena.reset()
	r.arena = nil
	return buffer, response, readDisk
}

// canUseArena excludes a drop's auction, whose response may wait for a DiskQuery or a TargetLookup.
func (r *Reader) canUseArena(request *sunreachv1.ReadRequest) bool {
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetPlayer, *sunreachv1.ReadRequest_ListPlayerListings, *sunreachv1.ReadRequest_ListPlayerBids,
		*sunreachv1.ReadRequest_ListLedgerEntries:
		return true
	case *sunreachv1.ReadRequest_GetListing:
		return objectid.GetKind(query.GetListing.GetListingId()) == objectid.Listing
	}
	return false
}

// GetSkippedRowCount returns how many records all queries so far have examined
// and left out of their responses. With a response's size, it gives a query's cost.
func (r *Reader) GetSkippedRowCount() int { return r.skippedRowCount }

// Formatter converts IDs to the API's names. Without an arena it is immutable, so a DiskQuery may keep it.
type Formatter struct {
	Layout  topology.Layout
	Catalog *catalog.Catalog
	arena   *arena
}

func (r *Reader) getFormatter() Formatter { return Formatter{Layout: r.Layout, Catalog: r.Catalog} }

// getTemporaryFormatter returns a Formatter that is valid until the current query returns.
func (r *Reader) getTemporaryFormatter() Formatter { return Formatter{r.Layout, r.Catalog, r.arena} }

func (f Formatter) formatPlayer(player topology.PlayerID) string {
	return f.arena.formatPlayer(f.Layout, player)
}

func (f Formatter) buildAmount(amount command.Amount) *sunreachv1.Amount {
	built := f.arena.newAmount()
	f.fillAmount(built, amount)
	return built
}

func (f Formatter) fillAmount(target *sunreachv1.Amount, amount command.Amount) {
	target.Asset, target.Quantity = f.Catalog.GetAssetName(amount.Asset), amount.Quantity
	if target.Serial = amount.Serial; command.IsPlainItemState(amount.Attributes) {
		target.Attributes = f.arena.copyText(amount.Attributes)
	} else {
		protocol.FillItemState(target, amount.Attributes)
	}
}

func (r *Reader) formatToken() string {
	var covered token.Token
	covered[r.Shard.Region()] = int64(r.Clock.Timestamp)
	return r.arena.formatToken(&covered)
}

// parseOwnPlayer returns the ID of a player of this shard, or an error response.
func (r *Reader) parseOwnPlayer(name string) (topology.PlayerID, *sunreachv1.ReadResponse) {
	id, err := r.Layout.ParsePlayer(name)
	if err != nil {
		return id, protocol.BuildReadError(command.CodeInvalidArgument, "player: %v", err)
	}
	if r.Shards.GetPlayerShard(id) != r.Shard {
		// A node asks this of another region's player, to hide an erased ID.
		if r.Accounts.IsErasedElsewhere(id) {
			return id, protocol.BuildReadError(command.CodePlayerErased, "player=%q has been erased", name)
		}
		return id, protocol.BuildReadError(command.CodeInvalidArgument, "player=%q does not belong to shard %s", name, r.Shard)
	}
	return id, nil
}

// findQueriedPlayer returns an existing player of this shard who has not moved away, or an error response.
func (r *Reader) findQueriedPlayer(name string) (*holdings.Player, *sunreachv1.ReadResponse) {
	owner, failure := r.findLedgerOwner(name, false)
	switch account := r.Holdings.GetAccount(owner); account.Standing {
	case holdings.StandingArriving:
		return nil, protocol.BuildReadError(command.CodePlayerMoving, "the inventory of player=%q has not arrived yet", name)
	case holdings.StandingMoved:
		moved := command.NewPlayerResult(command.CodePlayerMoved, account.Successor, true)
		return nil, &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&moved, r.Layout, r.Catalog)}
	default:
		return owner, failure
	}
}

// findLedgerOwner is findQueriedPlayer for the one read that both IDs of a move answer.
func (r *Reader) findLedgerOwner(name string, includesErased bool) (*holdings.Player, *sunreachv1.ReadResponse) {
	id, failure := r.parseOwnPlayer(name)
	if failure != nil {
		return nil, failure
	}
	owner := r.Holdings.FindPlayer(id.Account)
	switch standing := r.Holdings.GetAccount(owner).Standing; {
	case owner == nil:
		return nil, protocol.BuildReadError(command.CodePlayerNotFound, "player=%q does not exist", name)
	case standing == holdings.StandingErased && !includesErased:
		return nil, protocol.BuildReadError(command.CodePlayerErased, "player=%q has been erased", name)
	}
	return owner, nil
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

// findArchived returns nil unless the record of a closed object is in memory. That is valid until the next call.
func (r *Reader) findArchived(id uint64) []byte {
	if record := r.Records.FindArchived(id); record != nil {
		return record
	}
	// Reads of a drop's auctions must take equal times; see delayLikeArchive.
	if objectid.IsDropAuction(id) {
		return nil
	}
	if r.archivedRecord = r.Records.GetArchiveCache().AppendRecord(r.archivedRecord[:0], id); len(r.archivedRecord) == 0 {
		return nil
	}
	return r.archivedRecord
}

func omitUnusedRecord(record []byte) []byte {
	if apply.IsUnusedRecord(record) {
		return nil
	}
	return record
}

// queryArchive answers a read of a closed listing or trade. build gets nil if
// the record is pruned.
func (r *Reader) queryArchive(id uint64, build func(record []byte) *sunreachv1.ReadResponse) (*sunreachv1.ReadResponse, DiskQuery) {
	if record := r.findArchived(id); record != nil {
		return build(omitUnusedRecord(record)), nil
	}
	cache := r.Records.GetArchiveCache()
	return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		record, err := cache.ReadRecord(reader, id)
		if err != nil {
			return nil, err
		}
		return build(omitUnusedRecord(record)), nil
	}
}
