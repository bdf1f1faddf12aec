package main

import (
	"strings"
	"testing"
)

func TestCatalogUpdateChangesOnlyWhatTheFileStates(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	original := sunreach.runCommand("catalog export")

	onlyAssets, _, _ := strings.Cut(original, "[market]")
	sunreach.writeFile("assets.toml", onlyAssets)
	sunreach.expectFailure("catalog update assets.toml", "would be reset (market.listing_deposit_basis_points: 100 -> 0;")

	shorter := strings.Replace(original, `ledger = "168h"`, `ledger = "1h"`, 1)
	sunreach.writeFile("shorter.toml", shorter)
	sunreach.expectFailure("catalog update shorter.toml", "confirm with --confirm-pruning")
	const expected = "retention.ledger: \"168h\" -> \"1h\"\nChanges in the file: 1\n"
	if output := sunreach.runCommand("catalog update shorter.toml --confirm-pruning --dry-run"); output != expected {
		t.Errorf("the dry run printed %q, expected %q", output, expected)
	}
	if current := sunreach.runCommand("catalog export"); current != original {
		t.Errorf("the catalog has changed to:\n%s", current)
	}
	sunreach.runCommand("catalog update shorter.toml --confirm-pruning")
	sunreach.waitForOutput("catalog export", shorter)
	requireText(t, sunreach.runCommand("catalog export --json"), `"gold"`, true)
	sunreach.waitForOutput("catalog export --token "+strings.TrimSpace(sunreach.runCommand("token issue game-server zone-1")), shorter)
}
