package admin

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestRegionIsAddedOnlyWithAMajorityOfEveryShard(t *testing.T) {
	for name, testCase := range map[string]struct {
		states     []string
		isAccepted bool
	}{
		"leader and follower": {[]string{StateLeader, "follower"}, true},
		"leader alone":        {[]string{StateLeader}, false},
		"no leader":           {[]string{"follower", "follower"}, false},
	} {
		status := &WorldStatus{World: &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}}}
		for index, state := range testCase.states {
			replica := &sunreachv1.ReplicaStatus{State: state, VoterNodeIds: []uint32{1, 2, 3}}
			status.Nodes = append(status.Nodes, NodeReport{Node: topology.Node{ID: topology.NodeID(index + 1)}, Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{replica}}})
		}
		if err := status.CheckMajorities(); (err == nil) != testCase.isAccepted {
			t.Errorf("%s: err=%v, expected is_accepted=%t", name, err, testCase.isAccepted)
		}
	}
}
