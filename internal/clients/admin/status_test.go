package admin

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestCheckIndexesWaitsOnlyForRegionsThatAnotherNodeHas(t *testing.T) {
	for _, test := range []struct {
		isLoaded      []bool
		expectedError bool
	}{{[]bool{true, true}, false}, {[]bool{true, false}, true}, {[]bool{false, false}, false}} {
		// The first node has no index.
		status := &WorldStatus{Nodes: []NodeReport{{Status: &sunreachv1.NodeStatus{}}}}
		for _, isLoaded := range test.isLoaded {
			feeds := []*sunreachv1.FeedStatus{{Region: "europe", Loaded: isLoaded}}
			status.Nodes = append(status.Nodes, NodeReport{Status: &sunreachv1.NodeStatus{Feeds: feeds}})
		}
		if err := status.checkIndexes(); (err != nil) != test.expectedError {
			t.Errorf("loaded=%v: err=%v, expected an error: %v", test.isLoaded, err, test.expectedError)
		}
	}
}
