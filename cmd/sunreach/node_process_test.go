package main

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const firstNodeDirectory = defaultWorldDirectory + "/nodes/europe-1-a"

func createUnstartedWorld(t *testing.T) *shell {
	sunreach := newShell(t)
	sunreach.runCommand("init --shard-count 2 --region europe=" + strings.Join(reserveMachines(t, 3), ","))
	return sunreach
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(contents)
		return err
	}))
	return hashes
}

func TestNodeChangesNothingInDirectoryOfAnotherWorld(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(replicasDirectory string) error{
		"intact": func(string) error { return nil },
		"damaged log": func(replicasDirectory string) error {
			return os.WriteFile(filepath.Join(replicasDirectory, "log", "000000000001.log"), []byte(strings.Repeat("damage", 99)), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			owner, other := createUnstartedWorld(t), createUnstartedWorld(t)
			dataDirectory := filepath.Join(other.directory, firstNodeDirectory, "data")
			requireNoError(t, os.RemoveAll(dataDirectory), os.Rename(filepath.Join(owner.directory, firstNodeDirectory, "data"), dataDirectory),
				damage(filepath.Join(dataDirectory, "replicas")))
			expected := hashFiles(t, dataDirectory)
			other.expectFailure("node --config "+firstNodeDirectory+"/node.toml", "the data directory belongs to node=1 of epoch=")
			if actual := hashFiles(t, dataDirectory); !maps.Equal(actual, expected) {
				t.Errorf("the directory has changed: it had %d files, and has %d", len(expected), len(actual))
			}
		})
	}
}

func TestNodeIgnoresHangupSignal(t *testing.T) {
	t.Parallel()
	running := createUnstartedWorld(t).startCommand("node --config " + firstNodeDirectory + "/node.toml")
	waitForText(t, `"started"`, running.getOutput)
	// The signal with the lower number is delivered first.
	requireNoError(t, running.Process.Signal(syscall.SIGHUP), running.stopWithSignal(syscall.SIGTERM))
}
