package economy

import (
	"math/bits"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

const (
	// dropGracePeriod is how long after the opening a bucket keeps its copies
	// for its own region's buyers.
	dropGracePeriod = 500 * time.Millisecond
	// dropRetryInterval is how often a bucket checks whether the waiters of an
	// unreachable region can be served again.
	dropRetryInterval = 250 * time.Millisecond
)

// dropHint is what a bucket tells the shards that buy from it.
type dropHint struct {
	// isSoldOut is a monotonic fact.
	isSoldOut bool
	// stockRegions has the regions with unsold copies. It may be stale, so it
	// only causes refusals.
	stockRegions topology.RegionSet
}

func (h dropHint) append(buffer []byte) []byte {
	return appendIntegers(wire.AppendBool(buffer, h.isSoldOut), uint64(h.stockRegions))
}

func readDropHint(decoder *wire.Decoder) dropHint {
	return dropHint{decoder.ReadBool(), topology.RegionSet(decoder.ReadUvarint())}
}

func (d *drop) getStockRegions() (regions topology.RegionSet) {
	for index, bucket := range d.buckets {
		if d.stock.HasCopies(index) {
			regions = regions.With(bucket.shard.Region())
		}
	}
	return regions
}

func (s *State) checkDropOpen(target *drop) command.Result {
	switch {
	case target.phase >= dropClosed:
		return newResult(command.CodeDropClosed)
	case target.phase == dropPaused:
		return newResult(command.CodeDropPaused)
	case s.clock.Now < target.terms.OpensAt:
		return command.Result{Code: command.CodeDropNotOpen, Value: int64(target.terms.OpensAt)}
	}
	return passed
}

// changeDropCount maintains what the per-player limit counts. Under a drop's ID
// is the number of copies that the player has, awaits or bids on. Under an
// auctioned copy's listing ID is the number of the player's bids on it, so that
// raising a bid counts once. It ignores other targets.
func (s *State) changeDropCount(owner *playerRow, target uint64, change int32) {
	parent := s.drops.findByTarget(target)
	if parent == nil {
		return
	}
	count := s.counts.Put(&s.editExtension(&owner.value).dropCounts, target)
	previous := *count
	*count += uint32(change)
	isReleased := *count == 0
	if isReleased {
		s.counts.Delete(&s.editExtension(&owner.value).dropCounts, target)
	}
	if target != parent.id && (previous == 0 || isReleased) {
		s.changeDropCount(owner, parent.id, change)
	}
}

func (s *State) checkPlayerLimit(target *drop, owner *playerRow) command.Result {
	if count := s.counts.Get(s.getExtension(&owner.value).dropCounts, target.id); count != nil && *count >= target.terms.PlayerLimit {
		return command.Result{Code: command.CodePlayerLimit, Value: int64(target.terms.PlayerLimit)}
	}
	return passed
}

func (s *State) checkDropBid(listingID uint64, bidder *playerRow) command.Result {
	target := s.drops.byListingID[listingID]
	if target == nil {
		return s.rejectUnknownDrop(listingID, command.CodeListingNotFound)
	}
	if result := s.checkDropOpen(target); result.Code != 0 || s.counts.Get(s.getExtension(&bidder.value).dropCounts, listingID) != nil {
		return result
	}
	return s.checkPlayerLimit(target, bidder)
}

// executeBuyDrop runs on the buyer's shard. Nearly all requests of a
// drop end here, without a hold or a message.
func (s *State) executeBuyDrop(request *command.Command, buyer *playerRow) command.Result {
	target := s.drops.byID[request.Target]
	if target == nil {
		return s.rejectUnknownDrop(request.Target, command.CodeDropNotFound)
	}
	if result := s.checkDropOpen(target); result.Code != 0 {
		return result
	}
	if result := s.checkPayment(request, buyer, target.currency, target.price); result.Code != 0 {
		return result
	}
	if result := s.checkPlayerLimit(target, buyer); result.Code != 0 {
		return result
	}
	if target.hint.isSoldOut || target.terms.StockCount == 0 {
		return command.Result{Code: command.CodeSoldOut, IsFromFact: true}
	}
	if regions := target.hint.stockRegions; regions != 0 && regions&^s.unreachable == 0 && !regions.Contains(s.shard.Region()) {
		return command.Result{Code: command.CodeRegionUnreachable, Region: topology.RegionID(bits.TrailingZeros16(uint16(regions)))}
	}
	decider := target.getBucketShard(s.layout, s.shard)
	if result := s.checkDecider(decider, request.Target); result.Code != 0 {
		return result
	}
	result := s.sendRequest(request, buyer, decider, 0, 0)
	s.changeDropCount(buyer, request.Target, 1)
	return result
}

func (s *State) decideBuyDrop(request *message) command.Result {
	target := s.drops.byID[request.target]
	if result := s.checkDropOpen(target); result.Code != 0 {
		return result
	}
	// A copy that passes through on its way to other waiters does not reopen the bucket.
	if target.sentHint.isSoldOut || target.stock.IsSoldOut() {
		return newResult(command.CodeSoldOut)
	}
	target.stock.Admit(escrow.Waiter{Player: request.player, HoldID: request.holdID})
	target.hasUnsentReport = true
	s.serveWaitlist(target)
	return passed
}

// serveWaitlist follows every change that can affect the own bucket.
func (s *State) serveWaitlist(target *drop) {
	if target.ownBucket == escrow.NoBucket {
		return
	}
	s.markBucketChanged(target)
	payment := [1]command.Amount{{Asset: target.currency, Quantity: target.price}}
	for target.phase != dropCancelled {
		waiter, serial, isSold := target.stock.PopSale()
		if !isSold {
			break
		}
		target.hasUnsentReport = true
		result := command.Result{Code: command.CodeOK, Reference: serial, Value: target.price}
		s.sendSettlement(&message{player: waiter.Player, holdID: waiter.HoldID, amounts: payment[:], result: result})
	}
	rejection := newResult(command.CodeSoldOut)
	if target.phase == dropCancelled {
		rejection.Code = command.CodeDropClosed
	}
	for _, waiter := range target.stock.PopLosers(target.phase == dropCancelled) {
		target.hasUnsentReport = true
		s.sendSettlement(&message{player: waiter.Player, holdID: waiter.HoldID, amounts: payment[:], result: rejection})
	}
	s.countWaitlistEscrow(target)
}

func (s *State) countWaitlistEscrow(target *drop) {
	for ; target.countedWaiterCount < len(target.stock.ListWaiters()); target.countedWaiterCount++ {
		s.held.addQuantity(target.currency, target.price)
	}
	for ; target.countedWaiterCount > len(target.stock.ListWaiters()); target.countedWaiterCount-- {
		s.held.addQuantity(target.currency, -target.price)
	}
}

// deliverDropCopy sinks the price out of the settlement's funds and mints the
// copy, on the buyer's shard, so that both are in the buyer's ledger.
func (s *State) deliverDropCopy(buyer *playerRow, held *hold, settlement *message) {
	target := s.drops.findByTarget(held.target)
	settlement.amounts[0].Quantity -= settlement.result.Value
	s.sinkEscrow(buyer, target.currency, settlement.result.Value, held.target, reasonDrop)
	minted := command.Amount{Asset: target.terms.Item, Quantity: 1, Serial: settlement.result.Reference}
	s.creditAmount(buyer, &minted, &cause{kind: ledger.KindMint, reference: held.target, reason: reasonDrop})
}

func (s *State) markBucketChanged(target *drop) {
	s.drops.markDirty(target)
	if !target.isChanged {
		target.isChanged, s.drops.changed = true, append(s.drops.changed, target)
	}
}

// setDropTimer replaces the drop's timer. A zero deadline means none.
func (s *State) setDropTimer(target *drop, deadline hlc.Timestamp) {
	s.timers.Remove(target.timer)
	if target.timer, target.rebalanceAt = 0, deadline; deadline != 0 {
		target.timer = s.timers.Add(flat.Timer{Deadline: deadline, ID: target.id, Kind: timerDrop})
	}
}

func (s *State) fireDropTimer(target *drop) {
	s.setDropTimer(target, 0)
	s.markBucketChanged(target)
}

// publishDropChanges runs at the end of an entry, so that a bucket sends each
// peer one report and one hint per entry, however many requests it decided.
func (s *State) publishDropChanges() {
	for _, target := range s.drops.changed {
		s.rebalanceBucket(target)
		if target.hasUnsentReport {
			for index := range target.buckets {
				if index != target.ownBucket {
					s.sendBucketReport(target, target.buckets[index].shard, escrow.Copies{})
				}
			}
			if creator := topology.GetObjectShard(target.id); target.findBucket(creator) == escrow.NoBucket {
				s.sendBucketReport(target, creator, escrow.Copies{})
			}
		}
		s.sendDropHint(target)
		target.isChanged, target.hasUnsentReport = false, false
	}
	s.drops.changed = s.drops.changed[:0]
}

func (s *State) rebalanceBucket(target *drop) {
	if target.phase == dropCancelled || !target.stock.HasUnmetDemand() {
		s.setDropTimer(target, 0)
		return
	}
	if graceEnd := target.terms.OpensAt.Add(dropGracePeriod); s.clock.Now < graceEnd {
		s.setDropTimer(target, graceEnd)
		return
	}
	target.stock.Donate(
		func(index int) bool { return s.isReachable(target.buckets[index].shard.Region()) },
		func(index int, copies escrow.Copies) {
			target.hasUnsentReport = true
			s.sendBucketReport(target, target.buckets[index].shard, copies)
		})
	if s.setDropTimer(target, 0); target.stock.HasUnmetDemand() {
		s.setDropTimer(target, s.clock.Now.Add(dropRetryInterval))
	}
}

// sendBucketReport includes the definition, because a report can overtake the
// broadcast, which travels in another channel.
func (s *State) sendBucketReport(target *drop, destination topology.ShardID, donation escrow.Copies) {
	s.sendMessage(destination, outbox.LaneMarket, &message{
		kind: messageBucketReport, target: target.id, argument: uint64(donation.Count), value: int64(donation.FirstSerial),
		payload: target.stock.BuildReport(target.findBucket(destination)).Append(target.append(nil)),
	})
}

func (s *State) applyBucketReport(source topology.ShardID, incoming *message) error {
	decoder := wire.NewDecoder(incoming.payload)
	definition := s.readDropDefinition(&decoder)
	var report escrow.Report
	if report.Decode(&decoder); decoder.Err() != nil {
		return decoder.Err()
	}
	target := s.learnDrop(definition)
	donation := escrow.Copies{FirstSerial: uint64(incoming.value), Count: uint32(incoming.argument)}
	target.stock.ApplyReport(target.findBucket(source), report, donation)
	target.hasUnsentReport = target.hasUnsentReport || donation.Count > 0
	s.drops.markDirty(target)
	s.serveWaitlist(target)
	return nil
}

func (s *State) sendDropHint(target *drop) {
	hint := dropHint{target.stock.IsSoldOut(), target.getStockRegions()}
	if target.sentHint.isSoldOut || hint == target.sentHint {
		return
	}
	target.sentHint = hint
	payload := hint.append(target.append(nil))
	for index := range s.layout[s.shard.Region()].ShardCount {
		if shard := topology.NewShardID(s.shard.Region(), index); target.getBucketShard(s.layout, shard) == s.shard {
			s.sendMessage(shard, outbox.LaneMarket, &message{kind: messageDropHint, target: target.id, payload: payload})
		}
	}
}

func (s *State) applyDropHint(payload []byte) error {
	decoder := wire.NewDecoder(payload)
	definition, hint := s.readDropDefinition(&decoder), readDropHint(&decoder)
	if decoder.Err() == nil {
		target := s.learnDrop(definition)
		target.hint = hint
		s.drops.markDirty(target)
	}
	return decoder.Err()
}
