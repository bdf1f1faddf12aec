package derived

import (
	"errors"
	"log/slog"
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

// feedTimeline returns the region's time that an index has received after elapsed. Both are durations since the start.
type feedTimeline func(elapsed time.Duration) time.Duration

// startScriptedIndex starts an index node without peers, whose only shard has an entry per entryInterval, and a batch every 25 ms.
func startScriptedIndex(t *testing.T, entryInterval time.Duration, timeline feedTimeline) *Service {
	node := New(topology.Layout{{Name: "east", ShardCount: 1}}, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
	node.role.Store(&role{isIndexNode: true})
	startedAt := time.Now()
	go runPeriodically(t.Context(), 25*time.Millisecond, func(now time.Time) {
		received := timeline(now.Sub(startedAt))
		position := feed.Position{Index: uint64((time.Second + received) / entryInterval), Timestamp: hlc.FromTime(startedAt.Add(received))}
		if err := errors.Join(node.mirror.Receive(feed.Update{Kind: feed.KindSnapshot, Position: position}), node.mirror.ApplyRegion(t.Context(), 0, now)); err != nil {
			t.Error(err)
		}
	})
	return node
}

func TestSearchWaitsOnlyForFeedThatIsOnSchedule(t *testing.T) {
	const (
		millisecond, second  = time.Millisecond, time.Second
		busy, idle           = 10 * millisecond, 100 * millisecond
		oneWayDelay, faultAt = 125 * millisecond, 10 * second
		healAt               = faultAt + 30*second
	)
	healthy := func(elapsed time.Duration) time.Duration { return elapsed - oneWayDelay }
	quiet := func(elapsed time.Duration) time.Duration { return healthy(elapsed).Truncate(idle) }
	stalled := func(elapsed time.Duration) time.Duration { return healthy(min(elapsed, faultAt)) }
	catchingUp := func(elapsed time.Duration) time.Duration { return stalled(elapsed) + 6*max(0, elapsed-healAt) }
	changeAtFault := func(later feedTimeline) feedTimeline {
		return func(elapsed time.Duration) time.Duration {
			if elapsed <= faultAt {
				return healthy(elapsed)
			}
			return later(elapsed)
		}
	}
	endingBurst := changeAtFault(func(elapsed time.Duration) time.Duration {
		return stalled(elapsed) + (elapsed - faultAt).Truncate(125*millisecond)
	})
	delayed := changeAtFault(func(elapsed time.Duration) time.Duration { return healthy(elapsed) - 300*millisecond })
	for _, test := range []struct {
		name          string
		entryInterval time.Duration
		timeline      feedTimeline
		// The search starts at searchAt, with the token of tokenAt.
		searchAt, tokenAt time.Duration
		isMissing         bool
		maxWait           time.Duration
	}{
		{"remote_write", busy, healthy, faultAt, faultAt - oneWayDelay + 10*millisecond, false, 25 * millisecond},
		{"token_that_overtook_the_feed", busy, healthy, faultAt, faultAt, false, 150 * millisecond},
		{"token_that_overtook_a_quiet_feed", idle, quiet, faultAt, faultAt + millisecond, false, 250 * millisecond},
		{"last_write_of_a_burst", busy, endingBurst, faultAt, faultAt - oneWayDelay + millisecond, false, 125 * millisecond},
		{"start_of_an_election", busy, stalled, faultAt + 50*millisecond, faultAt - 100*millisecond, true, 110 * millisecond},
		{"rest_of_an_election", busy, stalled, faultAt + 150*millisecond, faultAt, true, 55 * millisecond},
		{"cut", busy, stalled, faultAt + second, faultAt, true, 0},
		{"delayed_feed", busy, delayed, 2 * faultAt, 2*faultAt - oneWayDelay, true, 55 * millisecond},
		{"delayed_feed_with_token_of_other_copy", busy, delayed, 2 * faultAt, delayed(2*faultAt + 25*millisecond), false, 25 * millisecond},
		{"catch_up_with_token_of_write", busy, catchingUp, healAt + 5*second, healAt + 5*second - oneWayDelay, true, 0},
		{"catch_up_with_token_of_other_copy", busy, catchingUp, healAt + second, catchingUp(healAt+second) + 2*second, true, 0},
		{"catch_up_with_token_of_next_step", busy, catchingUp, healAt + second, catchingUp(healAt + second + 25*millisecond), false, 25 * millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				node := startScriptedIndex(t, test.entryInterval, test.timeline)
				request := &sunreachv1.SearchListingsRequest{ConsistencyToken: token.Format(0, int64(hlc.FromTime(time.Now().Add(test.tokenAt))))}
				time.Sleep(test.searchAt + millisecond)
				startedAt := time.Now()
				page := answerSearches(t, node, request)[0].response.GetListingPage()
				if wait := time.Since(startedAt); page == nil || (len(page.GetMissingRegions()) > 0) != test.isMissing || wait > test.maxWait {
					t.Errorf("page = %v after %v of virtual time, expected is_missing=%t within %v", page, wait, test.isMissing, test.maxWait)
				}
			})
		})
	}
}
