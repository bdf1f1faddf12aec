package economy

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// dropPhase is what operators have done to a drop. The values are part of the stored format.
type dropPhase uint8

const (
	dropActive dropPhase = iota
	dropPaused
	dropClosed
	dropCancelled
)

// The sequence part of an auctioned copy's listing ID is a flag, the shard that
// created the drop, and that shard's count of auctioned copies. So the creator
// knows the IDs without asking the shards that will hold the listings.
const (
	dropAuctionFlag         = uint64(objectDropAuction) << objectKindShift
	dropAuctionSequenceBits = 31
)

// IsDropAuctionID reports whether id is the listing of a drop's auctioned copy.
func IsDropAuctionID(id uint64) bool { return getObjectKind(id) == objectDropAuction }

// dropDefinition is what every shard knows about a drop. Only the shard that
// created the drop changes it; the others keep the highest version.
type dropDefinition struct {
	id, version uint64
	phase       dropPhase
	terms       command.DropTerms
	currency    catalog.AssetID
	price       int64
	// Fixed-price copies have the first serials, and auctioned ones follow.
	firstSerial                 uint64
	firstAuctionSequence        uint64
	auction                     command.AuctionTerms
	auctionDurationMilliseconds uint64
	// layout has the shard counts that locate the buckets and auctions, without
	// names. It is nil in a drop of format.Version1, which uses the world's.
	layout topology.Layout
}

// dropLayoutFlag is set in the encoded phase of a definition that ends with its layout.
const dropLayoutFlag = 0x40

// getLayout returns the layout in which the drop was created.
func (d *dropDefinition) getLayout(worldLayout topology.Layout) topology.Layout {
	if d.layout == nil {
		return worldLayout
	}
	return d.layout
}

// dropBucket locates one escrow bucket.
type dropBucket struct {
	shard          topology.ShardID
	allocatedCount uint32
}

// drop is one shard's state of a drop. Drops are few, so they may have pointers.
type drop struct {
	dropDefinition
	// buckets is ordered by region. ownBucket indexes it, or is escrow.NoBucket.
	buckets   []dropBucket
	ownBucket int
	stock     *escrow.Stock

	// countedWaiterCount is the number of waiters whose payments State.held includes.
	countedWaiterCount int

	// hint is the latest from the bucket that this shard buys from.
	hint dropHint
	// sentHint is what the own bucket last sent to the shards that buy from it.
	sentHint    dropHint
	rebalanceAt hlc.Timestamp
	timer       flat.Handle
	// isDirty is for the next checkpoint. isChanged is for publishDropChanges,
	// which sends reports only if hasUnsentReport.
	isDirty, isChanged, hasUnsentReport bool
}

// dropSet has every drop of the world that the shard has heard of.
type dropSet struct {
	byID, byListingID map[uint64]*drop
	dirty, changed    []*drop
}

// findByTarget returns the drop that is, or auctions, target, or nil.
func (d *dropSet) findByTarget(target uint64) *drop {
	switch getObjectKind(target) {
	case objectDropAuction:
		return d.byListingID[target]
	case objectDrop:
		return d.byID[target]
	}
	return nil
}

func (d *dropSet) markDirty(target *drop) {
	if !target.isDirty {
		target.isDirty, d.dirty = true, append(d.dirty, target)
	}
}

// getRotation offsets shard indexes, so that successive drops use different shards.
func (d *dropDefinition) getRotation() int {
	return int(d.id & objectSequenceMask % topology.MaxShardsPerRegion)
}

func (d *dropDefinition) countBuckets(region topology.Region) int {
	return min(int(d.terms.BucketsPerRegion), region.ShardCount)
}

// getBucketShard returns the bucket that a shard's players buy from.
func (d *dropDefinition) getBucketShard(layout topology.Layout, shard topology.ShardID) topology.ShardID {
	region := d.getLayout(layout)[shard.Region()]
	return topology.NewShardID(shard.Region(), (shard.Index()%d.countBuckets(region)+d.getRotation())%region.ShardCount)
}

// getAuctionListingID spreads the auctioned copies over regions, then over shards.
func (d *dropDefinition) getAuctionListingID(layout topology.Layout, copyIndex int) uint64 {
	layout = d.getLayout(layout)
	region := copyIndex % len(layout)
	shard := topology.NewShardID(topology.RegionID(region), (copyIndex/len(layout)+d.getRotation()+1)%layout[region].ShardCount)
	creator := uint64(topology.GetObjectShard(d.id))
	return topology.NewObjectID(shard, dropAuctionFlag|creator<<dropAuctionSequenceBits|(d.firstAuctionSequence+uint64(copyIndex)))
}

func (d *dropDefinition) getAuctionCloseTime() hlc.Timestamp {
	return addMilliseconds(d.terms.OpensAt, d.auctionDurationMilliseconds)
}

func (d *drop) findBucket(shard topology.ShardID) int {
	return slices.IndexFunc(d.buckets, func(bucket dropBucket) bool { return bucket.shard == shard })
}

// insertDrop derives the buckets and listing IDs, identically on every shard.
func (s *State) insertDrop(definition *dropDefinition) *drop {
	created := &drop{dropDefinition: *definition}
	var allocations []uint32
	layout := definition.getLayout(s.layout)
	for regionIndex, regionCount := range escrow.Allocate(definition.terms.StockCount, definition.terms.RegionWeights[:len(layout)]) {
		equalWeights := slices.Repeat([]uint32{1}, definition.countBuckets(layout[regionIndex]))
		for index, count := range escrow.Allocate(regionCount, equalWeights) {
			shard := definition.getBucketShard(s.layout, topology.NewShardID(topology.RegionID(regionIndex), index))
			created.buckets, allocations = append(created.buckets, dropBucket{shard, count}), append(allocations, count)
		}
	}
	created.ownBucket = created.findBucket(s.shard)
	created.stock = escrow.NewStock(allocations, created.ownBucket, definition.firstSerial)
	created.hint = dropHint{stockRegions: created.getStockRegions()}
	created.sentHint = created.hint
	s.drops.byID[definition.id] = created
	for copyIndex := range int(definition.terms.AuctionCount) {
		s.drops.byListingID[definition.getAuctionListingID(s.layout, copyIndex)] = created
	}
	return created
}

// learnDrop installs definition unless a later version is known.
func (s *State) learnDrop(definition *dropDefinition) *drop {
	target := s.drops.byID[definition.id]
	if target != nil && target.version >= definition.version {
		return target
	}
	isNew := target == nil
	if isNew {
		target = s.insertDrop(definition)
	}
	s.expireDueAuctions(target)
	isRescheduled := target.terms.OpensAt != definition.terms.OpensAt
	target.dropDefinition = *definition
	for copyIndex := range int(definition.terms.AuctionCount) {
		id := definition.getAuctionListingID(s.layout, copyIndex)
		if topology.GetObjectShard(id) != s.shard {
			continue
		}
		if isNew {
			s.openDropAuction(definition, id, copyIndex)
		}
		switch auction := s.listings.find(id); {
		case auction == nil:
		case definition.phase == dropCancelled:
			s.endUnsoldListing(auction, ListingCancelled, true)
		case isRescheduled:
			s.scheduleListing(s.listings.edit(auction), definition.getAuctionCloseTime())
			s.publishListing(&auction.value, nil)
		}
	}
	s.drops.markDirty(target)
	s.serveWaitlist(target)
	return target
}

// expireDueAuctions does the work of target's due timers before its definition
// changes, so that a late timer never pauses or cancels an auction past its close.
func (s *State) expireDueAuctions(target *drop) {
	for copyIndex := range int(target.terms.AuctionCount) {
		if auction := s.listings.find(target.getAuctionListingID(s.layout, copyIndex)); auction != nil && s.clock.Now >= auction.value.ClosesAt {
			s.expireListing(auction)
		}
	}
}

func (s *State) openDropAuction(definition *dropDefinition, id uint64, copyIndex int) {
	created := s.listings.insert(id)
	created.value.Listing = Listing{
		DropID: definition.id, Asset: definition.terms.Item, Quantity: 1, Currency: definition.currency, Auction: definition.auction,
		Serial: definition.firstSerial + uint64(definition.terms.StockCount) + uint64(copyIndex),
	}
	s.openListing(created, definition.getAuctionCloseTime())
}

func (s *State) executeCreateDrop(request *command.Command, operator *playerRow) command.Result {
	terms := request.Drop
	if result := s.checkAssetKind(terms.Item, catalog.KindUnique); result.Code != 0 {
		return result
	}
	if result := s.checkAssetKind(request.Currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	if weights := terms.RegionWeights[:len(s.layout)]; slices.Max(weights) == 0 {
		copy(weights, slices.Repeat([]uint32{1}, len(weights)))
	}
	terms.OpensAt = max(terms.OpensAt, s.clock.Now)
	definition := dropDefinition{
		id: s.allocateObjectIDs(objectDrop, 1), version: 1, terms: terms, currency: request.Currency, price: request.Price,
		firstSerial:          s.allocateObjectIDs(objectSerial, uint64(terms.StockCount+terms.AuctionCount)),
		firstAuctionSequence: s.lastSequences[objectDropAuction],
		auction:              request.Auction, auctionDurationMilliseconds: request.DurationMilliseconds,
	}
	if s.version >= format.Version2 {
		definition.layout = s.layout
	}
	s.lastSequences[objectDropAuction] += uint64(terms.AuctionCount)
	return s.executeBroadcast(request, operator, definition.id, definition.append([]byte{settingDrop}))
}

// decideControlDrop changes the definition and returns it to the operator's
// shard, which broadcasts it.
func (s *State) decideControlDrop(request *message) command.Result {
	target := s.drops.byID[request.target]
	if target == nil {
		return newResult(command.CodeDropNotFound)
	}
	definition, action := target.dropDefinition, command.DropAction(request.argument)
	switch {
	case definition.phase == dropCancelled, definition.phase == dropClosed && action != command.DropActionCancel:
		return newResult(command.CodeDropClosed)
	case action == command.DropActionReschedule && s.clock.Now >= definition.terms.OpensAt:
		return newResult(command.CodeDropAlreadyOpen)
	}
	switch action {
	case command.DropActionPause:
		definition.phase = dropPaused
	case command.DropActionResume:
		definition.phase = dropActive
	case command.DropActionReschedule:
		definition.terms.OpensAt = max(hlc.Timestamp(request.value), s.clock.Now)
	case command.DropActionClose:
		definition.phase = dropClosed
	case command.DropActionCancel:
		definition.phase = dropCancelled
	}
	definition.version++
	s.learnDrop(&definition)
	s.sendSettlement(&message{player: request.player, holdID: request.holdID, result: succeeded, payload: definition.append([]byte{settingDrop})})
	return passed
}

func (d *dropDefinition) append(buffer []byte) []byte {
	phaseField := d.phase
	if d.layout != nil {
		phaseField |= dropLayoutFlag
	}
	buffer = appendIntegers(buffer, d.id, d.version, uint64(phaseField), uint64(d.currency), uint64(d.price),
		d.firstSerial, d.firstAuctionSequence, d.auctionDurationMilliseconds)
	if buffer = d.auction.Append(d.terms.Append(buffer)); d.layout == nil {
		return buffer
	}
	buffer = appendIntegers(buffer, uint64(len(d.layout)))
	for _, region := range d.layout {
		buffer = appendIntegers(buffer, uint64(region.ShardCount))
	}
	return buffer
}

// readDropDefinition fails decoder unless insertDrop can use the result.
func (s *State) readDropDefinition(decoder *wire.Decoder) *dropDefinition {
	definition := &dropDefinition{id: decoder.ReadUvarint(), version: decoder.ReadUvarint()}
	readInteger(decoder, &definition.phase)
	readInteger(decoder, &definition.currency)
	readInteger(decoder, &definition.price)
	definition.firstSerial, definition.firstAuctionSequence = decoder.ReadUvarint(), decoder.ReadUvarint()
	definition.auctionDurationMilliseconds = decoder.ReadUvarint()
	definition.terms.Decode(decoder)
	definition.auction.Decode(decoder)
	if definition.phase&dropLayoutFlag != 0 {
		definition.phase, definition.layout = definition.phase&^dropLayoutFlag, s.readDropLayout(decoder)
	}
	if !definition.terms.IsValid() || slices.Max(definition.terms.RegionWeights[:len(definition.getLayout(s.layout))]) == 0 {
		decoder.Fail()
	}
	return definition
}

// readDropLayout fails decoder, and returns nil, unless the world has every shard of the layout.
func (s *State) readDropLayout(decoder *wire.Decoder) (layout topology.Layout) {
	for index := range decoder.ReadCount() {
		shardCount := decoder.ReadUvarint()
		if index >= len(s.layout) || shardCount == 0 || shardCount > uint64(s.layout[index].ShardCount) {
			decoder.Fail()
			return nil
		}
		layout = append(layout, topology.Region{ShardCount: int(shardCount)})
	}
	return layout
}

func (d *drop) appendState(buffer []byte) []byte {
	buffer = d.sentHint.append(d.hint.append(d.stock.Append(d.append(buffer))))
	return appendIntegers(buffer, uint64(d.rebalanceAt))
}

func (s *State) loadDrop(_ []byte, decoder *wire.Decoder) {
	definition := s.readDropDefinition(decoder)
	if decoder.Err() != nil {
		return
	}
	loaded := s.insertDrop(definition)
	loaded.stock.Decode(decoder)
	s.countWaitlistEscrow(loaded)
	loaded.hint, loaded.sentHint = readDropHint(decoder), readDropHint(decoder)
	s.setDropTimer(loaded, hlc.Timestamp(decoder.ReadUvarint()))
}
