package protocol

import (
	"cmp"
	"fmt"
	"math"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// DefaultDropPageSize is the default page_size of list_drops.
	DefaultDropPageSize = 20
	maxDropPageSize     = 100
)

// requireVersion2 fails a query that a node of format.Version1 cannot answer.
func (t *Translator) requireVersion2(query string) {
	if t.Version == format.Version1 {
		t.failWithCode(command.CodeUpgradeNotFinalized, query, ": %s", command.CodeUpgradeNotFinalized.Message())
	}
}

func (t *Translator) translateBuyDrop(purchase *sunreachv1.BuyDrop) {
	c := t.beginTargetedOperation(command.OperationBuyDrop, "drop_id", purchase.GetDropId())
	if t.GetCellTime != nil && t.Version >= format.Version2 {
		c.ReceivedAt = hlc.FromTime(t.GetCellTime())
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
	if c.Drop.StockCount == 0 && c.Drop.AuctionCount == 0 {
		t.failField("stock_count", " and auction_count are both 0")
	}
	c.Currency = t.findCurrency(drop.GetCurrency())
	c.Price = checkRange(t, "price", drop.GetPrice(), int64(min(c.Drop.StockCount, 1)), math.MaxInt64)
	if c.Drop.AuctionCount > 0 {
		c.Auction = t.translateAuctionTerms(drop.GetAuction())
		c.DurationMilliseconds = t.checkDuration("auction_duration_ms", drop.GetAuctionDurationMs(), 1)
	}
	t.translateRegionWeights(drop.GetRegionWeights())
}

func (t *Translator) translateRegionWeights(weights []*sunreachv1.RegionWeight) {
	var namedRegions topology.RegionSet
	for index, weight := range weights {
		region, found := t.Layout.FindRegion(weight.GetRegion())
		if !found || namedRegions.Contains(region) {
			t.failField(fmt.Sprintf("region_weights[%d].region", index), "=%s is unknown or repeated", quote(weight.GetRegion()))
			return
		}
		namedRegions, t.command.Drop.RegionWeights[region] = namedRegions.With(region), weight.GetWeight()
	}
	if len(weights) > 0 && t.command.Drop.RegionWeights == [topology.MaxRegionCount]uint32{} {
		t.failField("region_weights", " are all 0")
	}
	for index, region := range t.Layout {
		if len(weights) > 0 && !namedRegions.Contains(topology.RegionID(index)) && t.Version >= format.Version2 {
			t.failField("region_weights", " has no weight for region=%q; name every region, with 0 for one that gets no share", region.Name)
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

// NewDropNotFoundError is the error of a read of a drop that does not exist, or that the caller may not know of.
func NewDropNotFoundError(id uint64) *Error {
	return NewErrorf(command.CodeDropNotFound, "drop_id=%d does not exist", id)
}
