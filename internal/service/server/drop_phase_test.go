package server

import (
	"errors"
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

var shardPhases = map[string]uint32{"open": 1, "sold_out": 1, "paused": 2, "closed": 3, "cancelled": 4}

// readControlledDrop reads a drop whose creator has creatorState for laggingReadCount reads, and then westState, which is empty if the west does not answer.
func readControlledDrop(t *testing.T, hasBucket bool, creatorState, westState string, laggingReadCount int) *sunreachv1.Drop {
	reader := newDropReader(func(id topology.ShardID) *sunreachv1.Drop {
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
	reader.getWorld = func() *topology.World {
		return &topology.World{Cells: []topology.Cell{{Shards: []topology.ShardID{0}}, {Shards: westShards}}}
	}
	response, err := reader.readDrop(t.Context(), getDropRequest)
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
	world := &topology.World{Cells: []topology.Cell{{Shards: []topology.ShardID{0, 1}}, {Shards: westShards[:1]}, {Shards: westShards[1:]}, {}}}
	for creatorState, deciders := range map[string][]topology.ShardID{"open": {1, westShards[0], westShards[1]}, "sold_out": westShards} {
		for _, decider := range deciders {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader := newDropReader(func(id topology.ShardID) *sunreachv1.Drop {
					state := creatorState
					if id == decider {
						state = "cancelled"
					}
					return &sunreachv1.Drop{DropId: 1, State: state, ShardPhase: shardPhases[state]}
				})
				reader.getWorld = func() *topology.World { return world }
				if response, err := reader.readDrop(t.Context(), getDropRequest); err != nil || !response.GetDrop().GetStale() {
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
			reader := newDropReader(func(id topology.ShardID) *sunreachv1.Drop {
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
			reader.getWorld = func() *topology.World {
				return &topology.World{Cells: []topology.Cell{{Shards: []topology.ShardID{0}}, {Shards: westShards}}}
			}
			if response, err := reader.readDrop(t.Context(), getDropRequest); err != nil || !response.GetDrop().GetStale() {
				t.Errorf("%s: got {%v} and error=%v, expected a stale drop", name, response, err)
			}
		})
	}
}

// Before format.Version3 a view has no shard_phase.
func TestGetDropOfVersion2ShowsAControlOfAnotherRegionOrIsStale(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		reader := newDropReader(func(id topology.ShardID) *sunreachv1.Drop {
			view := &sunreachv1.Drop{
				DropId: 1, State: "cancelled", Terms: &sunreachv1.CreateDrop{StockCount: 1}, Buckets: []*sunreachv1.DropBucket{{Shard: uint32(westShards[0])}},
			}
			if id == 0 {
				view.State = "open"
			}
			return view
		})
		response, err := reader.readDrop(t.Context(), getDropRequest)
		if err != nil {
			t.Fatal(err)
		}
		var failure error
		if drop := response.GetDrop(); drop.GetState() == "open" && !drop.GetStale() {
			failure = errors.New("the drop is open and has no stale mark, although the west has cancelled it")
		}
		expectedfailure.Require(t, "engine-1", failure)
	})
}
