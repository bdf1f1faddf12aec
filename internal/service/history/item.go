package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// omittedPosition is a page token's element for the first shard of a region that was missing on an earlier
// page. That region's older entries could only follow newer ones, so they are all left out.
const omittedPosition = math.MaxUint64

// ReadItemHistory answers a validated get_item_history query. It asks every
// shard, because an item's path crosses escrow and regions that may be
// unreachable. Hybrid timestamps order the entries.
func (s *Service) ReadItemHistory(ctx context.Context, query *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	request, world := query.GetGetItemHistory(), s.reader.backend.GetWorld()
	token, err := parseCursor("page_token", request.GetPageToken(), world)
	if err != nil {
		return nil, err
	}
	positions := token.positions
	pageSize := cmp.Or(request.GetPageSize(), protocol.DefaultLedgerPageSize)
	requests := map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest{}
	var missingRegions, omittedRegions topology.RegionSet
	for _, shard := range world.Regions.ListShards() {
		requests[shard] = &sunreachv1.ReadShardLedgerRequest{Serial: request.GetSerial(), FirstSequence: positions[shard], MaxCount: pageSize + 1}
		if positions[topology.NewShardID(shard.Region(), 0)] == omittedPosition {
			requests[shard].FirstSequence, omittedRegions = omittedPosition, omittedRegions.With(shard.Region())
		}
	}
	chunks, entries := s.readItemChunks(ctx, requests)

	for shard, result := range chunks {
		if result.err != nil {
			missingRegions = missingRegions.With(shard.Region())
		} else if result.isInsideGap(positions[shard]) {
			return nil, newRestoredCursorError(shard, positions[shard])
		}
	}
	history := &sunreachv1.ItemHistory{
		Location: locateItem(chunks, missingRegions != 0), Entries: truncatePage(entries, int(pageSize)),
		MissingRegions: listRegionNames(world.Regions, missingRegions|omittedRegions),
	}
	if history.GetLocation() == nil {
		return nil, protocol.NewErrorf(command.CodeItemNotFound, "no unique item has serial=%d", request.GetSerial())
	}
	if len(entries) > len(history.GetEntries()) {
		for _, entry := range history.GetEntries() {
			positions[topology.GetObjectCreator(entry.GetId())] = topology.GetObjectSequence(entry.GetId()) + 1
		}
		for index := range world.Regions {
			if region := topology.RegionID(index); missingRegions.Contains(region) {
				positions[topology.NewShardID(region, 0)] = omittedPosition
			}
		}
		history.NextPageToken = formatCursor(token, world)
	}
	return &sunreachv1.ReadResponse{ConsistencyToken: formatItemToken(chunks), Result: &sunreachv1.ReadResponse_ItemHistory{ItemHistory: history}}, nil
}

// truncatePage ends a page at pageSize entries, or once the item's states in them reach protocol.MaxPageSizeBytes.
func truncatePage(entries []*sunreachv1.LedgerEntry, pageSize int) []*sunreachv1.LedgerEntry {
	count := 0
	for sizeBytes := 0; count < min(len(entries), pageSize) && sizeBytes < protocol.MaxPageSizeBytes; count++ {
		sizeBytes += protocol.GetItemStateSize(entries[count])
	}
	return entries[:count]
}

// formatItemToken covers the listings that an item has passed through. An entry
// is not older than the change of the listing that has caused it.
func formatItemToken(chunks map[topology.ShardID]*chunk) string {
	var covered token.Token
	for _, result := range chunks {
		for _, entry := range append(slices.Clip(result.GetItemEntries()), result.GetLastItemEntry()) {
			if id := entry.GetReferenceId(); objectid.IsListing(id) && topology.GetObjectRegion(id) < token.MaxRegionCount {
				covered.Observe(uint8(topology.GetObjectRegion(id)), entry.GetTimestamp())
			}
		}
	}
	return covered.String()
}

// readItemChunks returns each shard's answer, and their entries in order. If the
// item moves meanwhile, one shard may show an entry whose predecessor another
// shard answered too early to show. So it asks again each shard whose answer is
// older than the newest entry, and leaves out entries that are newer still.
func (s *Service) readItemChunks(ctx context.Context, requests map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest,
) (map[topology.ShardID]*chunk, []*sunreachv1.LedgerEntry) {
	chunks := s.reader.readShards(ctx, requests)
	var newest int64
	for _, result := range chunks {
		for _, entry := range result.GetItemEntries() {
			newest = max(newest, entry.GetTimestamp())
		}
	}
	maps.DeleteFunc(requests, func(shard topology.ShardID, _ *sunreachv1.ReadShardLedgerRequest) bool {
		return chunks[shard].err != nil || chunks[shard].GetTimestamp() >= newest
	})
	maps.Copy(chunks, s.reader.readShards(ctx, requests))
	var entries []*sunreachv1.LedgerEntry
	for _, result := range chunks {
		entries = append(entries, result.GetItemEntries()...)
	}
	entries = slices.DeleteFunc(entries, func(entry *sunreachv1.LedgerEntry) bool { return entry.GetTimestamp() > newest })
	slices.SortFunc(entries, compareEntries)
	return chunks, entries
}

func compareEntries(left, right *sunreachv1.LedgerEntry) int {
	return cmp.Or(cmp.Compare(left.GetTimestamp(), right.GetTimestamp()), cmp.Compare(left.GetId(), right.GetId()))
}

// locateItem returns nil if the item does not exist.
func locateItem(chunks map[topology.ShardID]*chunk, isPartial bool) *sunreachv1.ItemLocation {
	var holder *chunk
	var last *sunreachv1.LedgerEntry
	for _, result := range chunks {
		if result.GetItemLocation() != nil && (holder == nil || result.GetTimestamp() > holder.GetTimestamp()) {
			holder = result
		}
		if entry := result.GetLastItemEntry(); entry != nil && (last == nil || compareEntries(entry, last) > 0) {
			last = entry
		}
	}
	switch {
	case holder != nil:
		return holder.GetItemLocation()
	case last == nil && isPartial:
		return &sunreachv1.ItemLocation{State: "unknown"}
	case last == nil:
		return nil
	}
	location := &sunreachv1.ItemLocation{Item: &sunreachv1.Amount{Asset: last.GetAsset(), Quantity: 1, Serial: last.GetSerial()}}
	switch {
	case last.GetKind() == ledger.KindSink.String():
		location.State, location.Player = "destroyed", last.GetPlayer()
	case isPartial:
		location.State = "unknown"
	case last.GetKind() == ledger.KindSent.String() && last.GetReferenceId() == 0: // A mail may be on its way in either direction.
		location.State, location.Player = "in_transit", last.GetCounterparty()
	default:
		location.State, location.ReferenceId = "in_transit", last.GetReferenceId()
	}
	return location
}
