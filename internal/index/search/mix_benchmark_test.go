package search

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/heap"
)

// mixSubjects are launch-day's, with its buyers' searches. A name selects one item type in step.
var mixSubjects = []struct {
	name         string
	weight, step int
}{{"item", 81, 0}, {"items", 3, 0}, {"one_word", 3, 23}, {"two_words", 2, 479}, {"three_words", 2, 9601}, {"category", 6, 0}, {"all", 3, 0}}

func (m *market) drawMixQuery(subjectIndex int, names []*catalog.Selection) *Query {
	query, assetCount := &Query{MaxPrice: math.MaxInt64, Limit: 20, Currency: 1}, m.assets.CountAssets()
	switch subject := mixSubjects[subjectIndex]; {
	case subject.step > 0:
		query.Assets = names[m.random.IntN(len(names))]
	case subject.name == "category":
		query.Assets = m.assets.SelectCategory(m.assets.GetAsset(drawAsset(m.random, assetCount)).Category)
	case subject.name == "items":
		query.Assets = m.assets.SelectAssets(drawAsset(m.random, assetCount), drawAsset(m.random, assetCount), m.drawListedAsset(), m.drawListedAsset(), m.drawListedAsset())
	case subject.name == "item":
		query.Assets = m.assets.SelectAssets([]catalog.AssetID{drawAsset(m.random, assetCount), m.drawListedAsset()}[m.random.IntN(2)])
	}
	listingType := m.random.IntN(5)
	query.ExcludesAuctions, query.ExcludesFixedPrice, query.IsSortedByClosing = listingType < 2, listingType == 2, listingType == 2 || m.random.IntN(10) == 0
	if m.random.IntN(10) < 3 {
		query.MinPrice = 1000 + m.random.Int64N(450)
		query.MaxPrice = query.MinPrice + m.random.Int64N(450)
	}
	if m.random.IntN(10) < 3 {
		query.ExcludedRegions = ^topology.RegionSet(0).With(topology.RegionID(m.random.IntN(marketRegionCount)))
	}
	return query
}

// replaceRegionListings returns the payloads that replace count random listings of region.
func (m *market) replaceRegionListings(region topology.RegionID, count int) map[topology.ShardID][]byte {
	payloads := map[topology.ShardID][]byte{}
	for count > 0 {
		if index := m.random.IntN(len(m.listings)); topology.GetObjectRegion(m.listings[index].ID) == region {
			m.replaceListing(payloads, index)
			count--
		}
	}
	return payloads
}

// BenchmarkLaunchDayMix alternates changes and searches, each on a second-level cache that other work has filled, as in a node.
// Item types are listed equally often, and prices do not depend on them.
func BenchmarkLaunchDayMix(b *testing.B) {
	const listingCount, assetCount, roundChangeCount, roundSearchCount, nameCount = 3_000_000, 55_000, 400, 16, 16
	heap.StartTuning(b.Context())
	*hasUniformAssets = true
	defer func() { *hasUniformAssets = false }()
	m, otherWork := createMarket(b, listingCount, assetCount, *regionShardCount), make([]byte, 4<<20)
	measure := func(task func()) float64 {
		for offset := 0; offset < len(otherWork); offset += 64 {
			otherWork[offset]++
		}
		startedAt := time.Now()
		task()
		return float64(time.Since(startedAt)) / float64(time.Microsecond)
	}
	names := make([][]*catalog.Selection, len(mixSubjects))
	for index, subject := range mixSubjects {
		for offset := 0; offset < nameCount && subject.step > 0; offset++ {
			names[index] = append(names[index], m.selectAssets(1+offset, subject.step))
		}
	}
	var copied []byte
	changeTime, searchTimes, roundCount := 0.0, make([]float64, len(mixSubjects)), 0.0
	for ; b.Loop(); roundCount++ {
		payloads := m.replaceRegionListings(topology.RegionID(int(roundCount)%marketRegionCount), roundChangeCount/2)
		changeTime += measure(func() {
			m.index.ApplyChanges(maps.All(payloads))
			m.index.CompactSearchedLeaves(b.Context())
		})
		for index := range mixSubjects {
			queries := make([]*Query, roundSearchCount)
			for queryIndex := range queries {
				queries[queryIndex] = m.drawMixQuery(index, names[index])
			}
			searchTimes[index] += measure(func() {
				m.index.Search(queries, func(_ int, page Page) {
					copied = copied[:0]
					for _, result := range page.Results {
						copied = append(copied, result.Document...)
					}
				})
			}) / roundSearchCount
		}
	}
	meanTime := 0.0
	for index, subject := range mixSubjects {
		b.ReportMetric(searchTimes[index]/roundCount, "µs/"+subject.name)
		meanTime += searchTimes[index] / roundCount * float64(subject.weight) / 100
	}
	b.ReportMetric(meanTime, "µs/search")
	b.ReportMetric(changeTime/roundCount/roundChangeCount, "µs/change")
}
