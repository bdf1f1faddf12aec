package search

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/heap"
)

var regionShardCount = flag.Int("shards", 6, "the number of shards per region in BenchmarkFullSizeIndex")

var hasUniformAssets = flag.Bool("uniform", false, "list every item type equally often and at the same prices, as launch-day does")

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

	var copied []byte
	visitedCount := 0
	copyPage := func(_ int, page Page) {
		copied, visitedCount = copied[:0], page.visitedCount
		for _, result := range page.Results {
			copied = append(copied, result.Document...)
		}
	}
	for _, batchSize := range []int{1, maxGroupSize} {
		b.Run(fmt.Sprint("zipf_item_in_batch_of_", batchSize), func(b *testing.B) {
			for queries := make([]*Query, 0, batchSize); b.Loop(); {
				if queries = append(queries, &Query{Assets: m.assets.SelectAssets(drawAsset(m.random, assetCount)), MaxPrice: math.MaxInt64, Limit: 20}); len(queries) == batchSize {
					m.index.Search(queries, copyPage)
					queries = queries[:0]
				}
			}
		})
	}
	for _, query := range m.listQueries() {
		b.Run(query.name, func(b *testing.B) {
			for queries := []*Query{&query.Query}; b.Loop(); {
				m.index.Search(queries, copyPage)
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
				m.replaceListing(payloads, m.random.IntN(listingCount))
			}
			b.StartTimer()
			if failures := m.index.ApplyChanges(maps.All(payloads)); len(failures) > 0 {
				b.Fatal(failures)
			}
		}
	})
}

// BenchmarkChangeBacklog applies the changes of one region in batches of 50 ms of ten times the full load. Its time per change bounds the world's rate.
func BenchmarkChangeBacklog(b *testing.B) {
	const listingCount, assetCount, batchChangeCount = 3_000_000, 55_000, 9000
	heap.StartTuning(b.Context())
	*hasUniformAssets = true
	defer func() { *hasUniformAssets = false }()
	m := createMarket(b, listingCount, assetCount, *regionShardCount)
	for b.Loop() {
		b.StopTimer()
		payloads := m.replaceRegionListings(0, batchChangeCount/2)
		b.StartTimer()
		m.index.ApplyChanges(maps.All(payloads))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/batchChangeCount, "µs/change")
}

// BenchmarkSnapshot uses one of the 30 shards of 3M listings. A source applies no change of the region while it encodes one.
func BenchmarkSnapshot(b *testing.B) {
	heap.StartTuning(b.Context())
	m := createMarket(b, 3_000_000, 55_000, *regionShardCount)
	snapshot := m.index.EncodeSnapshot(0)
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"encode", func() error { snapshot = m.index.EncodeSnapshot(0); return nil }},
		{"apply_unchanged", func() error { return m.index.ApplySnapshot(0, snapshot) }},
		{"load", func() error { return NewIndex(nil).ApplySnapshot(0, snapshot) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				if err := step.run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(m.index.findShard(0).listings.Len()), "ns/listing")
			b.ReportMetric(float64(len(snapshot))/float64(m.index.findShard(0).listings.Len()), "bytes/listing")
		})
	}
}
