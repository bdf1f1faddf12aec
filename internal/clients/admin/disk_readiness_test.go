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

func TestDemotedSourceNodeOfAMovingShardIsNamed(t *testing.T) {
	t.Parallel()
	test := removalCase{placementIndex: 1, voters: []uint32{1, 2}, down: []uint32{3}}
	status := test.createStatus(t)
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			replica.DemotedNodeIds = []uint32{3}
		}
	}
	demoted, _ := status.World.FindNode(3)
	problems := SummarizeStatus(status.World, status.Nodes).Problems
	if !slices.ContainsFunc(problems, func(problem string) bool { return strings.HasPrefix(problem, "node "+demoted.Name+" is demoted") }) {
		t.Errorf("problems=%q; expected the demotion of node %s", problems, demoted.Name)
	}
}

func TestUnverifiedHistoryIsAProblemThatDelaysNoRestart(t *testing.T) {
	t.Parallel()
	world, reports := createHealthyReports(t)
	reports[0].Status.HistoryUnverified = true
	if problems := SummarizeStatus(world, reports).Problems; len(problems) != 1 || !strings.Contains(problems[0], "on node "+reports[0].Name+" is not ready") {
		t.Errorf("problems=%q; expected only that node %s is not ready", problems, reports[0].Name)
	}
	if err := checkReadiness(world, reports, 0, ""); err != nil {
		t.Errorf("a restart waits for error=%v; expected none", err)
	}
}
