package client

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const testRoundInterval = 12500 * time.Microsecond

func announceRounds(schedule *roundSchedule, sendDelay, now time.Duration) {
	schedule.observeResponse(&sunreachv1.BatchResponse{
		RoundIntervalUs: uint32(testRoundInterval.Microseconds()), SendDelayUs: uint32(sendDelay.Microseconds()),
	}, 100, now)
}

func TestBatchesAreDueAtTheAnnouncedTimes(t *testing.T) {
	t.Parallel()
	var schedule roundSchedule
	announceRounds(&schedule, 7*time.Millisecond, time.Second)
	// This message of the next round is read 4 ms late.
	announceRounds(&schedule, 7*time.Millisecond, time.Second+testRoundInterval+4*time.Millisecond)
	now := time.Second + 2*testRoundInterval
	if delay, isActive := schedule.getSendDelay(now); !isActive || delay != 7500*time.Microsecond {
		t.Errorf("delay=%v is_active=%t, expected 7.5ms and true", delay, isActive)
	}
	if schedule.isActive(now + roundAnnouncementLifetime) {
		t.Error("an announcement is active after its lifetime")
	}
	for _, intervalMicroseconds := range []uint32{0, 1_000_000} {
		announceRounds(&schedule, 0, now)
		if schedule.observeResponse(&sunreachv1.BatchResponse{RoundIntervalUs: intervalMicroseconds}, 100, now); schedule.isActive(now) {
			t.Errorf("rounds are active after round_interval_us=%d", intervalMicroseconds)
		}
	}
}

func TestReadsShareTheStreamOfWritesOnlyUnderALightLoad(t *testing.T) {
	t.Parallel()
	const now = time.Second
	for name, test := range map[string]struct {
		prepare  func(writes, reads *stream)
		isShared bool
	}{
		"light load":       {func(_, _ *stream) {}, true},
		"no rounds":        {func(_, reads *stream) { reads.rounds.observeResponse(nil, 100, now) }, false},
		"many attempts":    {func(writes, _ *stream) { writes.attempts.count = maxSharedAttemptCount }, false},
		"a large response": {func(writes, _ *stream) { writes.rounds.observeResponse(nil, maxSharedMessageSizeBytes, now) }, false},
		"a silent stream":  {func(writes, _ *stream) { writes.isUsable.Store(false) }, false},
	} {
		member := new(node)
		writes, reads := &stream{node: member}, &stream{node: member, lane: laneShardRead}
		writes.isUsable.Store(true)
		member.links[laneWrite].stream.Store(writes)
		announceRounds(&reads.rounds, 0, now)
		if test.prepare(writes, reads); (reads.selectSharedStream(now) == writes) != test.isShared {
			t.Errorf("%s: is_shared=%t, expected %t", name, !test.isShared, test.isShared)
		}
	}
}
