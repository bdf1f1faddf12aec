package relay

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestMoveReleasesABoundedPartOfAPausedLane(t *testing.T) {
	const source, batchSizeBytes, batchCount = topology.ShardID(1), 64 << 10, 100
	receiver, lastSequence := NewReceiver(testDestination, nil), uint64(0)
	dequeueAll := func() {
		for receiver.HasMessages() {
			receiver.Dequeue(0, 1, func(batch outbox.Batch) {
				if lastSequence++; batch.FirstSequence != lastSequence {
					t.Fatalf("first_sequence=%d, expected %d", batch.FirstSequence, lastSequence)
				}
			})
		}
	}
	receiver.PauseTransfers(nil, nil)
	for index := range uint64(batchCount) {
		receiver.queueBatch(queuedBatch{Batch: outbox.Batch{Source: source, Lane: outbox.LaneTransfer, FirstSequence: 1 + index, Count: 1, Data: make([]byte, batchSizeBytes)}})
	}
	// A second move in the same pause has no further allowance.
	for _, moveSources := range [][]topology.ShardID{{source}, nil, {source}} {
		receiver.PauseTransfers(nil, moveSources)
		if dequeueAll(); lastSequence != maxMoveSizeBytes/batchSizeBytes {
			t.Fatalf("%d batches have passed the pause, expected %d", lastSequence, maxMoveSizeBytes/batchSizeBytes)
		}
	}
	receiver.ResumeTransfers()
	if dequeueAll(); lastSequence != batchCount {
		t.Errorf("%d batches have passed after the pause, expected %d", lastSequence, batchCount)
	}
}

func TestInventoriesHaveTheirOwnAllowanceInAPause(t *testing.T) {
	const first, second, batchSizeBytes = topology.ShardID(1), topology.ShardID(2), 64 << 10
	const transferCount, inventoryCount = maxMoveSizeBytes / batchSizeBytes, maxInventorySizeBytes / batchSizeBytes
	receiver, lastSequences := NewReceiver(testDestination, nil), map[topology.ShardID]uint64{}
	receiver.hasInventory = func(batch outbox.Batch) bool { return batch.Data[0] == 1 }
	queuedCounts := map[topology.ShardID]uint64{}
	queueBatches := func(source topology.ShardID, batchCount int, firstByte byte) {
		for range batchCount {
			queuedCounts[source]++
			data := append([]byte{firstByte}, make([]byte, batchSizeBytes-1)...)
			receiver.queueBatch(queuedBatch{Batch: outbox.Batch{Source: source, Lane: outbox.LaneTransfer, FirstSequence: queuedCounts[source], Count: 1, Data: data}})
		}
	}
	requirePassedCounts := func(expectedFirstCount, expectedSecondCount uint64) {
		t.Helper()
		for receiver.HasMessages() {
			receiver.Dequeue(0, 1, func(batch outbox.Batch) {
				if lastSequences[batch.Source]++; batch.FirstSequence != lastSequences[batch.Source] {
					t.Fatalf("source=%d has first_sequence=%d, expected %d", batch.Source, batch.FirstSequence, lastSequences[batch.Source])
				}
			})
		}
		if lastSequences[first] != expectedFirstCount || lastSequences[second] != expectedSecondCount {
			t.Fatalf("the sources' batches have passed up to %v, expected %d and %d", lastSequences, expectedFirstCount, expectedSecondCount)
		}
	}
	receiver.PauseTransfers(nil, []topology.ShardID{first, second})
	// An inventory does not overtake a waiting transfer of its channel, but passes in another.
	queueBatches(first, transferCount+1, 0)
	queueBatches(first, 1, 1)
	queueBatches(second, inventoryCount+1, 1)
	requirePassedCounts(transferCount, inventoryCount)
	receiver.PauseTransfers(nil, []topology.ShardID{first})
	requirePassedCounts(transferCount, inventoryCount)
	receiver.ResumeTransfers()
	requirePassedCounts(transferCount+2, inventoryCount+1)
	// The next pause has new allowances.
	receiver.PauseTransfers(nil, []topology.ShardID{first})
	queueBatches(first, 1, 1)
	queueBatches(first, 1, 0)
	requirePassedCounts(transferCount+4, inventoryCount+1)
}
