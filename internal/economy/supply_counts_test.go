package economy_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestMintsAndSinksAreCountedByReason(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	w.HasFollowers = false
	player := w.AddPlayer(0, 100)
	w.RequireWrite("ok", player, "exchange {reason: 'vendor' sink {asset: 'gold' quantity: 30} mint {asset: 'ore' quantity: 2} mint {asset: 'sword' quantity: 1}}")
	listCounts := func() map[string]string {
		described := map[string]string{}
		for _, count := range w.Shards[0].Leader.State.GetView().Holdings.ListSupplyCounts() {
			described[fmt.Sprint(count.Reason, "/", count.Currency)] = fmt.Sprint(count.Minted, count.Sunk)
		}
		return described
	}
	economytest.RequireEqual(t, "counts", fmt.Sprint(listCounts()), "map[test/1:100 0 vendor/0:3 0 vendor/1:0 30]")
	for index := range 600 {
		w.QueueWrite(player, w.NewKey(), "mint {reason: 'quest_%d' amounts {asset: 'gold' quantity: 1}}", index)
	}
	w.RunUntilIdle()
	economytest.RequireEqual(t, "number of counts", len(listCounts()), 513)
	economytest.RequireEqual(t, "count of the other reasons", listCounts()["(other)/1"], "91 0")
}
