package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

func TestCellThatIsRestoredFromADisabledArchiveGetsItsHistory(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	spares := loseCells(t, running, "europe")
	// A standby uploads nothing while the archive is disabled.
	waitForText(t, "stored_count=0", func() string { return fmt.Sprint("stored_count=", countStandbysOf(t, running, 0)) })
	sunreach.runCommand("archive disable")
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
