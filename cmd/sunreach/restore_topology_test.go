package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// startProtectedWorld starts europe and oceania with one shard each, and grants europe:1 five gold.
func startProtectedWorld(t *testing.T) (*shell, *cluster.Cluster) {
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}},
	})
	sunreach.enableArchive(objectstore.Config{Location: t.TempDir()}, "--standbys")
	sunreach.runCommand("player grant europe:1 gold=5")
	sunreach.waitForArchive("latest", time.Now())
	sunreach.waitForOutput("status", "protected by standbys: true")
	return sunreach, running
}

func TestOldNodesOfARestoredCellDoNotServe(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	lost, directory := running.GetWorld().FindCellByName("europe-1").Nodes, running.GetDirectory()
	for _, member := range lost {
		requireNoError(running.Kill(member.ID))
	}
	sunreach.runCommand("restore --region europe=" + allocateSpares(t, running, len(lost)))
	expectRefusal := func(index int) {
		t.Helper()
		sunreach.expectFailure("node --config "+directory.GetConfigPath(lost[index].Name), "has been replaced")
	}

	// The first node learns of its replacement from a peer, and the second from the archive.
	requireNoError(os.Remove(filepath.Join(directory.GetNodePath(lost[0].Name), archive.SettingsFileName)))
	expectRefusal(0)
	for _, member := range running.GetWorld().FindCellByName("oceania-1").Nodes {
		requireNoError(running.Kill(member.ID))
	}
	expectRefusal(1)
	expectRefusal(0) // It has neither source now.
}

func TestOldNodeOfADrainingCellStopsOnceItsArchiveAnswers(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", CellCount: 2, ShardCount: 2}},
	})
	location := filepath.Join(t.TempDir(), "archive")
	economytest.RequireNoError(t, os.Mkdir(location, 0o700))
	sunreach.enableArchive(objectstore.Config{Location: location}, "--standbys")
	sunreach.waitForArchive("latest", time.Now())
	sunreach.waitForOutput("status", "protected by standbys: true")
	draining, directory := running.GetWorld().Clone(), running.GetDirectory()
	source, destination := draining.FindCellByName("europe-1"), draining.FindCellByName("europe-2")
	for _, member := range source.Nodes {
		economytest.RequireNoError(t, running.Kill(member.ID))
	}
	sunreach.runCommand("restore --cell europe-1=" + allocateSpares(t, running, len(source.Nodes)))
	for _, member := range destination.Nodes {
		economytest.RequireNoError(t, running.Kill(member.ID))
	}

	// Only the old node has heard of its last shard's move, and it starts before the archive's mount.
	source.Shards, destination.Shards = nil, slices.Sorted(slices.Values(slices.Concat(source.Shards, destination.Shards)))
	economytest.RequireNoError(t, topology.SaveWorld(filepath.Join(directory.GetNodePath(source.Nodes[0].Name), "world.toml"), draining))
	economytest.RequireNoError(t, os.Rename(location, location+".unmounted"))
	old := sunreach.startCommand("node --config " + directory.GetConfigPath(source.Nodes[0].Name))
	waitForText(t, "peer connection failed", old.getOutput)
	economytest.RequireNoError(t, os.Rename(location+".unmounted", location))
	waitForText(t, "has been replaced", old.getOutput)
}

func TestCellThatIsLostDuringTheAdditionOfARegionIsRestored(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	addedMachines := allocateSpares(t, running, 3)
	spares, previous := loseCells(t, running, "europe"), running.GetWorld()
	// This is what add-region has done if the cell is lost just after its check.
	specification, err := parseRegion("asia=" + addedMachines)
	if err != nil {
		t.Fatal(err)
	}
	specification.ShardCount = 1
	next, err := previous.AddRegion(specification)
	genesisPath := filepath.Join(string(running.GetDirectory()), "added-region")
	if err = errors.Join(err, os.Mkdir(genesisPath, 0o700), topology.SaveWorld(filepath.Join(genesisPath, "world.toml"), next)); err != nil {
		t.Fatal(err)
	}
	editor, err := running.GetDirectory().OpenEditor(t.Context(), provision.Options{}, func(string) {})
	if err == nil {
		err = errors.Join(editor.CommitLostCells(t.Context(), next), editor.Close())
	}
	if err != nil {
		t.Fatal(err)
	}

	sunreach.expectFailure("restore --region europe --region asia", "has never run")
	sunreach.runCommand("restore --region europe=" + spares)
	for _, member := range sunreach.loadWorld().FindCellByName("europe-1").Nodes {
		sunreach.startCommand("node --config " + running.GetDirectory().GetConfigPath(member.Name))
	}
	sunreach.runCommand("topology add-region asia " + strings.ReplaceAll(addedMachines, ",", " ") + " --shard-count 1")
	waitForText(t, "gold=5;", func() string { return formatAvailable(t, sunreach.runCommand("player show europe:1")) + ";" })
}

func TestAddedRegionThatNeverStartedGetsOtherMachines(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	sunreach.runCommand("topology add-region asia " + strings.ReplaceAll(allocateSpares(t, running, 3), ",", " ") + " --shard-count 2")
	sunreach.writeFile("catalog.toml", strings.Replace(sunreach.runCommand("catalog example"), "assets = [", `assets = [{ id = 77, name = "shells", kind = "currency" },`, 1))
	sunreach.runCommand("catalog update catalog.toml")
	// The second machines do not start either, and the region with the catalog's shard is lost meanwhile.
	sunreach.runCommand("restore --region asia=" + allocateSpares(t, running, 3))
	sunreach.waitForArchive("latest", time.Now())
	sunreach.runCommand("restore --region asia=" + allocateSpares(t, running, 3) + " --region europe=" + loseCells(t, running, "europe"))
	for _, member := range sunreach.loadWorld().ListNodes() {
		if !strings.HasPrefix(member.Name, "oceania") {
			sunreach.startCommand("node --config " + running.GetDirectory().GetConfigPath(member.Name))
		}
	}
	sunreach.runCommand("status --wait 2m")
	sunreach.waitForOutput("player grant asia:1 shells=3 --key first", "OUTCOME_OK")
	requireText(t, formatAvailable(t, sunreach.runCommand("player show europe:1")), "gold=5", true)
	sunreach.runCommand("audit")
	sunreach.waitForArchive("latest", time.Now())
	sunreach.runCommand("restore --verify-only --directory verified " + running.GetDirectory().GetArchiveSettingsPath())
}

func TestOverrideRefusesToDiscardWhatARestoreOfTheCellKeeps(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	nodes := running.GetWorld().FindCellByName("europe-1").Nodes
	requireNoError(t, running.Kill(nodes[2].ID))
	sunreach.waitForOutput("player grant europe:1 gold=2 --key second", "OUTCOME_OK")
	sunreach.waitForArchive("latest", time.Now())
	requireNoError(t, running.Kill(nodes[0].ID), running.Kill(nodes[1].ID), running.Wipe(nodes[0].ID), running.Wipe(nodes[1].ID))
	for _, member := range nodes {
		requireNoError(t, running.Restart(member.ID))
	}
	const advice, override = "sunreach restore --cell europe-1", "override --cell europe-1 --accept-data-loss"
	sunreach.waitForOutput("status", advice)
	sunreach.expectFailure(override, advice)
	sunreach.expectFailure("override --node europe-1-c --shard europe/0 --accept-data-loss", advice)
	sunreach.runCommand(override + " --ignore-archive")
}
