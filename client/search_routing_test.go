package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestHotPartitionOverflowsToIndexNodes(t *testing.T) {
	t.Parallel()
	const partitionCount, indexNodeCount, searchCount = 9, 3, 20_000
	var routes []*sunreachv1.NodeRoute
	var nodes []*node
	for index := range partitionCount + indexNodeCount {
		routes, nodes = append(routes, &sunreachv1.NodeRoute{IsIndexNode: true}), append(nodes, &node{})
		if index < partitionCount {
			routes[index] = &sunreachv1.NodeRoute{IndexPartition: uint32(index + 1)}
		}
	}
	// One search in hotInterval is for the hot item type.
	for hotInterval, isOverflowing := range map[int]bool{2: true, searchCount: false} {
		partitions, counts := newPartitionRoutes(routes, nodes), map[*node]int{}
		for index := range searchCount {
			name := fmt.Sprint("item_", index*min(1, index%hotInterval))
			selected, isExcess := partitions.selectNode(&sunreachv1.SearchListingsRequest{Assets: []string{name}})
			if isExcess {
				selected = nil
			}
			if counts[selected]++; selected != nil && selected != nodes[routing.GetAssetPartition(name, partitionCount)] {
				t.Fatalf("the search for %s went to another partition", name)
			}
		}
		if hotCount := counts[nodes[routing.GetAssetPartition("item_0", partitionCount)]]; (counts[nil] > 0) != isOverflowing || hotCount > searchCount/5 {
			t.Errorf("with hot_interval=%d the hot partition got %d searches and the index nodes %d", hotInterval, hotCount, counts[nil])
		}
	}
	for _, wide := range []*sunreachv1.SearchListingsRequest{nil, {}, {Category: "ore"}, {Assets: []string{"a"}, Name: "b"}, {Assets: []string{"a", "b", "c", "d"}}} {
		if selected, _ := newPartitionRoutes(routes, nodes).selectNode(wide); selected != nil {
			t.Errorf("search {%v} went to a partition", wide)
		}
	}
}

// buildSearchTable returns a connected region whose first node holds the only partition. The others are index nodes.
func buildSearchTable(latencies ...time.Duration) *routeTable {
	table, owner := &routeTable{}, &Client{}
	routes := []*sunreachv1.NodeRoute{{IndexPartition: 1}}
	for _, latency := range latencies {
		member := &node{client: owner}
		connected := &stream{client: owner, node: member}
		connected.isUsable.Store(true)
		for range 100 {
			member.searches.observeLatency(latency)
		}
		member.links[laneDerivedRead].stream.Store(connected)
		table.localNodes, routes = append(table.localNodes, member), append(routes, &sunreachv1.NodeRoute{IsIndexNode: true})
	}
	table.searchNodes, table.partitions = table.localNodes[1:], newPartitionRoutes(routes[:len(latencies)], table.localNodes)
	owner.routes.Store(table)
	return table
}

func newSearchCall(assets ...string) *Call {
	call := &Call{Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{Assets: assets}}}}
	call.encodeRead()
	call.lane, call.class = laneDerivedRead, classSearch
	return call
}

func TestFailedSearchConnectsToFurtherIndexNodes(t *testing.T) {
	t.Parallel()
	table := buildSearchTable(make([]time.Duration, maxSmallRegionNodeCount+1)...)
	// A closed client records which nodes it needs, and dials none.
	owner := table.localNodes[0].client
	owner.startTime, owner.options.DirectRequestsPerSecond = time.Now(), math.MaxInt32
	owner.lifetime, owner.cancel = context.WithCancel(t.Context())
	owner.Close()
	unconnected := table.searchNodes[entryConnectionCount:]
	for _, member := range unconnected {
		member.links[laneDerivedRead].stream.Store(nil)
	}
	for _, avoidedNode := range []*node{nil, table.searchNodes[0]} {
		for range 100 {
			call := newSearchCall()
			call.avoidedNode = avoidedNode
			table.selectIndexStream(call)
		}
		if isConnecting := slices.ContainsFunc(unconnected, func(member *node) bool { return member.neededUntil > 0 }); isConnecting != (avoidedNode != nil) {
			t.Errorf("has_failed=%t: is_connecting=%t, expected further connections only after a failure", avoidedNode != nil, isConnecting)
		}
	}
}

func TestSearchesPreferFasterNodes(t *testing.T) {
	t.Parallel()
	const fast, slow, searchCount, tolerancePercent = 5 * time.Millisecond, 500 * time.Millisecond, 50_000, 3
	for name, test := range map[string]struct {
		call             *Call
		latencies        []time.Duration
		expectedPercents []int
	}{
		"similar_index_nodes":  {newSearchCall(), []time.Duration{fast, fast, 3 * fast}, []int{0, 50, 50}},
		"slow_index_node":      {newSearchCall(), []time.Duration{fast, slow, fast, fast, fast}, []int{0, 7, 31, 31, 31}},
		"other_query":          {&Call{callState: callState{lane: laneDerivedRead}}, []time.Duration{fast, slow, fast, fast, fast}, []int{0, 7, 31, 31, 31}},
		"slow_partition":       {newSearchCall("ore"), []time.Duration{slow, fast}, []int{6, 94}},
		"hot_partition":        {newSearchCall("ore"), []time.Duration{fast, fast, fast, fast, fast}, []int{42, 14, 14, 14, 14}},
		"hot_partition_faster": {newSearchCall("ore"), []time.Duration{fast, slow, slow, slow, slow}, []int{96, 1, 1, 1, 1}},
	} {
		table, counts := buildSearchTable(test.latencies...), map[*node]int{}
		for range searchCount {
			counts[table.selectIndexStream(test.call).node]++
		}
		for index, member := range table.localNodes {
			if percent, expected := counts[member]*100/searchCount, test.expectedPercents[index]; max(percent-expected, expected-percent) > tolerancePercent {
				t.Errorf("case %s: node %d got %d%% of the searches, expected %d%%", name, index, percent, expected)
			}
		}
	}
}

func TestOnlyFrequentRelaysOfItsOwnSearchesMakeAPartitionSuspected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		relayed          *Call
		localAnswerCount int
		isSuspected      bool
	}{"rare": {newSearchCall("ore"), 9, false}, "frequent": {newSearchCall("ore"), 2, true}, "without_item_type": {newSearchCall(), 0, false}} {
		partition := buildSearchTable(0, 0).localNodes[0].getStream(laneDerivedRead)
		for range 100 {
			for range test.localAnswerCount {
				partition.node.searches.countLocalAnswer()
			}
			partition.observeRelay(test.relayed, 0)
		}
		if isSuspected := partition.node.suspectedUntil.Load() != 0; isSuspected != test.isSuspected {
			t.Errorf("case %s: is_suspected=%t, expected %t", name, isSuspected, test.isSuspected)
		}
	}
}

// countSelections returns how many of count searches each node of table gets.
func countSelections(table *routeTable, count int) []int {
	counts := make([]int, len(table.localNodes))
	for range count {
		counts[slices.Index(table.localNodes, table.selectDirectStream(newSearchCall(), 0).node)]++
	}
	return counts
}

func TestSlowCopyIsPreferredToARelay(t *testing.T) {
	const searchCount = 100
	for name, breakCopy := range map[string]func(table *routeTable, broken *stream){
		"down":    func(_ *routeTable, broken *stream) { broken.isUsable.Store(false) },
		"loading": func(_ *routeTable, broken *stream) { broken.observeRelay(newSearchCall(), 0) },
		"stalled": func(table *routeTable, broken *stream) {
			reporter := table.localNodes[0].getStream(laneDerivedRead)
			table.nodes = map[uint32]*node{1: broken.node}
			reporter.stalledNodeIDs.Store(&[]uint32{1})
			reporter.applyVerdicts(table, []uint32{1})
		},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			table := buildSearchTable(0, 0, 0)
			table.localNodes[0].client.startTime = time.Now()
			table.localNodes[2].getStream(laneDerivedRead).applyControlFields(&sunreachv1.BatchResponse{Impaired: true})
			if counts := countSelections(table, searchCount); counts[1] != searchCount {
				t.Errorf("the nodes got %v searches, expected all for the healthy copy", counts)
			}
			breakCopy(table, table.localNodes[1].getStream(laneDerivedRead))
			if counts := countSelections(table, searchCount); counts[2] != searchCount {
				t.Errorf("case %s: the nodes got %v searches, expected all for the slow copy", name, counts)
			}
		})
	}
}

func TestCopyThatHasRelayedGetsOneSearchAtATime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const searchCount = 1000
		table := buildSearchTable(0, 0, 0)
		loading := table.localNodes[1]
		loading.client.startTime = time.Now()
		loading.getStream(laneDerivedRead).observeRelay(newSearchCall(), 0)
		time.Sleep(suspicionDuration)
		for range relayCost {
			if counts := countSelections(table, searchCount); counts[1] != 1 || counts[0] != 0 {
				t.Fatalf("the nodes got %v searches, expected one for the copy that has relayed and none for a relay", counts)
			}
			loading.searches.countLocalAnswer()
		}
		if counts := countSelections(table, searchCount); counts[1] < searchCount/4 {
			t.Errorf("the nodes got %v searches, expected about half for the copy that has recovered", counts)
		}
	})
}

func TestProbeBypassesTheEntryNode(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		table := buildSearchTable(0, 0, 0)
		entry, probed := table.searchNodes[0], table.searchNodes[1]
		entry.client.startTime, entry.client.options.DirectRequestsPerSecond = time.Now(), 1_000_000
		entry.getStream(laneDerivedRead).rounds.expiresAt.Store(int64(time.Hour))
		probed.searches.startProbing(0)
		probeCount := 0
		for range 1000 {
			if table.selectStream(newSearchCall(), 0).node == probed {
				probeCount++
			}
		}
		if probeCount != 1 {
			t.Errorf("probe_count=%d, expected 1", probeCount)
		}
	})
}

func TestCopiesThatAllRelayKeepTheirSearches(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const searchCount = 1000
		table := buildSearchTable(0, 0, 0)
		table.localNodes[0].client.startTime = time.Now()
		for _, member := range table.searchNodes {
			member.getStream(laneDerivedRead).observeRelay(newSearchCall(), 0)
		}
		if counts := countSelections(table, searchCount); counts[0] > 0 || min(counts[1], counts[2]) < searchCount/4 {
			t.Errorf("the nodes got %v searches, expected about half for each copy", counts)
		}
	})
}
