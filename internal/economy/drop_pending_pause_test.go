package economy_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// The east pauses with 4 s left, and stays unreachable. The restarted west's auction hears of the pause from the south.
// The west's first shard has no auction, so it asks nobody, and resumes the drop without knowing of the pause.
func TestResumptionAfterResponseWithPauseAcceptsBids(t *testing.T) {
	w := newCheckedWorld(t)
	var id, auction uint64
	for auction == 0 || w.layout.GetShardMap().GetObjectShard(auction).Index() == 0 {
		id = w.createDrop("regions: 'west' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000")
		auction = w.getDrop(id).GetAuctionListingIds()[0]
	}
	bidder, restart := w.addPlayer(topology.NewShardID(1, 0), 900), w.stopRegion(1)
	w.advanceWithEntries(56 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(14 * time.Second)
	restart()
	w.reconnectAllButEast()
	w.advanceWithEntries(2 * time.Second)
	w.requireReload()
	w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
	requireEqual(t, "remaining time", w.getExtension(auction, w.now), 4*time.Second)
	w.requireWrite("ok", bidder, bidFormat, auction, 900)
}

func (w *world) reconnectAllButEast() {
	w.restoreLinks()
	w.isolateRegion(0, true)
	w.runUntilIdle()
}
