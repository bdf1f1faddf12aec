package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestRepairNeedsSpaceForObsoleteFilesAndTheReserve(t *testing.T) {
	usage := vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 30 << 30}
	for obsoleteBytes, expected := range map[uint64]bool{0: false, 29 << 30: false, 29<<30 + 1: true, 35 << 30: true} {
		if actual := lacksRepairSpace(usage, obsoleteBytes); actual != expected {
			t.Errorf("lacksRepairSpace=%t with obsolete_bytes=%d; expected %t", actual, obsoleteBytes, expected)
		}
	}
}
