package replication

import (
	"testing"
	"time"
)

func TestEchoBoundsAgeOfFrame(t *testing.T) {
	t.Parallel()
	const sentAt, delay, heldFor = time.Minute, 3 * time.Millisecond, 50 * time.Millisecond
	var sender challenges
	sender.renew(1<<64 - 1)
	receiver := challenges{received: sender.getChallenge(sentAt), receivedAt: time.Hour}
	arrivedAt := sentAt + 2*delay + heldFor
	// A binary of format.Version3 echoes the challenge unchanged.
	for echo, expected := range map[uint64]time.Duration{receiver.getEcho(time.Hour + heldFor): 2 * delay, receiver.received: 2*delay + heldFor} {
		if maxAge, isValid := sender.measureEcho(echo, arrivedAt); !isValid || maxAge < expected || maxAge > expected+100*time.Microsecond {
			t.Errorf("max_age=%v and is_valid=%t, expected %v", maxAge, isValid, expected)
		}
	}
	sender.renew(1 << 62)
	if _, isValid := sender.measureEcho(receiver.received, arrivedAt); isValid {
		t.Error("the echo of a challenge from before the renewal is valid")
	}
}

func TestChallengeOfVersion3IsEchoedUnchanged(t *testing.T) {
	t.Parallel()
	if receiver := (challenges{received: 12345}); receiver.getEcho(time.Second) != receiver.received {
		t.Errorf("echo=%d, expected %d", receiver.getEcho(time.Second), receiver.received)
	}
}
