package economy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// The busiest players of launch-day collect the most item types, and are read the most.
func TestReadOfAnAgedInventoryFitsItsShareOfTheLink(t *testing.T) {
	t.Parallel()
	// A machine of the full scale carries about 70 MB/s, and one of europe answers 25,000 inventory reads a second.
	const maxSizeBytes = 70_000_000 / 25_000
	const newStackCount, agedStackCount = 20, 1000
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	var assets strings.Builder
	for index := range agedStackCount {
		fmt.Fprintf(&assets, `{ id = %d, name = "worn_iron_helmet_%d", kind = "stackable" },`, 100+index, index)
	}
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.FormatCatalogWith(assets.String()), "capacity_slots = 4", "capacity_slots = 10000", 1))
	ana, stackCount := w.AddPlayer(0, 100), 0
	measureRead := func(targetStackCount int) (sizeBytes int) {
		for ; stackCount < targetStackCount; stackCount++ {
			w.MintAsset(ana, fmt.Sprint("worn_iron_helmet_", stackCount), 1)
		}
		// The client libraries add the checksum.
		response := w.SendQuery("get_player {player: %q known_name_checksum: %d}", ana, w.Shards[0].Leader.State.GetCatalog().GetNameChecksum())
		economytest.RequireEqual(t, "code", response.GetError().GetCode(), "")
		return response.SizeVT()
	}
	economytest.RequireEqual(t, "a new inventory fits", measureRead(newStackCount) <= maxSizeBytes, true)
	if sizeBytes := measureRead(agedStackCount); sizeBytes > maxSizeBytes {
		t.Errorf("a read with the default page_size has size_bytes=%d, and the link has %d for each", sizeBytes, maxSizeBytes)
	}
}
