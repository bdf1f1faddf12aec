package economy_test

import (
	"testing"
	"unicode/utf8"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// Any page token gives a page of the player's own data, or invalid_argument.
func FuzzPageToken(f *testing.F) {
	for _, pageToken := range []string{"", "1", "7", "35184372088833", "18446744073709551615", "-1"} {
		f.Add(pageToken, uint8(1))
	}
	w, player := newPopulatedWorld(f)
	f.Fuzz(func(t *testing.T, pageToken string, pageSize uint8) {
		if !utf8.ValidString(pageToken) {
			t.Skip("the text format has only UTF-8 strings")
		}
		w.T = t
		for _, query := range []string{"get_player", "list_player_listings", "list_player_bids", "list_ledger_entries"} {
			response := w.SendQuery("%s {player: %q page_token: %+q page_size: %d}", query, player, pageToken, pageSize)
			if failure := response.GetError(); failure != nil && failure.GetCode() != command.CodeInvalidArgument.String() {
				t.Fatalf("%s: error = %v", query, failure)
			}
			for _, entry := range response.GetLedgerEntryPage().GetEntries() {
				economytest.RequireEqual(t, "the entry's player", entry.GetPlayer(), player)
			}
			for _, listing := range response.GetListingPage().GetListings() {
				economytest.RequireEqual(t, "the listing's seller", listing.GetSeller(), player)
			}
		}
	})
}
