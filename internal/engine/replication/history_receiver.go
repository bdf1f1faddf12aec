package replication

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	// maxHistoryRequestCount bounds a node's requests in flight, as snapshotWindow does chunks.
	maxHistoryRequestCount = 2
	maxHistoryWriteCount   = 2
	// historyRequestTimeout is the least silence after which a replica asks the next member.
	historyRequestTimeout = 500 * time.Millisecond
)

// historyChunk answers a historyRequest with all records in keys.
type historyChunk struct {
	shard topology.ShardID
	// index is that of the source's checkpoint, or zero for a refusal.
	index uint64
	// source is equal in two chunks only if they divide units in the same way.
	source  uint64
	keys    kv.Range
	records []byte
	// isPartial means that records may omit some in keys, and that index is the latest checkpoint that any is from.
	isPartial bool
	// isVerification means that the source has read the records in keys, and omits them.
	isVerification bool
}

func (c *historyChunk) appendTo(buffer []byte) []byte {
	kind := kindHistoryChunk
	if c.isPartial {
		kind = kindPartialHistoryChunk
	} else if c.isVerification {
		kind = kindVerificationChunk
	}
	buffer = appendUvarints(appendMessageHeader(buffer, kind, c.shard), c.index, c.source)
	return wire.AppendBytes(c.keys.AppendTo(buffer), c.records)
}

func readHistoryChunk(decoder *wire.Decoder, shard topology.ShardID, kind uint8) *historyChunk {
	return &historyChunk{
		shard: shard, index: decoder.ReadUvarint(), source: decoder.ReadUvarint(), keys: kv.ReadRange(decoder), records: decoder.ReadBytes(),
		isPartial: kind == kindPartialHistoryChunk, isVerification: kind == kindVerificationChunk,
	}
}

// historyReceiver copies a replica's missing history from its peers, in key order,
// while the replica follows the log. It needs no leader.
type historyReceiver struct {
	missingHistory
	// node is the member to ask, and source that of the last chunk of this run.
	node   topology.NodeID
	source uint64
	// isAwaiting is set from a request until its answer or dueAt.
	// isRepeated means that the request follows one that has timed out.
	isAwaiting, isRepeated bool
	requestedAt, dueAt     time.Duration
	writeCount             int
	isFinishing            bool
	salvage                salvageSchedule
	// nextCopyReadAt has, for each peer, the earliest time at which its request may read the salvage copies.
	nextCopyReadAt map[topology.NodeID]time.Duration
}

// setMissingHistory takes what loadMissingHistory has returned.
func (d *replicaData) setMissingHistory(missing *missingHistory) {
	if missing != nil {
		d.historyReceiver = &historyReceiver{missingHistory: *missing, nextCopyReadAt: map[topology.NodeID]time.Duration{}}
	}
}

// requestHistory lets the shards take turns. They wait while a replica receives the
// snapshot without which it cannot vote.
func (h *Host) requestHistory() {
	if h.now < h.historyDeferredUntil {
		return
	}
	var due []*group
	freeCount := maxHistoryRequestCount
	for _, g := range h.groups {
		switch receiver := g.data.historyReceiver; {
		case g.isEmpty() && g.snapshotReceiver != nil && g.snapshotReceiver.data != nil:
			return
		case g.isEmpty() && g.leader == 0 && len(h.config.SalvageCopies) > 0 && h.IsDiskNearlyFull():
			// ConfirmPeerHistory fails without this leader, so the salvage copies keep the space that the history needs.
			return
		case receiver == nil || len(receiver.ranges) == 0:
		case h.now >= receiver.dueAt && receiver.writeCount < maxHistoryWriteCount:
			due = append(due, g)
		case h.now < receiver.dueAt && receiver.isAwaiting:
			freeCount--
		}
	}
	slices.SortStableFunc(due, func(left, right *group) int {
		return int(left.data.historyReceiver.dueAt - right.data.historyReceiver.dueAt)
	})
	for _, g := range due[:min(len(due), max(freeCount, 0))] {
		receiver := g.data.historyReceiver
		if receiver.isRepeated = receiver.isAwaiting; receiver.isRepeated {
			h.historyTimer.recordTimeout(historyRequestTimeout)
		}
		if receiver.isAwaiting || receiver.node == 0 {
			g.selectNextSource()
		}
		if receiver.node != 0 {
			receiver.isAwaiting, receiver.requestedAt, receiver.dueAt = true, h.now, h.now+h.historyTimer.getDelay(historyRequestTimeout)
			h.getPeer(receiver.node).send(&historyRequest{shard: g.shard, minIndex: receiver.index, keys: receiver.ranges[0]})
		}
	}
}

func (g *group) listHistorySources() []topology.NodeID {
	return slices.DeleteFunc(listNodes(g.data.configuration.listMembers()), func(node topology.NodeID) bool { return node == g.host.config.Node })
}

// selectNextSource starts at a different member for each shard.
func (g *group) selectNextSource() {
	receiver := g.data.historyReceiver
	nodes := g.listHistorySources()
	if len(nodes) == 0 {
		return
	}
	index := slices.Index(nodes, receiver.node)
	if index < 0 {
		index = g.shard.Index()
	}
	receiver.node = nodes[(index+1)%len(nodes)]
}

func (c *historyChunk) deliver(host *Host, from *peer) {
	g := host.groupsByShard[c.shard]
	if g == nil || g.receiveVerification(c, from.node) || !g.lacksHistory() {
		return
	}
	switch receiver := g.data.historyReceiver; {
	case c.isPartial:
		g.receivePartialChunk(c, from.node)
	case c.index == 0 && from.node == receiver.node && receiver.isAwaiting:
		receiver.salvage.recordRefusal(host.now)
		g.selectNextSource()
		receiver.isAwaiting, receiver.dueAt = false, host.now+tickInterval
	case c.index >= receiver.index && receiver.startsAt(c.keys.Lower):
		if receiver.isAwaiting && !receiver.isRepeated {
			host.historyTimer.recordAnswer(host.now - receiver.requestedAt)
		}
		receiver.node, receiver.isAwaiting, receiver.dueAt = from.node, false, host.now
		if c.source != receiver.source {
			receiver.source = c.source
			receiver.restartUnits(host.config.History)
		}
		if receiver.startsAt(c.keys.Lower) {
			g.storeHistoryChunk(c)
		}
	}
	host.requestHistory()
}

func (m *missingHistory) startsAt(key []byte) bool {
	return len(m.ranges) > 0 && bytes.Equal(m.ranges[0].Lower, key)
}

// restartUnits discounts the units that another source has begun.
func (m *missingHistory) restartUnits(layout HistoryLayout) {
	for _, part := range m.ranges {
		if unit := layout.GetUnitPrefix(part.Lower); unit != nil {
			m.ranges = m.ranges.Add(kv.Range{Lower: unit, Upper: part.Lower})
		}
	}
}

func (g *group) storeHistoryChunk(chunk *historyChunk) {
	host, receiver, prefix := g.host, g.data.historyReceiver, g.data.reader.prefix
	previous := receiver.ranges
	receiver.ranges, receiver.sourceIndex = previous.Subtract(chunk.keys), max(receiver.sourceIndex, chunk.index)
	receiver.salvage = salvageSchedule{}
	receiver.writeCount++
	batch := receiver.toBatch()
	if unit := host.config.History.GetUnitPrefix(chunk.keys.Lower); bytes.Equal(unit, chunk.keys.Lower) {
		batch.DeleteRange(unit, kv.GetPrefixEnd(unit))
	}
	host.runTask(executor.QueueStore, func() error {
		if err := decodeRecords(batch, chunk.records, previous.Contains); err != nil {
			return fmt.Errorf("history of shard=%s: %w", chunk.shard, err)
		}
		return host.config.Store.Write(prefix, batch)
	}, func() {
		receiver.writeCount--
		host.checkpoints.hasUnflushedWrites = true
		host.requestHistory()
	})
}

// subtractDeletions takes the replica's next checkpoint, and returns what to store
// with it. A source that lags would otherwise bring pruned records back.
func (r *historyReceiver) subtractDeletions(checkpoint *kv.Batch) *kv.Batch {
	if r == nil || len(r.ranges) == 0 {
		return &kv.Batch{}
	}
	for mutation := range checkpoint.All() {
		if mutation.Kind == kv.MutationDeleteRange {
			r.ranges = r.ranges.Subtract(kv.Range{Lower: slices.Clone(mutation.Key), Upper: slices.Clone(mutation.Value)})
		}
	}
	return r.toBatch()
}

// finishHistory declares the history complete once that is durable.
func (g *group) finishHistory() {
	host, data, receiver := g.host, g.data, g.data.historyReceiver
	if receiver == nil || len(receiver.ranges) > 0 || receiver.isFinishing || !g.ensureCheckpoint(receiver.sourceIndex) {
		return
	}
	receiver.isFinishing = true
	batch := &kv.Batch{}
	batch.Delete(missingHistoryKey)
	host.runTask(executor.QueueStore, func() error { return host.config.Store.Write(data.reader.prefix, batch) }, func() {
		host.runTask(executor.QueueBulk, host.config.Store.Flush, func() {
			data.historyReceiver = nil
			g.logger.Info("copied the missing history")
		})
	})
}
