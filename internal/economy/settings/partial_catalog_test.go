package settings_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestPartialCatalogMustGiveTheCatalogOfItsDigest(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	file := economytest.FormatCatalogWith(tokenAsset)
	next, err := catalog.Parse([]byte(file))
	economytest.RequireNoError(t, err)
	partial, err := w.Shards[0].Leader.State.GetCatalog().BuildPartial(next)
	economytest.RequireNoError(t, err)
	partialFile, err := partial.FormatFile()
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "assets of the partial catalog", len(partial.ListAssets()), 1)

	const format = "update_catalog {catalog_toml: %q merged_sha256: '%x'}"
	concurrent := strings.Replace(economytest.CatalogTOML, "1_000_000", "500", 1)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, concurrent)
	w.RequireWrite("invalid_argument", economytest.Operator, format, partialFile, next.ComputeDigest())
	requireCatalogEverywhere(w, concurrent)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.CatalogTOML)
	w.BroadcastWrite(format, partialFile, next.ComputeDigest())
	requireCatalogEverywhere(w, file)
}

func TestPartialCatalogResetsNothingByOmission(t *testing.T) {
	t.Parallel()
	for _, concurrent := range []string{
		economytest.CatalogTOML + "\n[retention]\nledger = '900h'\n",
		strings.Replace(economytest.CatalogTOML, `name = "gold",`, `name = "gold", display_name = "Crowns",`, 1),
	} {
		w := economytest.NewCheckedWorld(t)
		file := []byte(strings.Replace(economytest.CatalogTOML, "1_000_000", "2_000_000", 1))
		next, err := catalog.Parse(file)
		economytest.RequireNoError(t, err)
		partial, err := w.Shards[0].Leader.State.GetCatalog().BuildPartial(next)
		economytest.RequireNoError(t, err)
		partialFile, err := partial.FilterFile(file)
		economytest.RequireNoError(t, err)
		w.BroadcastWrite(economytest.UpdateCatalogFormat, concurrent)
		update := fmt.Sprintf("update_catalog {catalog_toml: %q merged_sha256: '%x' confirm_pruning: true}", partialFile, next.ComputeDigest())
		w.RequireOperatorWrite("invalid_argument", w.EncodeOperatorWrite(w.NewKey(), update))
		requireCatalogEverywhere(w, concurrent)
	}
}

func TestPartialCatalogLeavesUnchangedCurrenciesAlone(t *testing.T) {
	t.Parallel()
	initial := strings.Replace(economytest.CatalogTOML, "1_000_000", "2_000_000", 1)
	for name, file := range map[string]string{
		"rule": strings.Replace(initial, "points = 500", "points = 400", 1),
		"item": strings.Replace(economytest.FormatCatalogWith(`{ id = 100, name = "item100", kind = "stackable" },`), "1_000_000", "2_000_000", 1),
	} {
		t.Run(name, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			w.BroadcastWrite(economytest.UpdateCatalogFormat, initial)
			next, err := catalog.Parse([]byte(file))
			economytest.RequireNoError(t, err)
			partial, err := w.Shards[0].Leader.State.GetCatalog().BuildPartial(next)
			economytest.RequireNoError(t, err)
			partialFile, err := partial.FilterFile([]byte(file))
			economytest.RequireNoError(t, err)

			const format = "update_catalog {catalog_toml: %q merged_sha256: '%x'}"
			w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.CatalogTOML)
			w.RequireWrite("invalid_argument", economytest.Operator, format, partialFile, next.ComputeDigest())
			requireCatalogEverywhere(w, economytest.CatalogTOML)
			w.BroadcastWrite(economytest.UpdateCatalogFormat, initial)
			w.BroadcastWrite(format, partialFile, next.ComputeDigest())
			requireCatalogEverywhere(w, file)
		})
	}
}

// The size of the checkpoint stands for the work: a shard encodes and stores the whole catalog after an update.
func TestFeeUpdateDoesNotRewriteEveryAsset(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	const assetCount = 2000
	var assets strings.Builder
	for index := range assetCount {
		fmt.Fprintf(&assets, `{ id = %d, name = "item%d", kind = "stackable" },`, 100+index, index)
	}
	file := economytest.FormatCatalogWith(assets.String())
	w.BroadcastWrite(economytest.UpdateCatalogFormat, file)
	w.RestartLeaders()
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(file, "points = 500", "points = 400", 1))
	leader := &w.ByID[economytest.WestShard].Leader
	leader.State.BeginCheckpoint()
	if sizeBytes := economytest.FinishCheckpoint(leader.State, leader.Store).SizeBytes(); sizeBytes > assetCount {
		t.Errorf("a new fee has a checkpoint of size_bytes=%d with asset_count=%d", sizeBytes, assetCount)
	}
}
