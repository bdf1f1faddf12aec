package market

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	factSlotBits = 8
	// maxFloorAge exceeds the round trip in which the bids on a hot auction renew its floor.
	maxFloorAge = time.Second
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
}

// factCache is direct-mapped, so it is bounded and evicts identically on all
// replicas. A hot listing that is evicted returns with its next settlement.
type factCache struct {
	slots   [1 << factSlotBits]fact
	isDirty bool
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

// needsConfirmation reports whether a bid goes to decider despite rejection, because a floor outlives its auction.
// The shard has one such bid in flight at most, and its settlement updates the fact.
func (l *Listings) needsConfirmation(rejection *command.Result, listingID uint64, decider topology.ShardID) bool {
	switch {
	case rejection.Code != command.CodeBidTooLow || l.Superseded.KeepsFloorOfClosedAuction:
		return false
	case decider == l.Shard:
		return l.ExpireIfDue(listingID) == nil
	}
	return l.IsReachable(decider.Region()) && !l.Holds.HasPendingRequest(listingID)
}

// refuseOutdatedFloor returns rejection, unless that rests on a floor which is too old to show that its auction is open.
// Forwarding such bids instead would add load to a shard whose answers are late already.
func (l *Listings) refuseOutdatedFloor(rejection command.Result, decider topology.ShardID) command.Result {
	if rejection.Code != command.CodeBidTooLow || decider == l.Shard || l.Superseded.RejectsOnFloorOfAnyAge || l.Clock.Timestamp.Sub(rejection.Timestamp) <= maxFloorAge {
		return rejection
	}
	if result := l.CheckReachable(decider.Region()); result.Code != 0 {
		return result
	}
	return command.NewResult(command.CodeUnavailable)
}

// learnFromSettlement caches what a settlement says about its listing. Settlements of
// one listing arrive in order, so a floor never decreases.
func (c *factCache) learnFromSettlement(listingID uint64, settlement *message.Settlement) {
	floor := settlement.BidFloor
	switch settlement.Result.Code {
	case command.CodeListingClosed:
		floor = closedFloor
	case command.CodeBidTooLow:
		floor = uint64(settlement.Result.Value)
	}
	if floor != 0 {
		*c.getSlot(listingID) = fact{listingID, floor, settlement.Result.Timestamp}
		c.isDirty = true
	}
}

func (c *factCache) append(buffer []byte) []byte {
	for _, slot := range c.slots {
		buffer = records.AppendIntegers(buffer, slot.listingID, slot.floor, uint64(slot.timestamp))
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
		c.slots[index] = fact{decoder.ReadUvarint(), decoder.ReadUvarint(), hlc.Timestamp(decoder.ReadUvarint())}
	}
}
