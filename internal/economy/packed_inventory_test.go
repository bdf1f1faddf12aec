package economy_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func addStackableAssets(w *economytest.World, ids ...int) *catalog.Catalog {
	var assets strings.Builder
	for _, id := range ids {
		fmt.Fprintf(&assets, `{ id = %d, name = "rune_%d", kind = "stackable" },`, id, id)
	}
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.FormatCatalogWith(assets.String()), "capacity_slots = 4", "capacity_slots = 10000", 1))
	for _, shard := range w.Shards {
		shard.Leader.Reader.ObserveCatalog() // As a worker does after each entry.
	}
	return w.Shards[0].Leader.State.GetCatalog()
}

// readInventory unpacks all pages with the names of known, which may be nil.
func readInventory(t *testing.T, w *economytest.World, player string, pageSize int, known *catalog.Catalog) (rows []string, unnamedCount int) {
	var checksum uint64
	if known != nil {
		checksum = known.GetNameChecksum()
	}
	for pageToken := ""; ; {
		page := w.SendQuery("get_player {player: %q page_size: %d page_token: %q known_name_checksum: %d}", player, pageSize, pageToken, checksum).GetPlayer()
		stacks, err := grpccodec.DecodePackedStacks(nil, page.GetPackedStacks())
		economytest.RequireNoError(t, err)
		economytest.RequireEqual(t, "the page is within page_size", len(stacks)+len(page.GetAvailable()) <= pageSize, true)
		for _, stack := range stacks {
			if stack.AssetName == "" {
				unnamedCount++
			}
			rows = append(rows, fmt.Sprint(cmp.Or(stack.AssetName, known.GetAssetName(catalog.AssetID(stack.AssetID))), "=", stack.Quantity, " 0"))
		}
		for _, amount := range page.GetAvailable() {
			rows = append(rows, fmt.Sprint(amount.GetAsset(), "=", amount.GetQuantity(), " ", amount.GetSerial()))
		}
		if pageToken = page.GetNextPageToken(); pageToken == "" {
			return rows, unnamedCount
		}
	}
}

func TestPackedInventoryEqualsTheNamedOneWithEveryEarlierCatalog(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	var ids []int
	for index := range 200 {
		ids = append(ids, 100+3*index)
	}
	first := addStackableAssets(w, ids...)
	ids = append(ids, 101, 350, 4_000_000_000)
	second := addStackableAssets(w, ids...)
	ids = append(ids, 99, 351)
	current := addStackableAssets(w, ids...)
	foreign := addStackableAssets(economytest.NewWorld(t, economytest.DefaultLayout, 1), ids[1:]...)
	ana := w.AddPlayer(0, 100)
	for index, id := range ids {
		w.MintAsset(ana, fmt.Sprint("rune_", id), int64(1+index*index))
	}
	w.MintAsset(ana, "sword", 2)
	for _, pageSize := range []int{1, 7, 64, len(ids) + 1, 1000} {
		expected, _ := readInventory(t, w, ana, pageSize, nil)
		economytest.RequireEqual(t, "row count", len(expected), len(ids)+3)
		for known, expectedUnnamedCount := range map[*catalog.Catalog]int{first: 201, second: 204, current: 206, foreign: 0} {
			actual, unnamedCount := readInventory(t, w, ana, pageSize, known)
			if !slices.Equal(actual, expected) || unnamedCount != expectedUnnamedCount {
				t.Errorf("page_size=%d: rows=%v unnamed_count=%d, expected %v and %d", pageSize, actual, unnamedCount, expected, expectedUnnamedCount)
			}
		}
	}
}
