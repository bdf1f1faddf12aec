package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	// reservationPeriod is the open time for which a bucket keeps its copies for its own
	// region's buyers. A drop of format.Version1 has version1ReservationPeriod, from its opening.
	reservationPeriod         = 2 * time.Second
	version1ReservationPeriod = 500 * time.Millisecond
	// cutoffFlag is set in the encoded stockRegions of a hint that ends with a cutoff.
	cutoffFlag = 1 << topology.MaxRegionCount
	// stalledFlag is set there for stockHint.isStockStalled.
	stalledFlag = cutoffFlag << 1
	// retryInterval is how often a bucket checks whether an unreachable
	// or stalled one answers again.
	retryInterval = 250 * time.Millisecond
)

// stockHint is what a bucket tells the shards that buy from it.
type stockHint struct {
	// isSoldOut is a monotonic fact.
	isSoldOut bool
	// stockRegions has the regions with unsold copies. It may be stale, so it
	// only causes refusals.
	stockRegions topology.RegionSet
	// cutoff is zero, or the time of arrival before which a request can still
	// displace a queued one. The hint does not apply to such a request.
	cutoff hlc.Timestamp
	// isStockStalled says that no bucket that answers has a copy. It only causes refusals, and needs format.Version4.
	isStockStalled bool
}

func (h stockHint) append(buffer []byte) []byte {
	regionsField := uint64(h.stockRegions)
	if h.isStockStalled {
		regionsField |= stalledFlag
	}
	if buffer = wire.AppendBool(buffer, h.isSoldOut); h.cutoff == 0 {
		return records.AppendIntegers(buffer, regionsField)
	}
	return records.AppendIntegers(buffer, regionsField|cutoffFlag, uint64(h.cutoff))
}

func readStockHint(decoder *wire.Decoder) stockHint {
	isSoldOut, regionsField := decoder.ReadBool(), decoder.ReadUvarint()
	hint := stockHint{isSoldOut: isSoldOut, stockRegions: topology.RegionSet(regionsField), isStockStalled: regionsField&stalledFlag != 0}
	if regionsField&cutoffFlag != 0 {
		records.ReadInteger(decoder, &hint.cutoff)
	}
	return hint
}

func (d *Drop) getStockRegions() (regions topology.RegionSet) {
	for index, bucket := range d.Buckets {
		if d.Stock.HasCopies(index) {
			regions = regions.With(bucket.Shard.Region())
		}
	}
	return regions
}

func (f *firstComeSale) markBucketChanged(target *Drop) {
	f.markDirty(target)
	if !target.isChanged {
		target.isChanged, f.changed = true, append(f.changed, target)
	}
}

func (f *firstComeSale) fireTimer(id uint64) {
	f.setTimer(f.Find(id), 0)
	f.serveWaitlist(f.Find(id))
}

// publishChanges runs at the end of an entry, so that a bucket sends each peer
// one report and one hint per entry, however many requests it decided.
func (f *firstComeSale) publishChanges() {
	for _, target := range f.changed {
		deadline := f.rebalanceBucket(target)
		if saleAt := target.queue.getNextSaleTime(); saleAt != 0 && (deadline == 0 || saleAt < deadline) {
			deadline = saleAt
		}
		if target.hasUnsentReport {
			for index := range target.Buckets {
				if index != target.ownBucket {
					f.sendBucketReport(target, target.Buckets[index].Shard, escrow.Copies{})
				}
			}
			if creator := f.Shards.GetObjectShard(target.ID); target.findBucket(creator) == escrow.NoBucket {
				f.sendBucketReport(target, creator, escrow.Copies{})
			}
		}
		if f.sendHint(target); target.sentHint.isStockStalled && deadline == 0 {
			deadline = f.Clock.Now.Add(retryInterval)
		}
		f.setTimer(target, deadline)
		target.isChanged, target.hasUnsentReport, target.wasSoldOut = false, false, false
	}
	f.changed = f.changed[:0]
}

// beginReservation precedes each start of the time of target. While trading is off, the reservation begins with the next microsecond of open time.
func (r *registry) beginReservation(target *Drop) {
	if r.Superseded.ReservesSharesInCellTime {
		return
	}
	if target.reservedFrom = target.stopwatch.GetElapsed(r.OpenClock.Now); !r.OpenClock.IsRunning() {
		target.reservedFrom++
	}
}

// getReservationEnd returns the earliest time at which the own bucket may donate copies of target.
func (f *firstComeSale) getReservationEnd(target *Drop) hlc.Timestamp {
	elapsed := target.stopwatch.GetElapsed(f.OpenClock.Now) - target.reservedFrom
	// The waiters are served during a pause, and if trading is switched off after the reservation has begun.
	isInterrupted := target.Phase == PhasePaused || !f.OpenClock.IsRunning() && target.stopwatch.IsRunning() && elapsed >= 0
	switch {
	case target.Phase == PhaseClosed && !f.Superseded.ReservesSharesInCellTime:
		return 0 // No further buyer can claim a copy.
	case target.IsOfVersion1():
		return target.Terms.OpensAt.Add(version1ReservationPeriod)
	case isInterrupted || f.Superseded.ReservesSharesInCellTime:
		return max(target.Terms.OpensAt, target.activeSince).Add(reservationPeriod)
	case !target.stopwatch.IsRunning():
		return max(target.Terms.OpensAt, f.Clock.Now).Add(reservationPeriod)
	}
	return f.Clock.Now.Add(reservationPeriod - elapsed.ToDuration())
}

// rebalanceBucket donates copies, and returns when to do so again, or zero.
func (f *firstComeSale) rebalanceBucket(target *Drop) hlc.Timestamp {
	if target.Phase == PhaseCancelled || !target.Stock.HasUnmetDemand() {
		return 0
	}
	if reservationEnd := f.getReservationEnd(target); f.Clock.Now < reservationEnd {
		return reservationEnd
	}
	target.Stock.Donate(
		func(index int) bool { return f.CheckResponsive(target.Buckets[index].Shard).Code == 0 },
		func(index int, copies escrow.Copies) {
			target.hasUnsentReport = true
			f.sendBucketReport(target, target.Buckets[index].Shard, copies)
		})
	if target.Stock.HasUnmetDemand() {
		return f.Clock.Now.Add(retryInterval)
	}
	return 0
}

func encodeDonation(donation escrow.Copies) message.Arguments {
	return message.Arguments{Unsigned: uint64(donation.Count), Signed: int64(donation.FirstSerial)}
}

func decodeDonation(encoded message.Arguments) escrow.Copies {
	return escrow.Copies{Count: uint32(encoded.Unsigned), FirstSerial: uint64(encoded.Signed)}
}

// sendBucketReport includes the definition, because a report can overtake the
// broadcast, which travels in another channel.
func (f *firstComeSale) sendBucketReport(target *Drop, destination topology.ShardID, donation escrow.Copies) {
	hasResumedCopies := donation.Count > 0 && (target.hasResumedCopies || f.IsResumed && f.isFromBackup(target))
	f.Messages.SendNotice(destination, &message.Notice{
		Kind: message.KindBucketReport, Target: target.ID, Arguments: encodeDonation(donation),
		Payload: appendFlag(target.Stock.BuildReport(target.findBucket(destination)).Append(target.append(nil)), tagResumedCopies, hasResumedCopies),
	})
}

func (f *firstComeSale) applyBucketReport(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition := readDefinition(&decoder, f.Layout)
	var report escrow.Report
	if report.Decode(&decoder); decoder.Err() != nil {
		return decoder.Err()
	}
	target, donation := f.deadlines.learnDrop(definition), decodeDonation(notice.Arguments)
	target.Stock.ApplyReport(target.findBucket(notice.Source), report, donation)
	target.hasResumedCopies = decoder.SkipTag(tagResumedCopies) || target.hasResumedCopies
	target.hasUnsentReport = target.hasUnsentReport || donation.Count > 0
	f.markDirty(target)
	f.serveWaitlist(target)
	return nil
}

func (f *firstComeSale) sendHint(target *Drop) {
	hint, sent := stockHint{isSoldOut: target.wasSoldOut || target.Stock.IsSoldOut(), stockRegions: target.getStockRegions(), cutoff: target.queue.getLastArrival()}, target.sentHint
	hint.isStockStalled = !hint.isSoldOut && target.Phase < PhaseClosed && f.isStockStalled(target)
	if sent.isSoldOut || !hint.isSoldOut && hint.stockRegions == sent.stockRegions && hint.isStockStalled == sent.isStockStalled {
		return
	}
	target.sentHint = hint
	payload := hint.append(target.append(nil))
	for index := range f.Layout[f.Shard.Region()].ShardCount {
		if shard := topology.NewShardID(f.Shard.Region(), index); target.getBucketShard(f.Layout, shard) == f.Shard {
			f.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDropHint, Target: target.ID, Payload: payload})
		}
	}
}

func (f *firstComeSale) applyHint(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, hint := readDefinition(&decoder, f.Layout), readStockHint(&decoder)
	if decoder.Err() == nil {
		target := f.deadlines.learnDrop(definition)
		target.hint = hint
		f.markDirty(target)
	}
	return decoder.Err()
}
