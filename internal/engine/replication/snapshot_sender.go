package replication

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	// snapshotWindow is the number of chunks that may be unacknowledged. Bytes
	// beyond what the path carries would queue in the network, ahead of live traffic.
	snapshotWindow          = 4
	snapshotRetransmitDelay = 300 * time.Millisecond
	// snapshotTimeout is the silence after which either side gives a transfer up.
	snapshotTimeout = 5 * time.Second
	// maxActiveSnapshotCount and snapshotBytesPerTick (80 MiB/s) limit what one
	// node spends on sending snapshots.
	maxActiveSnapshotCount = 2
	snapshotBytesPerTick   = 4 << 20
)

// snapshotAcknowledgement reports that the chunks below nextSequence are
// stored. The last chunk is acknowledged only once the snapshot is installed.
type snapshotAcknowledgement struct {
	shard                    topology.ShardID
	transferID, nextSequence uint64
}

func (a *snapshotAcknowledgement) appendTo(buffer []byte) []byte {
	return appendUvarints(appendMessageHeader(buffer, kindSnapshotAcknowledgement, a.shard), a.transferID, a.nextSequence)
}

func readSnapshotAcknowledgement(decoder *wire.Decoder, shard topology.ShardID) *snapshotAcknowledgement {
	return &snapshotAcknowledgement{shard: shard, transferID: decoder.ReadUvarint(), nextSequence: decoder.ReadUvarint()}
}

func (a *snapshotAcknowledgement) deliver(host *Host, _ *peer) {
	for _, sender := range host.snapshotSenders {
		if sender.next.transferID == a.transferID && !sender.isClosed {
			sender.acknowledge(a.nextSequence)
			return
		}
	}
}

// snapshotSender streams a checkpoint from the store to one follower. It reads
// a store snapshot off the event loop, so apply continues meanwhile.
type snapshotSender struct {
	group    *group
	follower *follower
	// next is the header of the next chunk.
	next           snapshotChunk
	unacknowledged []*snapshotChunk

	// While isReading, these fields belong to the read task.
	snapshot kv.Snapshot
	metadata checkpointMetadata
	nextKey  []byte

	isActive, isReading, isClosed bool
	acknowledgedAt, transmittedAt time.Duration
}

func (g *group) startSnapshotSender(to replicaID) {
	follower := g.findFollower(to)
	if follower == nil {
		return
	}
	follower.closeSnapshotSender()
	g.host.lastSnapshotID++
	follower.snapshotSender = &snapshotSender{
		group:    g,
		follower: follower,
		next:     snapshotChunk{shard: g.shard, from: g.replica, to: to, term: g.term, transferID: g.host.lastSnapshotID},
	}
	g.host.snapshotSenders = append(g.host.snapshotSenders, follower.snapshotSender)
}

// closeSnapshotSender stops the transfer. The next tick releases its snapshot.
func (f *follower) closeSnapshotSender() {
	if f.snapshotSender != nil {
		f.snapshotSender.isClosed = true
		f.snapshotSender = nil
	}
}

func (s *snapshotSender) finish(status raft.SnapshotStatus) {
	s.follower.closeSnapshotSender()
	s.group.node.ReportSnapshot(uint64(s.follower.replica), status)
}

func (h *Host) tickSnapshotSenders() {
	h.snapshotBudgetBytes = snapshotBytesPerTick
	activeCount := 0
	h.snapshotSenders = slices.DeleteFunc(h.snapshotSenders, func(sender *snapshotSender) bool {
		if sender.isClosed && !sender.isReading {
			h.closeSnapshot(sender.snapshot)
			return true
		}
		if sender.isActive {
			activeCount++
		}
		return false
	})
	for _, sender := range h.snapshotSenders {
		if !sender.isActive && !sender.isClosed && activeCount < maxActiveSnapshotCount && sender.activate() {
			activeCount++
		}
		if sender.isActive && !sender.isClosed {
			sender.tick()
		}
	}
}

// activate starts the transfer once the stored checkpoint lists its recipient
// as a member, which Raft requires, and reports whether it did.
func (s *snapshotSender) activate() bool {
	g := s.group
	if !g.data.checkpoint.configuration.isMember(s.follower.replica) {
		g.isCheckpointDue = g.data.checkpointJob == nil
		return false
	}
	s.isActive, s.acknowledgedAt, s.follower.snapshotIndex = true, g.host.now, g.data.checkpoint.applied.index
	return true
}

func (s *snapshotSender) tick() {
	now := s.group.host.now
	if len(s.unacknowledged) == 0 {
		s.acknowledgedAt = now
	} else if now-s.acknowledgedAt >= snapshotTimeout {
		s.finish(raft.SnapshotFailure)
		return
	} else if now-s.transmittedAt >= snapshotRetransmitDelay {
		for _, chunk := range s.unacknowledged {
			s.transmit(chunk)
		}
	}
	s.readNextChunk()
}

func (s *snapshotSender) transmit(chunk *snapshotChunk) {
	host := s.group.host
	to := host.getPeer(chunk.to.getNode())
	host.config.Send(to.node, true, chunk.appendTo(host.newFrame(to, len(chunk.records)+4*messageOverheadBytes)))
	s.transmittedAt = host.now
}

func (s *snapshotSender) acknowledge(nextSequence uint64) {
	firstSequence := s.next.sequence - uint64(len(s.unacknowledged))
	if nextSequence < firstSequence || nextSequence > s.next.sequence {
		return
	}
	s.acknowledgedAt = s.group.host.now
	if nextSequence > firstSequence {
		s.unacknowledged, s.transmittedAt = s.unacknowledged[nextSequence-firstSequence:], s.group.host.now
	}
	if s.next.isLast && len(s.unacknowledged) == 0 {
		s.finish(raft.SnapshotFinish)
		return
	}
	s.readNextChunk()
}

func (s *snapshotSender) readNextChunk() {
	host := s.group.host
	if s.isReading || s.next.isLast || len(s.unacknowledged) >= snapshotWindow || host.snapshotBudgetBytes <= 0 {
		return
	}
	s.isReading = true
	host.snapshotBudgetBytes -= host.config.Tuning.SnapshotChunkBytes
	chunk, prefix := s.next, s.group.data.reader.prefix
	var isDeleted bool
	host.runTask(executor.QueueBulk, func() error {
		err := s.fillChunk(&chunk, prefix)
		if isDeleted = errors.Is(err, ErrNoReplica); isDeleted {
			return nil
		}
		return err
	}, func() {
		// The data is deleted only after the leadership has ended.
		if s.isReading = false; s.isClosed || isDeleted {
			return
		}
		s.next.sequence, s.next.isLast = chunk.sequence+1, chunk.isLast
		s.unacknowledged = append(s.unacknowledged, &chunk)
		s.transmit(&chunk)
		s.readNextChunk()
	})
}

// fillChunk runs off the event loop.
func (s *snapshotSender) fillChunk(chunk *snapshotChunk, prefix []byte) (err error) {
	config := &s.group.host.config
	if s.snapshot == nil {
		s.snapshot = newPrefixSnapshot(config.Store, prefix)
		if s.metadata, err = loadCheckpointMetadata(s.snapshot); err != nil {
			return err
		}
	}
	chunk.metadata, chunk.isLast = s.metadata, true
	return s.snapshot.Scan(s.nextKey, nil, func(key, value []byte) bool {
		if len(chunk.records) >= config.Tuning.SnapshotChunkBytes {
			chunk.isLast, s.nextKey = false, slices.Clone(key)
			return false
		}
		chunk.records = wire.AppendBytes(wire.AppendBytes(chunk.records, key), value)
		return true
	})
}
