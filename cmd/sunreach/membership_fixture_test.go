package main

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
)

const membershipFixturePlayerCount = 8

// writeMembershipFixture stores the topology and the data directories of killed nodes. europe-1-c is
// demoted and lacks the last grants, and europe/0 is moving to europe-2, of which one node has learned of the move.
func writeMembershipFixture(t *testing.T, release clustertest.Release) {
	released, staging := &shell{t: t, executable: release.BuildExecutable(t), directory: t.TempDir()}, t.TempDir()
	worldDirectory := filepath.Join(released.directory, defaultWorldDirectory)
	running := clustertest.Start(t, cluster.Config{
		Directory: worldDirectory, Executable: released.executable, ClusterVersion: release.Version, Regions: []cluster.Region{{Name: "europe", ShardCount: 2, CellCount: 2}},
	})
	world := running.GetWorld()
	grantGold := func() {
		for account := range membershipFixturePlayerCount {
			released.runCommand(fmt.Sprintf("player grant europe:%d gold=5", account+1))
		}
	}
	grantGold()
	requireNoError(t, running.Kill(world.Cells[0].Nodes[2].ID))
	released.waitForOutput("status", "demoted")
	grantGold()
	requireNoError(t, running.Kill(world.Cells[1].Nodes[1].ID), running.Kill(world.Cells[1].Nodes[2].ID))
	requireNoError(t, running.EditTopology(t.Context(), func(editor *provision.Editor) error {
		next, err := world.MoveShard(topology.Move{Shard: 0, Cell: "europe-2"})
		if err != nil {
			return err
		}
		return editor.CommitLostCells(t.Context(), next)
	}))
	t.Log(released.waitForOutput("status", "moving"))
	for _, member := range world.ListNodes() {
		requireNoError(t, running.Kill(member.ID), os.CopyFS(filepath.Join(staging, member.Name), os.DirFS(filepath.Join(worldDirectory, "nodes", member.Name, "data"))))
	}
	encoded, err := os.ReadFile(filepath.Join(worldDirectory, "world.toml"))
	requireNoError(t, err, os.WriteFile(filepath.Join(staging, "world.toml"), encoded, 0o644))
	createFixtureFile(t, "testdata/membership-"+release.Commit+".zip", staging)
}

func TestReleasedDemotionAndShardMoveComplete(t *testing.T) {
	t.Parallel()
	if *writesReleaseFixture {
		writeMembershipFixture(t, clustertest.Releases[len(clustertest.Releases)-1])
	}
	archive, err := zip.OpenReader("testdata/membership-c57a456f.zip")
	requireNoError(t, err)
	defer archive.Close()
	encoded, err := fs.ReadFile(archive, "world.toml")
	requireNoError(t, err)
	world, err := topology.ParseWorld(encoded)
	requireNoError(t, err)
	sunreach := newShell(t)
	startWorldOnFreePorts(sunreach, world, func(member *topology.Node, config node.Config) error {
		return copySubdirectory(archive, member.Name, config.DataDirectory)
	})
	for _, commandLine := range []string{"status --wait 2m", "upgrade finalize"} {
		sunreach.runCommand(commandLine)
		for account := range membershipFixturePlayerCount {
			if actual := formatAvailable(t, sunreach.runCommand(fmt.Sprint("player show europe:", account+1))); actual != "gold=10" {
				t.Errorf("after %q, europe:%d has %q, expected gold=10", commandLine, account+1, actual)
			}
		}
		sunreach.runCommand("audit")
	}
}
