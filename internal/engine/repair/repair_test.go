package repair

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

// These tests run the package without Raft. Those of package replication run it under faults, with a log that advances.

const recordCount = 200

var (
	testPrefix   = replicastore.GetPrefix(0, 1)
	testMetadata = replicastore.Metadata{
		Applied: replicastore.Position{Term: 1, Index: 9}, Configuration: replicastore.Configuration{Voters: []replicastore.ReplicaID{1, 2, 3}},
	}
)

func formatRange(first, end byte) kv.Range {
	return kv.Range{Lower: []byte{kv.SpaceHistory, first}, Upper: []byte{kv.SpaceHistory, end}}
}

// testLayout has one counted range, without units.
type testLayout struct{ replicastore.ChecksumLayout }

func (testLayout) ListSealedRanges(kv.Reader) (kv.Ranges, error) { return replicastore.AllHistory, nil }
func (testLayout) GetUnitPrefix([]byte) []byte                   { return nil }

func (testLayout) ListCountedRanges(topology.ShardID, kv.Reader) (kv.Ranges, error) {
	return replicastore.AllHistory, nil
}

func (testLayout) ListCompleteRanges(_ topology.ShardID, checkpoint kv.Reader, missing kv.Ranges) (kv.Ranges, error) {
	if countRecords(checkpoint) < recordCount {
		return nil, nil
	}
	return missing, nil
}

func (testLayout) CompareCheckpoints(topology.ShardID, kv.Reader, kv.Reader) (pruned, final kv.Ranges, err error) {
	return nil, nil, nil
}

func countRecords(reader kv.Reader) (count int) {
	_ = reader.Scan(nil, nil, func(_, _ []byte) bool { // The store is in memory.
		count++
		return true
	})
	return count
}

// testCell has three nodes with one shard. Each step takes a millisecond.
type testCell struct {
	t      *testing.T
	now    time.Duration
	events []func()
	nodes  []*testNode
}

// testNode implements Environment and Group.
type testNode struct {
	cell         *testCell
	id           topology.NodeID
	store        storage.Store
	transfers    *catchup.Transfers
	repair       *Node
	replica      *Replica
	isSilent     bool
	requestCount int
	sentBytes    int
}

// newTestCell gives each node all records but those of its element of lost.
func newTestCell(t *testing.T, lost ...kv.Range) *testCell {
	cell := &testCell{t: t, now: time.Hour}
	for index := range 3 {
		n := &testNode{cell: cell, id: topology.NodeID(index + 1), store: memory.NewStore()}
		n.transfers = catchup.NewTransfers(catchup.Config{Environment: n})
		n.repair = NewNode(Config{Environment: n, Transfers: n.transfers, Node: n.id, Incarnation: uint64(n.id)<<8 | 1, Store: n.store, History: testLayout{}, ChunkBytes: 16})
		n.replica, cell.nodes = n.repair.AddReplica(0, n, slog.New(slog.DiscardHandler)), append(cell.nodes, n)
		batch := testMetadata.ToBatch()
		for number := range byte(recordCount) {
			batch.Set([]byte{kv.SpaceHistory, number}, []byte("record"))
		}
		cell.requireNoError(n.store.Write(testPrefix, batch))
		if index < len(lost) && !n.loseKeys(lost[index]) {
			t.Fatalf("the loss of keys=%x is not repairable", lost[index])
		}
	}
	return cell
}

func (c *testCell) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (n *testNode) getReader() *replicastore.Reader {
	return &replicastore.Reader{Source: n.store, Prefix: testPrefix}
}

func (n *testNode) loseKeys(keys kv.Range) bool {
	isRepairable, err := n.repair.MarkLostRanges(n.getReader(), testMetadata.Applied, kv.Ranges{replicastore.AddPrefix(testPrefix, keys)})
	n.cell.requireNoError(err)
	missing, err := replicastore.LoadMissingHistory(n.getReader())
	n.cell.requireNoError(err)
	n.replica.SetMissingHistory(missing)
	return isRepairable
}

func (n *testNode) GetTime() time.Duration     { return n.cell.now }
func (*testNode) GetWorld() *topology.World    { return &topology.World{} }
func (*testNode) IsDiskCriticallyFull() bool   { return false }
func (*testNode) IsDiskNearlyFull() bool       { return false }
func (*testNode) RecordStoreWrite()            {}
func (*testNode) EnsureCheckpoint(uint64) bool { return true }

func (n *testNode) GetState() ReplicaState {
	return ReplicaState{ID: replicastore.ReplicaID(n.id), Prefix: testPrefix, Metadata: testMetadata, Placement: []topology.NodeID{1, 2, 3}}
}

func (n *testNode) RunTask(_ executor.Queue, work func() error, done func()) {
	n.cell.events = append(n.cell.events, func() {
		n.cell.requireNoError(work())
		done()
	})
}

func (n *testNode) SendBulk(to topology.NodeID, shard topology.ShardID, dataBytes int, message catchup.Message) {
	n.sentBytes += dataBytes
	n.Send(to, shard, message)
}

func (n *testNode) Send(to topology.NodeID, shard topology.ShardID, message catchup.Message) {
	peer := n.cell.nodes[to-1]
	if n.isSilent || peer.isSilent {
		return
	}
	n.cell.events = append(n.cell.events, func() {
		switch message := message.(type) {
		case *Request:
			n.requestCount++
			peer.repair.ReceiveRequest(n.id, shard, message)
		case *Response:
			peer.repair.ReceiveResponse(n.id, shard, message)
		case *catchup.Acknowledgement:
			peer.transfers.ReceiveAcknowledgement(n.id, message)
		case *catchup.Chunk:
			key := catchup.Key{Peer: n.id, Shard: shard, Kind: message.Kind}
			peer.transfers.ReceiveChunk(key, message, catchup.CurrentEncoding{}, func(receiver *catchup.Receiver) catchup.Sink { return peer.repair.OpenSink(key, receiver) })
		}
	})
}

func (c *testCell) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += time.Millisecond {
		due := c.events
		c.events = nil
		for _, run := range due {
			run()
		}
		for _, n := range c.nodes {
			if c.now%(50*time.Millisecond) == 0 {
				n.transfers.Tick()
				n.repair.Tick()
			}
		}
	}
}

func (n *testNode) isComplete() bool {
	missing, err := replicastore.LoadMissingHistory(n.getReader())
	n.cell.requireNoError(err)
	isComplete := !n.replica.LacksHistory()
	if count := countRecords(n.getReader()); isComplete && (missing != nil || count != recordCount) {
		n.cell.t.Errorf("node=%d counts as complete with record_count=%d and missing=%v", n.id, count, missing)
	}
	return isComplete
}

func TestLostRangeIsCopiedOnce(t *testing.T) {
	t.Parallel()
	const recordBytes = 10
	for mode, expectedRequestCount := range map[Mode]int{ModeTransfer: 1, Version3CopyMode: 15} {
		cell := newTestCell(t, formatRange(50, 150))
		damaged := cell.nodes[0]
		damaged.repair.SetCopyMode(mode)
		cell.runFor(time.Second)
		if sentBytes := cell.nodes[1].sentBytes + cell.nodes[2].sentBytes; !damaged.isComplete() || sentBytes != 100*recordBytes || damaged.requestCount != expectedRequestCount {
			t.Errorf("mode=%d: is_complete=%t after sent_bytes=%d and request_count=%d; expected true, %d and %d",
				mode, damaged.isComplete(), sentBytes, damaged.requestCount, 100*recordBytes, expectedRequestCount)
		}
	}
}

func TestCopyContinuesFromAnotherPeerWithinASecond(t *testing.T) {
	t.Parallel()
	cell := newTestCell(t, formatRange(0, recordCount))
	cell.runFor(20 * time.Millisecond)
	source := cell.nodes[cell.nodes[0].replica.copy.peer-1]
	if source.isSilent = true; source.sentBytes == 0 || cell.nodes[0].isComplete() {
		t.Fatalf("node=%d has sent_bytes=%d; expected a transfer in progress", source.id, source.sentBytes)
	}
	if cell.runFor(time.Second); !cell.nodes[0].isComplete() {
		t.Error("the copy still waits for the silent peer")
	}
}

func TestPeersWithOverlappingLossesCompleteEachOther(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lost       []kv.Range
		isComplete bool
	}{
		"each record is on one node": {[]kv.Range{formatRange(0, 100), formatRange(50, 150), formatRange(100, 200)}, true},
		"one record is on no node":   {[]kv.Range{formatRange(0, 101), formatRange(50, 150), formatRange(100, 200)}, false},
	} {
		cell := newTestCell(t, test.lost...)
		cell.runFor(10 * time.Second)
		for _, n := range cell.nodes {
			if n.isComplete() != test.isComplete {
				t.Errorf("%s: node=%d has is_complete=%t", name, n.id, !test.isComplete)
			}
		}
	}
}

// intactCopy is a salvage copy without a gap.
type intactCopy struct{ store kv.Reader }

func (c intactCopy) ScanIntact(keys kv.Range, visit func(key, value []byte) bool) (gaps kv.Ranges, err error) {
	err = c.store.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
		if !visit(key, value) {
			gaps = kv.Ranges{{Lower: bytes.Clone(key), Upper: keys.Upper}}
		}
		return gaps == nil
	})
	return gaps, err
}

func (intactCopy) ScanDeleted(kv.Range, func([]byte)) error { return nil }

func TestSalvageCopyRestoresWhatEveryStoreHasLost(t *testing.T) {
	t.Parallel()
	cell := newTestCell(t)
	cell.nodes[2].repair.config.SalvageCopies = []storage.SalvageReader{intactCopy{cell.nodes[2].store.NewSnapshot()}}
	for _, n := range cell.nodes {
		n.loseKeys(formatRange(50, 150))
	}
	cell.runFor(minSalvageDelay + 2*time.Second)
	for _, n := range cell.nodes {
		if !n.isComplete() {
			t.Errorf("node=%d lacks history", n.id)
		}
	}
}

func TestVerificationNeedsACompletePeerAndStoresNothing(t *testing.T) {
	t.Parallel()
	for expected, peerLoss := range map[bool][]kv.Range{true: nil, false: {formatRange(0, 1), formatRange(0, 1)}} {
		cell := newTestCell(t, append([]kv.Range{formatRange(0, 150)}, peerLoss...)...)
		damaged, isConfirmed := cell.nodes[0], false
		damaged.repair.deferredUntil = cell.now + confirmationLifetime
		for range 50 {
			isConfirmed = isConfirmed || damaged.repair.ConfirmPeerHistory()
			cell.runFor(10 * time.Millisecond)
		}
		if count := countRecords(damaged.getReader()); isConfirmed != expected || count != recordCount-150 {
			t.Errorf("is_confirmed=%t with record_count=%d; expected %t and %d", isConfirmed, count, expected, recordCount-150)
		}
	}
}

func TestOnlyHistoryAndArchivedLogAreRepairable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keys                       kv.Range
		isRepairable, lacksHistory bool
	}{
		"history":    {formatRange(1, 2), true, true},
		"archive":    {catchup.ArchiveKeys, true, false},
		"live state": {kv.NewPrefixRange(kv.SpaceState), false, false},
	} {
		n := newTestCell(t).nodes[0]
		if isRepairable := n.loseKeys(test.keys); isRepairable != test.isRepairable || n.replica.LacksHistory() != test.lacksHistory {
			t.Errorf("%s: is_repairable=%t and lacks_history=%t; expected %+v", name, isRepairable, n.replica.LacksHistory(), test)
		}
	}
}
