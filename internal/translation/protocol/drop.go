package protocol

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// DefaultDropPageSize is the default page_size of list_drops.
	DefaultDropPageSize = 20
	maxDropPageSize     = 100
)

func (t *Translator) translateBuyDrop(purchase *sunreachv1.BuyDrop) {
	c := t.beginTargetedOperation(command.OperationBuyDrop, "drop_id", purchase.GetDropId())
	if t.GetCellTime != nil {
		c.ReceivedAt, c.IsDatedByOtherCell = hlc.FromTime(t.GetCellTime()), t.MayCellTimeLag
	}
}

func (t *Translator) checkOpensAt(opensAt, minimum int64) hlc.Timestamp {
	return hlc.Timestamp(checkRange(t, "opens_at", opensAt, minimum, int64(command.MaxOpensAt)))
}

func (t *Translator) translateCreateDrop(drop *sunreachv1.CreateDrop) {
	c := t.beginOperation(command.OperationCreateDrop)
	c.Drop = command.DropTerms{
		Item:             t.findAssetOfKind("item", drop.GetItem(), catalog.KindUnique),
		StockCount:       checkRange(t, "stock_count", drop.GetStockCount(), 0, command.MaxDropStockCount),
		AuctionCount:     checkRange(t, "auction_count", drop.GetAuctionCount(), 0, command.MaxDropAuctionCount),
		PlayerLimit:      cmp.Or(drop.GetPlayerLimit(), 1),
		BucketsPerRegion: checkRange(t, "buckets_per_region", cmp.Or(drop.GetBucketsPerRegion(), 1), 1, command.MaxBucketsPerRegion),
		OpensAt:          t.checkOpensAt(drop.GetOpensAt(), 0),
	}
	c.DropOptions.AnnouncesAt = hlc.Timestamp(checkRange(t, "announces_at", drop.GetAnnouncesAt(), 0, int64(command.MaxOpensAt)))
	if drop.GetAnnouncesNow() && drop.GetAnnouncesAt() != 0 {
		t.failField("announces_at", "=%d must be unset with announces_now", drop.GetAnnouncesAt())
	}
	if c.Drop.StockCount == 0 && c.Drop.AuctionCount == 0 {
		t.failField("stock_count", " and auction_count are both 0")
	}
	c.Currency = t.findCurrency(drop.GetCurrency())
	c.Price = checkRange(t, "price", drop.GetPrice(), int64(min(c.Drop.StockCount, 1)), math.MaxInt64)
	if c.Drop.AuctionCount > 0 {
		c.Auction = t.translateAuctionTerms(drop.GetAuction())
		c.DurationMilliseconds = t.checkDuration("auction_duration_ms", drop.GetAuctionDurationMs(), 1)
	}
	t.translateDropMode(drop)
	t.translateDropRestrictions(drop)
	t.translateRegionWeights(drop.GetRegionWeights())
}

func (t *Translator) translateDropMode(drop *sunreachv1.CreateDrop) {
	c := &t.command
	switch mode := drop.GetMode(); mode {
	case sunreachv1.DropMode_DROP_MODE_UNSPECIFIED, sunreachv1.DropMode_DROP_MODE_FIRST_COME:
		if drop.GetEntryDurationMs() != 0 {
			t.failField("entry_duration_ms", "=%d is set, but only mode=DROP_MODE_DRAW has entries", drop.GetEntryDurationMs())
		}
	case sunreachv1.DropMode_DROP_MODE_DRAW:
		c.DropOptions.EntryDurationMilliseconds = t.checkDuration("entry_duration_ms", drop.GetEntryDurationMs(), 1)
		checkRange(t, "stock_count", drop.GetStockCount(), 1, command.MaxDrawStockCount)
		if drop.GetAuctionCount() > 0 || len(drop.GetRegionWeights()) > 0 {
			t.failField("mode", "=%v has equal odds for all, so auction_count and region_weights must be empty", mode)
		}
		if t.FillSeed != nil {
			t.FillSeed(c.DrawSeed[:])
		} else {
			_, _ = rand.Read(c.DrawSeed[:]) // It never fails.
		}
	default:
		t.failField("mode", "=%v is not a mode", mode)
	}
}

func (t *Translator) translateDropRestrictions(drop *sunreachv1.CreateDrop) {
	options := &t.command.DropOptions
	if name := drop.GetEligibilityAsset(); name != "" {
		if asset := t.findAsset("eligibility_asset", name); asset != nil && asset.Kind == catalog.KindUnique {
			t.failField("eligibility_asset", "=%q is a unique item type; expected a currency or a stackable item", name)
		} else if asset != nil {
			options.EligibilityAsset = asset.ID
		}
	}
	for index, name := range drop.GetRegions() {
		region, found := t.Layout.FindRegion(name)
		if !found {
			t.failUnknownRegion(fmt.Sprintf("regions[%d]", index), "=%s is not a region of this world", quote(name))
			return
		}
		options.Regions = options.Regions.With(region)
	}
	if drop.GetLimitGroup() != "" {
		options.LimitGroup = string(t.copyText("limit_group", drop.GetLimitGroup(), command.MaxReasonSizeBytes))
	}
}

func (t *Translator) translateRegionWeights(weights []*sunreachv1.RegionWeight) {
	var namedRegions topology.RegionSet
	for index, weight := range weights {
		region, found := t.Layout.FindRegion(weight.GetRegion())
		if !found || namedRegions.Contains(region) {
			t.failUnknownRegion(fmt.Sprintf("region_weights[%d].region", index), "=%s is unknown or repeated", quote(weight.GetRegion()))
			return
		}
		namedRegions, t.command.Drop.RegionWeights[region] = namedRegions.With(region), weight.GetWeight()
	}
	if len(weights) > 0 && t.command.Drop.RegionWeights == [topology.MaxRegionCount]uint32{} {
		t.failField("region_weights", " are all 0")
	}
	for index, region := range t.Layout {
		switch id := topology.RegionID(index); {
		case !t.command.DropOptions.IncludesRegion(id):
			if t.command.Drop.RegionWeights[id] > 0 {
				t.failField("region_weights", " gives a share to region=%q, which regions excludes", region.Name)
			}
		case len(weights) > 0 && !namedRegions.Contains(id) && !region.IsAdded: // Requests from before the addition stay valid.
			t.failUnlessRecorded("region_weights", " has no weight for region=%q; name every region, with 0 for one that gets no share", region.Name)
		}
	}
}

func (t *Translator) translateControlDrop(control *sunreachv1.ControlDrop) {
	c := t.beginTargetedOperation(command.OperationControlDrop, "drop_id", control.GetDropId())
	action := control.GetAction()
	if _, isDefined := sunreachv1.DropAction_name[int32(action)]; !isDefined || action == sunreachv1.DropAction_DROP_ACTION_UNSPECIFIED {
		t.failField("action", "=%v is not an action", action)
	}
	if c.DropAction = command.DropAction(action); c.DropAction == command.DropActionReschedule {
		c.Drop.OpensAt = t.checkOpensAt(control.GetOpensAt(), 1)
	} else if control.GetOpensAt() != 0 {
		t.failField("opens_at", "=%d is set, but action=%v does not use it", control.GetOpensAt(), action)
	}
}

// BuildDrawNotDecidedError is the response to a list_draw_entries of a drop that has no winners to list yet.
func BuildDrawNotDecidedError(id uint64) *sunreachv1.ReadResponse {
	return BuildReadError(command.CodeDrawNotDecided, "drop_id=%d is not a draw whose winners have been decided", id)
}

// NewDropNotFoundError is the error of a read of a drop that does not exist, or that the caller may not know of.
func NewDropNotFoundError(id uint64) *Error {
	return NewErrorf(command.CodeDropNotFound, "drop_id=%d does not exist", id)
}
