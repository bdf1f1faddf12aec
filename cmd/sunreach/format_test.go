package main

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
)

// A fixture has the data directories of one cell, with checkpoints and a log
// tail. A release that changes a stored format adds one; none is ever replaced.
var newFixtureName = flag.String("write-fixture", "", "write testdata/data-`NAME`.zip with this version")

const (
	fixtureEpoch      = 1
	checkpointedGrant = "player grant europe:1 gold=100 copper_ore=5 sunblade=1 --key checkpointed"
	loggedGrant       = "player grant europe:1 gold=23 --key logged"
)

// startFixtureWorld starts a world whose topology differs from the fixtures' only in its ports.
func startFixtureWorld(sunreach *shell, bootstrapNode func(*topology.World, node.Config) error) *cluster.Cluster {
	t := sunreach.t
	machines, release, err := cluster.ReserveMachines(3)
	if err != nil {
		t.Fatal(err)
	}
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", ShardCount: 2, Machines: machines}})
	if err != nil {
		t.Fatal(err)
	}
	world.Epoch = fixtureEpoch
	directory := provision.Directory(filepath.Join(sunreach.directory, defaultWorldDirectory))
	err = directory.Initialize(world, provision.Options{BootstrapNode: func(config node.Config) error { return bootstrapNode(world, config) }})
	if release(); err != nil {
		t.Fatal(err)
	}
	return clustertest.Start(t, cluster.Config{Directory: string(directory), Executable: sunreach.executable})
}

func writeFixture(t *testing.T, path string) {
	sunreach := newShell(t)
	running := startFixtureWorld(sunreach, func(world *topology.World, config node.Config) error {
		return node.Bootstrap(config, world, catalog.GetDefault())
	})
	sunreach.runCommand(checkpointedGrant)
	sunreach.runCommand("drop create phoenix_mount --stock 3 --price 10 --auctions 1 --starting-bid 5")
	written := running.GetAdmin().GetStatus(t.Context(), running.GetWorld())
	err := admin.PollUntil(t.Context(), func() error {
		for _, report := range running.GetAdmin().GetStatus(t.Context(), running.GetWorld()).Nodes {
			for _, replica := range report.Status.GetReplicas() {
				if replica.CheckpointIndex < written.Shards[replica.Shard].AppliedIndex {
					return errors.New("a replica has no checkpoint of the first writes")
				}
			}
		}
		return nil
	})
	sunreach.runCommand(loggedGrant)
	staging := t.TempDir()
	for _, member := range running.GetWorld().ListNodes() {
		source := os.DirFS(filepath.Join(running.GetDirectory().GetNodePath(member.Name), "data"))
		err = errors.Join(err, running.Kill(member.ID), os.CopyFS(filepath.Join(staging, member.Name), source))
	}
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	if err := errors.Join(err, archive.AddFS(os.DirFS(staging)), archive.Close(), os.WriteFile(path, content.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
}

func TestEarlierDataDirectoriesOpen(t *testing.T) {
	t.Parallel()
	if *newFixtureName != "" {
		writeFixture(t, "testdata/data-"+*newFixtureName+".zip")
	}
	paths, _ := filepath.Glob("testdata/data-*.zip")
	if len(paths) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	sunreach := newShell(t)
	startFixtureWorld(sunreach, func(world *topology.World, config node.Config) error {
		member, _ := world.FindNode(config.NodeID)
		source, err := fs.Sub(archive, member.Name)
		if err != nil {
			return err
		}
		return os.CopyFS(config.DataDirectory, source)
	})
	for _, commandLine := range []string{"status", checkpointedGrant, loggedGrant, "audit"} {
		sunreach.runCommand(commandLine)
		if actual, expected := formatAvailable(t, sunreach.runCommand("player show europe:1")), "gold=123 copper_ore=5 sunblade=1"; actual != expected {
			t.Errorf("after %q the player has %q, expected %q", commandLine, actual, expected)
		}
	}
}
