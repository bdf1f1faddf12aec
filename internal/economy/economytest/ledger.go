package economytest

import (
	"fmt"
	"slices"
	"strings"
)

// RequireEvents compares the newest ledger entries of player, oldest first, each as its kind, any quantity and any reason.
func (w *World) RequireEvents(player string, expected ...string) {
	w.T.Helper()
	var described []string
	for _, entry := range slices.Backward(w.SendQuery("list_ledger_entries {player: %q page_size: %d}", player, len(expected)).GetLedgerEntryPage().GetEntries()) {
		text := entry.GetKind()
		if entry.GetAsset() != "" {
			text += fmt.Sprintf(" %s=%d", entry.GetAsset(), entry.GetQuantity())
		}
		described = append(described, strings.TrimSpace(text+" "+entry.GetReason()))
	}
	RequireEqual(w.T, "events of "+player, strings.Join(described, "; "), strings.Join(expected, "; "))
}
