package account_test

import (
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

func TestAddedRegionLearnsOfEarlierErasures(t *testing.T) {
	layout := slices.Clone(economytest.DefaultLayout)
	layout[2].IsAdded = true
	w := economytest.NewWorld(t, layout, 1)
	south := w.ByID[economytest.SouthShard]
	w.InstallRecords(south, economy.NewGenesis(south.ID, layout, south.Leader.State.GetCatalog()))
	w.MintAsset("east:7", "gold", 1)
	w.MintAsset("east:8", "gold", 1)
	w.RequireWrite("ok", "east:7", erase)
	for _, shard := range w.Shards {
		shard.Builder.AddRegions(shard.Leader.State, layout)
		w.CommitEntry(shard)
	}
	w.AdvanceWithEntries(3 * time.Second)
	for account, expected := range map[uint64]string{7: "player_erased", 8: "invalid_argument"} {
		player := layout.FormatPlayer(topology.PlayerID{Account: account})
		shard := w.ByID[layout.GetShardMap().GetPlayerShard(topology.PlayerID{Region: 2, Account: account})]
		query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerBids{ListPlayerBids: &sunreachv1.ListPlayerBidsRequest{Player: player}}}
		response, _ := queries.NewReader(shard.Leader.State).Query(query)
		economytest.RequireEqual(t, "code of "+player+" in the added region", response.GetError().GetCode(), expected)
	}
	w.CheckInvariants()
}
