package client

import (
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// roundAnnouncementLifetime spans a few heartbeats.
	roundAnnouncementLifetime = 250 * time.Millisecond
	// maxRoundInterval bounds the delay that a node can ask for.
	maxRoundInterval = 100 * time.Millisecond

	// Reads share the connection of writes while fewer than maxSharedAttemptCount attempts are outstanding on it,
	// and until sharingPause after a response message of maxSharedMessageSizeBytes.
	maxSharedAttemptCount     = 256
	maxSharedMessageSizeBytes = 96 << 10
	sharingPause              = time.Second
)

var encodedAlignedField = grpccodec.AppendMessage(nil, &sunreachv1.BatchRequest{Aligned: true})

// roundSchedule follows the commit rounds that a busy node announces on a stream. A request waits for the
// next round anyway, so it waits here instead, and all of a round's requests share one message.
// Only the receiver changes it. Times are on the client's clock.
type roundSchedule struct {
	// A batch is due at sendAt, and at each multiple of interval from it.
	sendAt, interval, expiresAt atomic.Int64
	sharingResumesAt            atomic.Int64
}

// observeResponse takes the announcement of a message of sizeBytes.
func (r *roundSchedule) observeResponse(response *sunreachv1.BatchResponse, sizeBytes int, now time.Duration) {
	if sizeBytes >= maxSharedMessageSizeBytes {
		r.sharingResumesAt.Store(int64(now + sharingPause))
	}
	interval := time.Duration(response.GetRoundIntervalUs()) * time.Microsecond
	if interval == 0 || interval > maxRoundInterval {
		r.expiresAt.Store(0)
		return
	}
	sendAt := now + time.Duration(response.GetSendDelayUs())*time.Microsecond
	if r.isActive(now) && interval == time.Duration(r.interval.Load()) {
		// A message can be read late but not early, so a later time counts less than an earlier one.
		deviation := getRemainder(sendAt-time.Duration(r.sendAt.Load())+interval/2, interval) - interval/2
		if sendAt -= deviation; deviation < 0 {
			sendAt += deviation / 2
		} else {
			sendAt += deviation / 8
		}
	}
	r.sendAt.Store(int64(sendAt))
	r.interval.Store(int64(interval))
	r.expiresAt.Store(int64(now + roundAnnouncementLifetime))
}

// getRemainder returns a value from zero to less than interval, also for a negative duration.
func getRemainder(duration, interval time.Duration) time.Duration {
	return (duration%interval + interval) % interval
}

func (r *roundSchedule) isActive(now time.Duration) bool { return int64(now) < r.expiresAt.Load() }

// getSendDelay returns the time until the next batch is due, if the node announces rounds.
func (r *roundSchedule) getSendDelay(now time.Duration) (delay time.Duration, isActive bool) {
	if !r.isActive(now) {
		return 0, false
	}
	return getRemainder(time.Duration(r.sendAt.Load())-now, time.Duration(r.interval.Load())), true
}

// selectSharedStream returns the stream of writes to the same node if that has room for a request of s, and otherwise s.
// A lightly loaded client then sends a busy node one message per round, instead of one for each lane.
func (s *stream) selectSharedStream(now time.Duration) *stream {
	shared := s.node.getStream(laneWrite)
	if shared == nil || shared == s || !s.rounds.isActive(now) && !shared.rounds.isActive(now) ||
		int64(now) < max(s.rounds.sharingResumesAt.Load(), shared.rounds.sharingResumesAt.Load()) {
		return s
	}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.attempts.count < maxSharedAttemptCount {
		return shared
	}
	return s
}
