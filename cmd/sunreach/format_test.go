package main

import (
	"archive/zip"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
)

const (
	checkpointedGrant = "player grant europe:1 gold=100 copper_ore=5 sunblade=1 --key checkpointed"
	loggedGrant       = "player grant europe:1 gold=23 --key logged"
)

// startFixtureWorld starts a world that differs from original, which has one cell per region, only in its ports.
func startFixtureWorld(sunreach *shell, original *topology.World, bootstrapNode func(*topology.Node, node.Config) error) {
	var regions []topology.RegionSpecification
	for index, region := range original.Regions {
		specification := topology.RegionSpecification{Name: region.Name, ShardCount: region.ShardCount}
		for replica := range 3 {
			specification.Machines = append(specification.Machines, topology.Machine{Host: fmt.Sprintf("host-%d-%d", index, replica)})
		}
		regions = append(regions, specification)
	}
	world, err := topology.BuildWorld(regions)
	requireNoError(sunreach.t, err)
	world.Epoch, world.ClusterVersion = original.Epoch, original.ClusterVersion
	startWorldOnFreePorts(sunreach, world, bootstrapNode)
}

// startWorldOnFreePorts replaces the addresses of world's nodes, and starts it with new credentials.
func startWorldOnFreePorts(sunreach *shell, world *topology.World, bootstrapNode func(*topology.Node, node.Config) error) {
	t := sunreach.t
	machines := clustertest.ReserveMachines(t, len(world.ListNodes()))
	for index, listed := range world.ListNodes() {
		member, _ := world.FindNode(listed.ID)
		machine := machines[index]
		member.PeerAddress, member.GRPCAddress, member.HTTPAddress = machine.GetPeerAddress(), fmt.Sprint(machine.Host, ":", machine.Port+1), fmt.Sprint(machine.Host, ":", machine.Port+2)
	}
	directory := provision.Directory(filepath.Join(sunreach.directory, defaultWorldDirectory))
	err := directory.Initialize(world, provision.Options{BootstrapNode: func(config node.Config) error {
		member, _ := world.FindNode(config.NodeID)
		return bootstrapNode(member, config)
	}})
	requireNoError(t, err)
	clustertest.Start(t, cluster.Config{Directory: string(directory), Executable: sunreach.executable})
}

// restoreOnFreePorts restores a backup with one cell per region, and starts the world.
func (s *shell) restoreOnFreePorts(backup, worldDirectory string, regions ...string) *cluster.Cluster {
	machines := clustertest.ReserveMachines(s.t, 3*len(regions))
	commandLine := fmt.Sprintf("restore %s -d %s", backup, worldDirectory)
	for index, region := range regions {
		cell := machines[3*index:]
		commandLine += fmt.Sprintf(" --region %s=%s,%s,%s", region, cell[0].GetPeerAddress(), cell[1].GetPeerAddress(), cell[2].GetPeerAddress())
	}
	s.runCommand(commandLine)
	return clustertest.Start(s.t, cluster.Config{Directory: filepath.Join(s.directory, worldDirectory), Executable: s.executable})
}

// The fixture has the data directories of one cell, with checkpoints and a log tail. It is never replaced.
func TestEarlierDataDirectoriesOpen(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/data-v1.zip")
	requireNoError(t, err)
	defer archive.Close()
	sunreach := newShell(t)
	original := &topology.World{Epoch: 1, Regions: topology.Layout{{Name: "europe", ShardCount: 2}}}
	startFixtureWorld(sunreach, original, func(member *topology.Node, config node.Config) error {
		return copySubdirectory(archive, member.Name, config.DataDirectory)
	})
	for _, commandLine := range []string{"status", checkpointedGrant, loggedGrant, "audit"} {
		sunreach.runCommand(commandLine)
		if actual, expected := formatAvailable(t, sunreach.runCommand("player show europe:1")), "gold=123 copper_ore=5 sunblade=1"; actual != expected {
			t.Errorf("after %q the player has %q, expected %q", commandLine, actual, expected)
		}
	}
}
