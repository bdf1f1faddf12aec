package queries

import (
	"cmp"
	"slices"
	"sort"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A read waits for the entry of an announcement or opening from maxAnnouncementLead before it, by which
// another shard's time may be ahead, until maxAnnouncementLag after it. A serving shard logs ten entries a second.
const (
	maxAnnouncementLead = 100 * time.Millisecond
	maxAnnouncementLag  = 500 * time.Millisecond
	// maxAwaitedTimestampLead bounds how much earlier the wait starts while another cell's clocks are ahead.
	maxAwaitedTimestampLead = 500 * time.Millisecond
)

// TargetLookup is a read that fails with drop_not_found or listing_not_found if,
// and only if, an ID does not exist. See IsAbsent for an unannounced drop.
type TargetLookup struct {
	Owner topology.ShardID
	Query *sunreachv1.ReadRequest
	// hasDrop says that the drop has reached the asking shard.
	hasDrop bool
}

// IsAbsent reports whether the creator's response, which is nil if it did not answer, shows that the ID names nothing for players.
func (l *TargetLookup) IsAbsent(response *sunreachv1.ReadResponse) bool {
	code := protocol.FindCode(response.GetError().GetCode())
	return code == command.CodeDropNotFound || code == command.CodeListingNotFound || response.GetDrop().GetUnannounced()
}

// MayHaveArrived reports whether the creator's response shows the announcement of a drop that the asking shard has.
func (l *TargetLookup) MayHaveArrived(response *sunreachv1.ReadResponse) bool {
	return l.hasDrop && response.GetDrop() != nil && !response.GetDrop().GetUnannounced()
}

// IsNeeded reports whether the asking shard's own response to a read lacks the target.
func (l *TargetLookup) IsNeeded(response *sunreachv1.ReadResponse) bool {
	return response.GetListing() == nil
}

// PrepareReadLookup returns nil unless only another shard can confirm that the target of query does not exist.
func (r *Reader) PrepareReadLookup(query *sunreachv1.ReadRequest) *TargetLookup {
	return r.PrepareDropLookup(query.GetGetListing().GetListingId())
}

// PrepareWriteLookup is PrepareReadLookup for a write whose result is command.CodeNeedsLookup.
func (r *Reader) PrepareWriteLookup(result *command.Result) *TargetLookup {
	return r.PrepareDropLookup(result.GetLookupTarget())
}

// PrepareDropLookup returns nil unless id may be a drop or a drop's auction
// that has not reached this shard.
func (r *Reader) PrepareDropLookup(id uint64) *TargetLookup {
	creator, isUnknown := r.Drops.FindUnknownCreator(id)
	if !isUnknown {
		return nil
	}
	// get_listing returns a hidden auction that has had a bid, so only the drop shows whether it is announced.
	dropID := r.Drops.FindDropID(id)
	id = cmp.Or(dropID, id)
	query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
	if objectid.IsDropAuction(id) {
		query.Query = &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}
	}
	return &TargetLookup{creator, query, dropID != 0}
}

// checkVisibility refuses a read of a hidden or unused id while an announcement of its creator may be due. Otherwise it returns nil.
func (r *Reader) checkVisibility(id uint64) *sunreachv1.ReadResponse {
	if r.Superseded.AnnouncesOnEveryShard {
		return r.checkOwnAnnouncement(id)
	}
	if !r.Drops.IsAbsenceUncertain(id, max(r.Clock.Now, r.CellTime.Add(r.MaxTimeLag))) {
		return nil
	}
	r.IsEntryImminent = r.Drops.IsAbsenceUncertain(id, r.CellTime.Add(maxAnnouncementLead)) && !r.Drops.IsAbsenceUncertain(id, r.CellTime.Add(-maxAnnouncementLag))
	return r.buildCatchUpError(id)
}

// checkUnappliedChange refuses a read of id while other shards may have applied a change that this one has not.
func (r *Reader) checkUnappliedChange(id uint64, isDueBy func(hlc.Timestamp) bool) *sunreachv1.ReadResponse {
	if r.CellTime == 0 || !isDueBy(r.CellTime.Add(maxAnnouncementLead+min(max(r.TimestampLead, 0), maxAwaitedTimestampLead))) {
		if r.MaxTimeLag > 0 && isDueBy(r.CellTime.Add(r.MaxTimeLag)) {
			return r.buildCatchUpError(id)
		}
		return nil
	}
	r.IsEntryImminent = !isDueBy(r.CellTime.Add(-maxAnnouncementLag))
	return r.buildCatchUpError(id)
}

// checkSchedule is checkVisibility for a read that shows the state of source. It also refuses if the opening is due, because the state would be "scheduled".
func (r *Reader) checkSchedule(source *drop.Drop) *sunreachv1.ReadResponse {
	if refusal := r.checkVisibility(source.ID); refusal != nil {
		return refusal
	}
	return r.checkUnappliedChange(source.ID, func(deadline hlc.Timestamp) bool { return r.isOpeningUnapplied(source, deadline) })
}

// isOpeningUnapplied reports whether the opening of source is after the last entry and due by deadline.
func (r *Reader) isOpeningUnapplied(source *drop.Drop, deadline hlc.Timestamp) bool {
	return source.Phase == drop.PhaseActive && r.Clock.Now < source.Terms.OpensAt && source.Terms.OpensAt <= deadline
}

func (r *Reader) buildCatchUpError(id uint64) *sunreachv1.ReadResponse {
	return protocol.BuildReadError(command.CodeUnavailable, "shard %s is catching up with the other regions, and cannot answer for id=%d yet", r.Shard, id)
}

// ListDrops returns the drops that this shard created, by ID.
func (r *Reader) ListDrops() (drops []*sunreachv1.Drop) {
	for _, created := range r.Drops.ListCreated() {
		drops = append(drops, r.buildDrop(created))
	}
	return drops
}

// queryDrop returns this shard's view. The server asks the creator and the buckets.
func (r *Reader) queryDrop(id uint64) *sunreachv1.ReadResponse {
	source := r.Drops.Find(id)
	if source == nil {
		return cmp.Or(r.checkVisibility(id), &sunreachv1.ReadResponse{Error: protocol.NewDropNotFoundError(id).BuildDetail()})
	}
	if refusal := r.checkSchedule(source); refusal != nil {
		return refusal
	}
	view := r.buildDrop(source)
	view.ShardEndedAuctionCount = r.Drops.CountEndedAuctions(source)
	setShardPhase(view, source)
	unconfirmedRegions, isTracked := r.Drops.ListUnconfirmedRegions(source)
	view.UnconfirmedRegions, view.ShardTracksConfirmations = r.listRegionNames(unconfirmedRegions), isTracked
	return &sunreachv1.ReadResponse{ConsistencyToken: r.formatDropToken(source, view), Result: &sunreachv1.ReadResponse_Drop{Drop: view}}
}

func (r *Reader) buildDrop(source *drop.Drop) *sunreachv1.Drop {
	terms := &source.Terms
	response := &sunreachv1.Drop{DropId: source.ID, Version: source.Version, FirstSerial: source.FirstSerial, Terms: &sunreachv1.CreateDrop{
		Item: r.Catalog.GetAssetName(terms.Item), Currency: r.Catalog.GetAssetName(source.Currency), Price: source.Price,
		StockCount: terms.StockCount, PlayerLimit: terms.PlayerLimit, OpensAt: int64(terms.OpensAt), BucketsPerRegion: terms.BucketsPerRegion,
		AuctionCount: terms.AuctionCount, Auction: buildAuctionTerms(&source.Auction), AuctionDurationMs: source.AuctionDurationMilliseconds,
		AnnouncesAt: int64(source.GetAnnouncementTime()), LimitGroup: source.Options.LimitGroup,
	}}
	for index, region := range r.Layout[:source.CountRegions(r.Layout)] {
		if source.Options.Regions.Contains(topology.RegionID(index)) {
			response.Terms.Regions = append(response.Terms.Regions, region.Name)
		}
		if source.Draw == nil {
			response.Terms.RegionWeights = append(response.Terms.RegionWeights, &sunreachv1.RegionWeight{Region: region.Name, Weight: terms.RegionWeights[index]})
		}
	}
	if asset := source.Options.EligibilityAsset; asset != 0 {
		response.Terms.EligibilityAsset = r.Catalog.GetAssetName(asset)
	}
	admittedCount, soldCount := source.Stock.SumReports()
	// Every term only grows, so a watch sees opening, waiting, rejections and sales as new versions.
	response.SoldCount, response.Version = soldCount, source.Version+uint64(source.PhaseChangeCount)+uint64(admittedCount)+uint64(soldCount)
	if r.Clock.Now >= terms.OpensAt {
		response.Version++
	}
	if r.Drops.IsCreator(source) {
		response.Version += r.GetNextVersion(0) - 1 // This skips the versions from before a restore.
	}
	isSoldOut := terms.StockCount > 0 && response.SoldCount == terms.StockCount
	for index, bucket := range source.Buckets {
		report := source.Stock.GetReport(index)
		response.Version += uint64(report.RejectedCount)
		built := &sunreachv1.DropBucket{
			Region: r.Layout[bucket.Shard.Region()].Name, Shard: uint32(bucket.Shard), AllocatedCount: bucket.AllocatedCount, SoldCount: report.SoldCount,
		}
		if !isSoldOut && source.Phase != drop.PhaseCancelled {
			built.AvailableCount, built.WaitingCount = report.AvailableCount, report.CountWaiters()
		}
		response.Buckets = append(response.Buckets, built)
	}
	for copyIndex := range int(terms.AuctionCount) {
		response.AuctionListingIds = append(response.AuctionListingIds, source.GetAuctionListingID(r.Layout, copyIndex))
	}
	if response.Unannounced = !r.Drops.IsAnnounced(source); !response.Unannounced && source.Options.AnnouncesAt != 0 {
		response.Version++
	}
	if r.Drops.CountsAuctions(source) {
		endedCount := r.Drops.Auctions.GetConfirmedEndCount(source)
		response.OpenAuctionCount, response.SoldAuctionCount = terms.AuctionCount-endedCount, source.SoldAuctionCount
		if response.Version += uint64(endedCount); source.IsOfVersion1() {
			response.Version += uint64(source.SoldAuctionCount) // A sale from before the upgrade is reported separately.
		}
	}
	if source.Draw != nil {
		r.addDraw(source, response)
	}
	response.State, response.ControlVersion = r.getDropState(source, response), int64(source.GetControlVersion())
	response.Stale = r.isDueInFasterCell(source) || source.Draw != nil && r.Drops.Draws.IsPartlyClosed(source)
	return response
}

func (r *Reader) getDropState(source *drop.Drop, progress *sunreachv1.Drop) string {
	terms := &source.Terms
	isExhausted := progress.GetSoldCount() == terms.StockCount && progress.GetOpenAuctionCount() == 0 && (terms.StockCount > 0 || r.Drops.CountsAuctions(source))
	lacksOutcome := progress.GetDraw().GetEntryCount() == 0 && !r.Drops.IsCreator(source)
	switch {
	case source.Phase == drop.PhaseCancelled:
		return "cancelled"
	case source.Draw != nil && !source.Draw.IsDecided && source.Phase == drop.PhasePaused:
		return "paused" // This shard may have closed, but the others wait for the resumption.
	case source.Draw != nil && !source.Draw.IsOpen() && (!r.Drops.Draws.IsDrawSettled(source) || lacksOutcome):
		return "drawing"
	case isExhausted && source.SoldAuctionCount == source.EndedAuctionCount:
		return "sold_out"
	case isExhausted, source.Phase == drop.PhaseClosed, source.Draw != nil && !source.Draw.IsOpen():
		return "closed"
	case source.Phase == drop.PhasePaused:
		return "paused"
	case r.Clock.Now < terms.OpensAt, progress.GetUnannounced():
		return "scheduled"
	}
	return "open"
}

// skippedRowsPerDrop is the cost of a Drop that was built for a page that is then refused.
const skippedRowsPerDrop = 8

// queryDrops returns this shard's view of each drop. The server asks the creators.
func (r *Reader) queryDrops(query *sunreachv1.ListDropsRequest) *sunreachv1.ReadResponse {
	firstID, failure := parsePageToken(query.GetPageToken())
	if failure != nil {
		return failure
	}
	page := &sunreachv1.DropPage{}
	ids := r.Drops.ListIDs()
	if firstID != 0 {
		ids = ids[:sort.Search(len(ids), func(index int) bool { return ids[index] > firstID })]
	}
	for _, id := range slices.Backward(ids) {
		if len(page.GetDrops()) == int(cmp.Or(query.GetPageSize(), protocol.DefaultDropPageSize)) {
			page.NextPageToken = formatPageToken(id)
			break
		}
		source := r.Drops.Find(id)
		if refusal := r.checkSchedule(source); refusal != nil {
			r.skippedRowCount += len(page.GetDrops()) * skippedRowsPerDrop
			return refusal
		}
		page.Drops = append(page.Drops, r.buildDrop(source))
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: page}}
}

func (r *Reader) listRegionNames(regions []topology.RegionID) (names []string) {
	for _, region := range regions {
		names = append(names, r.Layout[region].Name)
	}
	return names
}
