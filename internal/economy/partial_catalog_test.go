package economy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

func TestPartialCatalogMustGiveTheCatalogOfItsDigest(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	file := formatCatalogWith(tokenAsset)
	next, err := catalog.Parse([]byte(file))
	requireNoError(t, err)
	partial, err := w.shards[0].leader.state.GetCatalog().BuildPartial(next)
	requireNoError(t, err)
	partialFile, err := partial.FormatFile()
	requireNoError(t, err)
	requireEqual(t, "assets of the partial catalog", len(partial.ListAssets()), 1)

	const format = "update_catalog {catalog_toml: %q merged_sha256: '%x'}"
	concurrent := strings.Replace(testCatalog, "1_000_000", "500", 1)
	w.broadcastWrite(updateCatalogFormat, concurrent)
	w.requireWrite("invalid_argument", operator, format, partialFile, next.ComputeDigest())
	w.requireCatalogEverywhere(concurrent)
	w.broadcastWrite(updateCatalogFormat, testCatalog)
	w.broadcastWrite(format, partialFile, next.ComputeDigest())
	w.requireCatalogEverywhere(file)
}

func TestPartialCatalogResetsNothingByOmission(t *testing.T) {
	t.Parallel()
	for _, concurrent := range []string{
		testCatalog + "\n[retention]\nledger = '900h'\n",
		strings.Replace(testCatalog, `name = "gold",`, `name = "gold", display_name = "Crowns",`, 1),
	} {
		w := newCheckedWorld(t)
		file := []byte(strings.Replace(testCatalog, "1_000_000", "2_000_000", 1))
		next, err := catalog.Parse(file)
		requireNoError(t, err)
		partial, err := w.shards[0].leader.state.GetCatalog().BuildPartial(next)
		requireNoError(t, err)
		partialFile, err := partial.FilterFile(file)
		requireNoError(t, err)
		w.broadcastWrite(updateCatalogFormat, concurrent)
		update := fmt.Sprintf("update_catalog {catalog_toml: %q merged_sha256: '%x' confirm_pruning: true}", partialFile, next.ComputeDigest())
		w.requireOperatorWrite("invalid_argument", w.encodeOperatorWrite(w.newKey(), update))
		w.requireCatalogEverywhere(concurrent)
	}
}

func TestPartialCatalogLeavesUnchangedCurrenciesAlone(t *testing.T) {
	t.Parallel()
	initial := strings.Replace(testCatalog, "1_000_000", "2_000_000", 1)
	for name, file := range map[string]string{
		"rule": strings.Replace(initial, "points = 500", "points = 400", 1),
		"item": strings.Replace(formatCatalogWith(`{ id = 100, name = "item100", kind = "stackable" },`), "1_000_000", "2_000_000", 1),
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t)
			w.broadcastWrite(updateCatalogFormat, initial)
			next, err := catalog.Parse([]byte(file))
			requireNoError(t, err)
			partial, err := w.shards[0].leader.state.GetCatalog().BuildPartial(next)
			requireNoError(t, err)
			partialFile, err := partial.FilterFile([]byte(file))
			requireNoError(t, err)

			const format = "update_catalog {catalog_toml: %q merged_sha256: '%x'}"
			w.broadcastWrite(updateCatalogFormat, testCatalog)
			w.requireWrite("invalid_argument", operator, format, partialFile, next.ComputeDigest())
			w.requireCatalogEverywhere(testCatalog)
			w.broadcastWrite(updateCatalogFormat, initial)
			w.broadcastWrite(format, partialFile, next.ComputeDigest())
			w.requireCatalogEverywhere(file)
		})
	}
}

// The size of the checkpoint stands for the work: a shard encodes and stores the whole catalog after an update.
func TestFeeUpdateDoesNotRewriteEveryAsset(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	const assetCount = 2000
	var assets strings.Builder
	for index := range assetCount {
		fmt.Fprintf(&assets, `{ id = %d, name = "item%d", kind = "stackable" },`, 100+index, index)
	}
	file := formatCatalogWith(assets.String())
	w.broadcastWrite(updateCatalogFormat, file)
	w.restartLeaders()
	w.broadcastWrite(updateCatalogFormat, strings.Replace(file, "points = 500", "points = 400", 1))
	leader := &w.byID[westShard].leader
	leader.state.BeginCheckpoint()
	var failure error
	if sizeBytes := finishCheckpoint(leader.state, leader.store).SizeBytes(); sizeBytes > assetCount {
		failure = fmt.Errorf("a new fee has a checkpoint of size_bytes=%d with asset_count=%d", sizeBytes, assetCount)
	}
	expectedfailure.Require(t, "K53", failure)
}
