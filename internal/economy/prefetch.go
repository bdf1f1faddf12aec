package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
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
	listing *listingRow
}

type expectedPlayer struct {
	isExpected bool
	account    uint64
	row        *playerRow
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

func (s *State) predictCommandRecords(request *command.Command, records *stepRecords) {
	records.owner.isExpected, records.owner.account = true, request.Player.Account
	records.asset = getFirstAsset(request.Debits, request.Credits)
	switch request.Operation {
	case command.OperationTransfer:
		records.partner.isExpected, records.partner.account = s.layout.GetPlayerShard(request.Counterparty) == s.shard, request.Counterparty.Account
	case command.OperationBuy, command.OperationBid, command.OperationCancelListing:
		if records.isMarket = true; topology.GetObjectShard(request.Target) == s.shard {
			records.listingID = request.Target
		}
	case command.OperationCreateListing, command.OperationBuyDrop:
		records.isMarket = true
	}
}

func predictMessageRecords(incoming *message, records *stepRecords) {
	records.owner.account, records.asset = incoming.player.Account, getFirstAsset(incoming.goods, incoming.amounts)
	switch incoming.kind {
	case messageCredit:
		records.owner.isExpected = true
	case messageRequest:
		records.isMarket, records.listingID = true, incoming.target
	case messageSettlement:
		records.owner.isExpected, records.isMarket, records.holdID = true, true, incoming.holdID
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
	hasMarketStep := false
	for index := range steps {
		current := &steps[index]
		if current.isCommand {
			s.keys.Prefetch(&s.prefetchQueue, current.command.Key)
		}
		if current.owner.isExpected {
			s.players.index.Prefetch(&s.prefetchQueue, current.owner.account)
		}
		if current.partner.isExpected {
			s.players.index.Prefetch(&s.prefetchQueue, current.partner.account)
		}
		hasMarketStep = hasMarketStep || current.isMarket
	}
	if hasMarketStep {
		s.prefetchMarketSlots(steps)
		s.prefetchQueue.Flush()
		s.prefetchMarketRows(steps)
		s.prefetchQueue.Flush()
		s.prefetchSellers(steps)
	}
	s.prefetchQueue.Flush()
	var previousAsset catalog.AssetID
	for index := range steps {
		current := &steps[index]
		if current.owner.isExpected {
			current.owner.row = s.players.prefetchRow(&s.prefetchQueue, current.owner.account)
		}
		if current.partner.isExpected {
			current.partner.row = s.players.prefetchRow(&s.prefetchQueue, current.partner.account)
		}
		if current.asset != previousAsset {
			previousAsset = current.asset
			s.prefetchAsset(current.asset)
		}
	}
	s.prefetchQueue.Flush()
	for index := range steps {
		current := &steps[index]
		if current.owner.row != nil {
			s.prefetchInventory(current.owner.row, &current.stepRecords)
		}
		if current.partner.row != nil {
			s.prefetchInventory(current.partner.row, &current.stepRecords)
		}
	}
	s.prefetchQueue.Flush()
	if hasMarketStep {
		s.prefetchMarketIndexes(steps)
		s.prefetchQueue.Flush()
	}
}

// prefetchMarketSlots includes the slots of the holds and listings that commands will create.
func (s *State) prefetchMarketSlots(steps []step) {
	holdID, listingSequence := s.lastHoldID, s.lastSequences[objectListing]
	for index := range steps {
		current := &steps[index]
		if current.listingID != 0 {
			s.listings.index.Prefetch(&s.prefetchQueue, current.listingID)
		}
		switch {
		case current.holdID != 0:
			s.holds.index.Prefetch(&s.prefetchQueue, current.holdID)
		case current.isCommand && current.command.Operation == command.OperationCreateListing:
			listingSequence++
			s.listings.index.Prefetch(&s.prefetchQueue, s.formatObjectID(objectListing, listingSequence))
		case current.isCommand && current.command.Operation.HasPayment():
			holdID++
			s.holds.index.Prefetch(&s.prefetchQueue, holdID)
			s.pendingCounts.Prefetch(&s.prefetchQueue, current.command.Target)
			prefetch.AddLine(&s.prefetchQueue, s.facts.getSlot(current.command.Target))
		}
	}
}

func (s *State) prefetchMarketRows(steps []step) {
	for index := range steps {
		if current := &steps[index]; current.holdID != 0 {
			s.holds.prefetchRow(&s.prefetchQueue, current.holdID)
		} else if current.listingID != 0 {
			current.listing = s.listings.prefetchRow(&s.prefetchQueue, current.listingID)
		}
	}
}

func (s *State) prefetchSellers(steps []step) {
	for index := range steps {
		if current := &steps[index]; current.listing != nil {
			value := &current.listing.value
			current.partner.isExpected, current.partner.account = true, value.Seller.Account
			s.players.index.Prefetch(&s.prefetchQueue, value.Seller.Account)
			s.listings.prefetchDirtyMark(&s.prefetchQueue, current.listing)
			s.events.Prefetch(&s.prefetchQueue, value.events, value.eventCount)
			s.prices.keys.Prefetch(&s.prefetchQueue, s.getPriceKey(value))
			s.timers.Prefetch(&s.prefetchQueue, value.timer)
		}
	}
}

func (s *State) prefetchAsset(asset catalog.AssetID) {
	prefetch.AddLine(&s.prefetchQueue, s.catalog.GetAsset(asset))
	prefetch.AddLine(&s.prefetchQueue, s.held.sums.Find(uint32(asset)))
	if totals := s.totalsRows.Find(uint32(asset)); totals != nil && *totals != nil {
		prefetch.AddValue(&s.prefetchQueue, *totals)
	}
	s.ledger.Prefetch(&s.prefetchQueue, uint32(asset))
}

func (s *State) prefetchInventory(owner *playerRow, records *stepRecords) {
	s.players.prefetchDirtyMark(&s.prefetchQueue, owner)
	if s.stacks.Prefetch(&s.prefetchQueue, owner.value.stacks, records.asset); records.isMarket {
		prefetch.AddLine(&s.prefetchQueue, s.getExtension(&owner.value))
	}
}

func (s *State) prefetchMarketIndexes(steps []step) {
	for index := range steps {
		current := &steps[index]
		if current.isMarket && current.owner.row != nil {
			extension := s.getExtension(&current.owner.row.value)
			s.sums.Prefetch(&s.prefetchQueue, extension.held, current.asset)
			s.idSets.Prefetch(&s.prefetchQueue, extension.pendingHoldIDs, s.lastHoldID)
			s.idSets.Prefetch(&s.prefetchQueue, extension.listingIDs, s.formatObjectID(objectListing, s.lastSequences[objectListing]))
		}
		if current.isMarket && current.partner.row != nil {
			extension := s.getExtension(&current.partner.row.value)
			s.stacks.Prefetch(&s.prefetchQueue, extension.sales, current.asset)
			s.idSets.Prefetch(&s.prefetchQueue, extension.listingIDs, current.listingID)
		}
	}
}
