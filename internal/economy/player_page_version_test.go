package economy_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

// The leader of the first release reads a page token as one integer.
func TestPlayerPageTokensOfVersion1AreIntegers(t *testing.T) {
	w := newWorld(t, testLayout, 1)
	w.setVersion(format.Version1)
	ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	for range 101 {
		w.requireWrite("ok", ana, bidFormat, w.listOre(kai, 1, "auction {starting_bid: 1}"), 1)
	}
	w.mintAsset(ana, "wood", 1)
	availableCount, escrowCount := 0, 0
	for token := ""; token != "" || availableCount == 0; {
		page := w.sendQuery("get_player {player: %q page_size: 1 page_token: %q}", ana, token).GetPlayer()
		availableCount, escrowCount = availableCount+len(page.GetAvailable()), escrowCount+len(page.GetEscrow())
		if token = page.GetNextPageToken(); token != "" {
			_, err := strconv.ParseUint(token, 10, 64)
			requireNoError(t, err)
		}
	}
	requireEqual(t, "available and escrow rows", fmt.Sprint(availableCount, escrowCount), "2 101")
}
