package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// createReleasedWorld returns shells of the released and the current binary,
// in a directory with a stopped world that the released one has written.
func createReleasedWorld(t *testing.T, release clustertest.Release) (released, current *shell) {
	current = newShell(t)
	released = &shell{t: t, executable: release.BuildExecutable(t), directory: current.directory}
	dev, _ := released.startDev("--region europe")
	released.runCommand("player grant europe:77 gold=5 --reason case_76")
	requireNoError(t, dev.stopWithSignal(syscall.SIGINT))
	return released, current
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestFinalizeUpgrade(t *testing.T) {
	t.Parallel()
	clustertest.RunForEachRelease(t, checkFinalization)
}

func checkFinalization(t *testing.T, release clustertest.Release) {
	t.Parallel()
	oldBinaryProblem := fmt.Sprintf("node europe-1-c has a binary for cluster versions 1-%d", release.Version)
	released, sunreach := createReleasedWorld(t, release)
	running := clustertest.Start(t, cluster.Config{Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Executable: sunreach.executable})
	first, last := running.GetWorld().Cells[0].Nodes[0], running.GetWorld().Cells[0].Nodes[2]
	restartLast := func(executable string) {
		requireNoError(t, running.SetExecutable(last.ID, executable), running.Restart(last.ID))
	}
	lastWorldPath := filepath.Join(running.GetDirectory().GetNodePath(last.Name), "world.toml")
	oldWorldFile, err := os.ReadFile(lastWorldPath)
	requireNoError(t, err, running.SaveDisk(last.ID))
	sunreach.expectFailure("upgrade finalize", "node europe-1-c does not answer")
	restartLast(released.executable)
	sunreach.runCommand("status --wait 2m")
	sunreach.expectFailure("upgrade finalize", oldBinaryProblem)
	released.runCommand("audit")

	// A run that is interrupted after one promise leaves a world that both binaries serve.
	service, err := running.GetAdmin().GetService(first.GRPCAddress)
	requireNoError(t, err)
	request := &sunreachv1.ClusterVersionRequest{ClusterVersion: uint32(format.Latest)}
	if _, err := service.RaiseClusterVersion(t.Context(), request); err == nil || !strings.Contains(err.Error(), fmt.Sprint("has promised only cluster version ", release.Version)) {
		t.Errorf("the second phase without the first returned %v", err)
	}
	_, err = service.PromiseClusterVersion(t.Context(), request)
	requireNoError(t, err, running.Kill(first.ID))
	released.expectFailure("node --config "+running.GetDirectory().GetConfigPath(first.Name), "data directory has a newer format")
	requireNoError(t, running.Restart(first.ID))
	restartLast(sunreach.executable)
	sunreach.waitForOutput("status --wait 2m", fmt.Sprintf("cluster version: %d\nhealth: ok", release.Version))
	sunreach.waitForOutput("upgrade status", "1 nodes can no longer roll back")
	hasSymmetricKey := release.Version < format.Version4
	if hasSymmetricKey {
		sunreach.expectFailure("token rotate --asymmetric", "until `sunreach upgrade finalize`")
	}
	requireText(t, sunreach.runCommand("status --wait 2m"), "any node can sign", false)
	for range 2 {
		requireText(t, sunreach.runCommand("upgrade finalize"), "any node can sign", hasSymmetricKey)
	}
	sunreach.runCommand("player grant europe:77 gold=2")

	// An old copy of a node's directory has forgotten the promise, so its peers must refuse the old binary.
	requireNoError(t, running.RestoreDisk(last.ID), os.WriteFile(lastWorldPath, oldWorldFile, 0o644))
	restartLast(released.executable)
	output := sunreach.waitForOutput("status", "is blocked on node europe-1-c")
	if !strings.Contains(output, oldBinaryProblem) || strings.Contains(output, "override") {
		t.Errorf("status must name the binary, and not recommend an override:\n%s", output)
	}
	restartLast(sunreach.executable)
	sunreach.runCommand("status --wait 2m")
	sunreach.runCommand("upgrade finalize")
	sunreach.runCommand("audit")
	sunreach.runCommand("audit --no-history")
	if actual := formatAvailable(t, sunreach.runCommand("player show europe:77")); actual != "gold=7" {
		t.Errorf("the player has %q, expected gold=7", actual)
	}
	ledger := sunreach.newHTTPCaller("player europe:77")("/v1/players/europe:77/ledger", "")
	requireText(t, ledger, `"quantity":"5"`, true)
	requireText(t, ledger, "case_76", false)
	if hasSymmetricKey {
		expectedfailure.Require(t, "U45", checkNodeSignsNoOperatorToken(running, first))
	}
	sunreach.runCommand("token rotate")
	sunreach.runCommand("token retire")
	requireNoError(t, checkNodeSignsNoOperatorToken(running, first))
}

func checkNodeSignsNoOperatorToken(running *cluster.Cluster, member topology.Node) error {
	ring, err := auth.LoadKeyRing(filepath.Join(running.GetDirectory().GetNodePath(member.Name), node.TokenKeysFileName))
	if err != nil {
		return err
	}
	if _, err := ring.Issue(auth.Claims{Role: auth.RoleOperator, Subject: "node"}, time.Hour); err == nil {
		return fmt.Errorf("the key file of node %s signs an operator's token", member.Name)
	}
	return nil
}

func TestDevFinalizesReleasedWorld(t *testing.T) {
	t.Parallel()
	clustertest.RunForEachRelease(t, func(t *testing.T, release clustertest.Release) {
		_, sunreach := createReleasedWorld(t, release)
		sunreach.startDev("")
		if output := sunreach.runCommand("upgrade status"); !strings.HasSuffix(output, fmt.Sprintf("Cluster version %d is finalized.\n", format.Latest)) {
			t.Errorf("upgrade status printed:\n%s", output)
		}
	})
}
