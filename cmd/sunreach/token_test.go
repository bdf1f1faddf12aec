package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestTokenScopeAndRotation(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	issueFlag := func(arguments string) string {
		t.Helper()
		return " --token " + strings.TrimSpace(sunreach.runCommand("token issue "+arguments))
	}
	const grant = "player grant europe:7 gold=1"
	oldToken := issueFlag("game-server zone-1")
	sunreach.runCommand(grant + oldToken)
	sunreach.expectFailure(grant+issueFlag("read-only support"), "permission_denied")
	sunreach.expectFailure(grant+issueFlag("player europe:7"), "permission_denied")
	sunreach.expectFailure("status"+oldToken, "denied the token")
	sunreach.expectFailure("token issue player mars:7", `unknown region "mars"`)
	sunreach.expectFailure("token issue operator ana --lifetime 0s", "lifetime")

	sunreach.runCommand("token rotate")
	newToken := issueFlag("game-server zone-1")
	sunreach.waitForOutput(grant+newToken, "OUTCOME_OK")
	sunreach.runCommand(grant + oldToken)
	sunreach.runCommand("token retire")
	sunreach.waitForOutput(grant+oldToken, "key has been removed")
	sunreach.runCommand(grant + newToken)
	sunreach.runCommand("status --wait 1m")
}

func TestStatusNamesANodeThatAcceptsRetiredTokens(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	sunreach.expectFailure("token retire", "no token was revoked")
	sunreach.runCommand("token rotate")
	paths, _ := filepath.Glob(filepath.Join(sunreach.directory, "*", "nodes", "europe-1-b", node.TokenKeysFileName))
	if len(paths) != 1 {
		t.Fatalf("key files = %q, expected one", paths)
	}
	saveRing := func(ring *auth.KeyRing, err error) {
		if err := errors.Join(err, ring.Save(paths[0])); err != nil {
			t.Fatal(err)
		}
	}
	outdated, outdatedErr := auth.LoadKeyRing(paths[0])
	sunreach.runCommand("token retire")
	current, currentErr := auth.LoadKeyRing(paths[0])

	saveRing(outdated, outdatedErr)
	sunreach.waitForOutput("status", "node europe-1-b still accepts tokens of the retired keys")
	saveRing(current, currentErr)
	sunreach.runCommand("status --wait 1m")
}
