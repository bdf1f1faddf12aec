package replication

import (
	"time"

	"github.com/sulvane/sunreach/internal/engine/celltime"
)

// A challenge is a random base plus the sender's monotonic time, so each echo also measures a round trip, and
// bounds the age of the clock reading in its frame. Such a challenge is even, and the receiver adds the time for which it has held it.
// Binaries of format.Version3 send a constant odd one, and echo any unchanged, which only loosens the bound.

// challengeUnit is the monotonic time that adds 2 to a challenge.
const challengeUnit = time.Microsecond

// challenges has both directions of one session's handshake.
type challenges struct {
	// base is the even challenge of the monotonic time zero.
	base uint64
	// received is the peer's last challenge, which arrived at the monotonic time receivedAt.
	received   uint64
	receivedAt time.Duration
}

func encodeChallengeTime(monotonic time.Duration) uint64 { return 2 * uint64(monotonic/challengeUnit) }

// renew invalidates every challenge sent so far.
func (c *challenges) renew(random uint64) { c.base = random &^ 1 }

func (c *challenges) getChallenge(monotonic time.Duration) uint64 {
	return c.base + encodeChallengeTime(monotonic)
}

func (c *challenges) getEcho(monotonic time.Duration) uint64 {
	if c.received == 0 || c.received%2 == 1 {
		return c.received
	}
	return c.received + encodeChallengeTime(celltime.SubtractMaxDrift(monotonic-c.receivedAt))
}

// measureEcho returns the greatest possible age of a frame with echo, if that answers a challenge since the last renewal.
func (c *challenges) measureEcho(echo uint64, monotonic time.Duration) (maxAge time.Duration, isValid bool) {
	age := c.getChallenge(monotonic) - echo
	if age > encodeChallengeTime(monotonic) {
		return 0, false
	}
	return time.Duration(age/2) * challengeUnit, true
}
