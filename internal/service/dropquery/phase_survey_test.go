package dropquery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// largeWorld has one shard in each cell. Shard 0 has created its drops. A read sees the state at its start, and takes roundTrip.
type largeWorld struct {
	*Reader
	callCount atomic.Int64
	// pausedShards and failedShards have shard IDs as keys. A pause is of drop 1.
	pausedShards, failedShards sync.Map
}

func newLargeWorld(version format.Version, cellCount int) *largeWorld {
	w := new(largeWorld)
	w.Reader = newReaderAt(version, w.readShard)
	w.SurveyRegion = w.SurveyPhases
	world := w.GetWorld()
	world.Regions = topology.Layout{{Name: "east", ShardCount: cellCount}}
	for shard := range topology.ShardID(cellCount) {
		world.Cells = append(world.Cells, topology.Cell{Shards: []topology.ShardID{shard}})
	}
	return w
}

func (w *largeWorld) readShard(_ context.Context, shard topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	w.callCount.Add(1)
	_, isPaused := w.pausedShards.Load(shard)
	_, hasFailed := w.failedShards.Load(shard)
	if time.Sleep(roundTrip); hasFailed {
		return nil, errors.New("the shard is unreachable")
	}
	buildView := func(id uint64) *sunreachv1.Drop {
		if isPaused && id == 1 {
			return &sunreachv1.Drop{DropId: id, State: "paused", ShardPhase: shardPhases["paused"], ShardPhaseChangedAt: 7, ControlVersion: 7}
		}
		return &sunreachv1.Drop{DropId: id, State: "open", ShardPhase: shardPhases["open"]}
	}
	if query := request.GetGetDrop(); query != nil {
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: buildView(query.GetDropId())}}, nil
	}
	page := new(sunreachv1.DropPage)
	for _, id := range queries.ParseDropPhasesRequest(request) {
		if view := buildView(id); view.GetControlVersion() != 0 {
			page.Drops = append(page.Drops, view)
		}
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: page}}, nil
}

func (w *largeWorld) requireDrop(t *testing.T, id uint64, expected string) {
	t.Helper()
	response, err := w.ReadDrop(t.Context(), buildGetDropRequest(id))
	drop := response.GetDrop()
	if actual := fmt.Sprintf("%s stale=%t version=%d", drop.GetState(), drop.GetStale(), drop.GetControlVersion()); err != nil || actual != expected {
		t.Errorf("drop_id=%d is %s with error=%v, expected %s", id, actual, err, expected)
	}
}

func TestCallsOfWatchedDropsDoNotGrowWithTheCells(t *testing.T) {
	const dropCount, readCount, readInterval = 20, 20, 50 * time.Millisecond
	for version, maxSurveyCallsPerSecond := range map[format.Version]float64{format.Version4: 0, format.Latest: 1000} {
		for _, cellCount := range []int{10, 50, 200} {
			virtualtime.RunTest(t, func(t *testing.T) {
				world, startedAt := newLargeWorld(version, cellCount), time.Now()
				var reads sync.WaitGroup
				for range readCount {
					for id := range uint64(dropCount) {
						reads.Go(func() { world.requireDrop(t, id+1, "open stale=false version=0") })
					}
					time.Sleep(readInterval)
				}
				reads.Wait()
				// Each read asks the creator, which is also the control shard.
				limit := dropCount*readCount + int64(maxSurveyCallsPerSecond*(time.Since(startedAt)+world.getSurveyInterval()).Seconds())
				if callCount := world.callCount.Load(); callCount > limit {
					t.Errorf("version=%d, cell_count=%d: call_count=%d, expected at most %d", version, cellCount, callCount, limit)
				}
			})
		}
	}
}

func TestSurveyShowsAnEarlierControlOrFailureOfAnyCell(t *testing.T) {
	const cellCount = 10
	for shard := topology.ShardID(1); shard < cellCount; shard++ {
		virtualtime.RunTest(t, func(t *testing.T) {
			world := newLargeWorld(format.Latest, cellCount)
			world.requireDrop(t, 1, "open stale=false version=0")
			// The survey of this read has started before the pause, so the next read must not share it.
			var reads sync.WaitGroup
			reads.Go(func() { world.requireDrop(t, 1, "open stale=false version=0") })
			time.Sleep(roundTrip / 2)
			world.pausedShards.Store(shard, nil)
			reads.Go(func() { world.requireDrop(t, 2, "open stale=false version=0") })
			world.requireDrop(t, 1, "open stale=true version=7")
			reads.Wait()

			reads.Go(func() { world.requireDrop(t, 1, "paused stale=false version=7") })
			time.Sleep(roundTrip / 2)
			world.pausedShards.Store(topology.ShardID(0), nil)
			reads.Wait()

			world.failedShards.Store(shard, nil)
			world.requireDrop(t, 2, "open stale=true version=0")
		})
	}
}

func TestDropIsStaleWhileTheSurveyingNodeIsSilent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		world := newLargeWorld(format.Latest, 10)
		world.SurveyRegion = func(ctx context.Context, _ *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		startedAt := time.Now()
		if world.requireDrop(t, 1, "open stale=true version=0"); time.Since(startedAt) > pageRowTimeout {
			t.Errorf("the read took %v, expected at most %v", time.Since(startedAt), pageRowTimeout)
		}
		time.Sleep(surveyCallTimeout)
	})
}
