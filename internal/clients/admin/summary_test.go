package admin

import (
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// createHealthyReports returns a world of two regions with one shard each.
func createHealthyReports(t *testing.T) (*topology.World, []NodeReport) {
	world, err := topology.BuildWorld([]topology.RegionSpecification{
		{Name: "east", ShardCount: 1, Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}},
		{Name: "west", ShardCount: 1, Machines: []topology.Machine{{Host: "d"}, {Host: "e"}, {Host: "f"}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	var reports []NodeReport
	for _, cell := range world.Cells {
		firstID, otherRegion := uint32(cell.Nodes[0].ID), world.Regions[1-cell.Region].Name
		for index, node := range cell.Nodes {
			replica := &sunreachv1.ReplicaStatus{
				Shard: uint32(cell.Shards[0]), State: "follower", Ready: true, Placed: true, LeaderNodeId: firstID, Term: 2,
				VoterNodeIds: []uint32{firstID, firstID + 1, firstID + 2},
				Outbox:       []*sunreachv1.OutboxStatus{{Region: otherRegion, TransferCount: 1, BacklogCount: 4}},
				Totals:       []*sunreachv1.AssetTotals{{Asset: "gold", Minted: "18446744073709551626", Sunk: "18446744073709551616", Sent: "3", Received: "1", Held: "8"}},
			}
			if index == 0 {
				replica.State = StateLeader
			}
			reports = append(reports, NodeReport{Node: node, Status: &sunreachv1.NodeStatus{
				Region: world.Regions[cell.Region].Name, TopologyVersion: 1, MaxClusterVersion: uint32(format.Latest), Replicas: []*sunreachv1.ReplicaStatus{replica},
				Links: []*sunreachv1.LinkStatus{{Region: otherRegion, Reachable: true}}, TokenKeyIds: []string{"current"},
			}})
		}
	}
	return world, reports
}

func TestHealthyWorldCountsOnlyLeadersOutboxes(t *testing.T) {
	status := SummarizeStatus(createHealthyReports(t))
	link := status.FindLink("east", "west")
	if status.Health != HealthOK || status.CheckHealth() != nil || link.UnacknowledgedCount != 5 || link.BacklogCount != 4 {
		t.Errorf("health = %s, problems = %q, link = %+v", status.Health, status.Problems, link)
	}
}

func TestHotKeysAreSummedOverShardsByRole(t *testing.T) {
	world, reports := createHealthyReports(t)
	reports[0].Status.Replicas[0].HotKeys = []*sunreachv1.HotKey{{Key: "east:7", RequestsPerSecond: 900}, {Key: "east:7", RequestsPerSecond: 600, Recipient: true}}
	reports[3].Status.Replicas[0].HotKeys = []*sunreachv1.HotKey{{Key: "east:7", RequestsPerSecond: 700, Recipient: true}}
	expected := []HotKeyReport{{"east:7", true, 1300}, {"east:7", false, 900}}
	if actual := SummarizeStatus(world, reports).HotKeys; !slices.Equal(actual, expected) {
		t.Errorf("hot keys = %v, expected %v", actual, expected)
	}
}

func TestSummaryNamesEachProblem(t *testing.T) {
	for _, test := range []struct {
		health  Health
		problem string
		change  func([]NodeReport)
	}{
		{HealthDegraded, "node east-1-b does not answer", func(n []NodeReport) { n[1].Status = nil }},
		{HealthDegraded, "the search index of node east-1-a lacks a shard of region west", func(n []NodeReport) {
			n[0].Status.Feeds = []*sunreachv1.FeedStatus{{Region: "west", HasDiscardedShard: true}}
		}},
		{HealthUnavailable, "shard east/0 has no leader", func(n []NodeReport) { n[0].Status = nil }},
		{HealthDegraded, "region west cannot reach region east", func(n []NodeReport) { n[4].Status.Links[0].Reachable = false }},
		{HealthDegraded, "topology version 2", func(n []NodeReport) { n[1].Status.TopologyVersion = 2 }},
		{HealthDegraded, "node east-1-b has a binary for cluster versions 1-1", func(n []NodeReport) { n[1].Status.MaxClusterVersion = 0 }},
		{HealthUnavailable, "shard east/0 has stopped", func(n []NodeReport) { n[0].Status.Replicas[0].HaltReason = "behind" }},
		{HealthDegraded, "node east-1-b cannot lead: its clock and another of its cell are 1000 ms apart", func(n []NodeReport) {
			n[1].Status.ClockSkewed, n[1].Status.ClockTied, n[1].Status.ClockOffsetMs = true, true, -1000
		}},
		{HealthDegraded, "stalled disk", func(n []NodeReport) { n[1].Status.DiskStalled = true }},
		{HealthDegraded, "on node east-1-b is not ready", func(n []NodeReport) { n[1].Status.Replicas[0].Ready = false }},
		{HealthDegraded, "shard east/0 has no ready replica to copy history from", func(n []NodeReport) {
			n[0].Status.Replicas[0].Ready, n[1].Status.Replicas[0].Ready, n[1].Status.Replicas[0].State, n[2].Status = false, false, "copying_history", nil
		}},
		{HealthUnavailable, "shard east/0 has its state on no node that answers", func(n []NodeReport) {
			for _, report := range n[:3] {
				report.Status.Replicas[0].Ready, report.Status.Replicas[0].State = false, "joining"
			}
		}},
		{HealthDegraded, "no replica on node east-1-c", func(n []NodeReport) { n[2].Status.Replicas = nil }},
		{HealthDegraded, "has voters [1 2 3] and is moving", func(n []NodeReport) { n[0].Status.Replicas[0].Placed = false }},
		{HealthDegraded, "violates conservation of [gold]", func(n []NodeReport) { n[5].Status.Replicas[0].Totals[0].Held = "9" }},
		{HealthDegraded, "sunreach override --cell west-1 --accept-data-loss", func(n []NodeReport) { n[4].Status.Replicas[0].BlockedReason = "waiting" }},
		{HealthDegraded, "node west-1-c is demoted in 1 of the", func(n []NodeReport) {
			for _, report := range n[3:] {
				report.Status.Replicas[0].DemotedNodeIds = []uint32{6}
			}
		}},
		{HealthUnavailable, "sunreach topology replace-node west-1-a ADDRESS --accept-data-loss", func(n []NodeReport) {
			n[3].Status = nil
			for _, report := range n[4:] {
				report.Status.Replicas[0].State, report.Status.Replicas[0].VoterNodeIds = "leaderless", []uint32{4, 5}
			}
		}},
	} {
		world, reports := createHealthyReports(t)
		test.change(reports)
		status := SummarizeStatus(world, reports)
		if status.Health != test.health || !strings.Contains(strings.Join(status.Problems, "\n"), test.problem) {
			t.Errorf("health = %s with %q, expected %s with %q", status.Health, status.Problems, test.health, test.problem)
		}
	}
}

func TestNoOverrideIsAdvisedWhileOneOfTwoVotersIsSilent(t *testing.T) {
	t.Parallel()
	world, reports := createHealthyReports(t)
	reports[3].Status = nil
	for _, report := range reports[4:] {
		replica := report.Status.Replicas[0]
		replica.State, replica.VoterNodeIds, replica.BlockedReason = "quarantined", []uint32{4, 5}, "waiting"
	}
	if problems := strings.Join(SummarizeStatus(world, reports).Problems, "\n"); strings.Contains(problems, "sunreach override") || !strings.Contains(problems, "has two voters") {
		t.Errorf("problems = %q, expected the replacement of the silent voter and no override", problems)
	}
}

func TestNoOverrideIsAdvisedWhilePeersSalvageTheirReplicas(t *testing.T) {
	t.Parallel()
	for _, hasSalvageCopy := range []bool{false, true} {
		world, reports := createHealthyReports(t)
		reports[3].Status.Replicas[0].State, reports[3].Status.Replicas[0].BlockedReason = "quarantined", "it has the most complete log"
		for _, report := range reports[4:] {
			report.Status.Replicas[0].State, report.Status.HasSalvageCopy = "joining", hasSalvageCopy
		}
		problems := strings.Join(SummarizeStatus(world, reports).Problems, "\n")
		for text, isExpected := range map[string]bool{"sunreach override": !hasSalvageCopy, "most complete log": !hasSalvageCopy, "may have later writes": hasSalvageCopy} {
			if strings.Contains(problems, text) != isExpected {
				t.Errorf("has_salvage_copy=%t: problems=%q, expected has_text=%t for %q", hasSalvageCopy, problems, isExpected, text)
			}
		}
	}
}

func TestNoOverrideIsAdvisedWhileVotersWithoutAReplicaHaveSalvageCopies(t *testing.T) {
	t.Parallel()
	for _, areVoters := range []bool{false, true} {
		world, reports := createHealthyReports(t)
		blocked := reports[3].Status.Replicas[0]
		if blocked.State, blocked.BlockedReason = "quarantined", "it has the most complete log"; !areVoters {
			blocked.VoterNodeIds = []uint32{4, 7, 8}
		}
		for _, report := range reports[4:] {
			report.Status.Replicas, report.Status.HasSalvageCopy = nil, true
		}
		problems := strings.Join(SummarizeStatus(world, reports).Problems, "\n")
		for text, isExpected := range map[string]bool{"sunreach override": !areVoters, "most complete log": !areVoters, "may have later writes": areVoters} {
			if strings.Contains(problems, text) != isExpected {
				t.Errorf("are_voters=%t: problems=%q, expected has_text=%t for %q", areVoters, problems, isExpected, text)
			}
		}
	}
}

func TestKeyThatAnotherNodeHasRetiredIsAProblem(t *testing.T) {
	world, reports := createHealthyReports(t)
	for _, report := range reports {
		report.Status.TokenKeyIds = []string{"old"}
	}
	reports[1].Status.TokenKeyIds = []string{"old", "new"}
	if problems := SummarizeStatus(world, reports).Problems; len(problems) != 0 {
		t.Errorf("problems = %q during a rotation, expected none", problems)
	}
	for _, report := range slices.Delete(slices.Clone(reports), 1, 2) {
		report.Status.TokenKeyIds = []string{"new"}
	}
	if problems := SummarizeStatus(world, reports).Problems; len(problems) != 1 || !strings.Contains(problems[0], reports[1].Name+" still accepts tokens of the retired keys [old]") {
		t.Errorf("problems = %q, expected one about the key old of node %s", problems, reports[1].Name)
	}
}

func TestStatusNamesNodesWithUncertainTimeOrUnreportedKeys(t *testing.T) {
	world, reports := createHealthyReports(t)
	reports[0].Status.TokenKeyIds, reports[1].Status.TimeUncertain = nil, true
	notices := SummarizeStatus(world, reports).Notices
	if len(notices) != 2 || !strings.Contains(notices[0], "node east-1-b may refuse buy_drop") || !strings.Contains(notices[1], "[east-1-a] do not report their token keys") {
		t.Errorf("notices = %q, expected one about the time of east-1-b and one about the keys of east-1-a", notices)
	}
}

// Until a quorum knows that the last change is committed, a restarted replica waits for the removed ones.
func TestRegionIsNotReadyUntilItsMembershipIsSettled(t *testing.T) {
	world, reports := createHealthyReports(t)
	if err := checkReadiness(world, reports[:3], 0, ""); err != nil {
		t.Fatal(err)
	}
	reports[0].Status.Replicas[0].ChangingMembership = true
	if checkReadiness(world, reports[:3], 0, "") == nil {
		t.Error("the region is ready although its leader has changing_membership=true")
	}
}

func TestWorldOfAnEarlierBinaryGetsTheUpgradeStep(t *testing.T) {
	t.Parallel()
	world, reports := createHealthyReports(t)
	world.ClusterVersion = format.Version2
	const expected = "node east-1-a runs an earlier binary: cluster version=2 is below 3, the oldest that this binary serves: stop all nodes"
	if problems := SummarizeStatus(world, reports).Problems; len(problems) != len(reports) || !strings.HasPrefix(problems[0], expected) {
		t.Errorf("problems = %q, expected one for each node, like %q", problems, expected)
	}
}
