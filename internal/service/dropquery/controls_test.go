package dropquery

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

var shardPhases = map[string]uint32{"open": 1, "sold_out": 1, "paused": 2, "closed": 3, "cancelled": 4}

// readControlledDrop reads a drop whose creator has creatorState for laggingReadCount reads, and then westState, which is empty if the west does not answer.
func readControlledDrop(t *testing.T, hasBucket bool, creatorState, westState string, laggingReadCount int) *sunreachv1.Drop {
	reader := newDropReader(format.Version3, func(id topology.ShardID) *sunreachv1.Drop {
		state := westState
		if id == 0 && laggingReadCount > 0 {
			laggingReadCount--
			state = creatorState
		}
		if state == "" {
			return nil
		}
		view := &sunreachv1.Drop{DropId: 1, State: state, ShardPhase: shardPhases[state], Terms: &sunreachv1.CreateDrop{StockCount: 1}}
		if creatorState == "sold_out" {
			view.SoldCount = 1
		}
		if hasBucket {
			view.Buckets = []*sunreachv1.DropBucket{{Shard: uint32(westShards[1])}}
		}
		return view
	})
	reader.GetWorld = func() *topology.World {
		return &topology.World{Regions: dropTestLayout, Cells: []topology.Cell{{Shards: []topology.ShardID{0}}, {Shards: westShards}}}
	}
	response, err := reader.ReadDrop(t.Context(), getDropRequest)
	if err != nil || response.GetDrop().GetShardPhase() != 0 {
		t.Fatalf("got {%v} and error=%v, expected a drop without shard_phase", response, err)
	}
	return response.GetDrop()
}

func TestGetDropShowsAControlOfAnotherRegionOrIsStale(t *testing.T) {
	for _, test := range []struct {
		creatorState, westState string
		laggingReadCount        int
		expected                string
	}{
		{"open", "open", 1000, "open false"},
		{"open", "paused", 3, "paused false"},
		{"open", "paused", 1000, "open true"},
		{"open", "closed", 1000, "open true"},
		{"open", "cancelled", 1000, "open true"},
		{"open", "", 1000, "open true"},
		{"paused", "open", 1000, "paused true"},
		{"closed", "cancelled", 1000, "closed true"},
		{"sold_out", "cancelled", 1000, "sold_out true"},
		{"sold_out", "", 1000, "sold_out true"},
	} {
		for _, hasBucket := range []bool{true, false} {
			virtualtime.RunTest(t, func(t *testing.T) {
				drop := readControlledDrop(t, hasBucket, test.creatorState, test.westState, test.laggingReadCount)
				if actual := fmt.Sprint(drop.GetState(), " ", drop.GetStale()); actual != test.expected {
					t.Errorf("%+v, has_bucket=%t: state and stale = %q", test, hasBucket, actual)
				}
			})
		}
	}
}

// The creator's cell has a second shard, and the west has two cells and one without shards.
func TestGetDropNoticesAControlOfAnyShard(t *testing.T) {
	world := &topology.World{Regions: dropTestLayout, Cells: []topology.Cell{{Shards: []topology.ShardID{0, 1}}, {Shards: westShards[:1]}, {Shards: westShards[1:]}, {}}}
	for creatorState, deciders := range map[string][]topology.ShardID{"open": {1, westShards[0], westShards[1]}, "sold_out": westShards} {
		for _, decider := range deciders {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader := newDropReader(format.Version3, func(id topology.ShardID) *sunreachv1.Drop {
					state := creatorState
					if id == decider {
						state = "cancelled"
					}
					return &sunreachv1.Drop{DropId: 1, State: state, ShardPhase: shardPhases[state]}
				})
				reader.GetWorld = func() *topology.World { return world }
				if response, err := reader.ReadDrop(t.Context(), getDropRequest); err != nil || !response.GetDrop().GetStale() {
					t.Errorf("shard=%d has cancelled the drop: got {%v} and error=%v, expected a stale drop", decider, response, err)
				}
			})
		}
	}
}

// The second shard of the west has an open auction.
func TestGetDropIsStaleWhileAnAuctionsShardHasAnotherControl(t *testing.T) {
	for name, test := range map[string]struct {
		creatorState     string
		auctionChangedAt int64
	}{"a close that the shard lacks": {"closed", 0}, "a pause and a resumption that the creator lacks": {"open", 5}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			reader := newDropReader(format.Version3, func(id topology.ShardID) *sunreachv1.Drop {
				view := &sunreachv1.Drop{
					DropId: 1, State: test.creatorState, Terms: &sunreachv1.CreateDrop{AuctionCount: 1}, OpenAuctionCount: 1,
					AuctionListingIds: []uint64{objectid.NewDropAuction(westShards[1], 0, 0)},
				}
				if id == westShards[1] {
					view.State, view.ShardPhaseChangedAt = "open", test.auctionChangedAt
				}
				view.ShardPhase = shardPhases[view.State]
				return view
			})
			reader.GetWorld = func() *topology.World {
				return &topology.World{Regions: dropTestLayout, Cells: []topology.Cell{{Shards: []topology.ShardID{0}}, {Shards: westShards}}}
			}
			if response, err := reader.ReadDrop(t.Context(), getDropRequest); err != nil || !response.GetDrop().GetStale() {
				t.Errorf("%s: got {%v} and error=%v, expected a stale drop", name, response, err)
			}
		})
	}
}

// readCurrentDrop reads a drop of format.Latest whose view is open, unless editView changes it. It also returns the shards that it asked.
func readCurrentDrop(t *testing.T, editView func(id topology.ShardID, view *sunreachv1.Drop) *sunreachv1.Drop) (*sunreachv1.Drop, []topology.ShardID) {
	var mutex sync.Mutex
	askedShards := map[topology.ShardID]bool{}
	reader := newDropReader(format.Latest, func(id topology.ShardID) *sunreachv1.Drop {
		mutex.Lock()
		defer mutex.Unlock()
		askedShards[id] = true
		return editView(id, &sunreachv1.Drop{DropId: 1, State: "open", ShardPhase: shardPhases["open"], ShardTracksConfirmations: true})
	})
	reader.GetWorld = func() *topology.World {
		return &topology.World{ClusterVersion: format.Latest, Regions: dropTestLayout, Cells: []topology.Cell{{Shards: []topology.ShardID{0}}, {Region: 1, Shards: westShards}}}
	}
	reader.IsTimeConfirmed = func() bool { return false } // No read needs this node's time.
	response, err := reader.ReadDropForPlayer(t.Context(), getDropRequest)
	if err != nil || response.GetDrop() == nil || response.GetDrop().GetShardTracksConfirmations() {
		t.Fatalf("got {%v} and error=%v, expected a drop without shard_tracks_confirmations", response, err)
	}
	return response.GetDrop(), slices.Sorted(maps.Keys(askedShards))
}

func TestGetDropAsksOnlyTheCreatorAndTheControlShards(t *testing.T) {
	t.Parallel()
	drop, shards := readCurrentDrop(t, func(_ topology.ShardID, view *sunreachv1.Drop) *sunreachv1.Drop { return view })
	if expected := []topology.ShardID{0, westShards[0]}; drop.GetStale() || !slices.Equal(shards, expected) {
		t.Errorf("stale=%t after asking shards %v, expected false after %v", drop.GetStale(), shards, expected)
	}
}

func TestGetDropIsStaleUnlessTheControlShardsAgreeOnAConfirmedVersion(t *testing.T) {
	for name, test := range map[string]struct {
		creator, west *sunreachv1.Drop
		// creatorReadCount is the number of reads that show creator.
		creatorReadCount int
		expected         string
	}{
		"confirmed during the read":    {&sunreachv1.Drop{UnconfirmedRegions: []string{"west"}}, &sunreachv1.Drop{}, 3, "stale=false regions=[] version=0 waited=true"},
		"never confirmed":              {&sunreachv1.Drop{UnconfirmedRegions: []string{"west"}}, &sunreachv1.Drop{}, 1000, "stale=true regions=[west] version=0 waited=true"},
		"unreachable":                  {&sunreachv1.Drop{UnconfirmedRegions: []string{"west"}}, nil, 1000, "stale=true regions=[west] version=0 waited=false"},
		"unconfirmed cancellation":     {&sunreachv1.Drop{State: "cancelled", UnconfirmedRegions: []string{"west"}}, nil, 1000, "stale=true regions=[west] version=0 waited=true"},
		"confirmed cancellation":       {&sunreachv1.Drop{State: "cancelled"}, nil, 1000, "stale=false regions=[] version=0 waited=false"},
		"control in the west":          {&sunreachv1.Drop{}, &sunreachv1.Drop{ShardPhaseChangedAt: 7, ControlVersion: 7}, 1000, "stale=true regions=[] version=7 waited=true"},
		"closed only in the west":      {&sunreachv1.Drop{}, &sunreachv1.Drop{State: "drawing"}, 1000, "stale=true regions=[] version=0 waited=false"},
		"closed in an excluded region": {&sunreachv1.Drop{Terms: &sunreachv1.CreateDrop{Regions: []string{"east"}}}, &sunreachv1.Drop{State: "drawing"}, 1000, "stale=false regions=[] version=0 waited=false"},
		"opened only in the west":      {&sunreachv1.Drop{State: "scheduled"}, &sunreachv1.Drop{}, 1000, "stale=true regions=[] version=0 waited=true"},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startedAt := time.Now()
			drop, _ := readCurrentDrop(t, func(id topology.ShardID, view *sunreachv1.Drop) *sunreachv1.Drop {
				switch {
				case id != 0 && test.west == nil:
					return nil
				case id != 0:
					proto.Merge(view, test.west)
				case test.creatorReadCount > 0:
					test.creatorReadCount--
					proto.Merge(view, test.creator)
				}
				return view
			})
			actual := fmt.Sprintf("stale=%t regions=%v version=%d waited=%t", drop.GetStale(), drop.GetUnconfirmedRegions(), drop.GetControlVersion(), time.Since(startedAt) > 0)
			if actual != test.expected {
				t.Errorf("%s: %s, expected %s", name, actual, test.expected)
			}
		})
	}
}

// splitWestCells gives each of the west's shards a cell of its own.
func splitWestCells(reader *Reader) {
	reader.GetWorld().Cells = []topology.Cell{{Shards: []topology.ShardID{0}}, {Region: 1, Shards: westShards[:1]}, {Region: 1, Shards: westShards[1:]}}
}

func TestGetDropNoticesAControlOfAnyCell(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		reader := newDropReader(format.Latest, func(id topology.ShardID) *sunreachv1.Drop {
			if id == westShards[1] {
				return &sunreachv1.Drop{DropId: 1, State: "paused", ShardPhase: shardPhases["paused"]}
			}
			return &sunreachv1.Drop{DropId: 1, State: "open", ShardPhase: shardPhases["open"]}
		})
		splitWestCells(reader)
		if response, err := reader.ReadDrop(t.Context(), getDropRequest); err != nil || !response.GetDrop().GetStale() {
			t.Errorf("got {%v} and error=%v, expected a stale drop", response, err)
		}
	})
}
