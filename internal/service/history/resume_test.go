package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

var oceaniaShard = topology.NewShardID(1, 0)

// exportOceania returns every batch of an export.
func (w *testWorld) exportOceania(t *testing.T, cursorText string) ([]*sunreachv1.LedgerBatch, error) {
	export := openStream(t, w.service.ExportLedger, &sunreachv1.ExportLedgerRequest{Regions: []string{"oceania"}, Cursor: cursorText})
	batches := []*sunreachv1.LedgerBatch{export.last}
	for batch := range export.batches {
		batches = append(batches, batch)
	}
	return batches, export.err
}

func countRows(batch *sunreachv1.LedgerBatch) int {
	return len(batch.GetOpeningTotals()) + len(batch.GetEntries())
}

// A consumer that crashes after a shard's first output resumes from the cursor before that output.
func TestExportFixesItsStartBeforeItsFirstOutput(t *testing.T) {
	for _, initialAge := range []time.Duration{0, pruningAge} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.mintAsset("oceania:1", "gold", 1)
			w.restartShards(initialAge)
			w.mintAsset("oceania:1", "gold", 2)
			batches, err := w.exportOceania(t, "")
			firstIndex := slices.IndexFunc(batches, func(batch *sunreachv1.LedgerBatch) bool { return countRows(batch) > 0 })
			if err != nil || firstIndex < 1 {
				t.Fatalf("batches = %v, error = %v", batches, err)
			}
			stored := batches[firstIndex-1].GetCursor()
			if repeated, err := w.exportOceania(t, stored); err != nil || fmt.Sprint(repeated[1:]) != fmt.Sprint(batches[firstIndex:]) {
				t.Errorf("the resumed export has batches=%v and error=%v, expected %v", repeated[1:], err, batches[firstIndex:])
			}
			w.restartShards(pruningAge)
			_, err = w.exportOceania(t, stored)
			checkErrorCode(t, err, command.CodeCursorExpired, "shard 1.0")
		})
	}
}

func TestOpeningTotalsOfALargeCatalogAreSplitAndResume(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const assetCount = 2*4096 + 10
		w := newFinalizedWorld(t)
		var file strings.Builder
		for id := 1; id <= assetCount; id++ {
			fmt.Fprintf(&file, "[[assets]]\nid = %d\nname = \"asset_%d\"\nkind = %q\n", id, id, []string{"currency", "stackable"}[min(id-1, 1)])
		}
		var err error
		if w.catalog, err = catalog.Parse([]byte(file.String())); err != nil {
			t.Fatal(err)
		}
		w.stores[oceaniaShard].Apply(economy.NewGenesis(oceaniaShard, w.world.Regions, w.catalog))
		w.loadShard(oceaniaShard)
		for id := assetCount; id > 0; id-- {
			w.mintAsset(fmt.Sprint("oceania:", id), fmt.Sprint("asset_", id), 1)
		}
		w.restartShards(pruningAge)
		var assets []string
		for cursorText := ""; ; {
			batches, err := w.exportOceania(t, cursorText)
			if err != nil || countRows(batches[1]) > 4096 {
				t.Fatalf("a batch has %d rows with error=%v, expected at most 4096", countRows(batches[len(batches)-1]), err)
			}
			for _, totals := range batches[1].GetOpeningTotals() {
				assets = append(assets, totals.GetAsset())
			}
			if cursorText = batches[1].GetCursor(); batches[1].GetIsLast() {
				break
			}
		}
		if count := len(assets); count != assetCount || len(slices.Compact(slices.Sorted(slices.Values(assets)))) != assetCount {
			t.Errorf("the export has %d totals, expected one for each of %d assets", count, assetCount)
		}
	})
}

func TestCursorOfAnEarlierDeploymentOfOneRestoreExpires(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.mintAsset("oceania:1", "gold", 1)
		w.restartShards(0)
		restored := kv.NewMemory()
		err := kv.ScanRange(w.stores[oceaniaShard], []byte{0}, []byte{255}, func(key, value []byte) error {
			value, err := economy.MarkRestored(oceaniaShard, w.now, key, value)
			restored.Set(slices.Clone(key), slices.Clone(value))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		deployAndExport := func(cursorText string) ([]*sunreachv1.LedgerBatch, error) {
			w.stores[oceaniaShard] = restored.Clone()
			w.loadShard(oceaniaShard)
			w.advanceTime(time.Minute)
			w.mintAsset("oceania:1", "gold", 2)
			return w.exportOceania(t, cursorText)
		}
		batches, err := deployAndExport("")
		if err != nil {
			t.Fatal(err)
		}
		for _, batch := range batches {
			if _, err := w.exportOceania(t, batch.GetCursor()); err != nil {
				t.Errorf("in its own deployment a cursor has error=%v", err)
			}
		}
		_, err = deployAndExport(batches[len(batches)-1].GetCursor())
		checkErrorCode(t, err, command.CodeCursorExpired, "before a restore")
	})
}

func TestItemHistoryStaysInOrderWhenARegionReturnsBetweenPages(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		item := &sunreachv1.Amount{Asset: "sunblade", Quantity: 1, Serial: w.mintAsset("oceania:1", "sunblade", 1).Reference}
		w.mintAsset("europe:1", "gold", 1)
		w.mintAsset("europe:2", "gold", 1)
		for _, players := range [][2]string{{"oceania:1", "europe:1"}, {"europe:1", "europe:2"}} {
			w.transferAmount(players[0], players[1], item)
			w.deliverMessages()
		}
		w.setUnreachable(oceaniaOnly)
		var entries []*sunreachv1.LedgerEntry
		for request := (&sunreachv1.GetItemHistoryRequest{Serial: item.GetSerial(), PageSize: 1}); len(entries) == 0 || request.GetPageToken() != ""; {
			page, err := w.service.GetItemHistory(t.Context(), request)
			if err != nil || !slices.Equal(page.GetMissingRegions(), []string{"oceania"}) {
				t.Fatalf("page = %v, error = %v, expected missing_regions=[oceania]", page, err)
			}
			entries, request.PageToken = append(entries, page.GetEntries()...), page.GetNextPageToken()
			w.setUnreachable(0)
		}
		if len(entries) != 3 || !slices.IsSortedFunc(entries, compareEntries) {
			t.Errorf("entries = %v, expected the 3 of europe in order", entries)
		}
	})
}
