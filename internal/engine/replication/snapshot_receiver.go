package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// snapshotChunk is one part of a checkpoint on its way to a follower.
type snapshotChunk struct {
	shard    topology.ShardID
	from, to replicaID
	// transferID increases within a term.
	term, transferID, sequence uint64
	isLast                     bool
	metadata                   checkpointMetadata
	// records holds length-prefixed keys and values in turn. Those of a snapshot
	// that omits history include a missingHistory.
	records []byte
}

func (c *snapshotChunk) appendTo(buffer []byte) []byte {
	buffer = appendUvarints(appendMessageHeader(buffer, kindSnapshotChunk, c.shard), uint64(c.from), uint64(c.to), c.term, c.transferID, c.sequence)
	return wire.AppendBytes(c.metadata.appendTo(wire.AppendBool(buffer, c.isLast)), c.records)
}

func readSnapshotChunk(decoder *wire.Decoder, shard topology.ShardID) *snapshotChunk {
	return &snapshotChunk{
		shard:      shard,
		from:       replicaID(decoder.ReadUvarint()),
		to:         replicaID(decoder.ReadUvarint()),
		term:       decoder.ReadUvarint(),
		transferID: decoder.ReadUvarint(),
		sequence:   decoder.ReadUvarint(),
		isLast:     decoder.ReadBool(),
		metadata:   readCheckpointMetadata(decoder),
		records:    decoder.ReadBytes(),
	}
}

// write stores the chunk, off the event loop. The metadata goes last, so that
// only a complete generation has any.
func (c *snapshotChunk) write(store storage.Store, prefix []byte) error {
	batch := &kv.Batch{}
	if err := decodeRecords(batch, c.records, func([]byte) bool { return true }); err != nil {
		return fmt.Errorf("snapshot of shard=%s from node=%d: %w", c.shard, c.from.getNode(), err)
	}
	if c.isLast {
		return store.Write(prefix, batch, c.metadata.toBatch())
	}
	return store.Write(prefix, batch)
}

// snapshotReceiver stores a snapshot in a new generation and loads it, while
// the replica's current data stays in use. Only then does Raft see it.
type snapshotReceiver struct {
	group            *group
	sender           *peer
	term, transferID uint64
	// data is nil once the transfer has ended.
	data *replicaData
	// The chunks below storedCount are stored, and those below submittedCount
	// are being stored. early holds later ones that arrived out of order.
	storedCount, submittedCount uint64
	early                       [snapshotWindow]*snapshotChunk
	receivedAt                  time.Duration
	isComplete                  bool
}

func (c *snapshotChunk) deliver(host *Host, from *peer) {
	g := host.groupsByShard[c.shard]
	if g == nil || g.replica != c.to || c.term < g.term || !g.admitLeader(from.node, c.term) {
		return
	}
	if g.isEmpty() && host.now < host.historyDeferredUntil && host.IsDiskNearlyFull() {
		return // The sender repeats the chunk, for which ConfirmPeerHistory will free the space.
	}
	receiver := g.snapshotReceiver
	if receiver == nil || c.term > receiver.term || c.term == receiver.term && c.transferID > receiver.transferID {
		g.abortSnapshotReceiver()
		data := host.newReplicaData(g.shard, host.allocateGeneration(g.data.generation))
		receiver = &snapshotReceiver{group: g, sender: from, term: c.term, transferID: c.transferID, data: data}
		g.snapshotReceiver = receiver
	}
	if c.term == receiver.term && c.transferID == receiver.transferID {
		receiver.receive(c)
	}
}

func (r *snapshotReceiver) receive(chunk *snapshotChunk) {
	r.receivedAt = r.group.host.now
	if r.data == nil || chunk.sequence < r.submittedCount || chunk.sequence >= r.storedCount+snapshotWindow {
		r.acknowledge()
		return
	}
	r.early[chunk.sequence%snapshotWindow] = chunk
	for slot := &r.early[r.submittedCount%snapshotWindow]; *slot != nil; slot = &r.early[r.submittedCount%snapshotWindow] {
		r.store(*slot)
		*slot = nil
		r.submittedCount++
	}
}

func (r *snapshotReceiver) acknowledge() {
	r.sender.send(&snapshotAcknowledgement{shard: r.group.shard, transferID: r.transferID, nextSequence: r.storedCount})
}

func (r *snapshotReceiver) store(chunk *snapshotChunk) {
	host, data := r.group.host, r.data
	r.isComplete = chunk.isLast
	var missing *missingHistory
	host.runTask(executor.QueueStore, func() (err error) {
		if err = chunk.write(host.config.Store, data.reader.prefix); err == nil && chunk.isLast {
			missing, err = loadMissingHistory(&prefixReader{source: host.config.Store, prefix: data.reader.prefix})
		}
		return err
	}, func() {
		switch {
		case data.isRetired():
		case chunk.isLast:
			data.setStoredCheckpoint(chunk.metadata)
			data.setMissingHistory(missing)
			host.runTask(executor.QueueBulk, host.config.Store.Flush, func() {
				host.loadMachine(chunk.shard, data, func() { r.install(chunk) })
			})
		default:
			r.storedCount++
			r.acknowledge()
		}
	})
}

// install offers the snapshot to Raft, which ignores it if the replica has
// caught up or the term has changed in the meantime.
func (r *snapshotReceiver) install(lastChunk *snapshotChunk) {
	g := r.group
	g.processReady()
	g.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(lastChunk.from)), Term: &lastChunk.term, Snapshot: lastChunk.metadata.toRaft(),
	})
	g.processReady()
	r.discardData()
	r.storedCount++
	r.acknowledge()
}

func (r *snapshotReceiver) discardData() {
	if r.data != nil {
		r.group.host.deleteData(r.data)
		r.data = nil
	}
}

// switchToReceivedSnapshot replaces the group's data and log, and returns the
// previous data, which a restart needs until the next log record is durable.
func (g *group) switchToReceivedSnapshot() *replicaData {
	previous := g.data
	g.retireData()
	g.data, g.snapshotReceiver.data = g.snapshotReceiver.data, nil
	g.acknowledgeApplied(g.committed)
	g.committed, g.mustResetLog = nil, true
	g.last, g.lastChangeIndex = g.data.applied, 0
	g.log.reset(g.last)
	g.host.counters.snapshotCount++
	g.logger.Info("installed a snapshot", "index", g.last.index, "lacks_history", g.lacksHistory())
	g.host.config.OnMachine(g.shard, g.data.machine)
	return previous
}

func (g *group) abortSnapshotReceiver() {
	if g.snapshotReceiver != nil {
		g.snapshotReceiver.discardData()
		g.snapshotReceiver = nil
	}
}

func (g *group) expireSnapshotReceiver() {
	if receiver := g.snapshotReceiver; receiver != nil && !receiver.isComplete && g.host.now-receiver.receivedAt >= snapshotTimeout {
		g.abortSnapshotReceiver()
	}
}
