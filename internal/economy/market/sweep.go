package market

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	// sweepStepListingCount is the number of listings that one firing of the sweep's timer publishes.
	sweepStepListingCount = 8
	// sweepStepInterval gives 2,000 listings a second. An urgent sweep takes the shard's whole budget of timers, for 32,000.
	sweepStepInterval = 4 * time.Millisecond
	// maxSweepLag is the most time for which a late step catches up: the longest interval between two rounds.
	maxSweepLag = 20 * time.Millisecond
)

// sweep publishes the ClosesAt of listings again after a gap or a trading outage, at a rate that the search indexes can apply.
// It visits the earliest ClosesAt first. A fixed-price listing waits until its ClosesAt has passed, so most are never visited.
type sweep struct {
	rules *openTimeRules
	timer apply.SharedTimer
	// isUrgent is set from "trading on" until only waiting listings remain. unacknowledged has the Player and HoldID of the switches that wait for that.
	isUrgent       bool
	unacknowledged []message.Notice
	// queues caches a superset of the stale listings. It is nil until a step needs it, because a replica rebuilds it after a restart.
	queues *sweepQueues
}

// sweepQueues order listings by their published ClosesAt.
type sweepQueues struct{ immediate, waiting flat.TimerHeap }

// restart follows every event that makes listings stale.
func (s *sweep) restart() {
	s.queues = nil
	s.scheduleStep(s.rules.Clock.Now)
}

func (s *sweep) scheduleStep(firesAt hlc.Timestamp) {
	s.timer.SetTime(&s.rules.Timers, apply.TimerListingSweep, firesAt)
}

// endUrgency acknowledges the waiting switches. supersededBy is zero, or the version of the "trading off" that has interrupted them.
func (s *sweep) endUrgency(supersededBy hlc.Timestamp) {
	for index := range s.unacknowledged {
		s.rules.Holds.AcknowledgeSetting(&s.unacknowledged[index], supersededBy)
	}
	s.isUrgent, s.unacknowledged = false, nil
}

func (s *sweep) buildQueues() *sweepQueues {
	queues := new(sweepQueues)
	for candidate := range s.rules.rows.All {
		value := &candidate.Value
		if !s.rules.isStale(value) {
			continue
		}
		queue := &queues.waiting
		if value.IsAuction() || s.rules.computeClosesAt(value, value.getDeadline()) < value.ClosesAt {
			queue = &queues.immediate
		}
		queue.Add(flat.Timer{Deadline: value.ClosesAt, ID: value.ID})
	}
	return queues
}

// peekStale returns the first listing of queue that is still stale, or nil.
func (s *sweep) peekStale(queue *flat.TimerHeap) *Row {
	for queue.Len() > 0 {
		first, handle := queue.Peek()
		if target := s.rules.rows.Find(first.ID); target != nil && s.rules.isStale(&target.Value) {
			return target
		}
		queue.Remove(handle)
	}
	return nil
}

// runStep handles apply.TimerListingSweep.
func (s *sweep) runStep(uint64) {
	if s.queues == nil {
		s.queues = s.buildQueues()
	}
	now := s.rules.Clock.Now
	nextStepAt := max(s.timer.FiresAt, now.Add(-maxSweepLag)).Add(sweepStepInterval)
	for range sweepStepListingCount {
		immediate, waiting := s.peekStale(&s.queues.immediate), s.peekStale(&s.queues.waiting)
		switch {
		case waiting != nil && waiting.Value.ClosesAt <= now && (immediate == nil || waiting.Value.ClosesAt < immediate.Value.ClosesAt):
			s.rules.republishListing(waiting)
		case immediate != nil:
			s.rules.republishListing(immediate)
		case waiting != nil:
			s.endUrgency(0)
			s.scheduleStep(max(nextStepAt, waiting.Value.ClosesAt))
			return
		default:
			s.endUrgency(0)
			s.queues = nil
			s.scheduleStep(0)
			return
		}
	}
	if s.isUrgent {
		nextStepAt = now
	}
	s.scheduleStep(nextStepAt)
}

// sweepKey shares its record type with the state of superseded rules, whose key has no suffix.
var sweepKey = []byte{kv.SpaceState, recordDeadlines, 's'}

func (s *sweep) visitRecord(visit func(key, value []byte)) {
	value := wire.AppendBool(records.AppendIntegers(nil, uint64(s.timer.FiresAt)), s.isUrgent)
	for index := range s.unacknowledged {
		value = records.AppendIntegers(command.AppendPlayer(value, s.unacknowledged[index].Player), s.unacknowledged[index].HoldID)
	}
	visit(sweepKey, value)
}

func (s *sweep) loadRecord(decoder *wire.Decoder) {
	s.scheduleStep(hlc.Timestamp(decoder.ReadUvarint()))
	for s.isUrgent = decoder.ReadBool(); decoder.Len() > 0 && decoder.Err() == nil; {
		s.unacknowledged = append(s.unacknowledged, message.Notice{Player: command.ReadPlayer(decoder), HoldID: decoder.ReadUvarint()})
	}
}
