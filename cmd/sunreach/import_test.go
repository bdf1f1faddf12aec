package main

import (
	"strings"
	"testing"
)

func TestImportCountsPaidAndSkippedPlayers(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	sunreach.runCommand("player grant europe:1 gold=5")
	rows := "player,asset,quantity\neurope:1,gold,0\neurope:2,gold,7\neurope:3,gold,7\n"
	for _, step := range []struct{ addedRow, flags, paid, skipped string }{
		{"", "", "2", "0"}, {"", "--name initial", "0", "2"}, {"europe:4,gold,7\n", "--name initial", "1", "2"}, {"", "--name second", "3", "0"},
	} {
		rows += step.addedRow
		sunreach.writeFile("players.csv", rows)
		output := sunreach.runCommand("import players.csv " + step.flags)
		if !strings.Contains(output, "Players paid: "+step.paid+". Without assets: 1.") || !strings.HasSuffix(output, ": "+step.skipped+".\n") {
			t.Errorf("expected %+v in:\n%s", step, output)
		}
	}
	sunreach.expectFailure("import players.csv", "3 players were skipped")
}

func TestImportReadsAPipe(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	command := sunreach.createCommand(t.Context(), "import", "/dev/stdin", "--ignore-column", "note")
	command.Stdin = strings.NewReader("player,asset,quantity,Note\neurope:70,gold,70,paid\n")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	sunreach.waitForOutput("player show europe:70", `"70"`)
}

func TestExportAfterPruningStartsWithOpeningTotals(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.writeFile("catalog.toml", strings.Replace(sunreach.runCommand("catalog example"), `"168h"`, `"1s"`, 1))
	sunreach.startDev("--region europe --catalog catalog.toml")
	sunreach.runCommand("player grant europe:1 gems=10000000000")
	waitForText(t, `"asset":"gems","minted":"10000000000"`, func() string {
		sunreach.runCommand("player grant europe:1 gold=1") // A shard prunes when it applies an entry.
		return strings.ReplaceAll(sunreach.runCommand("ledger export"), " ", "")
	})
}
