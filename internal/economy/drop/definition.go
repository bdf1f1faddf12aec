package drop

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Phase is what operators have done to a drop. The values are part of the stored format.
type Phase uint8

// The phases.
const (
	PhaseActive Phase = iota
	PhasePaused
	PhaseClosed
	PhaseCancelled
)

// The tags of the fields of a definition's extension.
const (
	definitionTagRound = iota + 1
	definitionTagAction
	definitionTagAnnounced
	definitionTagAnnouncementVersion
	definitionTagRestoredAt
	definitionTagCreatorAnnounced
	definitionTagDefersAuctions
	definitionTagRescheduleVersion
	definitionTagOddAuctionIDs
	definitionTagCreationDigest
	definitionTagMayBePostponed
	definitionTagNumbersAuctionsPerShard
)

// These are set in the encoded phase of a definition that has a field of format.Version3,
// phaseChangedAt, or its layout and options.
const (
	extensionFlag = 0x10
	phaseTimeFlag = 0x20
	layoutFlag    = 0x40
)

// Definition is what every shard knows about a drop. Each region may change its
// phase, and only the one that created the drop changes the rest; see merge.
type Definition struct {
	ID, Version uint64
	Phase       Phase
	// phaseChangedAt is the control version of Phase. It is zero until the phase changes under format.Version2 or later.
	phaseChangedAt hlc.Timestamp
	Terms          command.DropTerms
	Currency       catalog.AssetID
	Price          int64
	// Fixed-price copies have the first serials, and auctioned ones follow.
	FirstSerial                 uint64
	firstAuctionSequence        uint64
	Auction                     command.AuctionTerms
	AuctionDurationMilliseconds uint64
	// layout has the shard counts that locate the buckets and auctions, without
	// names. It is nil in a drop of format.Version1, which uses the world's initial regions.
	layout topology.Layout
	// The remaining fields are zero in a drop of format.Version1.

	Options   command.DropOptions
	createdAt hlc.Timestamp
	// seed is that of a draw, or the hash of its secret if round is set. No read may show a seed before Draw.IsDecided.
	seed command.DrawSeed

	// The following fields are zero before format.Version3.

	// round is positive in a sealed draw; see secrets.go.
	round uint64
	supersededDefinition
	// restoredAt is the creator's apply.EpochClock.RestoredAt at the drop's creation.
	restoredAt hlc.Timestamp

	// The following fields are zero before format.Version4.

	// isAnnounced says that the creator's log has announced the drop. It is never unset.
	isAnnounced bool
	// defersAuctions says that a shard creates its auctions when the announcement arrives. An older drop's exist from its own arrival.
	defersAuctions bool
	// hasOddAuctionIDs says that the auctions have every second sequence number, so that no ID that a client has rounded names one.
	hasOddAuctionIDs bool
	// rescheduleVersion is the control version of Terms.OpensAt, or zero if that is from the creation.
	rescheduleVersion hlc.Timestamp

	// creationDigest identifies the key and payload of create_drop, whatever its player. It is zero before format.Version5.
	creationDigest uint64
	// MayBePostponed is set, from format.Version5, in a scheduled drop with auctions until the creator's log has opened it.
	MayBePostponed bool
	// numbersAuctionsPerShard says, from format.Version5, that auctions on different shards share sequence numbers.
	numbersAuctionsPerShard bool
}

// merge returns the terms of the higher version, with the prevailing phase: a
// cancellation, else a close, else the latest pause or resumption.
func (d *Definition) merge(other *Definition) (merged Definition, isChanged bool) {
	if merged = *d; other.Version > d.Version {
		merged = *other
	}
	prevailing, tieBreak := d, cmp.Compare(other.Phase, d.Phase)
	if d.phaseChangedAt == 0 { // Under format.Version1, only the creator changes the phase.
		tieBreak = cmp.Compare(other.Version, d.Version)
	}
	if cmp.Or(cmp.Compare(max(other.Phase, PhasePaused), max(d.Phase, PhasePaused)), cmp.Compare(other.phaseChangedAt, d.phaseChangedAt), tieBreak) > 0 {
		prevailing = other
	}
	merged.Phase, merged.phaseChangedAt = prevailing.Phase, prevailing.phaseChangedAt
	merged.supersededDefinition, isChanged = d.mergeHistory(&other.supersededDefinition)
	merged.isAnnounced = d.isAnnounced || other.isAnnounced
	merged.MayBePostponed = d.MayBePostponed && other.MayBePostponed
	isChanged = isChanged || merged.MayBePostponed != d.MayBePostponed
	return merged, isChanged || merged.isAnnounced != d.isAnnounced || other.Version > d.Version || prevailing == other
}

// IsOfVersion1 reports whether the drop was created under the rules of format.Version1.
func (d *Definition) IsOfVersion1() bool { return d.layout == nil }

// getLayout returns the layout in which the drop was created.
func (d *Definition) getLayout(worldLayout topology.Layout) topology.Layout {
	if d.layout == nil {
		return worldLayout.GetInitial()
	}
	return d.layout
}

// CountRegions returns the number of regions that had joined the world at the drop's creation.
func (d *Definition) CountRegions(worldLayout topology.Layout) int {
	return len(d.getLayout(worldLayout))
}

// IncludesRegion reports whether the players of region may take part. Those of a later region may not.
func (d *Definition) IncludesRegion(worldLayout topology.Layout, region topology.RegionID) bool {
	return int(region) < d.CountRegions(worldLayout) && d.Options.IncludesRegion(region)
}

// getRotation offsets shard indexes, so that successive drops use different shards.
func (d *Definition) getRotation() int {
	return int(objectid.GetSequence(d.ID) % topology.MaxShardsPerRegion)
}

func (d *Definition) countBuckets(region topology.Region) int {
	return min(int(d.Terms.BucketsPerRegion), region.ShardCount)
}

// getBucketShard returns the bucket that a shard's players buy from.
func (d *Definition) getBucketShard(worldLayout topology.Layout, shard topology.ShardID) topology.ShardID {
	region := d.getLayout(worldLayout)[shard.Region()]
	return topology.NewShardID(shard.Region(), (shard.Index()%d.countBuckets(region)+d.getRotation())%region.ShardCount)
}

// visitAuctions visits the index and listing ID of each auctioned copy that shard has.
func (d *Definition) visitAuctions(shard topology.ShardID, worldLayout topology.Layout, visit func(copyIndex int, id uint64)) {
	for copyIndex := range int(d.Terms.AuctionCount) {
		if id := d.GetAuctionListingID(worldLayout, copyIndex); worldLayout.GetShardMap().GetObjectShard(id) == shard {
			visit(copyIndex, id)
		}
	}
}

func (d *Definition) appendSetting(buffer []byte) []byte {
	return d.append(append(buffer, byte(message.SettingDrop)))
}

func (d *Definition) append(buffer []byte) []byte {
	phaseField := d.Phase
	if d.layout != nil {
		phaseField |= layoutFlag
	}
	if d.phaseChangedAt != 0 {
		phaseField |= phaseTimeFlag
	}
	extension := d.appendExtension(nil)
	if len(extension) > 0 {
		phaseField |= extensionFlag
	}
	buffer = records.AppendIntegers(buffer, d.ID, d.Version, uint64(phaseField), uint64(d.Currency), uint64(d.Price),
		d.FirstSerial, d.firstAuctionSequence, d.AuctionDurationMilliseconds)
	if buffer = d.Auction.Append(d.Terms.Append(buffer)); d.phaseChangedAt != 0 {
		buffer = records.AppendIntegers(buffer, uint64(d.phaseChangedAt))
	}
	if len(extension) > 0 {
		buffer = wire.AppendBytes(buffer, extension)
	}
	if d.layout == nil {
		return buffer
	}
	buffer = records.AppendIntegers(buffer, uint64(len(d.layout)))
	for _, region := range d.layout {
		buffer = records.AppendIntegers(buffer, uint64(region.ShardCount))
	}
	if buffer = wire.AppendBytes(records.AppendIntegers(buffer, uint64(d.createdAt)), d.Options.Append(nil)); d.Options.IsDraw() {
		buffer = append(buffer, d.seed[:]...)
	}
	return buffer
}

func (d *Definition) appendExtension(buffer []byte) []byte {
	buffer = wire.AppendOptional(buffer, definitionTagRound, d.round)
	buffer = d.appendHistory(buffer)
	buffer = wire.AppendOptional(buffer, definitionTagRestoredAt, uint64(d.restoredAt))
	buffer = appendFlag(appendFlag(buffer, definitionTagCreatorAnnounced, d.isAnnounced), definitionTagDefersAuctions, d.defersAuctions)
	buffer = wire.AppendOptional(buffer, definitionTagRescheduleVersion, uint64(d.rescheduleVersion))
	buffer = wire.AppendOptional(appendFlag(buffer, definitionTagOddAuctionIDs, d.hasOddAuctionIDs), definitionTagCreationDigest, d.creationDigest)
	return appendFlag(appendFlag(buffer, definitionTagMayBePostponed, d.MayBePostponed), definitionTagNumbersAuctionsPerShard, d.numbersAuctionsPerShard)
}

func (d *Definition) readExtension(decoder *wire.Decoder) {
	fields := wire.NewDecoder(decoder.ReadBytes())
	d.round = fields.ReadOptional(definitionTagRound)
	d.readHistory(&fields)
	d.restoredAt = hlc.Timestamp(fields.ReadOptional(definitionTagRestoredAt))
	d.isAnnounced, d.defersAuctions = fields.SkipTag(definitionTagCreatorAnnounced), fields.SkipTag(definitionTagDefersAuctions)
	d.rescheduleVersion = hlc.Timestamp(fields.ReadOptional(definitionTagRescheduleVersion))
	d.hasOddAuctionIDs = fields.SkipTag(definitionTagOddAuctionIDs)
	d.creationDigest, d.MayBePostponed = fields.ReadOptional(definitionTagCreationDigest), fields.SkipTag(definitionTagMayBePostponed)
	d.numbersAuctionsPerShard = fields.SkipTag(definitionTagNumbersAuctionsPerShard)
	if fields.Err() != nil || fields.Len() != 0 {
		decoder.Fail()
	}
}

// readDefinition fails decoder unless insertDrop can use the result.
func readDefinition(decoder *wire.Decoder, worldLayout topology.Layout) *Definition {
	definition := &Definition{ID: decoder.ReadUvarint(), Version: decoder.ReadUvarint()}
	records.ReadInteger(decoder, &definition.Phase)
	records.ReadInteger(decoder, &definition.Currency)
	records.ReadInteger(decoder, &definition.Price)
	definition.FirstSerial, definition.firstAuctionSequence = decoder.ReadUvarint(), decoder.ReadUvarint()
	definition.AuctionDurationMilliseconds = decoder.ReadUvarint()
	definition.Terms.Decode(decoder)
	definition.Auction.Decode(decoder)
	if definition.Phase&phaseTimeFlag != 0 {
		definition.Phase, definition.phaseChangedAt = definition.Phase&^phaseTimeFlag, hlc.Timestamp(decoder.ReadUvarint())
	}
	if definition.Phase&extensionFlag != 0 {
		definition.Phase &^= extensionFlag
		definition.readExtension(decoder)
	}
	if definition.Phase&layoutFlag != 0 {
		definition.Phase, definition.layout = definition.Phase&^layoutFlag, readLayout(decoder, worldLayout)
		records.ReadInteger(decoder, &definition.createdAt)
		options := wire.NewDecoder(decoder.ReadBytes())
		definition.Options.Decode(&options)
		checked := definition.Options
		checked.AnnouncesAt = max(checked.AnnouncesAt, 0) // A reschedule of format.Version2 can make it negative.
		if options.Err() != nil || options.Len() != 0 || !checked.IsValid(&definition.Terms, len(definition.layout)) {
			decoder.Fail()
		}
		if definition.Options.IsDraw() {
			copy(definition.seed[:], decoder.ReadFixed(len(definition.seed)))
		}
	}
	if !definition.Terms.IsValid() || slices.Max(definition.Terms.RegionWeights[:len(definition.getLayout(worldLayout))]) == 0 {
		decoder.Fail()
	}
	return definition
}

// readLayout fails decoder, and returns nil, unless the world has every shard of the layout.
func readLayout(decoder *wire.Decoder, worldLayout topology.Layout) (layout topology.Layout) {
	for index := range decoder.ReadCount() {
		shardCount := decoder.ReadUvarint()
		if index >= len(worldLayout) || shardCount == 0 || shardCount > uint64(worldLayout[index].ShardCount) {
			decoder.Fail()
			return nil
		}
		layout = append(layout, topology.Region{ShardCount: int(shardCount)})
	}
	return layout
}

// GetAnnouncementTime returns the announces_at that reads show, which is never negative.
func (d *Definition) GetAnnouncementTime() hlc.Timestamp {
	if d.Options.AnnouncesAt < 0 {
		return d.createdAt
	}
	return d.Options.AnnouncesAt
}
