package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestLedgerCommands(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	serial := sunreach.readField("player grant europe:7 gold=100 sunblade=1 --reason quest", "serial")
	sunreach.waitForOutput("ledger item "+serial, `"state": "available"`)

	var page struct{ Entries []struct{ ID string } }
	if err := json.Unmarshal([]byte(sunreach.runCommand("ledger player europe:7 --asset gold")), &page); err != nil || len(page.Entries) != 1 {
		t.Fatalf("entries = %v, error = %v, expected one entry", page.Entries, err)
	}
	const export = "ledger export --cursor-file cursor"
	if output := sunreach.runCommand(export); strings.Count(output, `"quest"`) != 2 {
		t.Errorf("expected the grant's two entries in:\n%s", output)
	}
	sunreach.runCommand("player compensate europe:7 --sink gold=40 --reason duplicate_reward --entry " + page.Entries[0].ID)
	if output := sunreach.runCommand(export); !strings.Contains(output, "corrected_entry_id") || strings.Contains(output, `"quest"`) {
		t.Errorf("expected the compensation without the grant in:\n%s", output)
	}

	for _, commandLine := range []string{export + " --region europe", "ledger events europe:7 --cursor-file cursor"} {
		sunreach.expectFailure(commandLine, `belongs to "ledger export"`)
	}

	for cursorName, commandLine := range map[string]string{"followed": "ledger export --follow", "events": "ledger events europe:7"} {
		stream := sunreach.startCommand(commandLine + " --cursor-file " + cursorName)
		waitForText(t, "ledger", func() string {
			content, _ := os.ReadFile(filepath.Join(sunreach.directory, cursorName))
			return string(content)
		})
		sunreach.runCommand("player grant europe:7 gold=1 --reason " + cursorName)
		waitForText(t, `"`+cursorName+`"`, stream.getOutput)
		if err := stream.stopWithSignal(syscall.SIGINT); err != nil {
			t.Errorf("sunreach %s: %v after SIGINT:\n%s", commandLine, err, stream.getOutput())
		}
	}
	sunreach.expectFailure("ledger events europe:7 europe:8 --cursor-file events", `belongs to "ledger events europe:7"`)
}
