package economytest

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// DrawTerms makes a drop a draw that accepts entries for 10 seconds.
	DrawTerms = "mode: DROP_MODE_DRAW entry_duration_ms: 10000"
	// EnterDrawFormat takes a drop's ID.
	EnterDrawFormat = "enter_draw {drop_id: %d}"
	// SwitchFormat takes whether trading is enabled.
	SwitchFormat = "set_switch {feature: FEATURE_TRADING enabled: %t}"
)

// ListDrawEntries returns the entries on all pages of a draw.
func (w *World) ListDrawEntries(id uint64, pageSize int) (entries []*sunreachv1.DrawEntry) {
	w.T.Helper()
	for token := ""; ; {
		response := w.SendQuery("list_draw_entries {drop_id: %d page_size: %d page_token: %q}", id, pageSize, token)
		RequireEqual(w.T, "error of list_draw_entries", response.GetError().GetMessage(), "")
		entries = append(entries, response.GetDrawEntryPage().GetEntries()...)
		if token = response.GetDrawEntryPage().GetNextPageToken(); token == "" {
			return entries
		}
	}
}

// EnterDraw enters count new players of a shard, who have 100 gold each.
func (w *World) EnterDraw(id uint64, shard topology.ShardID, count int) (players []string) {
	for range count {
		players = append(players, w.AddPlayer(shard, 100))
		w.RequireWrite("ok", players[len(players)-1], EnterDrawFormat, id)
	}
	return players
}

// CheckDraw verifies a decided draw among exactly players, and that each has a copy or a refund.
func (w *World) CheckDraw(id uint64, players []string) {
	w.T.Helper()
	drop, entries, serials := w.GetDrop(id), w.ListDrawEntries(id, 7), map[string]uint64{}
	RequireNoError(w.T, client.VerifyDraw(drop, entries))
	RequireEqual(w.T, "entry count", len(entries), len(players))
	RequireEqual(w.T, "sold count", int(drop.GetSoldCount()), min(len(players), int(drop.GetTerms().GetStockCount())))
	for _, entry := range entries {
		serials[entry.GetPlayer()] = entry.GetSerial()
	}
	for _, player := range players {
		RequireEqual(w.T, "escrow entries", len(w.GetPlayer(player).GetEscrow()), 0)
		serial, isListed := serials[player]
		if RequireEqual(w.T, player+" is listed", isListed, true); serial == 0 {
			w.RequireAssets(player, "gold=100")
		} else {
			w.RequireAssets(player, "sword=1")
			RequireEqual(w.T, "serial", w.GetPlayer(player).GetAvailable()[0].GetSerial(), serial)
		}
	}
}
