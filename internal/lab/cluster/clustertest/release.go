package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// ReleasedCommit is the commit of the latest release, from which a world must upgrade node by node.
const ReleasedCommit = "0328a7b"

// BuildReleasedExecutable builds the binary of ReleasedCommit from the git history,
// once per checkout. It skips the test in a checkout without that commit.
func BuildReleasedExecutable(t testing.TB) string {
	t.Helper()
	root, directory := locateBuildDirectory(t)
	directory = filepath.Join(directory, ReleasedCommit)
	defer lockDirectory(t, directory).Close()
	path := filepath.Join(directory, "sunreach")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	if output, err := exec.CommandContext(t.Context(), "git", "-C", root, "cat-file", "-e", ReleasedCommit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("upgrades from commit %s are NOT tested, because git does not have it; run `git fetch --unshallow`: %v: %s", ReleasedCommit, err, output)
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", root, "archive", "--output", archive, ReleasedCommit},
		{"tar", "-xf", archive, "-C", source},
		{"go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-ldflags=-w", "-o", path, "./cmd/sunreach"},
	} {
		if output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	return path
}
