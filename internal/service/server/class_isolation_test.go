package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	gameServerCount = 50
	costlyReadCost  = 200
)

// costlyReads has a read of each class. That of ClassRead has no key, so that it is not hot.
var costlyReads = map[string]*sunreachv1.ReadRequest{
	"search": {Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{}}},
	"scan":   {Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{}}},
	"read":   {Query: &sunreachv1.ReadRequest_GetItemHistory{GetItemHistory: &sunreachv1.GetItemHistoryRequest{}}},
}

// addGameServers returns, for each of gameServerCount connections, a group with one of requests in every step.
func (m *nodeModel) addGameServers(kind grpccodec.Kind, requests [][]byte, cost int) (groups []*modelGroup) {
	for index := range gameServerCount {
		group := m.addGroup(fmt.Sprint(index), [][]byte{requests[index%len(requests)]})
		group.kind, group.cost, group.estimate = kind, cost, uint32(cost)
		groups = append(groups, group)
	}
	return groups
}

// addCostlyReads returns groups that offer read at 50 times the node's capacity, both as new calls and as retries, which are bulk work.
func (m *nodeModel) addCostlyReads(read *sunreachv1.ReadRequest) (live, bulk []*modelGroup) {
	encoded := grpccodec.AppendMessage(nil, read)
	encodedBulk := grpccodec.AppendMessage(grpccodec.AppendMessage(nil, read), &sunreachv1.ReadRequest{Bulk: true})
	return m.addGameServers(grpccodec.KindRead, [][]byte{encoded}, costlyReadCost), m.addGameServers(grpccodec.KindRead, [][]byte{encodedBulk}, costlyReadCost)
}

func (m *nodeModel) sumResults(groups ...*modelGroup) (servedCount, refusedCount int, worstLatency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, group := range groups {
		servedCount, refusedCount, worstLatency = servedCount+group.servedCount, refusedCount+group.refusedCount, max(worstLatency, group.worstLatency)
	}
	return servedCount, refusedCount, worstLatency
}

func TestExcessOfCostlyReadsDelaysNoWriteOfTheSameConnections(t *testing.T) {
	t.Parallel()
	for name, read := range costlyReads {
		runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
			writes := model.addGameServers(grpccodec.KindWrite, encodeTransfers(gameServerCount, "", ""), 1)
			retriedWrites := model.addGroup("0", [][]byte{grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{Bulk: true})})
			reads, retriedReads := model.addCostlyReads(read)
			groups := slices.Concat(reads, retriedReads, writes, []*modelGroup{retriedWrites})
			model.run(time.Second, slices.Concat(reads, writes)...)
			if _, refusedCount, worstLatency := model.sumResults(writes...); refusedCount > 0 || worstLatency > maxOverloadLatency {
				t.Errorf("%s: before any retry, %d writes were refused and one took %v, expected none and at most %v", name, refusedCount, worstLatency, maxOverloadLatency)
			}
			model.run(time.Second, groups...)
			if _, refusedCount, worstLatency := model.sumResults(writes...); refusedCount > 0 || worstLatency > maxOverloadLatency {
				t.Errorf("%s: %d writes were refused and one took %v, expected none and at most %v", name, refusedCount, worstLatency, maxOverloadLatency)
			}
			// Reads from memory share the rate of bulk work with writes, in equal parts for each queue.
			if _, refusedCount, worstLatency := model.sumResults(retriedWrites); name != "read" && (refusedCount > 0 || worstLatency > maxOverloadLatency) {
				t.Errorf("%s: %d bulk writes were refused and one took %v, expected none and at most %v", name, refusedCount, worstLatency, maxOverloadLatency)
			}
			if servedCount, _, _ := model.sumResults(reads...); servedCount*costlyReadCost < 1000*modelCapacity/3 {
				t.Errorf("%s: served_count=%d, expected a third of the capacity", name, servedCount)
			}
		})
	}
}

func TestOverloadOfSearchesEndsAlthoughTheirRetriesContinue(t *testing.T) {
	t.Parallel()
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		reads, retriedReads := model.addCostlyReads(costlyReads["search"])
		model.run(time.Second, slices.Concat(reads, retriedReads)...)
		normal := model.addGroup("0", reads[0].writes)
		normal.kind, normal.cost, normal.estimate = grpccodec.KindRead, costlyReadCost/2, costlyReadCost/2
		model.run(time.Second, append(retriedReads, normal)...)
		model.run(time.Second, append(retriedReads, normal)...)
		_, refusedCount, worstLatency := model.sumResults(normal)
		if retriedCount, _, _ := model.sumResults(retriedReads...); refusedCount > 0 || worstLatency > maxOverloadLatency || retriedCount == 0 {
			t.Errorf("1 s later, %d searches were refused, one took %v, and retried_count=%d; expected none, at most %v, and progress",
				refusedCount, worstLatency, retriedCount, maxOverloadLatency)
		}
	})
}

// The model's queue is first in, first out, so its delay is what writes wait for the CPU.
func TestOverloadedSearchesArePacedWhileWritesWaitForTheCPU(t *testing.T) {
	t.Parallel()
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		writes := model.addGameServers(grpccodec.KindWrite, encodeTransfers(gameServerCount, "", ""), 1)
		reads, _ := model.addCostlyReads(costlyReads["search"])
		model.run(time.Second, slices.Concat(reads, writes)...)
		model.run(time.Second, slices.Concat(reads, writes)...)
		servedCount, _, _ := model.sumResults(reads...)
		if _, _, worstLatency := model.sumResults(writes...); worstLatency > 25*time.Millisecond || servedCount*costlyReadCost < 650*modelCapacity {
			t.Errorf("a write took %v beside %d searches, expected at most 25ms beside searches with 65%% of the capacity", worstLatency, servedCount)
		}
	})
}

// addSearches returns groups whose searches take half of the node's capacity.
func (m *nodeModel) addSearches() []*modelGroup {
	return m.addGameServers(grpccodec.KindRead, [][]byte{grpccodec.AppendMessage(nil, costlyReads["search"])}, m.capacity/2/gameServerCount)
}

func (m *nodeModel) runStalled(duration time.Duration, groups ...*modelGroup) {
	m.isStalled = true
	m.run(duration, groups...)
	m.isStalled = false
}

func TestSearchesOfAShortPauseAreQueued(t *testing.T) {
	runModel(t, 2*modelCapacity, func(t *testing.T, model *nodeModel) {
		const pause = 200 * time.Millisecond
		searches := model.addSearches()
		for range 3 {
			model.run(time.Second, searches...)
			model.runStalled(pause, searches...)
		}
		model.run(time.Second, searches...)
		if _, _, worstLatency := model.sumResults(searches...); model.server.GetShedCount() > 0 || worstLatency > pause+settlingTime {
			t.Errorf("refused %d searches, and one took %v; expected none, and the pause of %v", model.server.GetShedCount(), worstLatency, pause)
		}
	})
}

func TestSearchesRegainTheirRateAfterALongPause(t *testing.T) {
	runModel(t, 2*modelCapacity, func(t *testing.T, model *nodeModel) {
		searches := model.addSearches()
		model.run(time.Second, searches...)
		model.runStalled(time.Second, searches...)
		model.run(400*time.Millisecond, searches...)
		model.run(time.Second, searches...)
		if _, refusedCount, _ := model.sumResults(searches...); refusedCount > 0 {
			t.Errorf("refused %d searches from 400 ms after the pause on, expected none", refusedCount)
		}
	})
}

func TestSaturatedNodeGivesSearchesNoGracePeriod(t *testing.T) {
	runModel(t, 2*modelCapacity, func(t *testing.T, model *nodeModel) {
		// This closed loop keeps the queue delay at 20 ms.
		writes := model.addGroup("writes", encodeTransfers(2*model.capacity, "", ""))
		writes.inFlightCount, writes.remainingCount = 20*model.capacity, 2000*model.capacity
		model.run(time.Second, writes)
		searches := model.addGameServers(grpccodec.KindRead, [][]byte{grpccodec.AppendMessage(nil, costlyReads["search"])}, 3*model.capacity/gameServerCount)
		model.run(280*time.Millisecond, append(searches, writes)...)
		if _, refusedCount, _ := model.sumResults(searches...); refusedCount == 0 {
			t.Error("no search was refused in 280 ms at three times the capacity, expected refusals within the grace period")
		}
	})
}
