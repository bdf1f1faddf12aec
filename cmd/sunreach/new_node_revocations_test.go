package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestNewNodesStartWithTheRevocations(t *testing.T) {
	t.Parallel()
	sunreach, running := startProtectedWorld(t)
	directory, previous := running.GetDirectory(), running.GetWorld()
	requireRevocationCount := func(path string, expected int) {
		t.Helper()
		revocations, err := auth.LoadRevocations(filepath.Join(path, node.RevocationsFileName))
		if requireNoError(t, err); revocations.Len() != expected {
			t.Fatalf("%s has revocation_count=%d, expected %d", path, revocations.Len(), expected)
		}
	}
	leaked := strings.TrimSpace(sunreach.runCommand("token issue game-server zone-1"))
	sunreach.runCommand("token revoke --subject zone-1")
	requireRevocationCount(filepath.Join(string(directory), "authority"), 1)
	// Only the nodes have a revocation that was made elsewhere.
	sunreach.runCommand("token revoke --subject zone-2 --directory elsewhere --profile " + directory.GetProfilePath())

	// A node that has lost its disk with the file never accepts the token, although a large set takes long to merge.
	wiped := previous.FindCellByName("oceania-1").Nodes[0]
	path, added := filepath.Join(directory.GetNodePath(wiped.Name), node.RevocationsFileName), make([]auth.Revocation, 1000)
	for index := range added {
		added[index] = auth.NewSubjectRevocation(fmt.Sprint("retired-", index), time.Now())
	}
	requireNoError(t, running.Kill(wiped.ID), new(auth.Revocations).Merge(added).Save(path), running.Restart(wiped.ID))
	expectedCount := len(added) + 2
	for _, member := range previous.ListNodes() {
		waitForText(t, fmt.Sprint(expectedCount), func() string {
			return fmt.Sprint(running.GetAdmin().GetChannelReports(t.Context(), []topology.Node{member}, nil)[0].Status.GetRevocationCount())
		})
	}
	requireNoError(t, running.Kill(wiped.ID), os.Remove(path), running.Wipe(wiped.ID), running.Restart(wiped.ID))
	for deadline, answer := time.Now().Add(testTimeout), ""; !strings.Contains(answer, "has been revoked"); time.Sleep(time.Millisecond) {
		if answer = sendWithToken(t, http.MethodPost, wiped, "/v1/players/oceania:1/tokens", leaked); strings.Contains(answer, "eyJ") || time.Now().After(deadline) {
			t.Fatalf("answer=%s, expected a refusal", answer)
		}
	}

	sunreach.runCommand("status --wait 2m")
	sunreach.runCommand("topology add-cell oceania " + strings.ReplaceAll(allocateSpares(t, running, 3), ",", " "))
	sunreach.runCommand("topology replace-node oceania-2-a " + allocateSpares(t, running, 1) + " --accept-data-loss")
	sunreach.runCommand("restore --region europe=" + loseCells(t, running, "europe"))
	for _, member := range sunreach.loadWorld().ListNodes() {
		if member.ID > previous.LastNodeID {
			requireRevocationCount(directory.GetNodePath(member.Name), expectedCount)
		}
	}
}

func TestTwoWipedNodesRefuseARevokedToken(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", CellCount: 1, ShardCount: 1}},
	})
	leaked, members := strings.TrimSpace(sunreach.runCommand("token issue game-server zone-1")), running.GetWorld().ListNodes()
	sunreach.runCommand("token revoke --subject zone-1")
	for _, member := range members {
		requireNoError(t, running.Kill(member.ID))
	}
	for _, member := range members[:2] {
		requireNoError(t, os.RemoveAll(filepath.Join(running.GetDirectory().GetNodePath(member.Name), node.RevocationsFileName)), running.Wipe(member.ID), running.Restart(member.ID))
	}
	var failure error
	for deadline := time.Now().Add(testTimeout); failure == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if answer := sendWithToken(t, http.MethodPost, members[0], "/v1/players/europe:1/tokens", leaked); strings.Contains(answer, "eyJ") {
			failure = errors.New("the revoked token has got a player token")
		}
	}
	expectedfailure.Require(t, "fixes18f-1", failure)
}
