package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

// Release is a released commit, whose data must open whole.
type Release struct {
	Commit string
	// Version is the highest cluster version that its binary supports.
	Version format.Version
}

// Releases has every release, oldest first.
var Releases = []Release{{"0328a7b", format.Version1}, {"7db0073", format.Version2}, {"959f11a", format.Version3}, {"c57a456f", format.Version4}}

// RunForEachRelease runs test as a subtest for each of Releases from which a world upgrades node by node.
func RunForEachRelease(t *testing.T, test func(*testing.T, Release)) {
	for _, release := range Releases {
		if release.Version >= format.OldestServing {
			t.Run(release.Commit, func(t *testing.T) { test(t, release) })
		}
	}
}

// BuildExecutable builds the release's binary from the git history, once per
// checkout. In a checkout without that commit it skips the test, or fails it in CI.
func (r Release) BuildExecutable(t testing.TB) string {
	t.Helper()
	root, directory := locateBuildDirectory(t)
	directory = filepath.Join(directory, r.Commit)
	defer lockDirectory(t, directory).Close()
	path := filepath.Join(directory, "sunreach")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	if output, err := exec.CommandContext(t.Context(), "git", "-C", root, "cat-file", "-e", r.Commit+"^{commit}").CombinedOutput(); err != nil {
		report := t.Skipf
		if os.Getenv("CI") != "" {
			report = t.Fatalf
		}
		report("upgrades from commit %s are NOT tested, because git does not have it; run `git fetch --unshallow`: %v: %s", r.Commit, err, output)
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", root, "archive", "--output", archive, r.Commit},
		{"tar", "-xf", archive, "-C", source},
		{"go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-ldflags=-w", "-o", path, "./cmd/sunreach"},
	} {
		if output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	return path
}
