package apply

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// EpochClock measures how long a shard has run since a restore under format.Version3, and is zero otherwise.
// It ignores steps of the cell's clock, so they neither stop the shard's ranges nor move them far ahead.
type EpochClock struct {
	// RestoredAt is the time of the machine that ran the restore. It is the same on every shard, so it identifies the restore.
	RestoredAt hlc.Timestamp
	// startedAt is Clock.Now in that entry.
	startedAt hlc.Timestamp
	// lead is the most by which Context.Epoch was ahead of a clock at the restore, in milliseconds.
	lead uint64
	age  time.Duration
	// cellTime is the time up to which age is counted.
	cellTime hlc.Timestamp
}

func (c *EpochClock) isRunning() bool { return c.startedAt != 0 }

// Advance takes the cell time of each entry, which can be behind Clock.Now.
func (c *EpochClock) Advance(cellTime hlc.Timestamp) {
	if elapsed := cellTime.Sub(c.cellTime); c.isRunning() && (elapsed > 0 || elapsed < -hlc.MaxFollowedStep) {
		c.age, c.cellTime = c.age+min(max(elapsed, 0), hlc.MaxGap), cellTime
	}
}

// Append appends tag and the clock to buffer, unless the clock is zero.
func (c *EpochClock) Append(buffer []byte, tag uint8) []byte {
	if *c == (EpochClock{}) {
		return buffer
	}
	buffer = append(buffer, tag)
	for _, field := range [...]uint64{uint64(c.RestoredAt), uint64(c.startedAt), c.lead, uint64(c.age), uint64(c.cellTime)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// ReadEpochClock reads a value written by EpochClock.Append.
func ReadEpochClock(decoder *wire.Decoder, tag uint8) EpochClock {
	if !decoder.SkipTag(tag) {
		return EpochClock{}
	}
	read := decoder.ReadUvarint
	return EpochClock{hlc.Timestamp(read()), hlc.Timestamp(read()), read(), time.Duration(read()), hlc.Timestamp(read())}
}
