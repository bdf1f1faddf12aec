// Package clustertest starts clusters from Go tests.
package clustertest

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// BuildExecutable builds the sunreach binary as bin/test/sunreach in the
// checkout, where all tests share one link step. It skips the test in short mode.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	_, directory := locateBuildDirectory(t)
	defer lockDirectory(t, directory).Close()
	path := filepath.Join(directory, "sunreach")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", path,
		"github.com/sulvane/sunreach/cmd/sunreach").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

// locateBuildDirectory returns the checkout and its directory of test binaries.
func locateBuildDirectory(t testing.TB) (root, directory string) {
	t.Helper()
	if testing.Short() {
		t.Skip("multi-process test")
	}
	modulePath, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatalf("go env GOMOD: %v", err)
	}
	root = filepath.Dir(string(modulePath))
	return root, filepath.Join(root, "bin", "test")
}

// lockDirectory creates a directory and locks it against other tests and test processes.
func lockDirectory(t testing.TB, path string) io.Closer {
	if err := os.MkdirAll(path, 0o755); err != nil {
		t.Fatal(err)
	}
	directory, err := os.Open(path)
	if err == nil {
		err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		t.Fatalf("lock %s: %v", path, err)
	}
	return directory
}

// Start starts a cluster that ends with the test, and fails the test if a node
// exits unexpectedly. It builds the binary unless config names one. A world in
// config.Directory outlasts its cluster, so its ports are reserved until the test ends.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Executable == "" {
		config.Executable = BuildExecutable(t)
	}
	if _, err := os.Stat(provision.Directory(config.Directory).GetWorldPath()); err != nil && config.Directory != "" && config.FirstPort == 0 {
		config.FirstPort = ReservePorts(t).GetFirstPort()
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
