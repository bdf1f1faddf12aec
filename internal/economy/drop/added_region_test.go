package drop_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRegionAddedAgainAfterRestoreIssuesNoIDTwice(t *testing.T) {
	t.Parallel()
	layout := slices.Clone(economytest.DefaultLayout)
	layout[2].IsAdded = true
	w := economytest.NewWorld(t, layout, 1)
	south, restoreAt := w.ByID[economytest.SouthShard], w.BackUpForRestoreAt()
	addRegion := func(genesis *kv.Batch) (dropID uint64) {
		w.InstallRecords(south, genesis)
		for _, shard := range w.Shards {
			shard.Builder.AddRegions(shard.Leader.State, layout)
			w.CommitEntry(shard)
		}
		w.AdvanceWithEntries(3 * time.Second)
		w.RequireReload()
		return w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, "regions: 'west' stock_count: 3").Reference
	}
	initialCatalog := south.Leader.State.GetCatalog()
	issuedIDs := []uint64{addRegion(economy.NewGenesis(south.ID, layout, initialCatalog))}
	for range 2 {
		w.Now, w.Packets = w.Now.Add(time.Second), nil
		restoreAt(w.Now)
		id := addRegion(economy.NewGenesisAfterRestore(south.ID, layout, initialCatalog))
		economytest.RequireEqual(t, "the drop's ID was issued before", slices.Contains(issuedIDs, id), false)
		issuedIDs = append(issuedIDs, id)
		serial := buyDropCopy(w, w.AddPlayer(topology.NewShardID(1, 0), 1000), id)
		economytest.RequireEqual(t, "serial of the first sale in an earlier region", serial, w.GetDrop(id).GetFirstSerial())
	}
	w.CheckInvariants()
}
