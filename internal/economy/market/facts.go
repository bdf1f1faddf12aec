package market

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	factSlotBits = 8
	// maxFloorAge exceeds the two round trips from a request for a hot auction's floor to the settlement of the next.
	maxFloorAge = time.Second
	// maxPromisedDuration is the true time that maxFloorAge can take on the bidder's shard.
	maxPromisedDuration = hlc.MaxSlowdownFactor * maxFloorAge
	// closedFloor is the floor of a closed listing, which no bid reaches.
	closedFloor = math.MaxUint64
)

// fact is something monotonic that a listing's owner has committed. However
// stale it is, it is still true, so the buyer's shard may reject on it.
type fact struct {
	listingID uint64
	// floor is a lower bound of the least acceptable bid, or closedFloor.
	floor     uint64
	timestamp hlc.Timestamp
	// openUntil is the timestamp of this shard before which the auction counts as open. It is zero before format.Version5.
	openUntil hlc.Timestamp
}

// factCache is direct-mapped, so it is bounded and evicts identically on all
// replicas. A hot listing that is evicted returns with its next settlement.
type factCache struct {
	slots [1 << factSlotBits]fact
	// gapEndedAt is the timestamp of the last entry that followed a gap. It is zero before format.Version5.
	gapEndedAt hlc.Timestamp
	isDirty    bool
}

// expireFloors follows a gap, in which a timestamp that is ahead of its cell may not have advanced at all.
func (c *factCache) expireFloors(gapEndedAt hlc.Timestamp) {
	for index := range c.slots {
		c.slots[index].openUntil = 0
	}
	c.gapEndedAt, c.isDirty = gapEndedAt, true
}

func (c *factCache) getSlot(listingID uint64) *fact {
	return &c.slots[listingID*0x9e3779b97f4a7c15>>(64-factSlotBits)]
}

// checkRequest rejects a buy or bid that is known to fail. The result carries the
// owner's timestamp, so the client's consistency token covers the fact.
func (c *factCache) checkRequest(request *command.Command, decider topology.ShardID) command.Result {
	known := c.getSlot(request.Target)
	if known.listingID != request.Target {
		return command.Passed
	}
	result := command.Result{IsFromFact: true, Timestamp: known.timestamp, Region: decider.Region()}
	switch {
	case known.floor == closedFloor:
		result.Code = command.CodeListingClosed
	case request.Operation == command.OperationBid && uint64(request.Price) < known.floor:
		result.Code, result.Value = command.CodeBidTooLow, int64(min(known.floor, math.MaxInt64))
	default:
		return command.Passed
	}
	return result
}

// getMinOpenDuration returns the message.Settlement.MinOpenDuration of an open auction.
func (l *Listings) getMinOpenDuration(value *record) time.Duration {
	isCancellable := value.DropID == 0 && value.HighestBid == 0
	if l.Superseded.RejectsOnFloorOfAnyAge || isCancellable || value.Auction.BuyoutPrice > 0 || l.removals.hasListing(value.ID) {
		return 0
	}
	return min(max(value.ClosesAt.Sub(l.Clock.Now), 0), maxPromisedDuration)
}

// mayHaveEnded reports whether bid_too_low from this shard could be a wrong answer for the auction listingID.
func (l *Listings) mayHaveEnded(listingID uint64) bool {
	if l.Superseded.RejectsOnFloorOfAnyAge {
		return false
	}
	if l.Shards.GetObjectShard(listingID) == l.Shard {
		return l.ExpireIfDue(listingID) == nil
	}
	known := l.facts.getSlot(listingID)
	return known.listingID != listingID || l.Clock.Timestamp >= known.openUntil
}

// checkFacts passes if request goes to decider. A floor outlives its auction, so a low bid does too if the shard has
// no other request in flight, whose settlement renews the fact. If the auction may have ended, the others share a request.
func (l *Listings) checkFacts(request *command.Command, buyer *holdings.Player, decider topology.ShardID) command.Result {
	rejection := l.facts.checkRequest(request, decider)
	switch {
	case rejection.Code != command.CodeBidTooLow || l.Superseded.KeepsFloorOfClosedAuction:
		return rejection
	case decider == l.Shard && l.ExpireIfDue(request.Target) == nil:
		return command.Passed
	case decider == l.Shard:
		return rejection
	case l.IsReachable(decider.Region()) && l.Holds.CountPendingRequests(request.Target) == 0:
		return command.Passed
	case l.mayHaveEnded(request.Target):
		return l.Holds.ShareRequest(request, buyer, decider)
	}
	return rejection
}

// learnFromSettlement caches what a settlement says about its listing. Settlements of
// one listing arrive in order, so a floor never decreases.
func (c *factCache) learnFromSettlement(hold *holds.Hold, settlement *message.Settlement) {
	listingID, floor := hold.Value.Target, settlement.BidFloor
	switch settlement.Result.Code {
	case command.CodeListingClosed:
		floor = closedFloor
	case command.CodeBidTooLow:
		floor = uint64(settlement.Result.Value)
	}
	if floor != 0 {
		learned := fact{listingID: listingID, floor: floor, timestamp: settlement.Result.Timestamp}
		if settlement.MinOpenDuration > 0 && hold.Value.CreatedAt >= c.gapEndedAt {
			// The request precedes the decision, whatever the other cell's clocks say.
			learned.openUntil = hold.Value.CreatedAt.Add(settlement.MinOpenDuration / hlc.MaxSlowdownFactor)
		}
		*c.getSlot(listingID) = learned
		c.isDirty = true
	}
}

func (c *factCache) append(buffer []byte) []byte {
	for _, slot := range c.slots {
		buffer = records.AppendIntegers(buffer, slot.listingID, slot.floor, uint64(slot.timestamp))
	}
	for index, slot := range c.slots {
		if slot.openUntil != 0 {
			buffer = records.AppendIntegers(buffer, uint64(index), uint64(slot.openUntil))
		}
	}
	if c.gapEndedAt != 0 {
		buffer = records.AppendIntegers(buffer, uint64(len(c.slots)), uint64(c.gapEndedAt))
	}
	return buffer
}

func (c *factCache) BeginCheckpoint(batch *kv.Batch) {
	if c.isDirty {
		c.isDirty = false
		c.VisitRecords(batch.Set)
	}
}

func (c *factCache) VisitRecords(visit func(key, value []byte)) {
	visit([]byte{kv.SpaceState, recordFacts}, c.append(nil))
}

func (c *factCache) LoadRecord(_ []byte, decoder *wire.Decoder) {
	for index := range c.slots {
		c.slots[index] = fact{decoder.ReadUvarint(), decoder.ReadUvarint(), hlc.Timestamp(decoder.ReadUvarint()), 0}
	}
	for decoder.Len() > 0 && decoder.Err() == nil {
		if index := decoder.ReadUvarint(); index < uint64(len(c.slots)) {
			records.ReadInteger(decoder, &c.slots[index].openUntil)
		} else {
			records.ReadInteger(decoder, &c.gapEndedAt)
		}
	}
}
