package dropquery

import (
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// The creator has sold two copies, and the west's bucket has heard of one.
func TestGetDropThatAllowsAStaleAnswerNeedsNoCreator(t *testing.T) {
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for name, testCase := range map[string]struct {
			isUnannounced bool
			// isCut has an element for each read, and expected the last one's sold_count, stale and error.
			isCut    []bool
			expected string
		}{
			"creator answers":       {false, []bool{false}, "2 false "},
			"creator is cut":        {false, []bool{true}, "1 true "},
			"cut after a read":      {false, []bool{false, true}, "2 true "},
			"drop is not announced": {true, []bool{true}, "0 false unavailable"},
			"creator answers again": {false, []bool{true, false}, "2 false "},
		} {
			virtualtime.RunTest(t, func(t *testing.T) {
				var isCut bool
				reader := newDropReader(version, func(id topology.ShardID) *sunreachv1.Drop {
					if id == 0 && isCut {
						return nil
					}
					return &sunreachv1.Drop{
						DropId: 1, State: "open", Terms: &sunreachv1.CreateDrop{StockCount: 2}, Buckets: []*sunreachv1.DropBucket{{Shard: 0}, {Shard: uint32(westShards[1])}},
						Unannounced: testCase.isUnannounced, SoldCount: map[topology.ShardID]uint32{0: 2, westShards[1]: 1}[id],
					}
				})
				var response *sunreachv1.ReadResponse
				for _, isCut = range testCase.isCut {
					response, _ = reader.ReadDropOrRegionView(t.Context(), 1, 1, reader.ReadDropForPlayer)
				}
				drop := response.GetDrop()
				if actual := fmt.Sprint(drop.GetSoldCount(), drop.GetStale()) + " " + response.GetError().GetCode(); actual != testCase.expected {
					t.Errorf("%s: sold_count, stale and error = %q, expected %q", name, actual, testCase.expected)
				}
			})
		}
	})
}

func TestStaleDropKeepsTheRegionsCountWhenItsCreatorReturnsWithoutIt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var isCreatorCut bool
		reader := newDropReader(format.Latest, func(id topology.ShardID) *sunreachv1.Drop {
			if (id == 0) == isCreatorCut {
				return nil
			}
			return &sunreachv1.Drop{
				DropId: 1, State: "open", Terms: &sunreachv1.CreateDrop{StockCount: 5}, Buckets: []*sunreachv1.DropBucket{{Shard: uint32(westShards[1])}},
				SoldCount: map[topology.ShardID]uint32{westShards[1]: 2}[id],
			}
		})
		for _, isCreatorCut = range []bool{true, false} {
			response, _ := reader.ReadDropOrRegionView(t.Context(), 1, 1, reader.ReadDropForPlayer)
			if drop := response.GetDrop(); drop.GetSoldCount() != 2 || !drop.GetStale() {
				t.Errorf("is_creator_cut=%t: the drop is {%v}, expected a stale one with sold_count=2", isCreatorCut, drop)
			}
		}
	})
}
