package main

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mockKubectl runs the command of `kubectl exec -i POD ... -- COMMAND` in the directory POD. It fails if that contains $FAILING_TEXT.
const mockKubectl = `#!/bin/sh
cd "$3" || exit
while [ "$1" != -- ]; do shift; done
shift
case "$*" in *"$FAILING_TEXT"*) exit 1; esac
exec "$@"
`

func TestNodeGetsItsInitialDataOnceInKubernetes(t *testing.T) {
	t.Parallel()
	script, err := filepath.Abs("../../deploy/kubernetes/load-node.sh")
	requireNoError(t, err)
	sunreach := newShell(t)
	sunreach.runCommand("init --shard-count 2 --region europe=europe-1-0.europe-1.invalid,europe-1-1.europe-1.invalid,europe-1-2.europe-1.invalid")
	source, volume := filepath.Join(sunreach.directory, defaultWorldDirectory, "nodes/europe-1-b"), filepath.Join(sunreach.directory, "europe-1-1")
	requireNoError(t, os.WriteFile(filepath.Join(sunreach.directory, "kubectl"), []byte(mockKubectl), 0o755), os.Mkdir(volume, 0o755))
	loadNode := func(failingText string, expectsSuccess bool) {
		t.Helper()
		command := exec.CommandContext(t.Context(), script, source, "--namespace", "sunreach")
		command.Dir, command.Env = sunreach.directory, append(os.Environ(), "PATH="+sunreach.directory+":"+os.Getenv("PATH"), "FAILING_TEXT="+failingText)
		if output, err := command.CombinedOutput(); (err == nil) != expectsSuccess {
			t.Fatalf("failing_text=%q: error = %v, expected success = %t: %s", failingText, err, expectsSuccess, output)
		}
	}
	listDataHashes := func(directory string) (hashes [][32]byte) {
		files := hashFiles(t, filepath.Join(directory, "data"))
		for _, path := range slices.Sorted(maps.Keys(files)) {
			hashes = append(hashes, files[path])
		}
		return hashes
	}
	initialHashes := listDataHashes(source)

	for _, failingText := range []string{"tar -x", "mv staged node"} {
		loadNode(failingText, false)
		if _, err := os.Stat(filepath.Join(volume, "node")); err == nil {
			t.Fatalf("the node can start after an interruption at %q", failingText)
		}
	}
	loadNode("no failure", true)
	sunreach.runCommand("node --check --config europe-1-1/node/node.toml")
	config, err := os.ReadFile(filepath.Join(volume, "node/node.toml"))
	requireNoError(t, err)
	if !slices.Equal(listDataHashes(filepath.Join(volume, "node")), initialHashes) || !strings.Contains(string(config), "0.0.0.0:7403") {
		t.Fatalf("the volume lacks the initial data, or probes cannot reach the node:\n%s", config)
	}
	loadNode("no failure", false)

	requireNoError(t, os.RemoveAll(volume), os.Mkdir(volume, 0o755))
	loadNode("no failure", true)
	if _, err := os.Stat(filepath.Join(volume, "node/data")); err == nil {
		t.Fatal("a blank volume got the initial data again")
	}
}
