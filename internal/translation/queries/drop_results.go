package queries

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// addDraw completes the view of a draw. An entry does not change its version, because every watch wakes for that.
func (r *Reader) addDraw(source *drop.Drop, response *sunreachv1.Drop) {
	state := source.Draw
	response.Terms.Mode, response.Terms.EntryDurationMs = sunreachv1.DropMode_DROP_MODE_DRAW, source.Options.EntryDurationMilliseconds
	response.SoldCount, response.Draw = state.Tally.WinnerCount, &sunreachv1.Draw{ClosesAt: int64(r.Drops.Draws.GetClosingTime(source)), EntryCount: state.Tally.EntryCount}
	if response.Draw.SeedHash, response.Draw.Seed = source.GetSeed(); state.IsOpen() {
		return
	}
	if response.Version++; state.IsDecided {
		response.Version++
		response.Draw.Secret, response.Draw.Entropy = source.GetSeedInputs()
	} else if source.Phase != drop.PhaseCancelled && r.Drops.IsCreator(source) {
		response.Draw.AwaitedRegions = r.listRegionNames(source.ListAwaitedRegions())
	}
	if r.Drops.Draws.IsDrawSettled(source) {
		response.Version++
	}
}

// queryDrawEntries returns entries of this shard. The first page is the creator's, and
// a page token is an ID of the next page's shard, whose sequence is an index of its entries.
func (r *Reader) queryDrawEntries(query *sunreachv1.ListDrawEntriesRequest) *sunreachv1.ReadResponse {
	position, failure := parsePageToken(query.GetPageToken())
	source := r.Drops.Find(query.GetDropId())
	switch failure = cmp.Or(failure, r.checkVisibility(query.GetDropId())); {
	case failure != nil:
		return failure
	// Under format.Version2, a shard that hears of the close first never announces a draw that others have.
	case source == nil || !r.Drops.IsAnnounced(source) && (source.Draw == nil || !source.Draw.IsDecided || r.Drops.IsCreator(source)):
		return &sunreachv1.ReadResponse{Error: protocol.NewDropNotFoundError(query.GetDropId()).BuildDetail()}
	case source.Draw == nil || !source.Draw.IsDecided && position == 0:
		return protocol.BuildDrawNotDecidedError(source.ID)
	}
	shards := source.ListDrawShards()
	shardIndex, index := slices.Index(shards, r.Shard), objectid.GetSequence(position)
	switch {
	case shardIndex < 0 || index > uint64(source.Draw.EntryCount):
		return buildPageTokenError(query.GetPageToken())
	case !source.Draw.IsDecided:
		return protocol.BuildReadError(command.CodeUnavailable, "shard %s has not received the winners of drop_id=%d", r.Shard, source.ID)
	case source.Draw.IsPruned():
		return protocol.BuildReadError(command.CodeCursorExpired, "the entries of drop_id=%d are no longer retained", source.ID)
	}
	page := &sunreachv1.DrawEntryPage{}
	for end := min(index+uint64(cmp.Or(query.GetPageSize(), protocol.MaxPageSize)), uint64(source.Draw.EntryCount)); index < end; index++ {
		account, serial := r.Drops.Entries.ReadEntry(source, uint32(index))
		isErased := r.Holdings.GetAccount(r.Holdings.FindPlayer(account)).Standing == holdings.StandingErased
		page.Entries = append(page.Entries, &sunreachv1.DrawEntry{Player: r.Layout.FormatPlayer(r.GetPlayerID(account)), Serial: serial, Erased: isErased})
	}
	if index < uint64(source.Draw.EntryCount) {
		page.NextPageToken = formatPageToken(objectid.New(r.Shard, objectid.Drop, index))
	} else if shardIndex+1 < len(shards) {
		page.NextPageToken = formatPageToken(objectid.New(shards[shardIndex+1], objectid.Drop, 0))
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DrawEntryPage{DrawEntryPage: page}}
}

// queryDropWinners returns this shard's part. The server merges those of all shards.
func (r *Reader) queryDropWinners(query *sunreachv1.ListDropWinnersRequest) *sunreachv1.ReadResponse {
	firstSerial, failure := parsePageToken(query.GetPageToken())
	source := r.Drops.Find(query.GetDropId())
	switch {
	case failure != nil:
		return failure
	case source == nil:
		return &sunreachv1.ReadResponse{Error: protocol.NewDropNotFoundError(query.GetDropId()).BuildDetail()}
	case source.IsOfVersion1():
		return protocol.BuildReadError(command.CodeInvalidArgument, "drop_id=%d is older than cluster version 2; its winners are in the ledger export", source.ID)
	}
	page := &sunreachv1.DropWinnerPage{Demand: []*sunreachv1.RegionDemand{
		{Region: r.Layout[r.Shard.Region()].Name, RequestCount: uint64(source.RequestCount), SoldCount: uint32(source.CountSales())},
	}}
	if source.Phase != drop.PhaseCancelled {
		page.UncancelledRegions = []string{r.Layout[r.Shard.Region()].Name}
	}
	for serial, sold := range r.Drops.Sales.Iterate(source, firstSerial) {
		if len(page.GetWinners()) == int(cmp.Or(query.GetPageSize(), protocol.MaxPageSize)) {
			page.NextPageToken = formatPageToken(serial)
			break
		}
		page.Winners = append(page.Winners, &sunreachv1.DropWinner{
			Player: r.Layout.FormatPlayer(r.GetPlayerID(sold.Account)), Serial: serial, Price: sold.Price, Reversed: sold.IsReversed,
		})
	}
	return &sunreachv1.ReadResponse{ConsistencyToken: r.formatWinnerToken(source), Result: &sunreachv1.ReadResponse_DropWinnerPage{DropWinnerPage: page}}
}
