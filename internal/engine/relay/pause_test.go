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
