package main

import (
	"strings"
	"testing"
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
