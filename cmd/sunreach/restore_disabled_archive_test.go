package main

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

func TestCellThatIsRestoredFromADisabledArchiveGetsItsHistory(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	sunreach.runCommand("archive disable")
	spares := loseCells(t, running, "europe")
	sunreach.runCommand("restore --region europe=" + spares)
	if err := running.EditTopology(t.Context(), func(*provision.Editor) error { return nil }); err != nil {
		t.Fatal(err)
	}
	sunreach.runCommand("status --wait 2m") // No replica is ready without its history.
	sunreach.runCommand("audit")
}

// countStandbysOf returns the number of oceania's nodes that do not answer, or have entries of shard that the archive may lack.
func countStandbysOf(t *testing.T, running *cluster.Cluster, shard uint32) (count int) {
	for _, report := range running.GetAdmin().GetChannelReports(t.Context(), running.GetWorld().FindCellByName("oceania-1").Nodes, nil) {
		if report.Status == nil || slices.Contains(report.Status.GetStandby().GetStoredShards(), shard) {
			count++
		}
	}
	return count
}
