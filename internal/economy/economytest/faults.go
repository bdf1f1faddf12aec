package economytest

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/dropquery"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// FaultyWorld is a world whose regions are cut off and stopped independently, and whose running shards log two entries a second.
type FaultyWorld struct {
	*World
	AllShards                  []*Shard
	CutRegions, StoppedRegions topology.RegionSet
}

// NewFaultyWorld returns a world of DefaultLayout without faults.
func NewFaultyWorld(t *testing.T, seed uint64) *FaultyWorld {
	w := NewWorld(t, DefaultLayout, seed)
	return &FaultyWorld{World: w, AllShards: w.Shards}
}

// SetFaults replaces the sets of stopped and of partitioned regions.
func (w *FaultyWorld) SetFaults(cutRegions, stoppedRegions topology.RegionSet) {
	w.CutRegions, w.StoppedRegions, w.Shards = cutRegions, stoppedRegions, nil
	w.RestoreLinks()
	w.Isolated, w.isPartitionDetected = cutRegions|stoppedRegions, true
	for _, shard := range w.AllShards {
		if stoppedRegions.Contains(shard.ID.Region()) {
			shard.WasDown = true
			continue
		}
		if w.Shards = append(w.Shards, shard); shard.WasDown {
			w.CommitEntry(shard) // The first entry precedes every message.
		}
	}
}

// EndFaults restarts and reconnects all regions, and checks the invariants and the checkpoints.
func (w *FaultyWorld) EndFaults() {
	w.SetFaults(0, 0)
	w.AdvanceWithEntries(2 * time.Second)
	w.CheckInvariants()
	w.CheckDrained()
	w.RequireReload()
}

// SetRegionVersion sets the version of the next entries of the shards of region.
func (w *FaultyWorld) SetRegionVersion(region topology.RegionID, version format.Version) {
	for _, shard := range w.AllShards {
		if shard.ID.Region() == region {
			shard.Builder.Version = version
		}
	}
}

// ReadDrop is get_drop on a node of region, without its wait for reports. afterCreator runs between the reads of the creator and of the other shards.
func (w *FaultyWorld) ReadDrop(id uint64, region topology.RegionID, afterCreator func()) *sunreachv1.ReadResponse {
	var mutex sync.Mutex
	reader := dropquery.Reader{Node: dropquery.Node{
		GetWorld: func() *topology.World {
			return &topology.World{ClusterVersion: format.Latest, Regions: w.Layout, Cells: []topology.Cell{{Shards: w.Layout.ListShards()}}}
		},
		GetCellTime: func() time.Time { return time.UnixMicro(int64(w.Now)) },
		ReadShard: func(_ context.Context, shard topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if w.IsLinkCut(region, shard.Region()) || w.StoppedRegions.Contains(shard.Region()) {
				return protocol.BuildReadError(command.CodeRegionUnreachable, "shard %s is unreachable", shard), nil
			}
			response, _ := w.ByID[shard].Leader.Reader.Query(request)
			if afterCreator != nil {
				afterCreator()
				afterCreator = nil
			}
			return response, nil
		},
	}}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	response, _ := reader.ReadDrop(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}})
	return response
}

// SetRegionDelay sets the delay of packets between regions. Packets within a region have none.
func (w *FaultyWorld) SetRegionDelay(delay time.Duration) {
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		if source.Region() == destination.Region() {
			return 0
		}
		return delay
	}
}

// StopRegion makes the shards of region apply no entry until restart. Their messages stay queued.
func (w *World) StopRegion(region topology.RegionID) (restart func()) {
	all := w.Shards
	w.IsolateRegion(region, true)
	w.Shards = slices.DeleteFunc(slices.Clone(all), func(shard *Shard) bool { return shard.ID.Region() == region })
	return func() {
		for _, shard := range all {
			shard.WasDown = shard.WasDown || shard.ID.Region() == region
		}
		w.Shards = all
		w.RestartLeaders()
		for _, shard := range all { // The first entry precedes every message.
			w.CommitEntry(shard)
		}
		w.RestartLeaders()
	}
}
