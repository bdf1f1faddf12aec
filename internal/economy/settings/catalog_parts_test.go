package settings_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

const partInterval = 20 * time.Millisecond

// formatLargeCatalog returns a file whose patch has about 10 parts.
func formatLargeCatalog(displayName string) string {
	var assets strings.Builder
	for index := range 4000 {
		fmt.Fprintf(&assets, `{ id = %d, name = "item%d", display_name = %q, kind = "stackable" },`, 100_000+index*100, index, displayName)
	}
	return economytest.FormatCatalogWith(assets.String())
}

func requireCatalog(t *testing.T, w *economytest.World, file string) {
	t.Helper()
	expected, err := catalog.Parse([]byte(file))
	economytest.RequireNoError(t, err)
	for _, shard := range w.Shards {
		if !bytes.Equal(shard.Leader.State.GetCatalog().ComputeDigest(), expected.ComputeDigest()) {
			t.Fatalf("shard=%s has revision=%d, which differs from the file", shard.ID, shard.Leader.State.GetCatalog().GetRevision())
		}
	}
}

func TestLargeUpdateIsAtomicAndSurvivesRestartsBetweenItsParts(t *testing.T) {
	t.Parallel()
	w, file := economytest.NewCheckedWorld(t), formatLargeCatalog("First")
	origin := w.ByID[settings.GetCatalogShard(w.Layout)]
	assetCount := origin.Leader.State.GetCatalog().CountAssets()
	key := w.QueueWrite(economytest.Operator, w.NewKey(), economytest.UpdateCatalogFormat, file)
	w.RunUntilIdle()
	for range 5 {
		w.AdvanceTime(partInterval)
		w.RestartLeaders()
		w.RequireWrite("unavailable", economytest.Operator, economytest.UpdateCatalogFormat, formatLargeCatalog("Concurrent"))
		for _, shard := range w.Shards {
			economytest.RequireEqual(t, "assets before the last part", shard.Leader.State.GetCatalog().CountAssets(), assetCount)
		}
	}
	w.SendCatalogParts(key)
	w.RequireCode(key, "ok")
	w.RestartLeaders()
	requireCatalog(t, w, file)
	for _, shard := range w.Shards {
		for _, entry := range shard.Log {
			if shard != origin && len(entry) > 64<<10 {
				t.Fatalf("shard=%s has an entry of size_bytes=%d, expected a few parts at most", shard.ID, len(entry))
			}
		}
	}
}

// The updates alternate between stored patches and rewritten catalogs.
func TestLargeUpdatesReachARegionThatWasCutOffBetweenTwoParts(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	for index := range 4 {
		file := formatLargeCatalog(fmt.Sprint("Season ", index))
		key := w.QueueWrite(economytest.Operator, w.NewKey(), economytest.UpdateCatalogFormat, file)
		w.RunUntilIdle()
		w.AdvanceTime(partInterval)
		w.IsolateRegion(1, true)
		w.SendCatalogParts(key)
		w.RequireCode(key, "ok")
		if w.RestartLeaders(); index%2 == 1 {
			w.HealNetwork()
			w.RestartLeaders()
			requireCatalog(t, w, file)
		}
	}
}
