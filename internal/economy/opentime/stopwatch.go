package opentime

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Stopwatch is a drop's own open time: the part of its shard's during which the drop is open and not paused.
// The zero value is stopped at zero.
type Stopwatch struct {
	// elapsed is the reading at startedAt, or at the last Stop.
	elapsed Time
	// startedAt is in the shard's open time, and zero unless isRunning.
	startedAt Time
	isRunning bool
}

// ShardStopwatch always reads the shard's open time.
var ShardStopwatch = Stopwatch{isRunning: true}

// Start resumes a stopped stopwatch at the shard's open time startedAt. It does nothing to a running one.
func (s *Stopwatch) Start(startedAt Time) {
	if !s.isRunning {
		s.startedAt, s.isRunning = startedAt, true
	}
}

// Stop stops the stopwatch at the shard's open time now. The caller has settled every deadline that is due.
func (s *Stopwatch) Stop(now Time) { *s = Stopwatch{elapsed: s.GetElapsed(now)} }

// IsRunning reports whether the stopwatch follows the shard's open time.
func (s Stopwatch) IsRunning() bool { return s.isRunning }

// GetElapsed returns the reading at the shard's open time now.
func (s Stopwatch) GetElapsed(now Time) Time {
	if !s.isRunning {
		return s.elapsed
	}
	return s.elapsed + now - s.startedAt
}

// ToShardTime returns the shard's open time at which a running stopwatch reaches deadline. A deadline that it
// had passed in a grace period before its Stop follows the Start, so every control of the pause precedes it.
func (s Stopwatch) ToShardTime(deadline Time) Time { return s.startedAt + max(deadline-s.elapsed, 1) }

// IsDue reports whether deadline, a reading of the stopwatch, has passed.
func (s Stopwatch) IsDue(clock *Clock, deadline Time) bool {
	return s.isRunning && clock.IsDue(s.ToShardTime(deadline))
}

// GetEarliestClose is Clock.GetEarliestClose for deadline, a reading of the stopwatch. It assumes that a stopped one starts now.
func (s Stopwatch) GetEarliestClose(clock *Clock, deadline Time) hlc.Timestamp {
	s.Start(clock.Now)
	return clock.GetEarliestClose(s.ToShardTime(deadline))
}

// Append appends the stopwatch's encoding to buffer.
func (s Stopwatch) Append(buffer []byte) []byte {
	return wire.AppendBool(records.AppendIntegers(buffer, uint64(s.elapsed), uint64(s.startedAt)), s.isRunning)
}

// Decode reads a value written by Append.
func (s *Stopwatch) Decode(decoder *wire.Decoder) {
	*s = Stopwatch{elapsed: Time(decoder.ReadUvarint()), startedAt: Time(decoder.ReadUvarint()), isRunning: decoder.ReadBool()}
}
