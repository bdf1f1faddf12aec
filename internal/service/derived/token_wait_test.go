package derived

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/feed"
)

// feedTimeline returns the shard's time that an index has received after elapsed. Both are durations since the start.
type feedTimeline func(elapsed time.Duration) time.Duration

const (
	scriptedFeedDelay = 125 * time.Millisecond
	// scriptedChangeAt is when a timeline stops being getBusyTime.
	scriptedChangeAt = 10 * time.Second
)

// getBusyTime is the feedTimeline of a busy shard in the farthest region.
func getBusyTime(elapsed time.Duration) time.Duration { return elapsed - scriptedFeedDelay }

// getIdleTime is that of a shard with an entry every 100 ms.
func getIdleTime(elapsed time.Duration) time.Duration {
	return getBusyTime(elapsed).Truncate(100 * time.Millisecond)
}

// changeTimeline returns a timeline that is getBusyTime until scriptedChangeAt, and later afterwards.
func changeTimeline(later feedTimeline) feedTimeline {
	return func(elapsed time.Duration) time.Duration {
		if elapsed <= scriptedChangeAt {
			return getBusyTime(elapsed)
		}
		return later(elapsed)
	}
}

// shiftTimeline adds offset to timeline from scriptedChangeAt.
func shiftTimeline(timeline feedTimeline, offset time.Duration) feedTimeline {
	return changeTimeline(func(elapsed time.Duration) time.Duration { return timeline(elapsed) + offset })
}

// startScriptedIndex starts an index node without peers, with a shard per timeline, and a batch every 25 ms.
// The shard of a nil timeline is never loaded.
func startScriptedIndex(t *testing.T, timelines []feedTimeline) *Service {
	node := New(topology.Layout{{Name: "east", ShardCount: len(timelines)}}, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	node.role.Store(&role{isIndexNode: true})
	startedAt := time.Now()
	go runPeriodically(t.Context(), 25*time.Millisecond, func(now time.Time) {
		for shard, timeline := range timelines {
			if timeline == nil {
				continue
			}
			shardID := topology.NewShardID(0, shard)
			previous := node.mirror.GetCursor(shardID).Position
			position := feed.Position{Index: previous.Index + 1, Timestamp: hlc.FromTime(startedAt.Add(timeline(now.Sub(startedAt))))}
			var err error
			if previous.Index == 0 {
				err = node.mirror.Receive(feed.Update{Kind: feed.KindSnapshot, Shard: shardID, Position: position})
			} else if position.Timestamp > previous.Timestamp {
				err = node.mirror.Publish(shardID, previous.Index, position, nil)
			}
			if err != nil {
				t.Error(err)
			}
		}
		if err := node.mirror.ApplyRegion(t.Context(), 0, now); err != nil {
			t.Error(err)
		}
	})
	return node
}

// searchWithToken reports whether a search with timestamp as its token has missing_regions, and how long it took.
func searchWithToken(t *testing.T, node *Service, timestamp time.Time) (isMissing bool, wait time.Duration) {
	startedAt := time.Now()
	response := answerSearches(t, node, &sunreachv1.SearchListingsRequest{ConsistencyToken: token.Format(0, int64(hlc.FromTime(timestamp)))})[0].response
	if response.GetListingPage() == nil {
		t.Fatalf("response = %v, expected a page", response)
	}
	return len(response.GetListingPage().GetMissingRegions()) > 0, time.Since(startedAt)
}

func TestSearchOfHealthyFeedHasNoMissingRegions(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	delayIdleTime := func(elapsed time.Duration) time.Duration { return getIdleTime(elapsed - 125*millisecond) }
	offsetIdleTime := func(elapsed time.Duration) time.Duration { return getIdleTime(elapsed-10*millisecond) + 10*millisecond }
	stepIdleTime := func(elapsed time.Duration) time.Duration {
		if received := getIdleTime(elapsed); received <= getBusyTime(scriptedChangeAt) {
			return received
		}
		return getIdleTime(elapsed) + time.Minute
	}
	for name, timelines := range map[string][]feedTimeline{
		"busy":              {getBusyTime},
		"idle":              {getIdleTime},
		"light_load":        {getBusyTime, changeTimeline(getIdleTime), changeTimeline(offsetIdleTime)},
		"end_of_burst":      {changeTimeline(getIdleTime), changeTimeline(offsetIdleTime)},
		"longer_round_trip": {changeTimeline(delayIdleTime)},
		"clock_step_back": {changeTimeline(func(elapsed time.Duration) time.Duration {
			return getIdleTime(elapsed) - min(400*millisecond, (elapsed-scriptedChangeAt)/2)
		})},
		"clock_step_forward":           {shiftTimeline(getIdleTime, 450*millisecond)},
		"large_clock_step_forward":     {shiftTimeline(getBusyTime, time.Minute)},
		"clock_step_before_idle_shard": {shiftTimeline(getBusyTime, time.Minute), stepIdleTime},
		"clock_behind_the_cell":        {func(elapsed time.Duration) time.Duration { return getIdleTime(elapsed) - 5*second }},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				node, startedAt := startScriptedIndex(t, timelines), time.Now()
				time.Sleep(scriptedChangeAt - second)
				for index := 0; time.Since(startedAt) < scriptedChangeAt+5*second; index++ {
					// A token overtakes the feed by up to the one-way delay.
					elapsed, lead := time.Since(startedAt), scriptedFeedDelay*time.Duration(index%6)/5
					if isMissing, wait := searchWithToken(t, node, startedAt.Add(timelines[0](elapsed+lead)+millisecond)); isMissing {
						t.Fatalf("the search at %v has missing_regions after %v of virtual time", elapsed, wait)
					}
					time.Sleep(time.Duration(index%7) * 13 * millisecond)
				}
			})
		})
	}
}

func TestSearchWaitsOnlyForLiveShardsWhileAnotherIsDown(t *testing.T) {
	// The search starts 1 ms after its token, and ends with the batch in which the live shard reaches it.
	const expectedWait = scriptedFeedDelay - time.Millisecond
	stalled := func(elapsed time.Duration) time.Duration { return getBusyTime(min(elapsed, scriptedChangeAt)) }
	for name, test := range map[string]struct {
		liveTimeline, downTimeline feedTimeline
	}{
		"busy_and_stalled":    {getBusyTime, stalled},
		"idle_and_stalled":    {getIdleTime, stalled},
		"idle_and_not_loaded": {getIdleTime, nil},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				node, tokenAt := startScriptedIndex(t, []feedTimeline{test.liveTimeline, test.downTimeline}), time.Now().Add(2*scriptedChangeAt)
				time.Sleep(time.Until(tokenAt) + time.Millisecond)
				if isMissing, wait := searchWithToken(t, node, tokenAt); !isMissing || wait != expectedWait {
					t.Errorf("is_missing=%t after %v of virtual time, expected true after %v", isMissing, wait, expectedWait)
				}
				view, required := node.takeIndexView(), token.Token{int64(hlc.FromTime(tokenAt))}
				if omitted := view.listLaggingShards(topology.RegionSet(0).With(0), &required); !slices.Equal(omitted, []topology.ShardID{topology.NewShardID(0, 1)}) {
					t.Errorf("omitted shards = %v, expected only the one with index 1", omitted)
				}
			})
		})
	}
}

func TestSearchDoesNotWaitForFeedThatIsCutOffOrCatchingUp(t *testing.T) {
	const (
		millisecond, second = time.Millisecond, time.Second
		faultAt             = scriptedChangeAt
		healAt              = faultAt + 30*second
	)
	stalled := func(elapsed time.Duration) time.Duration { return getBusyTime(min(elapsed, faultAt)) }
	catchingUp := func(elapsed time.Duration) time.Duration {
		return min(getBusyTime(elapsed), stalled(elapsed)+6*max(0, elapsed-healAt))
	}
	fallingBehind := changeTimeline(func(elapsed time.Duration) time.Duration { return stalled(elapsed) + (elapsed-faultAt)/2 })
	for _, test := range []struct {
		name      string
		timelines []feedTimeline
		// The search starts at searchAt, with the token of tokenAt.
		searchAt, tokenAt time.Duration
		isMissing         bool
		maxWait           time.Duration
	}{
		{"remote_write", []feedTimeline{getBusyTime}, faultAt, getBusyTime(faultAt) + 10*millisecond, false, 25 * millisecond},
		{"write_after_clock_step", []feedTimeline{shiftTimeline(getBusyTime, time.Minute)}, faultAt - 100*millisecond, faultAt - 110*millisecond + time.Minute, false, 125 * millisecond},
		{"start_of_cut", []feedTimeline{stalled}, faultAt + 150*millisecond, faultAt, true, 250 * millisecond},
		{"cut", []feedTimeline{stalled}, faultAt + second, faultAt, true, 0},
		{"stalled_shard", []feedTimeline{getBusyTime, stalled}, faultAt + second, getBusyTime(faultAt + second), true, 0},
		{"feed_that_falls_behind", []feedTimeline{fallingBehind}, faultAt + 2*second, getBusyTime(faultAt + 2*second), true, 0},
		{"catch_up_with_token_of_write", []feedTimeline{catchingUp}, healAt + 5*second, getBusyTime(healAt + 5*second), true, 0},
		{"catch_up_with_token_of_other_copy", []feedTimeline{catchingUp}, healAt + second, catchingUp(healAt+second) + 2*second, true, 0},
		{"catch_up_with_token_of_next_step", []feedTimeline{catchingUp}, healAt + second, catchingUp(healAt + second + 25*millisecond), false, 25 * millisecond},
		{"after_catch_up", []feedTimeline{catchingUp}, healAt + 7*second, healAt + 7*second, false, 125 * millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				node, startedAt := startScriptedIndex(t, test.timelines), time.Now()
				time.Sleep(test.searchAt + millisecond)
				if isMissing, wait := searchWithToken(t, node, startedAt.Add(test.tokenAt)); isMissing != test.isMissing || wait > test.maxWait {
					t.Errorf("is_missing=%t after %v of virtual time, expected %t within %v", isMissing, wait, test.isMissing, test.maxWait)
				}
			})
		})
	}
}
