package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// stepRecords are the records of this shard that a step is expected to use. A
// wrong prediction costs time, and has no influence on any result.
type stepRecords struct {
	// owner is a command's player or a message's recipient. partner is the
	// recipient of a transfer or the seller of a listing.
	owner, partner expectedPlayer
	// asset is that of the step's first amount.
	asset catalog.AssetID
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

func getFirstAsset(amounts, otherAmounts []command.Amount) catalog.AssetID {
	switch {
	case len(amounts) > 0:
		return amounts[0].Asset
	case len(otherAmounts) > 0:
		return otherAmounts[0].Asset
	}
	return 0
}

func (s *State) predictCommandRecords(request *command.Command, expected *stepRecords) {
	expected.owner.isExpected, expected.owner.account = true, request.Player.Account
	expected.asset = getFirstAsset(request.Debits, request.Credits)
	switch descriptor := request.Operation.GetDescriptor(); {
	case descriptor.RateLimitKey == command.RateLimitRecipient:
		expected.partner.isExpected = s.context.Shards.GetPlayerShard(request.Counterparty) == s.context.Shard
		expected.partner.account = request.Counterparty.Account
	case descriptor.Target == command.TargetListing:
		if expected.isMarket = true; s.context.Shards.GetObjectShard(request.Target) == s.context.Shard {
			expected.listingID = request.Target
		}
	default:
		expected.isMarket = descriptor.Result == command.ResultListing || descriptor.HasPayment
	}
}

func predictMessageRecords(incoming *message.Incoming, expected *stepRecords) {
	switch incoming.Kind {
	case message.KindCredit:
		expected.owner.isExpected, expected.owner.account = true, incoming.Credit.Recipient.Account
		expected.asset = getFirstAsset(incoming.Credit.Amounts, nil)
	case message.KindRequest:
		expected.isMarket, expected.listingID, expected.asset = true, incoming.Request.Target, getFirstAsset(incoming.Request.Amounts, nil)
	case message.KindSettlement:
		settlement := &incoming.Settlement
		expected.owner.isExpected, expected.owner.account = true, settlement.Player.Account
		expected.isMarket, expected.holdID, expected.asset = true, settlement.HoldID, getFirstAsset(settlement.Goods, settlement.Refund)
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
	queue, hasMarketStep := &s.context.PrefetchQueue, false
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
		hasMarketStep = hasMarketStep || current.isMarket
	}
	if hasMarketStep {
		s.prefetchMarketSlots(steps)
		queue.Flush()
		s.prefetchMarketRows(steps)
		queue.Flush()
		s.prefetchSellers(steps)
	}
	queue.Flush()
	var previousAsset catalog.AssetID
	for index := range steps {
		current := &steps[index]
		if current.owner.isExpected {
			current.owner.row = s.holdings.PrefetchPlayerRow(current.owner.account)
		}
		if current.partner.isExpected {
			current.partner.row = s.holdings.PrefetchPlayerRow(current.partner.account)
		}
		if current.asset != previousAsset {
			previousAsset = current.asset
			s.holdings.PrefetchAsset(current.asset)
		}
	}
	queue.Flush()
	for index := range steps {
		current := &steps[index]
		if current.owner.row != nil {
			s.holdings.PrefetchInventory(current.owner.row, current.asset, current.isMarket)
		}
		if current.partner.row != nil {
			s.holdings.PrefetchInventory(current.partner.row, current.asset, current.isMarket)
		}
	}
	queue.Flush()
	if hasMarketStep {
		s.prefetchMarketIndexes(steps)
		queue.Flush()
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
			current.partner.isExpected, current.partner.account = true, current.listing.Value.Seller.Account
			s.holdings.PrefetchPlayerSlot(current.partner.account)
			s.listings.PrefetchSale(current.listing)
		}
	}
}

func (s *State) prefetchMarketIndexes(steps []step) {
	lastListingID := s.context.IDs.GetLastID(objectid.Listing)
	for index := range steps {
		current := &steps[index]
		if current.isMarket && current.owner.row != nil {
			s.holdings.PrefetchActorIndexes(current.owner.row, current.asset, s.holds.LastID, lastListingID)
		}
		if current.isMarket && current.partner.row != nil {
			s.holdings.PrefetchSellerIndexes(current.partner.row, current.asset, current.listingID)
		}
	}
}
