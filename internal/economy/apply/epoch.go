package apply

import (
	"cmp"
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

func toEpochMilliseconds(timestamp hlc.Timestamp) uint64 {
	return uint64(max(timestamp-epochOrigin, 0)) / uint64(time.Millisecond/time.Microsecond)
}

// getLastMillisecond returns the last millisecond whose ranges the shard may use.
func (c *Context) getLastMillisecond() uint64 {
	if c.EpochClock.isRunning() {
		return c.Epoch + uint64(c.EpochClock.age.Milliseconds())
	}
	return toEpochMilliseconds(c.Clock.Now)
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
func (c *Context) StartEpoch(cellTime hlc.Timestamp) (ledgerSequence, holdID uint64) {
	if !c.Superseded.OmitsEpochClock {
		c.selectEpoch(cellTime)
	} else {
		c.Epoch = max(c.Epoch+1, min(c.getLastMillisecond(), maxEpoch))
	}
	if c.IsResumed {
		c.ResumedEpoch = max(c.ResumedEpoch, c.Epoch)
	}
	for kind, last := range c.IDs.LastSequences {
		c.IDs.LastSequences[kind] = max(last, getSequenceLimit(objectid.Kind(kind), c.Epoch))
	}
	return c.Epoch*ledgerEntriesPerMillisecond + 1, c.Epoch * holdsPerMillisecond
}

// selectEpoch takes the later of two machines' times, because one of them may be behind the previous world's end.
func (c *Context) selectEpoch(cellTime hlc.Timestamp) {
	previous, operatorTime := c.EpochClock, c.EpochClock.RestoredAt
	if c.IsResumed {
		operatorTime = 0 // RestoredAt is that of an earlier restore, and its age is no lead.
	}
	start, lastUsed := toEpochMilliseconds(max(cellTime, operatorTime)), c.Epoch
	if c.Epoch != 0 {
		lastUsed = max(c.Epoch, c.getLastMillisecond())
	}
	if start <= lastUsed {
		// The previous restore had a clock that was ahead, so the lost numbers are as far ahead.
		start += previous.lead
	}
	c.Epoch = max(c.Epoch+1, min(max(lastUsed+1, start), maxEpoch))
	lead := c.Epoch - min(c.Epoch, toEpochMilliseconds(min(cellTime, cmp.Or(operatorTime, cellTime))))
	c.EpochClock = EpochClock{RestoredAt: previous.RestoredAt, startedAt: c.Clock.Now, lead: lead, cellTime: cellTime}
}

// GetLedgerDelay returns how long a restored shard needs until it owns every ledger sequence below nextSequence.
func (c *Context) GetLedgerDelay(nextSequence uint64) time.Duration {
	limit := c.getLastMillisecond()*ledgerEntriesPerMillisecond + 1
	if !c.EpochClock.isRunning() || nextSequence <= limit {
		return 0
	}
	return time.Duration((nextSequence-limit-1)/ledgerEntriesPerMillisecond+1) * time.Millisecond
}

// CheckIDs passes if the shard may allocate count IDs of kind now. A shard that was
// never restored starts at zero, too far behind the present to reach it.
func (c *Context) CheckIDs(kind objectid.Kind, count uint64) command.Result {
	if c.Epoch != 0 && count > 0 && c.IDs.LastSequences[kind]+c.countSkippedIDs(kind, count)+count > getSequenceLimit(kind, c.getLastMillisecond()) {
		return command.NewResult(command.CodeIDRateLimited)
	}
	return command.Passed
}

// GetNextVersion returns the successor of a version or lease epoch, which a client
// may send back. It is above all that the shard can have issued before a restore.
func (c *Context) GetNextVersion(current uint64) uint64 {
	return max(current, c.Epoch*versionsPerMillisecond) + 1
}

// GetMaxLostVersion returns a bound of the versions from before a shard's last restore, or zero if it has had none.
// gapBounds are those of its ledger, whose last gap ends at the sequence that StartEpoch has returned.
func GetMaxLostVersion(gapBounds []uint64) uint64 {
	if len(gapBounds) == 0 {
		return 0
	}
	return gapBounds[len(gapBounds)-1] / ledgerEntriesPerMillisecond * versionsPerMillisecond
}

// GetNextMovableVersion is GetNextVersion for an item's version or a lease epoch. Those move
// between shards, so another shard's lost entries may have issued the successor of current.
func (c *Context) GetNextMovableVersion(current uint64) uint64 {
	return c.GetNextVersion(max(current, c.ResumedEpoch*versionsPerMillisecond))
}

// GetMessageEpoch returns the value for message.Envelope.Epoch.
func (c *Context) GetMessageEpoch() uint64 {
	if c.Superseded.SendsOwnEpoch {
		return c.Epoch
	}
	return c.ResumedEpoch
}

// IsBeforeEpoch reports whether timestamp, a cell time, precedes the shard's last restore.
func (c *Context) IsBeforeEpoch(timestamp hlc.Timestamp) bool {
	return c.Epoch != 0 && timestamp < cmp.Or(c.EpochClock.startedAt, AddMilliseconds(epochOrigin, c.Epoch))
}
