package economytest

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// AcceptClocks sets the time of every shard back to now, as an operator does after correcting a wrong date.
func (w *World) AcceptClocks(now hlc.Timestamp) {
	w.Now = now
	for _, shard := range w.Shards {
		shard.Builder.AddCellTime(hlc.EntryTime{Timestamp: now, CellTime: now, Continuity: hlc.Accepted})
	}
	w.RunUntilIdle()
}

// AdvanceWithEntries is AdvanceTime for shards that keep logging entries, as serving ones do.
func (w *World) AdvanceWithEntries(duration time.Duration) {
	for end := w.Now.Add(duration); w.Now < end; {
		w.Now = min(end, w.Now.Add(500*time.Millisecond))
		for _, shard := range w.Shards {
			w.CommitEntry(shard)
		}
		w.RunUntilIdle()
	}
}

// AdvanceTime adds duration to the time at once, and runs until the world is idle.
func (w *World) AdvanceTime(duration time.Duration) {
	w.Now = w.Now.Add(duration)
	w.RunUntilIdle()
}

// GetCellTime returns the time of the clocks of shard's region.
func (w *World) GetCellTime(shard topology.ShardID) hlc.Timestamp {
	if shard.Region() == 0 {
		return w.Now.Add(w.EastClockOffset + w.CellTimeOffsets[0])
	}
	return w.Now.Add(w.CellTimeOffsets[shard.Region()])
}
