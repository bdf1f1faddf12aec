package drop

import (
	"math"
	"slices"
	"sort"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// Bucket locates one escrow bucket.
type Bucket struct {
	Shard          topology.ShardID
	AllocatedCount uint32
}

// Drop is one shard's state of a drop. Drops are few, so they may have pointers.
// Only this package changes it.
type Drop struct {
	Definition
	// Buckets is ordered by region. ownBucket indexes it, or is escrow.NoBucket.
	Buckets   []Bucket
	ownBucket int
	Stock     *escrow.Stock
	queue     arrivalQueue
	// activeSince is when this shard learned of the drop, or of its last resumption.
	activeSince hlc.Timestamp

	// hint is the latest from the bucket that this shard buys from.
	hint stockHint
	// sentHint is what the own bucket last sent to the shards that buy from it.
	sentHint    stockHint
	rebalanceAt hlc.Timestamp
	timer       flat.Handle
	// hasResumedCopies says that a donation has passed through a resumed shard, whose lost entries may have issued its serials.
	hasResumedCopies bool
	// isHidden is set until the announcement has reached this shard.
	isHidden      bool
	scheduleTimer flat.Handle
	openTimeState
	supersededState
	// Draw is nil unless the drop is a draw.
	Draw *Draw
	// RequestCount is the demand of this shard's players. soldSerials has the keys of their sales, in order.
	RequestCount uint32
	soldSerials  []uint64
	// PhaseChangeCount counts the changes that Version does not.
	PhaseChangeCount uint32
	// Only the creator counts the auctions that have ended, and those of them that sold.
	EndedAuctionCount, SoldAuctionCount uint32
	upgrade                             supersededCounts
	// isDirty is for the next checkpoint. isChanged is for publishChanges,
	// which sends reports only if hasUnsentReport.
	isDirty, isChanged, hasUnsentReport bool
	// wasSoldOut says that the own bucket has been sold out during the current entry.
	wasSoldOut bool
}

func (d *Drop) findBucket(shard topology.ShardID) int {
	return slices.IndexFunc(d.Buckets, func(bucket Bucket) bool { return bucket.Shard == shard })
}

// registry has every drop of the world that the shard has heard of, and the rules that are in force.
type registry struct {
	module.Services
	listings  *market.Listings
	deadlines deadlineRules
	// byID and byListingID have the active drops, and dormant the others.
	byID, byListingID map[uint64]*Drop
	dormant           map[uint64]dormantDrop
	// ids and auctionRanges have all drops, in ascending order.
	ids           []uint64
	auctionRanges []auctionRange
	// undeferredAuctionIDs has this shard's auctions that may have existed before their announcement. It only grows.
	undeferredAuctionIDs []uint64
	// idsByDigest has the lowest ID of the drops with each Definition.creationDigest.
	idsByDigest      flat.Map[uint64, uint64]
	lastDrawNumber   uint32
	dirty            []*Drop
	settingBuffer    []byte
	replacedOpenings []Opening
}

// Opening is a time at which a drop was to open.
type Opening struct {
	DropID  uint64
	OpensAt hlc.Timestamp
}

// ListReplacedOpenings returns the openings that reschedules have replaced in the current entry. No state between entries shows one that also arrived in it.
func (r *registry) ListReplacedOpenings() []Opening { return r.replacedOpenings }

// IsCreator reports whether this shard has created target.
func (r *registry) IsCreator(target *Drop) bool {
	return r.Shard == topology.GetObjectCreator(target.ID)
}

// IsAnnounced reports whether players may know of target. A drop that ends first is never announced.
func (r *registry) IsAnnounced(target *Drop) bool { return r.deadlines.isAnnounced(target) }

// applyDefinition handles a message.SettingDrop.
func (r *registry) applyDefinition(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	if definition := readDefinition(&decoder, r.Layout); decoder.Err() == nil {
		r.deadlines.learnDrop(definition)
	}
	return decoder.Err()
}

// ListIDs returns the ID of every drop that the shard has heard of, in ascending order. The caller must not modify the result.
func (r *registry) ListIDs() []uint64 { return r.ids }

func (r *registry) listCreatedIDs() []uint64 {
	start, _ := slices.BinarySearch(r.ids, topology.NewObjectID(r.Shard, 0))
	count := sort.Search(len(r.ids)-start, func(offset int) bool { return topology.GetObjectCreator(r.ids[start+offset]) != r.Shard })
	return r.ids[start : start+count]
}

// ListCreated returns the drops that this shard created, by ID.
func (r *registry) ListCreated() (created []*Drop) {
	for _, id := range r.listCreatedIDs() {
		created = append(created, r.Find(id))
	}
	return created
}

// findByTarget returns the drop that is, or auctions, target, or nil.
func (r *registry) findByTarget(target uint64) *Drop {
	switch objectid.GetKind(target) {
	case objectid.DropAuction:
		return r.findByAuction(target)
	case objectid.Drop:
		return r.Find(target)
	}
	return nil
}

func (r *registry) markDirty(target *Drop) {
	if !target.isDirty {
		target.isDirty, r.dirty = true, append(r.dirty, target)
	}
}

func (r *registry) insertDrop(definition *Definition) *Drop {
	created := r.buildDrop(definition)
	r.indexDrop(created)
	r.activateDrop(created)
	return created
}

// buildDrop derives the buckets, identically on every shard.
func (r *registry) buildDrop(definition *Definition) *Drop {
	created := &Drop{Definition: *definition}
	var allocations []uint32
	layout := definition.getLayout(r.Layout)
	for regionIndex, regionCount := range escrow.Allocate(definition.Terms.StockCount, definition.Terms.RegionWeights[:len(layout)]) {
		if definition.Options.IsDraw() {
			created.Draw = &Draw{}
			break
		}
		equalWeights := slices.Repeat([]uint32{1}, definition.countBuckets(layout[regionIndex]))
		for index, count := range escrow.Allocate(regionCount, equalWeights) {
			shard := definition.getBucketShard(r.Layout, topology.NewShardID(topology.RegionID(regionIndex), index))
			created.Buckets, allocations = append(created.Buckets, Bucket{shard, count}), append(allocations, count)
		}
	}
	created.ownBucket = created.findBucket(r.Shard)
	created.Stock = escrow.NewStock(allocations, created.ownBucket, definition.FirstSerial)
	created.hint = stockHint{stockRegions: created.getStockRegions()}
	created.sentHint = created.hint
	return created
}

// sendDefinition sends definition to every other shard.
func (r *registry) sendDefinition(definition *Definition) {
	r.sendSetting(definition.appendSetting(nil))
}

func (r *registry) sendSetting(setting []byte) {
	for _, shard := range r.Layout.ListShards() {
		if shard != r.Shard {
			r.Messages.SendNotice(shard, &message.Notice{Kind: message.KindSetting, Payload: setting})
		}
	}
}

// SendCreatedDrops gives the shards of an added region, which need them to answer their players and operators, some of this shard's
// drops from firstID on. It returns the firstID of the next call, or zero after the last drop. An old world has thousands.
func (r *registry) SendCreatedDrops(destinations []topology.ShardID, firstID uint64) (nextID uint64) {
	const maxMessageCount = 512
	ids := r.listCreatedIDs()
	start, _ := slices.BinarySearch(ids, firstID)
	for index, id := range ids[start:] {
		if index*len(destinations) >= maxMessageCount {
			return id
		}
		r.Messages.SendSetting(destinations, r.Find(id).appendSetting(nil))
	}
	return 0
}

// encodeTargetSetting returns the setting of the drop that is, or auctions,
// target, or nil. A request carries it, because the request can overtake the
// broadcast, which reaches decider in another channel.
func (r *registry) encodeTargetSetting(target uint64, decider topology.ShardID) []byte {
	parent := r.findByTarget(target)
	if parent == nil || decider == r.Shard || r.Superseded.OmitsDefinitionToCreator && decider == r.Shards.GetObjectShard(parent.ID) {
		return nil
	}
	r.settingBuffer = parent.appendSetting(r.settingBuffer[:0])
	return r.settingBuffer
}

// isFromBackup reports whether target was created before the last restore. The shards start at different times and by different
// clocks, so createdAt decides only after a restore that has left neither RestoredAt nor LastDropIDs, as those of earlier versions.
func (r *registry) isFromBackup(target *Drop) bool {
	restoredAt := r.EpochClock.RestoredAt
	if restoredAt != 0 && target.restoredAt != restoredAt {
		return true
	}
	if len(r.LastDropIDs) > 0 {
		index, _ := slices.BinarySearch(r.LastDropIDs, target.ID)
		return index < len(r.LastDropIDs) && r.Shards.GetObjectShard(r.LastDropIDs[index]) == r.Shards.GetObjectShard(target.ID)
	}
	return (restoredAt == 0 || r.IsResumed) && r.IsBeforeEpoch(target.createdAt)
}

// getUnusedSerial returns the serial for a copy of target that has not been sold. The world may
// have sold it after its backup, so after a restore it gets one from this shard's new range.
func (r *registry) getUnusedSerial(target *Drop, serial uint64) uint64 {
	if !r.Superseded.KeepsRestoredSerials && (target.hasResumedCopies || r.isFromBackup(target)) {
		return r.AllocateIDs(objectid.Serial, 1)
	}
	return serial
}

func (r *registry) countRequest(target *Drop) {
	if !target.IsOfVersion1() && target.RequestCount < math.MaxUint32 {
		target.RequestCount++
		r.markDirty(target)
	}
}

// CountsAuctions reports whether the auctions of target report their end to its creator.
func (r *registry) CountsAuctions(target *Drop) bool {
	return !target.IsOfVersion1() || !r.Superseded.OmitsOlderAuctionCounts
}

func (r *registry) sendAuctionReport(parent *Drop, report uint64) {
	r.Messages.SendNotice(r.Shards.GetObjectShard(parent.ID), &message.Notice{
		Kind: message.KindDropAuctionEnd, Target: parent.ID, Arguments: message.Arguments{Unsigned: report},
	})
}

// countDrawChange increases the version that reads of target show, so that watches return. Only
// the creator counts, because another shard's view must not have a higher version than the creator's.
func (r *registry) countDrawChange(target *Drop) {
	if !r.Superseded.OmitsDrawChanges && r.IsCreator(target) {
		target.PhaseChangeCount++
		r.markDirty(target)
	}
}

func (r *registry) setDrawTimer(target *Drop, deadline hlc.Timestamp) {
	state := target.Draw
	r.Timers.Remove(state.timer)
	if state.timer, state.dueAt = 0, deadline; deadline != 0 {
		state.timer = r.Timers.Add(flat.Timer{Deadline: deadline, ID: target.ID, Kind: apply.TimerDraw})
	}
}

func (r *registry) computeTicket(target *Drop, player topology.PlayerID) ticket {
	return ticket{draw.ComputeTicket(target.getTicketSeed(), r.Layout.FormatPlayer(player)), player}
}

// CountEndedAuctions returns the number of this shard's auctions of target that have ended.
func (r *registry) CountEndedAuctions(target *Drop) (count uint32) {
	target.visitAuctions(r.Shard, r.Layout, func(_ int, id uint64) {
		if target.hasAuctions() && !r.listings.IsOpen(id) {
			count++
		}
	})
	return count
}

// setTimer replaces the drop's timer. A zero deadline means none.
func (r *registry) setTimer(target *Drop, deadline hlc.Timestamp) {
	r.Timers.Remove(target.timer)
	if target.timer, target.rebalanceAt = 0, deadline; deadline != 0 {
		target.timer = r.Timers.Add(flat.Timer{Deadline: deadline, ID: target.ID, Kind: apply.TimerDrop})
	}
}

// hasAuctions reports whether this shard has created its auctions of d.
func (d *Drop) hasAuctions() bool { return !d.isHidden || !d.defersAuctions }

// keepsShownClose reports whether a reschedule must keep the closes_at of the auction id.
// A hidden drop from before format.Version4 has auctions, but only those that have had a bid are readable.
func (r *registry) keepsShownClose(id uint64, isDropHidden bool) bool {
	return !r.Superseded.AdvancesShownClose && (!isDropHidden || r.listings.HasBidHistory(id))
}

// mayKeepShownClose reports whether keepsShownClose can hold for an auction of d on any shard.
// That of a hidden drop can have had a bid only in a region that has missed a postponement.
func (d *Drop) mayKeepShownClose() bool {
	return d.Terms.AuctionCount > 0 && (!d.isHidden || d.hasAuctions() && d.Version > 1)
}

// buildAuction returns the terms of the auction id of a copy of target.
func (r *registry) buildAuction(target *Drop, copyIndex int, id uint64) *market.Listing {
	return &market.Listing{
		ID: id, DropID: target.ID, Asset: target.Terms.Item, Quantity: 1, Currency: target.Currency, Auction: target.Auction,
		Serial: r.getUnusedSerial(target, target.FirstSerial+uint64(target.Terms.StockCount)+uint64(copyIndex)),
	}
}

// findCreator returns the shard that has created id, if that is a drop or a drop's auction.
func (r *registry) findCreator(id uint64) topology.ShardID {
	if objectid.IsDropAuction(id) {
		if r.Superseded.TruncatesAuctionCreator {
			id = objectid.GetSequence(id)
		}
		return objectid.GetDropAuctionCreator(id)
	}
	return r.Shards.GetObjectShard(id)
}
