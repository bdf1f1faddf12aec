package queries

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/chainindex"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// maxShardLedgerBytes bounds a response, which may share a link with live traffic.
	maxShardLedgerBytes = 64 << 10
	// A step along a player's chain costs its length in entries, and at most
	// ledgerPageCost, which is about the entries of a page. So maxLedgerWalkCost
	// allows one query to read about 256 pages.
	ledgerPageCost    = 100
	maxLedgerWalkCost = 256 * ledgerPageCost
)

// ledgerQuery reads a view of a shard's ledger. It does not refer to the Reader.
type ledgerQuery struct {
	Formatter
	shard topology.ShardID
	view  ledger.View
	index *chainindex.Index
	// encodesRows is set if the response is only marshalled.
	encodesRows bool
}

func (r *Reader) newLedgerQuery() *ledgerQuery {
	return &ledgerQuery{Formatter: r.getFormatter(), shard: r.Shard, view: r.Holdings.Ledger.GetView(), index: r.LedgerIndex}
}

func (q *ledgerQuery) buildEntry(entry *ledger.Entry) *sunreachv1.LedgerEntry {
	return protocol.BuildLedgerEntry(entry, q.shard, q.Layout, q.Catalog)
}

func (r *Reader) queryLedgerEntries(request *sunreachv1.ListLedgerEntriesRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	owner, failure := r.findLedgerOwner(request.GetPlayer(), request.GetIncludeErased())
	if failure != nil {
		return failure, nil
	}
	sequence, failure := parsePageToken(request.GetPageToken())
	if failure != nil {
		return failure, nil
	}
	query := r.newLedgerQuery()
	if sequence > owner.Value.LedgerHead || !query.view.HasAssigned(sequence) {
		return buildPageTokenError(request.GetPageToken()), nil
	}
	account, sequence := owner.Key, cmp.Or(sequence, owner.Value.LedgerHead)
	consistencyToken := strings.Clone(r.formatPlayerToken(owner))
	query.encodesRows = r.arena != nil
	versions := r.Holdings.GetEntryVersions(owner)
	return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		response, err := query.readPlayerEntries(reader, request, account, sequence, versions)
		if response.GetLedgerEntryPage() != nil {
			response.ConsistencyToken = consistencyToken
		}
		return response, err
	}
}

var entriesField = grpccodec.GetFieldNumber[*sunreachv1.LedgerEntryPage]("entries")

// entryRows collects the entries of a page, as messages or as their encoding.
type entryRows struct {
	page    *sunreachv1.LedgerEntryPage
	budget  pageBudget
	encoded []byte
}

func (e *entryRows) addEntry(query *ledgerQuery, entry *ledger.Entry) {
	if e.budget.addRow(len(entry.Reason) + len(entry.Service) + len(entry.Details) + len(entry.ExternalReference)); !query.encodesRows {
		e.page.Entries = append(e.page.Entries, query.buildEntry(entry))
		return
	}
	if e.encoded == nil {
		e.encoded = make([]byte, 0, min(e.budget.rowCount+1, protocol.DefaultLedgerPageSize)*protocol.TypicalLedgerEntrySizeBytes)
	}
	encoder := protocol.LedgerEncoder{Shard: query.shard, Layout: query.Layout, Catalog: query.Catalog}
	e.encoded = encoder.AppendEntry(e.encoded, entriesField, entry, false)
}

// readPlayerEntries reads one page of the chain of account, from sequence back.
func (q *ledgerQuery) readPlayerEntries(reader kv.Reader, request *sunreachv1.ListLedgerEntriesRequest,
	account, sequence uint64, versions holdings.EntryVersions,
) (*sunreachv1.ReadResponse, error) {
	page, pageSize := &sunreachv1.LedgerEntryPage{}, int(cmp.Or(request.GetPageSize(), protocol.DefaultLedgerPageSize))
	response := &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_LedgerEntryPage{LedgerEntryPage: page}}
	asset := q.Catalog.FindAsset(request.GetAsset())
	if asset == nil && request.GetAsset() != "" {
		return buildOutdatedCatalogError(request.GetAsset()), nil
	}
	rows := entryRows{page: page, budget: newPageBudget(pageSize)}
	var cost uint64
	err := q.index.WalkChain(&q.view, reader, account, sequence, func(entry *ledger.Entry) bool {
		if entry.Account != account {
			response = buildPageTokenError(request.GetPageToken())
			return false
		}
		timestamp := int64(entry.Timestamp)
		if timestamp < request.GetStartTimestamp() {
			return false
		}
		isAssetSelected := asset == nil || entry.Asset == uint32(asset.ID)
		if isAssetSelected && (request.GetEndTimestamp() == 0 || timestamp < request.GetEndTimestamp()) {
			rows.addEntry(q, entry)
		}
		sequence = entry.Previous
		cost += min(entry.Sequence-entry.Previous, ledgerPageCost)
		if entry.Previous != 0 && (rows.budget.isFull() || cost >= maxLedgerWalkCost) {
			page.NextPageToken = formatPageToken(entry.Previous)
		}
		return page.NextPageToken == ""
	})
	page.ProtoReflect().SetUnknown(rows.encoded)
	if page.Pruned = errors.Is(err, ledger.ErrPruned); err != nil && !page.Pruned {
		return nil, err
	}
	if page.Pruned {
		page.MaxPrunedVersion = versions.FindVersion(sequence)
	}
	return response, nil
}

func (r *Reader) queryShardLedger(request *sunreachv1.ReadShardLedgerRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	query := r.newLedgerQuery()
	result := &sunreachv1.ShardLedger{
		FirstRetained: query.view.FirstSequence, NextSequence: query.view.NextSequence, Timestamp: int64(r.Clock.Timestamp),
		AssetCount: uint32(r.Catalog.CountAssets()), CatalogRevision: r.Catalog.GetRevision(), RegionCount: uint32(len(r.Layout)),
	}
	result.PrunedTimestamp, result.GapBounds = int64(r.Holdings.Ledger.GetPrunedTimestamp()), query.view.ListGapBounds()
	// These convert the start time in an event stream's cursor of cluster version 3.
	result.TimestampLead, result.ClockStepBounds = int64(r.Clock.Timestamp-r.Clock.Now), r.Holdings.Ledger.ListClockStepBounds()
	result.EntryAge = int64(max(0, r.CellTime.Add(-r.RecentStep)-r.Clock.Now))
	response := &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_ShardLedger{ShardLedger: result}}
	if request.GetSerial() != 0 {
		result.ItemLocation = r.buildItemLocation(request.GetSerial())
		return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
			return response, query.readItemEntries(reader, request, result)
		}
	}
	if request.GetFirstSequence() == 0 {
		result.PrunedTotals = r.Holdings.Ledger.EncodePrunedTotals()
	}
	sequence := max(request.GetFirstSequence(), query.view.FirstSequence)
	read := func(reader kv.Reader) error { return query.readPages(reader, sequence, result) }
	if filter := r.ledgerFilters.resolveFilter(request.GetFilter()); filter != nil {
		if r.tailSelection.Reset(); r.ledgerTail.Select(&query.view, sequence, filter, &r.tailSelection) {
			result.EndSequence, result.IsFiltered, result.Selection = query.view.NextSequence, true, bytes.Clone(r.tailSelection.GetData())
			return response, nil
		}
		read = func(reader kv.Reader) error { return query.selectEntries(reader, sequence, filter, result) }
	} else if query.view.IsInMemory(sequence) && read(nil) == nil {
		return response, nil
	}
	return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		err := read(reader)
		if errors.Is(err, ledger.ErrPruned) {
			return protocol.BuildReadError(command.CodeUnavailable, "sequence=%d was pruned during the read", sequence), nil
		}
		return response, err
	}
}

func (q *ledgerQuery) readPages(reader kv.Reader, sequence uint64, result *sunreachv1.ShardLedger) error {
	result.EndSequence = q.view.NextSequence
	sizeBytes := 0
	return q.view.ScanPages(reader, sequence, func(page []byte) bool {
		if sizeBytes >= maxShardLedgerBytes {
			result.EndSequence = ledger.GetFirstSequence(page)
			return false
		}
		result.Pages, sizeBytes = append(result.Pages, bytes.Clone(page)), sizeBytes+len(page)
		return true
	})
}

func (q *ledgerQuery) readItemEntries(reader kv.Reader, request *sunreachv1.ReadShardLedgerRequest, result *sunreachv1.ShardLedger) error {
	var sizeBytes, lastSizeBytes int
	var lastSequence uint64
	err := q.view.ScanItem(reader, request.GetSerial(), request.GetFirstSequence(), func(entry *ledger.Entry) bool {
		// One entry beyond a full page shows that there is another page.
		isFull := len(result.ItemEntries) >= int(request.GetMaxCount()) || sizeBytes-lastSizeBytes >= protocol.MaxPageSizeBytes
		if !isFull {
			built := q.buildEntry(entry)
			result.ItemEntries, lastSizeBytes = append(result.ItemEntries, built), protocol.GetItemStateSize(built)
			sizeBytes += lastSizeBytes
		}
		lastSequence = entry.Sequence
		return !isFull
	})
	// Only the last entry tells where an item went that is no longer here. Most shards have never had the item.
	if err != nil || result.GetItemLocation() != nil || lastSequence == 0 && request.GetFirstSequence() == 0 {
		return err
	}
	return q.view.VisitLastItemEntry(reader, request.GetSerial(), func(entry *ledger.Entry) {
		last := *entry
		last.Reason, last.Service, last.Details, last.ExternalReference = nil, nil, nil, nil
		result.LastItemEntry = q.buildEntry(&last)
	})
}

// buildItemLocation returns nil if the item is not on this shard.
func (r *Reader) buildItemLocation(serial uint64) *sunreachv1.ItemLocation {
	item, found := r.Holdings.FindItem(serial)
	if !found {
		return nil
	}
	return &sunreachv1.ItemLocation{
		State: item.Location.String(), Player: r.Layout.FormatPlayer(item.Player),
		ReferenceId: item.ObjectID, Item: r.getFormatter().buildAmount(item.Amount),
	}
}
