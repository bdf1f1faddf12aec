package apply

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// A backup cannot know what was issued after it, nor how often it has been
// restored. So time is the counter: every millisecond since epochOrigin owns a
// range of each kind of number. A restored shard continues at the range of its
// first entry, and stays below that of the present. See journal/restore-identifiers.md.
const (
	// epochOrigin is 2025-01-01 UTC.
	epochOrigin hlc.Timestamp = 1_735_689_600_000_000
	// maxEpoch, in 2057, leaves room in every ID. Later restores all start there.
	maxEpoch = 32 * 365 * 24 * 3600 * 1000

	objectsPerMillisecond       = 32
	millisecondsPerDropAuction  = 512
	ledgerEntriesPerMillisecond = 256
	holdsPerMillisecond         = 1 << 20
	// versionsPerMillisecond keeps versions below 2^53, for clients that parse them as floats.
	versionsPerMillisecond = 1000
)

func (c *Context) getElapsedMilliseconds() uint64 {
	return uint64(max(c.Clock.Now-epochOrigin, 0)) / uint64(time.Millisecond/time.Microsecond)
}

// getSequenceLimit returns the last sequence number of kind that the given number of milliseconds own.
func getSequenceLimit(kind objectid.Kind, milliseconds uint64) uint64 {
	if kind == objectid.DropAuction {
		return milliseconds / millisecondsPerDropAuction
	}
	return milliseconds * objectsPerMillisecond
}

// StartEpoch makes a restored shard skip the object IDs, versions and lease epochs that
// an earlier life may have issued. It returns the ledger sequence and hold ID to skip to.
func (c *Context) StartEpoch() (ledgerSequence, holdID uint64) {
	c.Epoch = max(c.Epoch+1, min(c.getElapsedMilliseconds(), maxEpoch))
	for kind, last := range c.IDs.LastSequences {
		c.IDs.LastSequences[kind] = max(last, getSequenceLimit(objectid.Kind(kind), c.Epoch))
	}
	return c.Epoch*ledgerEntriesPerMillisecond + 1, c.Epoch * holdsPerMillisecond
}

// CheckIDs passes if the shard may allocate count IDs of kind now. A shard that was
// never restored starts at zero, too far behind the present to reach it.
func (c *Context) CheckIDs(kind objectid.Kind, count uint64) command.Result {
	if c.Epoch != 0 && count > 0 && c.IDs.LastSequences[kind]+count > getSequenceLimit(kind, c.getElapsedMilliseconds()) {
		return command.NewResult(command.CodeIDRateLimited)
	}
	return command.Passed
}

// GetNextVersion returns the successor of a version or lease epoch, which a client
// may send back. It is above all that the shard can have issued before a restore.
func (c *Context) GetNextVersion(current uint64) uint64 {
	return max(current, c.Epoch*versionsPerMillisecond) + 1
}

// IsBeforeEpoch reports whether timestamp, a cell time, precedes the shard's last restore.
func (c *Context) IsBeforeEpoch(timestamp hlc.Timestamp) bool {
	return c.Epoch != 0 && timestamp < AddMilliseconds(epochOrigin, c.Epoch)
}
