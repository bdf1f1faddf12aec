package economy_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRoundedEntryIDCorrectsNoOtherEntry(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(economytest.WestShard, 1000)
	w.MintAsset(player, "sword", 500)
	entryID := topology.NewObjectID(economytest.WestShard, 301)
	key := w.QueueWrite(player, w.NewKey(), "compensate {corrected_entry_id: %d reason: 'bug' mint {asset: 'gold' quantity: 1}}", uint64(float64(entryID)))
	w.RunUntilIdle()
	var failure error
	if w.Results[key].Code == command.CodeOK {
		failure = fmt.Errorf("entry_id=%d was rounded to %d, and that entry was corrected", entryID, uint64(float64(entryID)))
	}
	expectedfailure.Require(t, "defaults-3", failure)
}
