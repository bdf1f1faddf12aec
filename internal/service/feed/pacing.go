package feed

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Snapshots are paced, because they would fill the network's queues in front
	// of Raft's messages. The first rate is of all of a node's connections. The
	// second is that of a subscriber to every shard, of which each connection
	// gets its share, but no less than the third.
	sentSnapshotBytesPerSecond     = 10 << 20
	receivedSnapshotBytesPerSecond = 24 << 20
	minSnapshotBytesPerSecond      = 1 << 20
	// spareCapacityFactor multiplies the rates while the source's round trips show no queue. The factor then rises by one per
	// rateStepInterval of sending, up to maxSpareCapacityFactor. At that, a node sends about as fast as an empty index loads.
	spareCapacityFactor, maxSpareCapacityFactor = 3, 8
	rateStepInterval                            = 500 * time.Millisecond
)

func newSnapshotLimiter() *rate.Limiter {
	return rate.NewLimiter(sentSnapshotBytesPerSecond, snapshotPartSizeBytes)
}

func (s *service) hasSpareCapacity() bool { return s.HasSpareCapacity != nil && s.HasSpareCapacity() }

// getPartDuration returns the time that sizeBytes take at the base rate of a connection with shardCount shards.
func (s *service) getPartDuration(sizeBytes, shardCount int) time.Duration {
	bytesPerSecond := max(minSnapshotBytesPerSecond, receivedSnapshotBytesPerSecond*shardCount/s.mirror.GetLayout().CountShards())
	return time.Duration(sizeBytes) * time.Second / time.Duration(bytesPerSecond)
}

// partPacer has the state of the pacing of one connection.
type partPacer struct {
	// dueAt is when the connection's rate has allowed the last part.
	dueAt time.Time
	// unqueuedTime is for how long parts have been sent with spare capacity.
	unqueuedTime time.Duration
}

// maxPacingCredit lets a connection make up for late timers, which would otherwise limit its rate.
const maxPacingCredit = 4 * time.Millisecond

// reservePart returns the delay of a part that takes duration at the connection's rate.
func (p *partPacer) reservePart(duration time.Duration) time.Duration {
	now := time.Now()
	delay := max(p.dueAt.Sub(now), -maxPacingCredit) + duration
	p.dueAt = now.Add(delay)
	return delay
}

func (s *sender) scheduleSnapshotPart() {
	sizeBytes := min(len(s.transfer.remainder.Data), snapshotPartSizeBytes)
	if s.hasSpareCapacity() {
		sizeBytes /= min(spareCapacityFactor+int(s.pacer.unqueuedTime/rateStepInterval), maxSpareCapacityFactor)
	} else {
		s.pacer.unqueuedTime = 0
	}
	delay := max(s.pacer.reservePart(s.getPartDuration(sizeBytes, len(s.cursors))), s.snapshotLimiter.ReserveN(time.Now(), sizeBytes).Delay(), 0)
	s.pacer.unqueuedTime += delay
	s.partTimer.Reset(delay)
}

// paceReceivedPart keeps a source from exceeding spareCapacityFactor while this node's round trips show a queue. One of another cell cannot see that.
func (s *subscriber) paceReceivedPart(ctx context.Context, sizeBytes int) {
	if !s.service.hasSpareCapacity() {
		sleep(ctx, s.pacer.reservePart(s.service.getPartDuration(sizeBytes/spareCapacityFactor, len(s.shards))))
	}
}
