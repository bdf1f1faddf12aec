package shard

import (
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// drainTimeout is the longest pause within one drain. It exceeds the longest
// round trip, for which a backlog channel may wait for its window.
const drainTimeout = 500 * time.Millisecond

// drainPeriod is the latest period in which a replica applied backlog messages.
// The event loop may read it during a background apply.
type drainPeriod struct {
	// Both are entry timestamps.
	startedAt, lastEntryAt atomic.Int64
}

func (d *drainPeriod) recordEntry(timestamp hlc.Timestamp) {
	if !d.isActive(timestamp) {
		d.startedAt.Store(int64(timestamp))
	}
	d.lastEntryAt.Store(int64(timestamp))
}

func (d *drainPeriod) isActive(now hlc.Timestamp) bool {
	return now < hlc.Timestamp(d.lastEntryAt.Load()).Add(drainTimeout)
}

// countDrainingShards returns the number of replicas that share the backlog's
// budget with own, own included. The channels of a healed link resume at slightly
// different times, so a drain presumes at first that every shard has one.
func countDrainingShards(replicas []*replica, own *replica, now hlc.Timestamp) (count int) {
	if !own.drain.isActive(now) || now < hlc.Timestamp(own.drain.startedAt.Load()).Add(drainTimeout) {
		return len(replicas)
	}
	for _, replica := range replicas {
		if replica.drain.isActive(now) {
			count++
		}
	}
	return count
}
