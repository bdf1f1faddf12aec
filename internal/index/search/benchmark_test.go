package search

import (
	"flag"
	"maps"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/heap"
)

var regionShardCount = flag.Int("shards", 6, "the number of shards per region in BenchmarkFullSizeIndex")

// BenchmarkFullSizeIndex uses 3M listings of 55,000 item types in five regions.
func BenchmarkFullSizeIndex(b *testing.B) {
	const listingCount, assetCount, batchChangeCount = 3_000_000, 55_000, 200
	heap.StartTuning(b.Context())
	startedAt := time.Now()
	m := createMarket(b, listingCount, assetCount, *regionShardCount)
	loadDuration := time.Since(startedAt)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	const modelBytesPerListing = 64
	b.Logf("generated and loaded in %v, %d bytes per listing", loadDuration, memory.HeapAlloc/listingCount-modelBytesPerListing)

	var page []byte
	copyPage := func(results []Result) {
		page = page[:0]
		for _, result := range results {
			page = append(page, result.Document...)
		}
	}
	b.Run("zipf_item", func(b *testing.B) {
		for b.Loop() {
			m.index.Search(&Query{Assets: m.assets.SelectAssets(drawAsset(m.random, assetCount)), MaxPrice: math.MaxInt64, Limit: 20}, copyPage)
		}
	})
	for _, query := range m.listQueries() {
		b.Run(query.name, func(b *testing.B) {
			visitedCount := 0
			for b.Loop() {
				_, visitedCount = m.index.searchAndCount(&query.Query, copyPage)
			}
			b.ReportMetric(float64(visitedCount), "rows/op")
		})
	}
	defer func() {
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.Logf("%d bytes per listing after the changes", memory.HeapAlloc/listingCount-modelBytesPerListing)
		runtime.KeepAlive(m)
	}()
	b.Run("200_changes", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			payloads := map[topology.ShardID][]byte{}
			for range batchChangeCount / 2 {
				index := m.random.IntN(listingCount)
				shard := topology.GetObjectCreator(m.listings[index].ID)
				payloads[shard] = AppendRemoval(payloads[shard], m.listings[index].ID)
				m.appendListing(payloads, index, shard)
			}
			b.StartTimer()
			if failures := m.index.ApplyChanges(maps.All(payloads)); len(failures) > 0 {
				b.Fatal(failures)
			}
		}
	})
}
