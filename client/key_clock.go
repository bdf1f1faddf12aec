package client

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// maxKeyClockError is the error up to which the machine's own clock dates a key.
const maxKeyClockError = time.Minute

// keyClock dates generated keys by the time of the nodes, because they refuse a key
// that is dated too far from it. Without a sample it is the machine's clock.
type keyClock struct {
	sample atomic.Pointer[cellTimeSample]
}

// cellTimeSample is the time of a node's cell at receivedAt, which has a monotonic reading.
type cellTimeSample struct{ cellTime, receivedAt time.Time }

// observeHeader takes the header of a GetRoutes response. A node that is unsure of the time sends none.
func (k *keyClock) observeHeader(header metadata.MD) {
	for _, value := range header.Get(grpccodec.CellTimeHeader) {
		if microseconds, err := strconv.ParseInt(value, 10, 64); err == nil {
			k.sample.Store(&cellTimeSample{time.UnixMicro(microseconds), time.Now()})
		}
	}
}

// getKeyTime returns the date of a key at now. isStale says that the machine's clock has stepped since the sample, or that it was suspended.
func (k *keyClock) getKeyTime(now time.Time) (keyTime time.Time, isStale bool) {
	sample := k.sample.Load()
	if sample == nil {
		return now, false
	}
	elapsed := now.Sub(sample.receivedAt)
	if keyTime = sample.cellTime.Add(elapsed); keyTime.Sub(now).Abs() <= maxKeyClockError {
		return now, false
	}
	return keyTime, (now.Round(0).Sub(sample.receivedAt) - elapsed).Abs() > maxKeyClockError
}

// generateKey is NewKey by the time of the nodes.
func (c *Client) generateKey() string {
	keyTime, isStale := c.keyClock.getKeyTime(time.Now())
	if isStale {
		c.requestRefresh()
	}
	return formatKey(keyTime, rand.Uint64(), rand.Uint64())
}

// checkKeyTime takes a new sample if the code of call says that its generated key was misdated.
func (c *Client) checkKeyTime(call *Call, code string) {
	if (code == "key_in_future" || code == "key_expired") && call.hasGeneratedKey {
		c.requestRefresh()
	}
}
