package main

import (
	"strings"
	"testing"
)

func TestClockAcceptReachesEveryNode(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	if output := sunreach.runCommand("clock accept"); !strings.Contains(output, "All 3 nodes") {
		t.Errorf("output = %q, expected all 3 nodes", output)
	}
	sunreach.runCommand("dev fault kill europe-1-c")
	sunreach.expectFailure("clock accept", "europe-1-c")
}
