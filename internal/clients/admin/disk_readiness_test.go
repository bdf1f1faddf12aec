package admin

import (
	"slices"
	"strings"
	"testing"
)

func TestUnconfirmedShardIsAProblemAndUnsavedTopologyANotice(t *testing.T) {
	t.Parallel()
	world, reports := createHealthyReports(t)
	reports[0].Status.UnconfirmedShards, reports[1].Status.TopologySaveError = []uint32{0}, "no space left on device"
	summary := SummarizeStatus(world, reports)
	if len(summary.Problems) != 1 || !strings.Contains(summary.Problems[0], "on node "+reports[0].Name+" is not ready") {
		t.Errorf("problems=%q; expected only that node %s is not ready", summary.Problems, reports[0].Name)
	}
	if !slices.ContainsFunc(summary.Notices, func(notice string) bool { return strings.Contains(notice, reports[1].Name+" cannot save the topology") }) {
		t.Errorf("notices=%q; expected the unsaved topology of node %s", summary.Notices, reports[1].Name)
	}
}
