package search

import (
	"maps"
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/heap"
)

// BenchmarkCollection reports what an index of 5M listings of 55,000 item types costs the garbage collector.
func BenchmarkCollection(b *testing.B) {
	const listingCount, assetCount, batchChangeCount = 5_000_000, 55_000, 2000
	heap.StartTuning(b.Context())
	m := createMarket(b, listingCount, assetCount, *regionShardCount)
	for range listingCount / 2 / batchChangeCount {
		payloads := map[topology.ShardID][]byte{}
		for range batchChangeCount {
			m.replaceListing(payloads, m.random.IntN(listingCount))
		}
		m.index.ApplyChanges(maps.All(payloads))
	}
	index := m.index
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for runtime.GC(); b.Loop(); {
		runtime.GC()
	}
	samples := []metrics.Sample{{Name: "/gc/heap/objects:objects"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
	metrics.Read(samples)
	b.ReportMetric(float64(samples[0].Value.Uint64()), "objects")
	b.ReportMetric(float64(samples[1].Value.Uint64()+samples[2].Value.Uint64())/listingCount, "bytes/listing")
	runtime.KeepAlive(index)
}
