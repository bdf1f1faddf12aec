package derived

import (
	"slices"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// layoutBackend adds the node's layout to a Backend.
type layoutBackend struct {
	Backend
	layout topology.Layout
}

func (b layoutBackend) GetWorld() *topology.World { return &topology.World{Regions: b.layout} }

func TestRegionThatTheIndexHasYetToFollowIsUnavailable(t *testing.T) {
	for expectedCode, addedRegions := range map[string]topology.Layout{"invalid_argument": nil, "unavailable": {{Name: "north", ShardCount: 1}}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			// The first node has loaded nothing, so it relays searches and leaderboards to the second.
			nodes := startLaggingNodes(t, regionLags{unreachableLag}, regionLags{})
			for _, node := range nodes {
				node.backend = layoutBackend{node.backend, slices.Concat(node.getLayout(), addedRegions)}
			}
			watch := &sunreachv1.ReadRequest_WatchListing{WatchListing: &sunreachv1.WatchRequest{Id: topology.NewObjectID(topology.NewShardID(2, 0), 1)}}
			for index, node := range nodes {
				responses := map[string]*sunreachv1.ReadResponse{
					"search":      node.SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{Region: "north"}),
					"leaderboard": node.GetLeaderboard(t.Context(), &sunreachv1.GetLeaderboardRequest{Currency: "gold", Region: "north"}),
					"watch":       nil,
				}
				node.StartWatch(&sunreachv1.ReadRequest{Query: watch}, nil, nil, func(response *sunreachv1.ReadResponse) { responses["watch"] = response })
				for query, response := range responses {
					if response.GetError().GetCode() != expectedCode {
						t.Errorf("node=%d, query=%s: response={%v}, expected code=%s", index, query, response, expectedCode)
					}
				}
			}
		})
	}
}
