package main

import (
	"fmt"
	"strings"
	"testing"
)

// formatLargeCatalog returns a file of 230 bytes per item, so that 20,000 exceed a request.
func formatLargeCatalog(itemCount, fee int) string {
	text := fmt.Appendf(nil, "market.sale_fee_basis_points = %d\nassets = [{ id = 1, name = 'gold', kind = 'currency' },\n", fee)
	for index := range itemCount {
		text = fmt.Appendf(text, "{ id = %d, name = 'item_%049[1]d', display_name = '%0120[1]d', kind = 'stackable', soulbound = true },\n", 10+index)
	}
	return string(text) + "]\n"
}

func TestCatalogLargerThanARequestIsUpdated(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.writeFile("initial.toml", formatLargeCatalog(20_000, 100))
	sunreach.startDev("--region europe --catalog initial.toml")
	sunreach.writeFile("first.toml", strings.Replace(formatLargeCatalog(20_001, 200), "soulbound = true", "soulbound = false", 1))
	sunreach.writeFile("second.toml", formatLargeCatalog(20_002, 300))
	sunreach.writeFile("doubled.toml", formatLargeCatalog(40_000, 300))

	first := sunreach.runCommand("catalog update first.toml --key first")
	if exported := sunreach.runCommand("catalog export"); !strings.Contains(exported, "sale_fee_basis_points = 200") || strings.Count(exported, "soulbound") != 20_000 {
		t.Errorf("the export lacks the fee of 200, or has %d soulbound items instead of 20000", strings.Count(exported, "soulbound"))
	}
	sunreach.runCommand("catalog update second.toml")
	if retry := sunreach.runCommand("catalog update first.toml --key first"); retry != first {
		t.Errorf("the retry printed %q, expected %q", retry, first)
	}
	sunreach.expectFailure("catalog update second.toml --key first", "key_conflict")
	sunreach.expectFailure("catalog update doubled.toml", "in several updates")
}
