// Package drop has limited drops: copies of one unique item type, sold at a
// fixed price from escrow buckets or auctioned through package market.
//
// Every shard has a copy of each drop's Definition. A purchase reserves funds on
// the buyer's shard, is decided by that shard's bucket, and settles on the
// buyer's shard, which mints the copy. A draw has no buckets; see Draw.
package drop

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	recordDrop    = 'd'
	recordEntries = 'n'
	recordSale    = 's'
	// recordSecretSeed is used from format.Version3.
	recordSecretSeed = 'j'
)

// The tags of a drop record's optional fields.
const (
	tagHidden = 1
	// tagFirstCount and the following tags are those of listOptionalCounts.
	tagFirstCount = 16
	// tagFirstTime and the following tags are those of listOptionalTimes.
	tagFirstTime = 32

	tagConfirmedPause  = 45
	tagAnsweredPeriod  = 46
	tagCountedPeriod   = 47
	tagSyncRegions     = 48
	tagRoundEntryCount = 49
	tagSeed            = 50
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
	// isHidden is set until this shard announces the drop. That is final only on the creator; see retractAnnouncement.
	isHidden          bool
	announcementTimer flat.Handle
	sync              market.PendingSync
	blocked           blockedTime
	// Draw is nil unless the drop is a draw.
	Draw *Draw
	// RequestCount is the demand of this shard's players. soldSerials has the keys of their sales, in order.
	RequestCount uint32
	soldSerials  []uint64
	// PhaseChangeCount counts the changes that Version does not.
	PhaseChangeCount uint32
	// Only the creator counts the auctions that have ended, and those of them that sold.
	EndedAuctionCount, SoldAuctionCount uint32
	upgrade                             upgradeProgress
	// isDirty is for the next checkpoint. isChanged is for PublishChanges,
	// which sends reports only if hasUnsentReport.
	isDirty, isChanged, hasUnsentReport bool
	// wasSoldOut says that the own bucket has been sold out during the current entry.
	wasSoldOut bool
}

func (d *Drop) findBucket(shard topology.ShardID) int {
	return slices.IndexFunc(d.Buckets, func(bucket Bucket) bool { return bucket.Shard == shard })
}

// Set is the module. It has every drop of the world that the shard has heard of.
type Set struct {
	module.Services
	listings          *market.Listings
	byID, byListingID map[uint64]*Drop
	dirty, changed    []*Drop
	entries           records.Table[entryChunk]
	sales             records.Table[Sale]
	secretSeeds       records.Table[command.DrawSeed]
	settingBuffer     []byte
}

// NewSet returns a set without drops. It registers its records, and itself with listings and the holds.
func NewSet(services module.Services, listings *market.Listings) *Set {
	s := &Set{Services: services, listings: listings, byID: map[uint64]*Drop{}, byListingID: map[uint64]*Drop{}}
	s.Records.Register(recordDrop, s)
	s.entries.Register(&s.Records, recordEntries, records.Codec[entryChunk]{Append: appendEntryChunk, Load: s.loadEntryChunk})
	s.sales.Register(&s.Records, recordSale, records.Codec[Sale]{Append: appendSale, Load: s.loadSale})
	s.secretSeeds.Register(&s.Records, recordSecretSeed, records.Codec[command.DrawSeed]{Append: appendSecretSeed, Load: loadSecretSeed})
	listings.Drops, s.Holds.EncodeTargetSetting = s, s.encodeTargetSetting
	return s
}

// ListHandlers implements module.Module.
func (s *Set) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationCreateDrop:      {Reserve: s.reserveCreate, Settle: s.settleCreate},
			command.OperationControlDrop:     {Reserve: s.reserveControl, Decide: s.decideControl, Settle: s.settleControl},
			command.OperationBuyDrop:         {Reserve: s.reserveBuy, Decide: s.decideBuy, Settle: s.settleBuy},
			command.OperationEnterDraw:       {Execute: s.executeEntry},
			command.OperationReverseDropSale: {Execute: s.executeReversal},
		},
		Notices: map[message.Kind]func(*message.Notice) error{
			message.KindBucketReport: s.applyBucketReport, message.KindDropHint: s.applyHint,
			message.KindDropAuctionEnd: s.applyAuctionEnd,
			message.KindDrawReport:     s.applyDrawReport, message.KindDrawOutcome: s.applyDrawOutcome, message.KindDrawSettled: s.applyDrawSettled,
			message.KindDrawClosed: s.applyDrawClosed, message.KindDrawSeed: s.applyDrawSeed, message.KindDropSync: s.applySync,
		},
		Settings: map[message.SettingKind]func([]byte) error{message.SettingDrop: s.applyDefinition},
		Timers: map[uint8]func(uint64){
			apply.TimerDrop: s.fireTimer, apply.TimerDropAnnouncement: func(id uint64) { s.announceIfDue(s.byID[id]) },
			apply.TimerDraw: s.fireDrawTimer, apply.TimerDropSync: func(id uint64) { s.finishSync(s.byID[id]) },
		},
	}
}

// Find returns the drop with id, or nil.
func (s *Set) Find(id uint64) *Drop { return s.byID[id] }

// ListIDs returns the ID of every drop that the shard has heard of, in ascending order.
func (s *Set) ListIDs() []uint64 { return slices.Sorted(maps.Keys(s.byID)) }

// ListCreated returns the drops that this shard created, by ID.
func (s *Set) ListCreated() (created []*Drop) {
	for id, known := range s.byID {
		if s.Shards.GetObjectShard(id) == s.Shard {
			created = append(created, known)
		}
	}
	slices.SortFunc(created, func(a, b *Drop) int { return cmp.Compare(a.ID, b.ID) })
	return created
}

// findByTarget returns the drop that is, or auctions, target, or nil.
func (s *Set) findByTarget(target uint64) *Drop {
	switch objectid.GetKind(target) {
	case objectid.DropAuction:
		return s.byListingID[target]
	case objectid.Drop:
		return s.byID[target]
	}
	return nil
}

func (s *Set) markDirty(target *Drop) {
	if !target.isDirty {
		target.isDirty, s.dirty = true, append(s.dirty, target)
	}
}

// insertDrop derives the buckets and listing IDs, identically on every shard.
func (s *Set) insertDrop(definition *Definition) *Drop {
	created := &Drop{Definition: *definition}
	var allocations []uint32
	layout := definition.getLayout(s.Layout)
	for regionIndex, regionCount := range escrow.Allocate(definition.Terms.StockCount, definition.Terms.RegionWeights[:len(layout)]) {
		if definition.Options.IsDraw() {
			created.Draw = &Draw{}
			break
		}
		equalWeights := slices.Repeat([]uint32{1}, definition.countBuckets(layout[regionIndex]))
		for index, count := range escrow.Allocate(regionCount, equalWeights) {
			shard := definition.getBucketShard(s.Layout, topology.NewShardID(topology.RegionID(regionIndex), index))
			created.Buckets, allocations = append(created.Buckets, Bucket{shard, count}), append(allocations, count)
		}
	}
	created.ownBucket = created.findBucket(s.Shard)
	created.Stock = escrow.NewStock(allocations, created.ownBucket, definition.FirstSerial)
	created.hint = stockHint{stockRegions: created.getStockRegions()}
	created.sentHint = created.hint
	s.byID[definition.ID] = created
	for copyIndex := range int(definition.Terms.AuctionCount) {
		s.byListingID[definition.GetAuctionListingID(s.Layout, copyIndex)] = created
	}
	return created
}

func (s *Set) applyDefinition(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	if definition := readDefinition(&decoder, s.Layout); decoder.Err() == nil {
		s.learnDrop(definition)
	}
	return decoder.Err()
}

// learnDrop merges definition into what the shard knows.
func (s *Set) learnDrop(definition *Definition) *Drop {
	definition.actions = s.listActions(definition)
	target := s.byID[definition.ID]
	isNew := target == nil
	if isNew {
		target = s.insertDrop(definition)
		target.isHidden = definition.Options.AnnouncesAt != 0
	}
	merged, isChanged := target.merge(definition)
	if !isNew && !isChanged {
		return target
	}
	if isNew && s.Version >= format.Version3 && s.mayBeOutdated(target) {
		s.startSync(target, 0)
	}
	// A late timer must not let the new definition hide an announced drop, or pause or cancel an auction past its close.
	s.announceIfDue(target)
	hasMissedPause := target.actions.lacksPauseOf(merged.actions)
	endedPauses, setsDeadlines := merged.actions.listFinalPauses(target.actions), isNew || merged.Terms.OpensAt != target.Terms.OpensAt
	if isNew {
		endedPauses = merged.actions.listFinalPauses(nil)
	} else if !setsDeadlines {
		s.addEndedPauses(target, endedPauses)
	}
	if target.Draw != nil && !isNew {
		s.updateEntryWindow(target)
	}
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.ExpireIfDue(id) })
	previous, previousPause := target.Definition, s.getLocalPause(target)
	s.recordPhase(target, &merged, isNew)
	if target.Definition = merged; merged.phaseChangedAt != previous.phaseChangedAt {
		target.PhaseChangeCount++
	}
	if (isNew || previous.Phase == PhasePaused) && !target.IsOfVersion1() {
		target.activeSince = s.Clock.Now
	}
	s.retractAnnouncement(target, &previous)
	if s.updateAuctions(target, &previous, cmp.Or(previousPause.Start, s.Clock.Now), isNew); target.Draw != nil {
		s.updateDraw(target, &previous, isNew)
	}
	if setsDeadlines {
		s.markLateOpeningCounted(target, &previous)
		s.addEndedPauses(target, endedPauses)
	}
	s.syncPendingPauses(target)
	target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.UpdateBlock(id) })
	if s.applyPhaseToAuctions(target); target.Draw != nil {
		s.advanceDraw(target)
	}
	s.publishAnnouncement(target)
	if s.scheduleAnnouncement(target); target.wasAnnounced {
		s.announceIfDue(target)
	}
	if isNew {
		s.sendUpgradeReport(target)
	}
	s.markDirty(target)
	s.serveWaitlist(target)
	if hasMissedPause && target.Phase < PhaseClosed && s.hasSecretSeed(target) && slices.Max(target.Draw.Tally.reportCounts[:]) > 0 {
		s.repeatRound(target)
	}
	return target
}

func (d *Drop) appendState(buffer []byte) []byte {
	buffer = d.sentHint.append(d.hint.append(d.Stock.Append(d.append(buffer))))
	if buffer = records.AppendIntegers(buffer, uint64(d.rebalanceAt)); !d.IsOfVersion1() {
		buffer = d.queue.append(records.AppendIntegers(buffer, uint64(d.activeSince)))
	}
	if d.Draw != nil {
		buffer = d.Draw.append(buffer)
	}
	if d.isHidden {
		buffer = append(buffer, tagHidden)
	}
	for index, count := range d.listOptionalCounts() {
		buffer = wire.AppendOptional(buffer, tagFirstCount+uint8(index), uint64(*count))
	}
	for index, timestamp := range d.listOptionalTimes() {
		buffer = wire.AppendOptional(buffer, tagFirstTime+uint8(index), uint64(*timestamp))
	}
	for _, timestamp := range d.blocked.confirmedPauses {
		buffer = wire.AppendOptional(buffer, tagConfirmedPause, uint64(timestamp))
	}
	buffer = d.sync.Answered.Append(buffer, tagAnsweredPeriod)
	buffer = d.blocked.counted.Append(buffer, tagCountedPeriod)
	if buffer = wire.AppendOptional(buffer, tagSyncRegions, uint64(d.sync.AwaitedRegions)); d.Draw == nil {
		return buffer
	}
	if buffer = wire.AppendOptional(buffer, tagRoundEntryCount, d.Draw.Tally.roundEntryCount); d.Draw.hasSeed {
		buffer = append(append(buffer, tagSeed), d.Draw.seed[:]...)
	}
	return buffer
}

func (d *Drop) listOptionalTimes() []*hlc.Timestamp {
	times := []*hlc.Timestamp{&d.sync.KnownUntil, &d.sync.Deadline, &d.sync.RequestedAt, &d.blocked.learnedAt, &d.blocked.pausedAt, &d.sync.DownSince}
	if d.Draw != nil {
		times = append(times, &d.Draw.closedBlockedDuration)
	}
	return times
}

func (d *Drop) listOptionalCounts() []*uint32 {
	return []*uint32{
		&d.EndedAuctionCount, &d.SoldAuctionCount, &d.PhaseChangeCount, &d.RequestCount,
		&d.upgrade.bidCount, &d.upgrade.reportedShardCount, &d.upgrade.biddingShardCount,
	}
}

// LoadRecord implements records.Set.
func (s *Set) LoadRecord(_ []byte, decoder *wire.Decoder) {
	definition := readDefinition(decoder, s.Layout)
	if decoder.Err() != nil {
		return
	}
	loaded := s.insertDrop(definition)
	loaded.Stock.Decode(decoder)
	loaded.hint, loaded.sentHint = readStockHint(decoder), readStockHint(decoder)
	s.setTimer(loaded, hlc.Timestamp(decoder.ReadUvarint()))
	if !loaded.IsOfVersion1() {
		records.ReadInteger(decoder, &loaded.activeSince)
		loaded.queue.decode(decoder)
	}
	if loaded.Draw != nil {
		s.loadDraw(loaded, decoder)
	}
	loaded.visitWaitlist(s.Holdings.LoadEscrow)
	loaded.isHidden = decoder.SkipTag(tagHidden)
	for index, count := range loaded.listOptionalCounts() {
		*count = uint32(decoder.ReadOptional(tagFirstCount + uint8(index)))
	}
	for index, timestamp := range loaded.listOptionalTimes() {
		*timestamp = hlc.Timestamp(decoder.ReadOptional(tagFirstTime + uint8(index)))
	}
	for decoder.SkipTag(tagConfirmedPause) {
		loaded.blocked.confirmedPauses = append(loaded.blocked.confirmedPauses, hlc.Timestamp(decoder.ReadUvarint()))
	}
	loaded.sync.Answered = market.ReadPeriods(decoder, tagAnsweredPeriod)
	loaded.blocked.counted = market.ReadPeriods(decoder, tagCountedPeriod)
	if loaded.sync.AwaitedRegions = topology.RegionSet(decoder.ReadOptional(tagSyncRegions)); loaded.Draw != nil {
		s.finishLoadingDraw(loaded, decoder)
	}
	s.scheduleAnnouncement(loaded)
	s.scheduleSyncTimeout(loaded)
}

// BeginCheckpoint implements records.Set.
func (s *Set) BeginCheckpoint(batch *kv.Batch) {
	for _, dirty := range s.dirty {
		dirty.isDirty = false
		batch.Set(s.Records.FormatKey(recordDrop, dirty.ID), dirty.appendState(nil))
	}
	s.dirty = s.dirty[:0]
}

// VisitRecords implements records.Set.
func (s *Set) VisitRecords(visit func(key, value []byte)) {
	for id, known := range s.byID {
		visit(s.Records.FormatKey(recordDrop, id), known.appendState(nil))
	}
}
