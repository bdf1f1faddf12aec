package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

func TestCellThatIsRestoredFromADisabledArchiveGetsItsHistory(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}},
	})
	sunreach.enableArchive(objectstore.Config{Location: t.TempDir()}, "--standbys")
	sunreach.runCommand("player grant europe:1 gold=5")
	sunreach.waitForArchive("latest", time.Now())
	sunreach.waitForOutput("status", "protected by standbys: true")
	spares := loseCells(t, running, "europe")
	// A standby discards its entries when the archive is disabled.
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
