package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestOverrideContinuesCellFromItsOneIntactDisk(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: sunreach.directory + "/" + defaultWorldDirectory, Regions: []cluster.Region{{Name: "europe", ShardCount: 1}},
		DemotionDelaySeconds: 3600, // With a demotion between the two losses, the cell would need no override.
	})
	const override, grant = "override --node europe-1-c --shard europe/0 --accept-data-loss", "player grant europe:7 gold=5 --key first"
	if output := sunreach.waitForOutput(override, "Shard europe/0"); !strings.Contains(output, "nothing has changed") {
		t.Errorf("the override of a healthy replica printed %q; expected that nothing has changed", output)
	}
	// With one node down, the grant is on both other disks.
	if err := running.Wipe(1); err != nil {
		t.Fatal(err)
	}
	firstResult := sunreach.runCommand(grant)
	if err := errors.Join(running.Wipe(2), running.Restart(2)); err != nil {
		t.Fatal(err)
	}
	sunreach.waitForOutput(override, "nodes [1] do not answer")

	replace := "topology replace-node europe-1-a " + reserveMachines(t, 1)[0]
	sunreach.waitForOutput(replace, "has no leader")
	sunreach.waitForOutput(replace+" --accept-data-loss", "Node europe-1-a has lost its access, but may still be a voter: shard europe/0 has no leader")
	sunreach.waitForOutput("status", "sunreach override --cell europe-1 --accept-data-loss")
	// The survivor cannot tell a successor that has never started from one that has taken over and is down.
	sunreach.waitForOutput("status", "nodes [4] may have later writes")
	sunreach.waitForOutput(override, "nodes [4] do not answer")
	sunreach.deployNode("europe-1-n4")
	sunreach.waitForOutput(override, "continues without the lost voters")
	sunreach.runCommand("status --wait 2m")
	sunreach.waitForOutput(replace, "Node europe-1-a is removed")
	if result := sunreach.runCommand(grant); result != firstResult {
		t.Errorf("the repeated grant returned %s, expected %s", result, firstResult)
	}
	sunreach.runCommand("audit")
}

func TestOneCommandRecoversCellAfterPowerLossWithoutOneNode(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: sunreach.directory + "/" + defaultWorldDirectory, Regions: []cluster.Region{{Name: "europe", ShardCount: 3}}, DemotionDelaySeconds: 3600,
	})
	const override, grant = "override --cell europe-1 --accept-data-loss", "player grant europe:7 gold=5 --key first"
	firstResult := sunreach.runCommand(grant)
	requireNoError(t, running.Kill(1), running.Kill(2), running.Kill(3), running.Restart(2), running.Restart(3))
	if output := sunreach.waitForOutput("status", "sunreach "+override); !strings.Contains(output, "health: unavailable") || strings.Count(output, "sunreach override") != 1 {
		t.Errorf("expected an unavailable world and one command in:\n%s", output)
	}
	sunreach.expectFailure("override --cell europe-1", "--accept-data-loss")
	sunreach.expectFailure("override --cell europe-1 --node europe-1-c --accept-data-loss", "either --cell, or --node with --shard")
	sunreach.expectFailure("override --cell europe-9 --accept-data-loss", "europe-9")
	sunreach.expectFailure(override+" --lost-cell europe-9", "europe-9")
	sunreach.expectFailure(override+" --lost-cell europe-1", "runs and has data")
	sunreach.runCommand(override)
	sunreach.waitForOutput(grant, firstResult)
	requireNoError(t, running.Restart(1))
	sunreach.runCommand("status --wait 2m")
	sunreach.runCommand("audit")
}

func TestOneCommandRecoversCellThatLosesOneOfItsTwoVoters(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: sunreach.directory + "/" + defaultWorldDirectory, Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}, DemotionDelaySeconds: 1,
	})
	const grant = "player grant europe:7 gold=5 --key first"
	requireNoError(t, running.Kill(1))
	sunreach.waitForOutput("status", "node europe-1-a is demoted in 1 of the 1 shards")
	firstResult := sunreach.runCommand(grant)
	requireNoError(t, running.Wipe(2), running.Restart(1))
	sunreach.waitForOutput("status", "sunreach topology replace-node europe-1-b ADDRESS --accept-data-loss")
	sunreach.waitForOutput("topology replace-node europe-1-b "+reserveMachines(t, 1)[0]+" --accept-data-loss", "Node europe-1-b ")
	sunreach.waitForOutput(grant, firstResult)
	sunreach.deployNode("europe-1-n4")
	sunreach.runCommand("status --wait 2m")
	sunreach.runCommand("audit")
}

func TestSurvivorsRestartAfterReplaceNodeWithoutTheSuccessor(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: sunreach.directory + "/" + defaultWorldDirectory, Regions: []cluster.Region{{Name: "europe", ShardCount: 3}},
	})
	const grant = "player grant europe:7 gold=5 --key first"
	if err := running.Kill(1); err != nil {
		t.Fatal(err)
	}
	firstResult := sunreach.runCommand(grant)
	sunreach.waitForOutput("topology replace-node europe-1-a "+reserveMachines(t, 1)[0], "Node europe-1-a is removed")
	for _, restarted := range [][]topology.NodeID{{2}, {2, 3}} {
		for _, change := range []func(topology.NodeID) error{running.Kill, running.Restart} {
			for _, id := range restarted {
				if err := change(id); err != nil {
					t.Fatal(err)
				}
			}
		}
		sunreach.waitForOutput(grant, firstResult)
		sunreach.waitForOutput(fmt.Sprintf("player grant europe:7 gold=1 --key after-%d-restarts", len(restarted)), "OUTCOME_OK")
	}
	sunreach.deployNode("europe-1-n4")
	sunreach.runCommand("status --wait 2m")
	sunreach.runCommand("audit")
}

func TestRepeatedReplaceNodeRemovesDepartingVoterThatHasDied(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: sunreach.directory + "/" + defaultWorldDirectory, Regions: []cluster.Region{{Name: "europe", ShardCount: 2}},
		DemotionDelaySeconds: 3600, // The dead node must still vote when status runs, however late that is.
	})
	replace := "topology replace-node europe-1-c " + reserveMachines(t, 1)[0]
	for range 2 {
		sunreach.waitForOutput(replace, "Keep node europe-1-c running")
	}
	if err := running.Kill(3); err != nil {
		t.Fatal(err)
	}
	sunreach.waitForOutput("status", "node europe-1-c does not answer, and still votes")
	sunreach.waitForOutput(replace, "Node europe-1-c is removed")
	if err := errors.Join(running.Kill(1), running.Restart(1)); err != nil {
		t.Fatal(err)
	}
	sunreach.waitForOutput("player grant europe:7 gold=5 --key first", "OUTCOME_OK")

	// Without a leader, the command cannot confirm the removal.
	if err := running.Kill(1); err != nil {
		t.Fatal(err)
	}
	sunreach.waitForOutput("status", "has no leader")
	sunreach.expectFailure(replace, "may still be a voter")
}
