package economy_test

import (
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestCommandsReportWorkThatTheirParametersDoNotShow(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	collector := w.AddPlayer(0, 100)
	measureCost := func(text string) (cost uint32) {
		request, failure := w.TranslateWrite(collector, w.NewKey(), text)
		if failure != nil {
			t.Fatal(failure)
		}
		shard := w.QueueCommand(request)
		w.CommitEntry(shard)
		for _, costly := range shard.Leader.State.ListCostlyCommands() {
			cost += costly.Cost
		}
		return cost
	}
	w.MintAsset(collector, "sword", 1000)
	economytest.RequireEqual(t, "cost of a claim that moves nothing", measureCost("claim_deliveries {}"), 0)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2000", 1))
	if cost := measureCost("claim_deliveries {}"); cost < 996 {
		t.Errorf("a claim of 996 items has cost=%d", cost)
	}
	economytest.RequireEqual(t, "cost of an erasure", measureCost("erase_player {}"), 1001)
}
