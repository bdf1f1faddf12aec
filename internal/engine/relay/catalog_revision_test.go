package relay

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func (l *testLink) SendsCatalogPatches(_, _ topology.ShardID, lane outbox.Lane) bool {
	return lane == outbox.LaneMarket
}

func TestMessagesWaitInOrderForTheirCatalogRevision(t *testing.T) {
	receiver := NewReceiver(testDestination, outbox.NewInbox())
	for index, revision := range []uint64{0, 2, 1, 70_000} {
		batch := outbox.Batch{Source: testSource, Destination: testDestination, Lane: outbox.LaneTransfer, FirstSequence: uint64(index + 1), Count: 1, Data: []byte{1, 1}}
		var decoded Segment
		decoder := wire.NewDecoder((&Segment{Batch: batch, Origin: 65_535, CatalogRevision: revision}).Append(nil))
		if decoded.Decode(&decoder); decoded.Origin != 65_535 {
			t.Fatalf("origin=%d, expected 65535", decoded.Origin)
		}
		receiver.Receive(decoded, 1)
	}
	for revision, expected := range [][]uint64{{1}, nil, {2, 3}} {
		var sequences []uint64
		receiver.SetCatalogRevision(uint64(revision))
		receiver.Dequeue(0, 1, func(batch outbox.Batch) { sequences = append(sequences, batch.FirstSequence) })
		if !slices.Equal(sequences, expected) {
			t.Errorf("revision=%d releases sequences=%v, expected %v", revision, sequences, expected)
		}
	}
	var revisions []uint64
	receiver.Drain(func(segment Segment, _ topology.NodeID) { revisions = append(revisions, segment.CatalogRevision) })
	if !slices.Equal(revisions, []uint64{70_000}) {
		t.Errorf("the next leader gets segments with revisions=%v, expected [70000]", revisions)
	}
}
