package node

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestRepairIsCompleteOnlyWhenEveryReplicaIsReady(t *testing.T) {
	for name, test := range map[string]struct {
		topologyVersion uint64
		replicas        []*sunreachv1.ReplicaStatus
		expected        bool
	}{
		"all ready":            {1, []*sunreachv1.ReplicaStatus{{Ready: true}, {Ready: true}}, true},
		"one not ready":        {1, []*sunreachv1.ReplicaStatus{{Ready: true}, {}}, false},
		"no replica":           {1, nil, false},
		"unconfirmed topology": {0, []*sunreachv1.ReplicaStatus{{Ready: true}}, false},
	} {
		if actual := isRepairComplete(&sunreachv1.NodeStatus{TopologyVersion: test.topologyVersion, Replicas: test.replicas}); actual != test.expected {
			t.Errorf("%s: isRepairComplete=%t; expected %t", name, actual, test.expected)
		}
	}
}
