package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// newStateWithAssets returns a shard on which asset N, of which the first is a currency, has N units.
func newStateWithAssets(t *testing.T, assetCount int) *economy.State {
	var file strings.Builder
	file.WriteString("assets = [{ id = 1, name = 'asset_1', kind = 'currency' },\n")
	for id := 2; id <= assetCount; id++ {
		fmt.Fprintf(&file, "{ id = %d, name = 'asset_%d', kind = 'stackable' },\n", id, id)
	}
	assets, err := catalog.Parse([]byte(file.String() + "]"))
	if err != nil {
		t.Fatal(err)
	}
	store := kv.NewMemory()
	store.Apply(economy.NewGenesis(0, topology.Layout{{Name: "europe", ShardCount: 1}}, assets))
	state, err := economy.Load(0, store)
	if err != nil {
		t.Fatal(err)
	}
	var builder economy.EntryBuilder
	now, translator := time.Now(), protocol.Translator{Layout: state.GetLayout(), Catalog: assets}
	state.Apply(1, builder.Finish(hlc.FromTime(now.Add(-time.Second)), 0), new(economy.Output))
	for id := assetCount; id > 0; id-- {
		mint, failure := translator.TranslateWrite(&sunreachv1.WriteRequest{
			Player: fmt.Sprint("europe:", id), IdempotencyKey: client.DeriveKey(now, "key"),
			Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{
				Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: fmt.Sprint("asset_", id), Quantity: int64(id)}},
			}},
		})
		if failure != nil {
			t.Fatal(failure)
		}
		builder.AddCommand(mint.Append(nil), nil)
	}
	state.Apply(2, builder.Finish(hlc.FromTime(now), 0), new(economy.Output))
	return state
}

func TestTotalsStepsArePaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const pauseCount = 5
		slots, startedAt := semaphore.NewWeighted(maxTotalsStepCount), time.Now()
		for range pauseCount*maxTotalsStepCount + 1 {
			if err := runPacedStep(t.Context(), slots, func() error { return nil }); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(startedAt); elapsed != pauseCount*totalsStepPause {
			t.Errorf("the steps took %v of virtual time, expected %d pauses", elapsed, pauseCount)
		}
	})
}

func TestTotalsAreCollectedInBoundedSteps(t *testing.T) {
	const assetCount = 2*totalsStepAssetCount + 1
	original, replacement := newStateWithAssets(t, assetCount), newStateWithAssets(t, assetCount)
	for omitsBalancedItems, expectedCount := range map[bool]int{false: assetCount, true: 1} {
		stepCount := 0
		totals, err := collectTotals(func(step func(*economy.State)) error {
			if stepCount++; stepCount == 1 {
				step(original)
			} else {
				step(replacement) // As after a snapshot, which restarts the scan.
			}
			return nil
		}, omitsBalancedItems)
		if err != nil || len(totals) != expectedCount || stepCount != 1+3 {
			t.Fatalf("%d totals after %d steps with err=%v, expected %d after 4", len(totals), stepCount, err, expectedCount)
		}
		for index, asset := range totals {
			if expected := fmt.Sprint(index + 1); asset.GetAsset() != "asset_"+expected || asset.GetMinted() != expected || asset.GetHeld() != expected {
				t.Fatalf("totals[%d] = {%v}, expected %s units of that asset", index, asset, expected)
			}
		}
	}
}
