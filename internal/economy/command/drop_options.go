package command

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// MaxDrawStockCount bounds the copies of a draw, and so each shard's report.
const MaxDrawStockCount = 10_000

// The tags of the fields of DropOptions.
const (
	dropTagAnnouncesAt = 30 + iota
	dropTagEntryDuration
	dropTagEligibilityAsset
	dropTagRegions
	dropTagLimitGroup
)

// DrawSeed is the secret from which a draw's tickets are computed.
type DrawSeed = [draw.SeedSizeBytes]byte

// DropOptions are the terms of a drop that format.Version2 added. The zero value has no encoding.
type DropOptions struct {
	// AnnouncesAt is zero for a drop that players see from its creation.
	AnnouncesAt hlc.Timestamp
	// EntryDurationMilliseconds is positive in a draw, and zero otherwise.
	EntryDurationMilliseconds uint64
	// EligibilityAsset, Regions and LimitGroup restrict nothing if they are zero.
	EligibilityAsset catalog.AssetID
	Regions          topology.RegionSet
	LimitGroup       string
}

// IsDraw reports whether the copies go to the winners of a draw.
func (o *DropOptions) IsDraw() bool { return o.EntryDurationMilliseconds > 0 }

// IncludesRegion reports whether the players of region may take part.
func (o *DropOptions) IncludesRegion(region topology.RegionID) bool {
	return o.Regions == 0 || o.Regions.Contains(region)
}

// Append appends the options that are set to buffer.
func (o *DropOptions) Append(buffer []byte) []byte {
	buffer = wire.AppendOptional(buffer, dropTagAnnouncesAt, uint64(o.AnnouncesAt))
	buffer = wire.AppendOptional(buffer, dropTagEntryDuration, o.EntryDurationMilliseconds)
	buffer = wire.AppendOptional(buffer, dropTagEligibilityAsset, uint64(o.EligibilityAsset))
	if buffer = wire.AppendOptional(buffer, dropTagRegions, uint64(o.Regions)); o.LimitGroup != "" {
		buffer = wire.AppendBytes(append(buffer, dropTagLimitGroup), []byte(o.LimitGroup))
	}
	return buffer
}

// Decode reads a value written by Append.
func (o *DropOptions) Decode(decoder *wire.Decoder) {
	*o = DropOptions{
		AnnouncesAt: hlc.Timestamp(decoder.ReadOptional(dropTagAnnouncesAt)), EntryDurationMilliseconds: decoder.ReadOptional(dropTagEntryDuration),
		EligibilityAsset: catalog.AssetID(decoder.ReadOptional(dropTagEligibilityAsset)), Regions: topology.RegionSet(decoder.ReadOptional(dropTagRegions)),
	}
	if decoder.SkipTag(dropTagLimitGroup) {
		o.LimitGroup = string(decoder.ReadBytes())
	}
}

// IsValid reports whether the options are within their limits, and suit terms in a world of regionCount regions.
func (o *DropOptions) IsValid(terms *DropTerms, regionCount int) bool {
	return o.AnnouncesAt >= 0 && o.AnnouncesAt <= MaxOpensAt && o.EntryDurationMilliseconds <= MaxDurationMilliseconds &&
		uint32(o.Regions)>>regionCount == 0 && len(o.LimitGroup) <= MaxReasonSizeBytes &&
		(!o.IsDraw() || terms.AuctionCount == 0 && terms.StockCount <= MaxDrawStockCount)
}
