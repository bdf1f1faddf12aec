package derived

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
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
		status := &sunreachv1.NodeStatus{}
		for _, node := range indexNodes {
			node.AddStatus(status)
		}
		if count := int(status.GetShedRequestCount()); count < 2*len(wideSearches) {
			t.Errorf("shed_request_count=%d, expected at least the %d refused searches", count, 2*len(wideSearches))
		}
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

// setClusterVersion returns once the nodes have followed.
func (r *partitionedRegion) setClusterVersion(version format.Version) {
	world := r.world.Load().Clone()
	world.ClusterVersion = version
	r.world.Store(world)
	time.Sleep(time.Second)
}

func newSearchWithTokenLead(lead time.Duration, assets ...string) *sunreachv1.SearchListingsRequest {
	return &sunreachv1.SearchListingsRequest{Assets: assets, ConsistencyToken: token.Format(0, int64(hlc.FromTime(time.Now().Add(lead))))}
}

func TestRelayedSearchWaitsOnlyForItsOwnToken(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Latest} {
		for _, isLagging := range []bool{false, true} {
			virtualtime.RunTest(t, func(t *testing.T) {
				r := startPartitionedRegion(t)
				r.setClusterVersion(version)
				node, assets := r.findPartitionNode(r.items[0]), []string(nil)
				if isLagging {
					r.blockedFeeds.Store(node, true)
					assets = []string{r.items[0].Name}
					time.Sleep(2 * maxIndexAge)
				}
				leads := []time.Duration{-time.Second, 300 * time.Millisecond, -time.Hour, 100 * time.Millisecond, -time.Second}
				var requests []*sunreachv1.SearchListingsRequest
				for _, lead := range leads {
					requests = append(requests, newSearchWithTokenLead(lead, assets...))
				}
				for index, outcome := range answerSearches(t, r.nodes[node], requests...) {
					page, maxDuration := outcome.response.GetListingPage(), max(leads[index]+maxFeedDelay, peerReportPollInterval)
					if page == nil || len(page.GetMissingRegions()) > 0 || !outcome.response.GetRelayed() || outcome.duration < leads[index] || outcome.duration > maxDuration {
						t.Errorf("version=%d is_lagging=%t: the search with lead=%v has outcome=%+v, expected a complete relayed page within %v", version, isLagging, leads[index], outcome, maxDuration)
					}
				}
			})
		}
	}
}

func TestDeclinedSearchMovesOnWhileAnotherWaits(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// The first peer lags by 600 ms. Only the second search can gain from the other, which lacks the token of the first too.
		node := startLaggingNodes(t, regionLags{unreachableLag}, regionLags{600 * time.Millisecond}, regionLags{})[0]
		node.role.Load().world = &topology.World{ClusterVersion: format.Latest}
		outcomes := answerSearches(t, node, newSearchWithTokenLead(300*time.Millisecond), newSearchWithTokenLead(-100*time.Millisecond), &sunreachv1.SearchListingsRequest{})
		requireOutcomes(t, outcomes[:1], "", maxTokenWait)
		requireOutcomes(t, outcomes[1:2], "", relayHedgeDelay)
		requireOutcomes(t, outcomes[2:], "", 0)
		if missing := outcomes[1].response.GetListingPage().GetMissingRegions(); len(missing) > 0 {
			t.Errorf("the second search has missing_regions=%v, expected none", missing)
		}
	})
}

func TestRelayLeavesAPeerThatStallsAfterAnAnswer(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const answerDelay = 5 * time.Millisecond
		current := &role{peers: []*relayPeer{{}, {}}}
		current.hedgedAt.Store(new(time.Now().Add(time.Hour)))
		startedAt := time.Now()
		current.callPeers(t.Context(), 0, func(ctx context.Context, peer *relayPeer) bool {
			if peer == current.peers[0] {
				time.Sleep(answerDelay)
				peer.recordAnswer()
				<-ctx.Done()
			}
			return ctx.Err() == nil
		})
		if duration := time.Since(startedAt); duration != answerDelay+relayHedgeDelay || current.selectFirstPeer() != 1 {
			t.Errorf("the call took %v and prefers peer %d, expected %v and peer 1", duration, current.selectFirstPeer(), answerDelay+relayHedgeDelay)
		}
	})
}

func TestLaggingIndexAnswersOnceItsBetterPeerHasStalled(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		nodes, stalledAt := startLaggingNodes(t, regionLags{2 * maxIndexAge}, regionLags{}), time.Now().Add(relayHedgeDelay/2)
		nodes[0].role.Load().isNodeStalled = func(topology.NodeID) bool { return time.Now().After(stalledAt) }
		requireOutcomes(t, answerSearches(t, nodes[0], wideSearches...), "", peerReportPollInterval)
		defer occupySearchSlots(nodes[1])()
		requireOutcomes(t, answerSearches(t, nodes[0], wideSearches...), "", relayHedgeDelay)
	})
}

func TestHedgeToALaggingPeerLeavesASearchWithTheCurrentOne(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := startLaggingNodes(t, regionLags{unreachableLag}, regionLags{}, regionLags{time.Minute})[0]
		node.role.Load().world = &topology.World{ClusterVersion: format.Latest}
		outcomes := answerSearches(t, node, newSearchWithTokenLead(300*time.Millisecond))
		requireOutcomes(t, outcomes, "", maxTokenWait)
		if missing := outcomes[0].response.GetListingPage().GetMissingRegions(); len(missing) > 0 {
			t.Errorf("the search has missing_regions=%v, expected none", missing)
		}
	})
}

func TestLaggingIndexStopsRelayingToAnOverloadedPeer(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		nodes := startLaggingNodes(t, regionLags{2 * maxIndexAge}, regionLags{})
		requireRelayed := func(expected bool, maxDuration time.Duration, request *sunreachv1.SearchListingsRequest) {
			t.Helper()
			outcomes := answerSearches(t, nodes[0], request)
			if requireOutcomes(t, outcomes, "", maxDuration); outcomes[0].response.GetRelayed() != expected {
				t.Errorf("response={%v}, expected relayed=%t", outcomes[0].response, expected)
			}
		}
		requireRelayed(true, peerReportPollInterval, wideSearches[0])
		release := occupySearchSlots(nodes[1])
		requireRelayed(false, maxRelayedSlotWait, wideSearches[0])
		release()
		requireRelayed(false, 0, wideSearches[0])
		requireRelayed(true, peerReportPollInterval, newSearchWithTokenLead(-maxIndexAge/2))
		time.Sleep(peerOverloadDuration)
		requireRelayed(true, peerReportPollInterval, wideSearches[0])
	})
}
