package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	// gracePeriod is how long after the opening a bucket keeps its copies for
	// its own region's buyers.
	gracePeriod = 500 * time.Millisecond
	// retryInterval is how often a bucket checks whether the waiters of an
	// unreachable region can be served again.
	retryInterval = 250 * time.Millisecond
)

// stockHint is what a bucket tells the shards that buy from it.
type stockHint struct {
	// isSoldOut is a monotonic fact.
	isSoldOut bool
	// stockRegions has the regions with unsold copies. It may be stale, so it
	// only causes refusals.
	stockRegions topology.RegionSet
}

func (h stockHint) append(buffer []byte) []byte {
	return records.AppendIntegers(wire.AppendBool(buffer, h.isSoldOut), uint64(h.stockRegions))
}

func readStockHint(decoder *wire.Decoder) stockHint {
	return stockHint{decoder.ReadBool(), topology.RegionSet(decoder.ReadUvarint())}
}

func (d *Drop) getStockRegions() (regions topology.RegionSet) {
	for index, bucket := range d.Buckets {
		if d.Stock.HasCopies(index) {
			regions = regions.With(bucket.Shard.Region())
		}
	}
	return regions
}

func (s *Set) markBucketChanged(target *Drop) {
	s.markDirty(target)
	if !target.isChanged {
		target.isChanged, s.changed = true, append(s.changed, target)
	}
}

// setTimer replaces the drop's timer. A zero deadline means none.
func (s *Set) setTimer(target *Drop, deadline hlc.Timestamp) {
	s.Timers.Remove(target.timer)
	if target.timer, target.rebalanceAt = 0, deadline; deadline != 0 {
		target.timer = s.Timers.Add(flat.Timer{Deadline: deadline, ID: target.ID, Kind: apply.TimerDrop})
	}
}

func (s *Set) fireTimer(id uint64) {
	s.setTimer(s.byID[id], 0)
	s.markBucketChanged(s.byID[id])
}

// PublishChanges runs at the end of an entry, so that a bucket sends each peer
// one report and one hint per entry, however many requests it decided.
func (s *Set) PublishChanges() {
	for _, target := range s.changed {
		s.rebalanceBucket(target)
		if target.hasUnsentReport {
			for index := range target.Buckets {
				if index != target.ownBucket {
					s.sendBucketReport(target, target.Buckets[index].Shard, escrow.Copies{})
				}
			}
			if creator := s.Shards.GetObjectShard(target.ID); target.findBucket(creator) == escrow.NoBucket {
				s.sendBucketReport(target, creator, escrow.Copies{})
			}
		}
		s.sendHint(target)
		target.isChanged, target.hasUnsentReport = false, false
	}
	s.changed = s.changed[:0]
}

func (s *Set) rebalanceBucket(target *Drop) {
	if target.Phase == PhaseCancelled || !target.Stock.HasUnmetDemand() {
		s.setTimer(target, 0)
		return
	}
	if graceEnd := target.Terms.OpensAt.Add(gracePeriod); s.Clock.Now < graceEnd {
		s.setTimer(target, graceEnd)
		return
	}
	target.Stock.Donate(
		func(index int) bool { return s.IsReachable(target.Buckets[index].Shard.Region()) },
		func(index int, copies escrow.Copies) {
			target.hasUnsentReport = true
			s.sendBucketReport(target, target.Buckets[index].Shard, copies)
		})
	if s.setTimer(target, 0); target.Stock.HasUnmetDemand() {
		s.setTimer(target, s.Clock.Now.Add(retryInterval))
	}
}

func encodeDonation(donation escrow.Copies) message.Arguments {
	return message.Arguments{Unsigned: uint64(donation.Count), Signed: int64(donation.FirstSerial)}
}

func decodeDonation(encoded message.Arguments) escrow.Copies {
	return escrow.Copies{Count: uint32(encoded.Unsigned), FirstSerial: uint64(encoded.Signed)}
}

// sendBucketReport includes the definition, because a report can overtake the
// broadcast, which travels in another channel.
func (s *Set) sendBucketReport(target *Drop, destination topology.ShardID, donation escrow.Copies) {
	s.Messages.SendNotice(destination, &message.Notice{
		Kind: message.KindBucketReport, Target: target.ID, Arguments: encodeDonation(donation),
		Payload: target.Stock.BuildReport(target.findBucket(destination)).Append(target.append(nil)),
	})
}

func (s *Set) applyBucketReport(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition := readDefinition(&decoder, s.Layout)
	var report escrow.Report
	if report.Decode(&decoder); decoder.Err() != nil {
		return decoder.Err()
	}
	target, donation := s.learnDrop(definition), decodeDonation(notice.Arguments)
	target.Stock.ApplyReport(target.findBucket(notice.Source), report, donation)
	target.hasUnsentReport = target.hasUnsentReport || donation.Count > 0
	s.markDirty(target)
	s.serveWaitlist(target)
	return nil
}

func (s *Set) sendHint(target *Drop) {
	hint := stockHint{target.Stock.IsSoldOut(), target.getStockRegions()}
	if target.sentHint.isSoldOut || hint == target.sentHint {
		return
	}
	target.sentHint = hint
	payload := hint.append(target.append(nil))
	for index := range s.Layout[s.Shard.Region()].ShardCount {
		if shard := topology.NewShardID(s.Shard.Region(), index); target.getBucketShard(s.Layout, shard) == s.Shard {
			s.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDropHint, Target: target.ID, Payload: payload})
		}
	}
}

func (s *Set) applyHint(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, hint := readDefinition(&decoder, s.Layout), readStockHint(&decoder)
	if decoder.Err() == nil {
		target := s.learnDrop(definition)
		target.hint = hint
		s.markDirty(target)
	}
	return decoder.Err()
}
