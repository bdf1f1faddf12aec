package client

import (
	"sync"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestImpairedNodeDecidesTheRegionOnlyIfNoOtherAnswers(t *testing.T) {
	t.Parallel()
	impairedAnswered := make(chan struct{})
	reportAnswer := sync.OnceFunc(func() { close(impairedAnswered) })
	world := servertest.Start(t, servertest.Options{NodeCount: 2, Configure: func(config *server.Config) {
		if config.Node == 1 {
			config.IsImpaired = func() bool {
				reportAnswer()
				return true
			}
		}
	}})
	addresses, healthy := []string{world.Nodes[0].GRPCAddress, world.Nodes[1].GRPCAddress}, world.Nodes[1]
	requireAnswer := func(silenceTimeout time.Duration, expectedNodeID uint32) {
		t.Helper()
		routes, err := fetchRoutes(t.Context(), addresses, Options{Token: world.Token, SilenceTimeout: silenceTimeout}, new(keyClock))
		if routes.GetNodeId() != expectedNodeID {
			t.Errorf("the routes are from node=%d with err=%v, expected node=%d", routes.GetNodeId(), err, expectedNodeID)
		}
	}

	healthy.Pause.Lock()
	go func() {
		<-impairedAnswered
		time.Sleep(100 * time.Millisecond)
		healthy.Pause.Unlock()
	}()
	requireAnswer(servertest.Timeout, 2)

	healthy.Pause.Lock()
	defer healthy.Pause.Unlock()
	requireAnswer(time.Millisecond, 1)
}

func TestAggregatorsSpanFailureDomains(t *testing.T) {
	t.Parallel()
	for _, cellSize := range []int{3, 5} {
		for nodeCount := (maxSmallRegionNodeCount/cellSize + 1) * cellSize; nodeCount <= 600; nodeCount += cellSize {
			table := &routeTable{localNodes: make([]*node, nodeCount), aggregators: make([]*node, maxAggregatorCount)}
			countsByDomain, previous := make([]int, cellSize), -1
			for index := range table.aggregators {
				current := table.getAggregatorIndex(index)
				if countsByDomain[current%cellSize]++; current <= previous || current >= nodeCount || countsByDomain[current%cellSize] > 3*maxAggregatorCount/4 {
					t.Fatalf("cell_size=%d node_count=%d: aggregator %d has index=%d after %d, with counts_by_domain=%v", cellSize, nodeCount, index, current, previous, countsByDomain)
				}
				previous = current
			}
		}
	}
}
