package admin

import (
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestUnconfirmedCheckpointIsNamedAsTheCauseOfAnUnprotectedWorld(t *testing.T) {
	for lacksCheckpoint, expectedNotices := range map[bool][]string{
		false: nil,
		true:  {"node europe-1-a cannot confirm that the archive has a checkpoint of each shard that it leads: connection refused"},
	} {
		status := WorldStatus{Nodes: []NodeReport{{Node: topology.Node{Name: "europe-1-a"}, Status: &sunreachv1.NodeStatus{
			Standby: &sunreachv1.StandbyStatus{Enabled: true},
			Archive: &sunreachv1.ArchiveStatus{LacksCheckpoint: lacksCheckpoint, LastError: "connection refused"},
		}}}}
		if status.addProtection(); *status.IsProtected == lacksCheckpoint || !slices.Equal(status.Notices, expectedNotices) {
			t.Errorf("lacks_checkpoint=%t: protected=%t and notices=%q, expected %t and %q", lacksCheckpoint, *status.IsProtected, status.Notices, !lacksCheckpoint, expectedNotices)
		}
	}
}

func TestLossInTheArchiveIsANoticeDespiteALowLag(t *testing.T) {
	status := WorldStatus{Nodes: []NodeReport{{Node: topology.Node{Name: "europe-1-a"}, Status: &sunreachv1.NodeStatus{
		Archive: &sunreachv1.ArchiveStatus{LagMs: 500, UnrestorableShardCount: 2, LossCount: 3, LastLoss: "object a is damaged"},
	}}}}
	status.addArchiveStatus()
	if len(status.Notices) != 2 || !strings.Contains(status.Notices[0], "2 shards") || !strings.Contains(status.Notices[1], "object a is damaged") {
		t.Errorf("notices=%q, expected one about the shards and one about the loss", status.Notices)
	}
}

func TestNodesWithDifferentArchivesAreNamedAndNotProtected(t *testing.T) {
	var status WorldStatus
	// A node of an earlier binary reports no location.
	for index, locationID := range []string{"new", "old", "new", ""} {
		status.Nodes = append(status.Nodes, NodeReport{Node: topology.Node{Name: string(rune('a' + index))}, Status: &sunreachv1.NodeStatus{
			Standby: &sunreachv1.StandbyStatus{Enabled: true}, Archive: &sunreachv1.ArchiveStatus{LocationId: locationID},
		}})
	}
	status.addArchiveStatus()
	if status.addProtection(); *status.IsProtected || len(status.Notices) != 1 || !strings.Contains(status.Notices[0], "[[a c] [b]]") {
		t.Errorf("protected=%t and notices=%q, expected false and one that groups the nodes", *status.IsProtected, status.Notices)
	}
}

func TestPruningErrorIsANoticeDespiteALowLag(t *testing.T) {
	status := WorldStatus{Nodes: []NodeReport{{Status: &sunreachv1.NodeStatus{Archive: &sunreachv1.ArchiveStatus{LagMs: 500, PruningError: "access denied"}}}}}
	if status.addArchiveStatus(); len(status.Notices) != 1 || !strings.Contains(status.Notices[0], "access denied") {
		t.Errorf("notices=%q, expected one about the pruning", status.Notices)
	}
}
