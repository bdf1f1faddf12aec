package derived

import (
	"slices"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

var wideSearches = slices.Repeat([]*sunreachv1.SearchListingsRequest{{}}, maxStageSize)

func (r *partitionedRegion) listIndexNodes() (nodes []*Service) {
	for _, id := range routing.ListIndexNodes(r.world.Load(), 0) {
		nodes = append(nodes, r.nodes[id])
	}
	return nodes
}

// occupySearchSlots leaves the nodes no processor for searches until release is called.
func occupySearchSlots(nodes ...*Service) (release func()) {
	for _, node := range nodes {
		for range cap(node.searchSlots.taken) {
			node.searchSlots.taken <- struct{}{}
		}
	}
	return func() {
		for _, node := range nodes {
			for range cap(node.searchSlots.taken) {
				<-node.searchSlots.taken
			}
		}
	}
}

func sumQueryCounts(nodes []*Service) (count int) {
	for _, node := range nodes {
		count += int(node.queryCount.Load())
	}
	return count
}

func requireOutcomes(t *testing.T, outcomes []searchOutcome, expectedCode string, maxDuration time.Duration) {
	t.Helper()
	for _, outcome := range outcomes {
		if response := outcome.response; response.GetError().GetCode() != expectedCode || (response.GetListingPage() == nil) != (expectedCode != "") || outcome.hasFallenBack || outcome.duration > maxDuration {
			t.Errorf("outcome=%+v, expected code=%q within %v and in its batch", outcome, expectedCode, maxDuration)
			return
		}
	}
}

func TestOverloadOfIndexNodesEndsWithItsCause(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		partition, indexNodes := r.nodes[r.findPartitionNode(r.items[0])], r.listIndexNodes()
		release := occupySearchSlots(indexNodes...)
		requireOutcomes(t, answerSearches(t, partition, wideSearches...), "overloaded", maxRelayedSlotWait)
		requireOutcomes(t, answerSearches(t, indexNodes[0], wideSearches...), "overloaded", maxSlotWait)
		release()
		requireOutcomes(t, answerSearches(t, partition, wideSearches...), "", 0)
		if count := sumQueryCounts(indexNodes); count != len(wideSearches) {
			t.Errorf("the index nodes executed %d searches, expected only the %d after the overload", count, len(wideSearches))
		}
	})
}

func TestRelayBypassesABusyIndexNode(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		partition := r.nodes[r.findPartitionNode(r.items[0])]
		defer occupySearchSlots(r.nodes[partition.role.Load().peers[0].node])()
		requireOutcomes(t, answerSearches(t, partition, wideSearches...), "", relayHedgeDelay)
		requireOutcomes(t, answerSearches(t, partition, wideSearches...), "", 0)
	})
}

func TestSlowAnswersOfALivePeerAreSeldomHedged(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const searchCount, interval, tokenLead = 1000, time.Millisecond, 120 * time.Millisecond
		r := startPartitionedRegion(t)
		partition := r.nodes[r.findPartitionNode(r.items[0])]
		var group sync.WaitGroup
		for index := range searchCount {
			// Every other search waits for its token, for longer than two hedges.
			request := &sunreachv1.SearchListingsRequest{ConsistencyToken: token.Format(0, int64(hlc.FromTime(time.Now().Add(tokenLead)))*int64(index%2))}
			group.Go(func() { requireOutcomes(t, answerSearches(t, partition, request), "", tokenLead+maxFeedDelay) })
			time.Sleep(interval)
		}
		group.Wait()
		if count := sumQueryCounts(r.listIndexNodes()); count > searchCount*5/4 {
			t.Errorf("the index nodes executed %d searches for %d", count, searchCount)
		}
	})
}

func TestSearchesStayInTheirBatchWithoutACompleteIndex(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		nodes := startLaggingNodes(t, regionLags{unreachableLag}, regionLags{unreachableLag})
		requireOutcomes(t, answerSearches(t, nodes[0], wideSearches...), "", relayTimeout+maxTokenWait)
		nodes[0].role.Load().isIndexNode = false
		requireOutcomes(t, answerSearches(t, nodes[0], wideSearches...), "unavailable", 2*relayTimeout)
	})
}
