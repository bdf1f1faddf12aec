package main

import (
	"strings"
	"testing"
)

func TestAbandonCommand(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	sunreach.runCommand("player grant europe:7 gold=100 --key welcome")
	if output := sunreach.runCommand("player abandon europe:7 welcome"); !strings.Contains(output, "OUTCOME_OK") {
		t.Errorf("abandoning an executed key printed %s", output)
	}
	sunreach.runCommand("player abandon europe:7 late")
	sunreach.expectFailure("player grant europe:7 gold=100 --key late", "key_abandoned")
}
