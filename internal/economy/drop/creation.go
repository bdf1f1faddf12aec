package drop

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// creation executes create_drop.
type creation struct {
	*registry
	draws *DrawProtocol
}

// maxTimeAge is how far in the past a time may be and still mean "now".
const maxTimeAge = time.Minute

// checkEligibilityAsset checks that of a new drop, which may be zero.
func (c *creation) checkEligibilityAsset(id catalog.AssetID) command.Result {
	switch asset := c.Catalog.GetAsset(id); {
	case id == 0:
	case asset == nil || asset.Kind == catalog.KindUnique:
		return command.Result{Code: command.CodeUnknownAsset, Asset: id}
	case !asset.IsSoulbound:
		return command.NewArgumentResult(command.RuleEligibilityIsTradable, int64(id))
	}
	return command.Passed
}

// computeCreationDigest returns the Definition.creationDigest of request.
func computeCreationDigest(request *command.Command) uint64 {
	if !request.HasDefaultKey() {
		return 0
	}
	return request.DefaultKey.Hash() ^ request.Fingerprint
}

func (c *creation) reserveCreate(request *command.Command, operator *holdings.Player) command.Result {
	terms, digest := request.Drop, computeCreationDigest(request)
	if id, exists := c.idsByDigest.Get(digest); exists {
		// Another player's shard has executed the request. The broadcast finds out which regions have that drop by now.
		return c.Holds.Broadcast(request, operator, id, "", c.Find(id).appendSetting(nil))
	}
	if result := c.CheckAssetKind(terms.Item, catalog.KindUnique); result.Code != 0 {
		return result
	}
	if result := c.CheckAssetKind(request.Currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	if result := c.checkTimes(terms.OpensAt, request.DropOptions.AnnouncesAt); result.Code != 0 {
		return result
	}
	if result := c.CheckListingDuration(request.DurationMilliseconds, &request.Auction); result.Code != 0 && !c.Superseded.SkipsDropTimeChecks {
		return result
	}
	if result := c.checkEligibilityAsset(request.DropOptions.EligibilityAsset); result.Code != 0 {
		return result
	}
	layout, numbersAuctionsPerShard := c.GetJoinedLayout(), terms.AuctionCount > 0 && !c.Superseded.NumbersAuctionsAcrossShards
	placement := Definition{Terms: terms, Options: request.DropOptions, layout: layout, numbersAuctionsPerShard: numbersAuctionsPerShard}
	auctionSequenceCount := uint32(placement.countAuctionSequences(layout))
	for kind, count := range [...]uint32{objectid.Serial: terms.StockCount + terms.AuctionCount, objectid.Drop: 1, objectid.DropAuction: auctionSequenceCount} {
		if result := c.CheckIDs(objectid.Kind(kind), uint64(count)); result.Code != 0 {
			return result
		}
	}
	for region := topology.RegionID(len(layout)); int(region) < len(c.Layout); region++ {
		if terms.RegionWeights[region] > 0 || request.DropOptions.Regions.Contains(region) {
			return command.Result{Code: command.CodeRegionUnreachable, Region: region}
		}
	}
	if weights := terms.RegionWeights[:len(layout)]; slices.Max(weights) == 0 {
		for index := range weights {
			if request.DropOptions.IncludesRegion(topology.RegionID(index)) {
				weights[index] = 1
			}
		}
	}
	terms.OpensAt = max(terms.OpensAt, c.Clock.Now)
	definition := Definition{
		ID: c.AllocateIDs(objectid.Drop, 1), Version: 1, Terms: terms, Currency: request.Currency, Price: request.Price,
		FirstSerial:          c.AllocateIDs(objectid.Serial, uint64(terms.StockCount+terms.AuctionCount)),
		firstAuctionSequence: c.AllocateDropAuctions(uint64(auctionSequenceCount)),
		creationDigest:       digest,
		hasOddAuctionIDs:     !c.Superseded.IssuesRoundedIDs,
		Auction:              request.Auction, AuctionDurationMilliseconds: request.DurationMilliseconds,
		numbersAuctionsPerShard: numbersAuctionsPerShard,
	}
	if !c.Superseded.OmitsDropOptions {
		definition.Terms.BucketsPerRegion = 1 // One queue orders all of a region's buyers.
		definition.layout, definition.Options, definition.createdAt = layout, request.DropOptions, c.Clock.Now
		switch {
		case !definition.Options.IsDraw():
		case !c.Superseded.SharesDrawSeeds:
			c.draws.sealDraw(&definition, request.DrawSeed)
		default:
			definition.seed = request.DrawSeed
		}
	}
	if !c.Superseded.KeepsRestoredSerials {
		definition.restoredAt = c.EpochClock.RestoredAt
	}
	if !c.Superseded.AnnouncesOnEveryShard {
		definition.isAnnounced, definition.defersAuctions = definition.Options.AnnouncesAt <= c.Clock.Now, true
	}
	if !c.Superseded.ExpiresAuctionsBeforeOpeningIsFinal {
		definition.MayBePostponed = terms.AuctionCount > 0 && terms.OpensAt > max(definition.Options.AnnouncesAt, c.Clock.Now)
	}
	return c.Holds.Broadcast(request, operator, definition.ID, "", definition.appendSetting(nil))
}

// settleCreate adds the drop's ID to each acknowledgement, of which the last is the result.
func (c *creation) settleCreate(hold *holds.Hold, settlement *message.Settlement) {
	result := command.NewObjectResult(hold.Value.Target)
	result.Timestamp, result.TimestampLead, result.Region = settlement.Result.Timestamp, settlement.Result.TimestampLead, settlement.Result.Region
	settlement.Result = result
	c.Holds.SettleBroadcast(hold, settlement)
}

// checkTimes checks the times of a new or rescheduled drop, each of which is zero for "now".
func (r *registry) checkTimes(opensAt, announcesAt hlc.Timestamp) command.Result {
	switch earliest := r.Clock.Now.Add(-maxTimeAge); {
	case r.Superseded.SkipsDropTimeChecks:
	case opensAt != 0 && opensAt < earliest:
		return command.NewArgumentResult(command.RuleOpeningIsPast, int64(opensAt))
	case announcesAt != 0 && announcesAt < earliest:
		return command.NewArgumentResult(command.RuleAnnouncementIsPast, int64(announcesAt))
	case announcesAt > max(opensAt, r.Clock.Now):
		return command.NewArgumentResult(command.RuleAnnouncementIsLate, int64(announcesAt))
	}
	return command.Passed
}
