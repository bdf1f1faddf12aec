package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// TestRepairFromArchive damages the same files on every node of a cell that was killed under load,
// while the archive lacked its last writes.
func TestRepairFromArchive(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	sunreach.startDev("--region europe --region oceania")
	sunreach.enableArchive(objectstore.Config{Location: location}, "")
	load, stopLoad := startTransferLoad(sunreach)
	nodes := []string{"europe-1-a", "europe-1-b", "europe-1-c"}
	nodesPath := filepath.Join(sunreach.directory, defaultWorldDirectory, "nodes")
	listStoreFiles := func(node, pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(nodesPath, node, "data", "replicas", "store", pattern))
		return paths
	}
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "*"} {
		for _, node := range nodes {
			// A blob file has ledger pages, so the store has history then.
			waitForText(t, ".blob", func() string { return strings.Join(listStoreFiles(node, "*.blob"), " ") })
		}
		sunreach.waitForArchive("latest", load.getLastTime())
		unmounted := location + ".unmounted"
		if err := os.Rename(location, unmounted); err != nil {
			t.Fatal(err)
		}
		load.waitForMoreTransfers(200)
		for _, node := range nodes {
			sunreach.runCommand("dev fault kill " + node)
		}
		for _, node := range nodes {
			paths := listStoreFiles(node, pattern)
			if pattern == "*.sst" {
				paths = paths[1:] // The first table has the node's own record, without which the whole store is set aside.
			}
			for _, path := range paths {
				err := os.WriteFile(path, []byte(strings.Repeat("damaged ", 8)), 0o600)
				if pattern == "*" {
					err = os.Remove(path) // As after damage to the manifest's tail, the store opens without an error and lacks checkpoints.
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			sunreach.runCommand("dev fault restart " + node)
		}
		sunreach.waitForOutput("status", "has its state on no node")
		if err := os.Rename(unmounted, location); err != nil {
			t.Fatal(err)
		}
		sunreach.runCommand("status --wait 2m")
		load.waitForMoreTransfers(200)
	}
	stopLoad()
	var logs []byte
	for _, node := range nodes {
		log, _ := os.ReadFile(filepath.Join(nodesPath, node, "node.log"))
		logs = append(logs, log...)
	}
	for _, expected := range []string{"salvage-1", "corrupt-1", "restarting to keep a copy", "rebuilt from the archive", "copying history from the archive"} {
		if !strings.Contains(string(logs), expected) {
			t.Errorf("no node has logged %q", expected)
		}
	}
	load.checkRestoredTime(time.Now().Add(time.Hour))
	sunreach.runCommand("audit")
	sunreach.waitForArchive("latest", load.getLastTime())
	sunreach.runCommand("restore --verify-only " + archiveSettingsPath)
}
