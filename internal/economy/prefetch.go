package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// stepRecords are the records of this shard that a step is expected to use. A
// wrong prediction costs time, and has no influence on any result.
type stepRecords struct {
	// owner is a command's player or a message's recipient. partner is the
	// recipient of a transfer or the seller of a listing.
	owner, partner expectedPlayer
	// assets are those of the step's first and last amounts, or of its listing. The second may be zero.
	assets [2]catalog.AssetID
	// channel, if hasChannel is set, gets the step's message.
	hasChannel bool
	channel    outbox.Target
	// isMarket is false for the steps that change only stacks.
	isMarket bool
	// holdID is an existing hold, and listingID an existing listing.
	holdID, listingID uint64
	// listing may have been removed by the time the step executes.
	listing *market.Row
}

type expectedPlayer struct {
	isExpected bool
	account    uint64
	row        *holdings.Player
}

func (r *stepRecords) expectAssets(amounts, otherAmounts []command.Amount) {
	if len(amounts) == 0 {
		amounts = otherAmounts
	} else if len(otherAmounts) == 0 {
		otherAmounts = amounts
	}
	if len(amounts) > 0 {
		r.assets = [...]catalog.AssetID{amounts[0].Asset, otherAmounts[len(otherAmounts)-1].Asset}
	}
	if r.assets[1] == r.assets[0] {
		r.assets[1] = 0
	}
}

// expectMessage reports whether the step's message stays on the shard.
func (s *State) expectMessage(expected *stepRecords, destination topology.ShardID, lane outbox.Lane) (isLocal bool) {
	// After this many commands, an entry has used its busy channels.
	const coldCommandCount = 128
	if isLocal = destination == s.context.Shard; !isLocal && len(s.output.Results) < coldCommandCount {
		expected.hasChannel, expected.channel = true, outbox.NewTarget(destination, lane)
	}
	return isLocal
}

func (s *State) predictCommandRecords(request *command.Command, expected *stepRecords) {
	expected.owner.isExpected, expected.owner.account = true, request.Player.Account
	expected.expectAssets(request.Debits, request.Credits)
	switch descriptor := request.Operation.GetDescriptor(); {
	case descriptor.RateLimitKey == command.RateLimitRecipient:
		expected.partner.isExpected = s.expectMessage(expected, s.context.Shards.GetPlayerShard(request.Counterparty), outbox.LaneTransfer)
		expected.partner.account = request.Counterparty.Account
	case descriptor.Target == command.TargetListing:
		if expected.isMarket = true; descriptor.HasPayment {
			expected.assets[0] = request.Currency
		}
		if s.expectMessage(expected, s.context.Shards.GetObjectShard(request.Target), outbox.LaneMarket) {
			expected.listingID = request.Target
		}
	default:
		expected.isMarket = descriptor.Result == command.ResultListing || descriptor.HasPayment
		if descriptor.Result == command.ResultListing {
			expected.assets = [...]catalog.AssetID{request.Currency, expected.assets[0]}
		}
	}
}

func (s *State) predictMessageRecords(incoming *message.Incoming, expected *stepRecords) {
	switch incoming.Kind {
	case message.KindCredit:
		expected.owner.isExpected, expected.owner.account = true, incoming.Credit.Recipient.Account
		expected.expectAssets(incoming.Credit.Amounts, nil)
	case message.KindRequest:
		expected.isMarket, expected.listingID = true, incoming.Request.Target
		expected.expectAssets(incoming.Request.Amounts, nil)
		s.expectMessage(expected, incoming.Source, outbox.LaneMarket)
	case message.KindSettlement:
		settlement := &incoming.Settlement
		expected.owner.isExpected, expected.owner.account = true, settlement.Player.Account
		expected.isMarket, expected.holdID = true, settlement.HoldID
		expected.expectAssets(settlement.Refund, settlement.Goods)
	}
}

// prefetchRecords loads the records of steps into the processor's cache.
//
// Reaching a balance takes three dependent loads: index slot, row, stack block.
// In a large shard each misses the cache and the TLB, and together they cost
// more than the rules. The processor overlaps misses that are independent and
// close together, so each level gets one short pass over the steps.
// journal/apply-performance.md has the measurements.
func (s *State) prefetchRecords(steps []step) {
	queue := &s.context.PrefetchQueue
	hasMarketStep := s.prefetchSlots(steps)
	if hasMarketStep {
		s.prefetchMarketSlots(steps)
		queue.Flush()
		s.prefetchMarketRows(steps)
		queue.Flush()
		s.prefetchSellers(steps)
	}
	queue.Flush()
	s.prefetchRows(steps)
	queue.Flush()
	if hasLargeInventory := s.prefetchInventories(steps); hasLargeInventory || hasMarketStep {
		queue.Flush()
		s.prefetchLeaves(steps)
	}
	queue.Flush()
}

// isCachedAsset reports whether the records of asset need no prefetch: it is none, or the first currency, which most steps use.
func (s *State) isCachedAsset(asset catalog.AssetID) bool {
	return asset == 0 || len(s.context.Currencies) > 0 && asset == s.context.Currencies[0]
}

func (s *State) prefetchSlots(steps []step) (hasMarketStep bool) {
	queue := &s.context.PrefetchQueue
	for index := range steps {
		current := &steps[index]
		if current.isCommand {
			s.context.Keys.Prefetch(queue, current.command.Key)
		}
		if current.owner.isExpected {
			s.holdings.PrefetchPlayerSlot(current.owner.account)
		}
		if current.partner.isExpected {
			s.holdings.PrefetchPlayerSlot(current.partner.account)
		}
		for _, asset := range current.assets {
			if !s.isCachedAsset(asset) {
				s.holdings.PrefetchAssetSlots(asset)
			}
		}
		hasMarketStep = hasMarketStep || current.isMarket
	}
	return hasMarketStep
}

func (s *State) prefetchRows(steps []step) {
	for index := range steps {
		current := &steps[index]
		if current.owner.isExpected {
			current.owner.row = s.holdings.PrefetchPlayerRow(current.owner.account)
		}
		if current.partner.isExpected {
			current.partner.row = s.holdings.PrefetchPlayerRow(current.partner.account)
		}
		for _, asset := range current.assets {
			if !s.isCachedAsset(asset) {
				s.holdings.PrefetchAsset(asset)
			}
		}
		if current.listing != nil {
			s.listings.PrefetchPriceRow(current.listing)
		}
		if current.hasChannel {
			s.messages.Outbox.PrefetchChannel(&s.context.PrefetchQueue, &current.channel)
		}
	}
}

func (s *State) prefetchInventories(steps []step) (hasLargeInventory bool) {
	for index := range steps {
		current := &steps[index]
		if current.owner.row != nil {
			hasLargeInventory = s.holdings.PrefetchInventory(current.owner.row, current.isMarket) || hasLargeInventory
		}
		if current.partner.row != nil {
			hasLargeInventory = s.holdings.PrefetchInventory(current.partner.row, current.isMarket) || hasLargeInventory
		}
		if current.hasChannel {
			current.channel.PrefetchEnd(&s.context.PrefetchQueue)
		}
	}
	return hasLargeInventory
}

// prefetchLeaves queues the blocks of large inventories, and the indexes that the market changes.
func (s *State) prefetchLeaves(steps []step) {
	lastListingID := s.context.IDs.GetLastID(objectid.Listing)
	for index := range steps {
		current := &steps[index]
		if owner := current.owner.row; owner != nil {
			if s.holdings.PrefetchStack(owner, current.assets[0]); current.assets[1] != 0 {
				s.holdings.PrefetchStack(owner, current.assets[1])
			}
			if current.isMarket {
				s.holdings.PrefetchActorIndexes(owner, current.assets[0], s.holds.LastID, lastListingID)
			}
		}
		if partner := current.partner.row; partner != nil {
			if s.holdings.PrefetchStack(partner, current.assets[0]); current.isMarket {
				s.holdings.PrefetchSellerIndexes(partner, current.listingID)
			}
		}
	}
}

// prefetchMarketSlots includes the slots of the holds and listings that commands will create.
func (s *State) prefetchMarketSlots(steps []step) {
	holdID, listingID := s.holds.LastID, s.context.IDs.GetLastID(objectid.Listing)
	for index := range steps {
		current := &steps[index]
		if current.listingID != 0 {
			s.listings.PrefetchSlot(current.listingID)
		}
		switch {
		case current.holdID != 0:
			s.holds.PrefetchSlot(current.holdID)
		case current.isCommand && current.command.Operation.GetDescriptor().Result == command.ResultListing:
			listingID++
			s.listings.PrefetchSlot(listingID)
		case current.isCommand && current.command.Operation.HasPayment():
			holdID++
			s.holds.PrefetchSlot(holdID)
			s.holds.PrefetchPendingCount(current.command.Target)
			s.listings.PrefetchFact(current.command.Target)
		}
	}
}

func (s *State) prefetchMarketRows(steps []step) {
	for index := range steps {
		if current := &steps[index]; current.holdID != 0 {
			s.holds.PrefetchRow(current.holdID)
		} else if current.listingID != 0 {
			current.listing = s.listings.PrefetchRow(current.listingID)
		}
	}
}

func (s *State) prefetchSellers(steps []step) {
	for index := range steps {
		if current := &steps[index]; current.listing != nil {
			current.partner.isExpected, current.partner.account, current.assets[1] = true, current.listing.Value.Seller.Account, current.listing.Value.Asset
			s.holdings.PrefetchPlayerSlot(current.partner.account)
			s.holdings.PrefetchAssetSlots(current.assets[1])
			s.listings.PrefetchSale(current.listing)
		} else if current.holdID != 0 {
			s.holds.PrefetchSettlement(current.holdID)
		}
	}
}
