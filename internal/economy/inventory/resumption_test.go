package inventory_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// The item passes through a second shard, so the one that updates it has no message from the resumed shard.
func TestItemFromResumedShardRepeatsNoVersion(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	owners := []string{w.AddPlayer(economytest.SouthShard, 1000), w.AddPlayer(0, 1000), w.AddPlayer(1, 1000)}
	serial := w.MintAsset(owners[0], "sword", 1)
	updateItem := func(owner string) (version uint64) {
		result := w.RequireWrite("ok", owner, "exchange {reason: 'wear' update {serial: %d attributes: 'worn'}}", serial)
		return result.GetItemVersion()
	}
	var lostVersion uint64
	w.LoseSouthEntries(func() { lostVersion = updateItem(owners[0]) })
	for index, recipient := range owners[1:] {
		w.RequireWrite("ok", owners[index], "transfer {recipient: %q amounts {asset: 'sword' serial: %d quantity: 1}}", recipient, serial)
		w.HealNetwork()
		w.RequireReload()
	}
	economytest.RequireEqual(t, "the item version exceeds the lost one", updateItem(owners[2]) > lostVersion, true)
}

func TestPlayerMovedFromResumedShardRepeatsNoLeaseEpochOrVersion(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(economytest.SouthShard, 1000)
	var lostEpoch, lostVersion uint64
	w.LoseSouthEntries(func() {
		for range 5 {
			lostEpoch = w.RequireWrite("ok", player, "acquire_lease {}").Reference
		}
		lostVersion = w.GetPlayer(player).GetVersion()
	})
	w.RequireWrite("ok", player, "move_player {new_player: 'west:7'}")
	w.HealNetwork()
	economytest.RequireEqual(t, "the version exceeds the lost one", w.GetPlayer("west:7").GetVersion() > lostVersion, true)
	economytest.RequireEqual(t, "the lease epoch exceeds the lost one", w.RequireProbedWrite("ok", "west:7", w.NewKey(), "acquire_lease {}").Reference > lostEpoch, true)
}
