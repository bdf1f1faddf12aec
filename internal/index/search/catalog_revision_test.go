package search

import (
	"math"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestPageNamesRegionsWithANewerCatalog(t *testing.T) {
	t.Parallel()
	const region = 2
	assets, source, subscriber, partition := catalog.GetDefault(), NewIndex(nil), NewIndex(nil), NewPartitionIndex()
	selectNone := func(catalog.AssetID) bool { return false }
	for _, step := range []struct {
		shardIndex   int
		revisionLead uint64
		isNewer      bool
	}{{0, 0, false}, {0, 1, true}, {1, 0, true}, {1, 2, true}, {0, 0, true}, {1, 0, false}} {
		shard, expected := topology.NewShardID(region, step.shardIndex), topology.RegionSet(0)
		if step.isNewer {
			expected = expected.With(region)
		}
		payload := AppendSelectedItems(nil, AppendCatalogRevision(nil, assets.GetRevision()+step.revisionLead), selectNone)
		if source.applyPayload(shard, payload) != nil || subscriber.ApplySnapshot(shard, source.EncodeSnapshot(shard)) != nil ||
			partition.ApplySnapshot(shard, source.EncodeSelectedSnapshot(shard, selectNone)) != nil {
			t.Fatalf("step=%+v has a malformed payload", step)
		}
		for _, index := range []*Index{source, subscriber, partition} {
			var actual [2]topology.RegionSet
			queries := []*Query{{AttributeCatalog: assets, MaxPrice: math.MaxInt64, Limit: 1}, {MaxPrice: math.MaxInt64, Limit: 1}}
			index.Search(queries, func(queryIndex int, page Page) { actual[queryIndex] = page.NewerCatalogRegions })
			if actual != [2]topology.RegionSet{expected, 0} {
				t.Errorf("step=%+v has regions %b, expected %b, and none without an AttributeCatalog", step, actual, expected)
			}
		}
	}
}
