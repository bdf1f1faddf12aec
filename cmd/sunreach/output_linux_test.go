package main

import (
	"os"
	"strings"
	"testing"
)

func TestCommandFailsIfItsOutputIsLost(t *testing.T) {
	t.Parallel()
	sunreach := createUnstartedWorld(t)
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	requireNoError(t, err)
	defer fullDevice.Close()
	for _, commandLine := range []string{"token issue game-server zone-1", "catalog example", "bench", "node --check --config " + firstNodeDirectory + "/node.toml"} {
		var diagnostics strings.Builder
		command := sunreach.createCommand(t.Context(), strings.Fields(commandLine)...)
		command.Stdout, command.Stderr = fullDevice, &diagnostics
		if err := command.Run(); err == nil || !strings.Contains(diagnostics.String(), "no space left on device") {
			t.Errorf("sunreach %s: error = %v and diagnostics = %q, expected a failure that names the full device", commandLine, err, diagnostics.String())
		}
	}
}
