package provision

import (
	"errors"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func TestNodeWithoutDataIsNoEvidenceOfAnUnpublishedRemoval(t *testing.T) {
	running, buildErr := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}}})
	recorded, err := running.ReplaceNode("europe-1-a", topology.Machine{Host: "d"})
	if err = errors.Join(buildErr, err); err != nil {
		t.Fatal(err)
	}
	editor, nodes := Editor{world: recorded}, running.ListNodes()
	for appliedIndex := range uint64(2) {
		err := editor.checkUnpublished(running, nodes[0].ID, []admin.NodeReport{
			{Node: nodes[0], Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{AppliedIndex: 1}}}},
			{Node: nodes[1], Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{AppliedIndex: appliedIndex}}}},
		})
		if (err == nil) != (appliedIndex > 0) {
			t.Errorf("applied_index=%d on the second node gives error=%v", appliedIndex, err)
		}
	}
}
