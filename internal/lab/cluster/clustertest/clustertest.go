// Package clustertest starts clusters from Go tests.
package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// BuildExecutable builds the sunreach binary into a temporary directory. It
// skips the test in short mode.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("multi-process test")
	}
	path := filepath.Join(t.TempDir(), "sunreach")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", path,
		"github.com/sulvane/sunreach/cmd/sunreach").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

// Start starts a cluster that ends with the test, and fails the test if a node
// exits unexpectedly. It builds the binary unless config names one.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Executable == "" {
		config.Executable = BuildExecutable(t)
	}
	running, err := cluster.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := running.GetUnexpectedExits(); err != nil {
			t.Error(err)
		}
		if err := running.Close(); err != nil {
			t.Error(err)
		}
	})
	return running
}
