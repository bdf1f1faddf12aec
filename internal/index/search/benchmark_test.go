package search

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/heap"
)

var shardCount = flag.Int("shards", 240, "the number of shards in BenchmarkFullSizeIndex")

// BenchmarkFullSizeIndex uses 3M listings of 5,000 item types. Item type 1 has
// 200,000 listings, and the rest follow a Zipf distribution.
func BenchmarkFullSizeIndex(b *testing.B) {
	const listingCount, assetCount, priceCount = 3_000_000, 5000, 1_000_000
	heap.StartTuning(b.Context())
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 10, assetCount-2)
	layout := topology.Layout{{Name: "east", ShardCount: *shardCount}}
	shards := layout.ListShards()
	buildListingID := func(sequence int) uint64 { return topology.NewObjectID(shards[sequence%len(shards)], uint64(sequence)) }
	appendListing := func(payload []byte, sequence int) []byte {
		asset := catalog.AssetID(2 + zipf.Uint64())
		if sequence%(listingCount/200_000) == 0 {
			asset = 1
		}
		listing := generateListing(random, buildListingID(sequence), asset, priceCount)
		return AppendListing(payload, &listing)
	}
	index := NewIndex(layout)
	var loadDuration time.Duration
	for shardIndex, shard := range shards {
		var snapshot []byte
		for sequence := shardIndex; sequence < listingCount; sequence += len(shards) {
			snapshot = appendListing(snapshot, sequence)
		}
		startedAt := time.Now()
		if err := index.ApplySnapshot(shard, snapshot); err != nil {
			b.Fatal(err)
		}
		loadDuration += time.Since(startedAt)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.Logf("loaded in %v, %d bytes per listing", loadDuration, memory.HeapAlloc/listingCount)

	var category []catalog.AssetID
	for asset := range catalog.AssetID(200) {
		category = append(category, 1+asset)
	}
	for _, benchmark := range []struct {
		name       string
		query      Query
		priceWidth int64
	}{
		{"small_item", Query{Assets: []catalog.AssetID{4000}}, 0},
		{"large_item", Query{Assets: category[:1]}, priceCount},
		{"large_item_by_closing_in_price_range", Query{Assets: category[:1], IsSortedByClosing: true}, priceCount / 100},
		{"small_category", Query{Assets: category[:20]}, priceCount},
		{"category", Query{Assets: category}, priceCount},
		{"everything", Query{MatchesAllAssets: true}, 0},
		{"everything_in_price_range", Query{MatchesAllAssets: true}, priceCount},
		{"everything_by_closing_in_price_range", Query{MatchesAllAssets: true, IsSortedByClosing: true}, 100},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			var page []byte
			query := benchmark.query
			query.Limit, query.MaxPrice = 20, math.MaxInt64
			for b.Loop() {
				if benchmark.priceWidth > 0 {
					query.MinPrice = random.Int64N(priceCount / 2)
					query.MaxPrice = query.MinPrice + benchmark.priceWidth
				}
				index.Search(&query, func(results []Result) {
					page = page[:0]
					for _, result := range results {
						page = append(page, result.Document...)
					}
				})
			}
		})
	}
	sequences, nextSequence := make([]int, listingCount), listingCount
	for sequence := range sequences {
		sequences[sequence] = sequence
	}
	// A region's batch has about 400 changes at full load.
	b.Run("400_changes", func(b *testing.B) {
		payloads := make([][]byte, len(shards))
		for b.Loop() {
			b.StopTimer()
			for shardIndex := range payloads {
				payloads[shardIndex] = payloads[shardIndex][:0]
			}
			for range 200 {
				removed, added := random.IntN(listingCount), nextSequence
				payloads[sequences[removed]%len(shards)] = AppendRemoval(payloads[sequences[removed]%len(shards)], buildListingID(sequences[removed]))
				payloads[added%len(shards)] = appendListing(payloads[added%len(shards)], added)
				sequences[removed], nextSequence = added, added+1
			}
			b.StartTimer()
			failures := index.ApplyChanges(func(yield func(topology.ShardID, []byte) bool) {
				for shardIndex := 0; shardIndex < len(shards) && yield(shards[shardIndex], payloads[shardIndex]); {
					shardIndex++
				}
			})
			if len(failures) > 0 {
				b.Fatal(failures)
			}
		}
	})
}
