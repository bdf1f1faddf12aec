package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func reserveMachines(t *testing.T, count int) []string {
	var addresses []string
	for _, machine := range clustertest.ReserveMachines(t, count) {
		addresses = append(addresses, machine.GetPeerAddress())
	}
	return addresses
}

// deployNode copies a node's directory, as to a machine of its own, and runs the
// node as a service manager would: again after each orderly exit.
func (s *shell) deployNode(name string) {
	s.t.Helper()
	directory := filepath.Join(s.t.TempDir(), name)
	if err := os.CopyFS(directory, os.DirFS(filepath.Join(s.directory, defaultWorldDirectory, "nodes", name))); err != nil {
		s.t.Fatal(err)
	}
	s.runCommand("node --check --config " + directory + "/node.toml")
	var supervisor sync.WaitGroup
	s.t.Cleanup(supervisor.Wait)
	supervisor.Go(func() {
		for err := error(nil); err == nil; {
			command := s.createCommand(s.t.Context(), "node", "--config", directory+"/node.toml")
			command.Stderr = s.t.Output()
			if err = command.Start(); err == nil {
				_ = os.WriteFile(filepath.Join(s.directory, name+".pid"), fmt.Append(nil, command.Process.Pid), 0o600)
				err = command.Wait()
			}
		}
	})
}

func TestDeployGrowAndRestart(t *testing.T) {
	t.Parallel()
	sunreach, machines := newShell(t), reserveMachines(t, 7)
	initCommandLine := "init --shard-count 2 --region europe=" + strings.Join(machines[:3], ",")
	sunreach.runCommand(initCommandLine)
	sunreach.expectFailure(initCommandLine, "is not empty")
	for _, name := range []string{"europe-1-a", "europe-1-b", "europe-1-c"} {
		sunreach.deployNode(name)
	}
	sunreach.runCommand("status --wait 2m")
	const grant = "player grant europe:7 gold=5 --key first"
	firstResult := sunreach.runCommand(grant)

	sunreach.expectFailure("topology remove-cell europe-1", "is the only cell")
	sunreach.expectFailure("topology add-cell europe "+strings.Join(machines[3:5], " "), "must be 3 or 5")
	for range 2 {
		sunreach.runCommand("topology add-cell europe " + strings.Join(machines[3:6], " "))
	}
	for _, name := range []string{"europe-2-a", "europe-2-b"} {
		sunreach.deployNode(name)
	}
	for range 2 {
		sunreach.runCommand("topology replace-node europe-2-c " + machines[6])
	}
	sunreach.deployNode("europe-2-n7")
	for _, commandLine := range []string{"rebalance europe", "rebalance europe", "remove-cell europe-1", "remove-cell europe-1"} {
		sunreach.runCommand("topology " + commandLine)
	}
	if output := sunreach.runCommand("topology show"); !strings.Contains(output, "version 6,") || strings.Contains(output, "europe-1") {
		t.Errorf("expected version 6 without cell europe-1:\n%s", output)
	}

	sunreach.writeFile("restart.sh", `kill "$(cat "$1.pid")" && echo "stopped $1"`)
	if output := sunreach.runCommand("restart -- sh restart.sh {node}"); strings.Count(output, "stopped europe-2") != 3 {
		t.Errorf("expected three restarts:\n%s", output)
	}
	if result := sunreach.runCommand(grant); result != firstResult {
		t.Errorf("the repeated grant returned %s, expected %s", result, firstResult)
	}
}

func TestInitRejectsInvalidInputAndWritesNothing(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.writeFile("typo.toml", "[[regions]]\nname = \"europe\"\nshards = 3\n")
	for flags, expected := range map[string]string{
		"":                                  "no regions",
		"--machines typo.toml":              `line 3: unknown key "regions.shards"`,
		"--region europe":                   "expected NAME=MACHINE",
		"--region europe=a,b":               "machine count 2",
		"--region europe=a,b,c:port":        `machine "c:port"`,
		"--region europe=a@one,b@one,c@two": `failure_domain="one"`,
		"--region europe=a,b,c --replica-count 1":                   "replica_count=1",
		"--region europe=a,b,c --shard-count=-1":                    "shard_count=-1",
		"--region europe=a,b,c,d,e,f --max-cell-count 1":            "max_cell_count=1 must be from its cell count, 2,",
		"--region europe=a,b,c --max-cell-count 40 --shard-count 6": "shard_count=6 must be at least max_cell_count=40",
	} {
		sunreach.expectFailure("init "+flags, expected)
	}
	if _, err := os.Stat(filepath.Join(sunreach.directory, defaultWorldDirectory)); err == nil {
		t.Error("a rejected init created the world directory")
	}
}

func TestExampleFilesAreValid(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	for source, destination := range map[string]string{"machines.example.toml": "machines.toml", "node.example.toml": "node.toml"} {
		content, err := os.ReadFile("../../deploy/" + source)
		if err != nil {
			t.Fatal(err)
		}
		sunreach.writeFile(destination, string(content))
	}
	if output := sunreach.runCommand("init --machines machines.toml"); !strings.Contains(output, "2 regions, 3 cells and 30 shards") {
		t.Errorf("unexpected world:\n%s", output)
	}
	configPath := filepath.Join(sunreach.directory, defaultWorldDirectory, "nodes/europe-1-a/node.toml")
	if err := os.Rename(filepath.Join(sunreach.directory, "node.toml"), configPath); err != nil {
		t.Fatal(err)
	}
	sunreach.runCommand("node --check --config " + configPath)
}
