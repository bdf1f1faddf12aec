package shard

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// A proposal fails if a handover has just begun, and the leader continues if that is cancelled.
func TestGapIsMarkedAfterFailedProposal(t *testing.T) {
	const stoppedAt, gap = hlc.Timestamp(1_800_000_000_000_000), 30 * 24 * time.Hour
	store := kv.NewMemory()
	store.Apply(economy.NewGenesis(0, topology.Layout{{Name: "europe", ShardCount: 1}}, catalog.GetDefault()))
	state, err := economy.Load(0, store)
	if err != nil {
		t.Fatal(err)
	}
	state.Apply(1, new(economy.EntryBuilder).Finish(stoppedAt, 0), new(economy.Output))
	engine := &Engine{host: new(replication.Host)}
	engine.host.GetSteadyClock().Advance(0, stoppedAt.Add(gap))
	engine.hybridClock.Advance(0, engine.GetCellTime())
	l := &leader{engine: engine, replica: &replica{State: state}, timestamp: stoppedAt, cellTime: stoppedAt}

	l.advanceTime() // The entry of this time is not appended.
	var entries [][]byte
	for range 2 {
		var builder economy.EntryBuilder
		builder.AddCellTime(l.advanceTime())
		entries = append(entries, builder.Finish(l.timestamp, 0))
	}
	for index, entry := range entries {
		state.Apply(uint64(2+index), entry, new(economy.Output))
	}
	if actual := state.GetClock().UnconfirmedGap; actual.Round(time.Second) != gap {
		t.Errorf("unconfirmed gap = %v, expected %v", actual, gap)
	}
}

// A new leader of the first release answers with the timestamp of its last entry before a downtime.
func TestTimestampIsADateSampleOnlyOnceItHasAdvanced(t *testing.T) {
	const stoppedAt = hlc.Timestamp(1_800_000_000_000_000)
	world := &topology.World{Regions: topology.Layout{{Name: "europe"}}, Cells: []topology.Cell{{Name: "europe-1", Nodes: []topology.Node{{ID: 1}}}}}
	engine := &Engine{health: health.NewReachability(1, world, 0)}
	engine.date = dateCheck{samples: map[string]hlc.Timestamp{}, firstTimestamps: map[string]hlc.Timestamp{}}
	read, currentTime := dateRead{engine, &world.Cells[0]}, stoppedAt.Add(5*time.Minute)
	for _, step := range []struct{ answer, expected hlc.Timestamp }{{0, 0}, {stoppedAt, 0}, {stoppedAt, 0}, {currentTime, currentTime}} {
		result := &sunreachv1.ReadResponse_ShardLedger{ShardLedger: &sunreachv1.ShardLedger{Timestamp: int64(step.answer)}}
		read.Complete([]*Call{{Response: &sunreachv1.ReadResponse{Result: result}}})
		if actual := engine.date.samples["europe-1"]; actual != step.expected {
			t.Fatalf("sample=%d after timestamp=%d, expected %d", actual, step.answer, step.expected)
		}
	}
}
