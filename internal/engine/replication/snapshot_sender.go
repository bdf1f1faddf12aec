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
	// maxActiveSnapshotCount and bulkBytesPerTick (80 MiB/s) limit what one
	// node spends on sending snapshots and archived log.
	maxActiveSnapshotCount = 2
	bulkBytesPerTick       = 4 << 20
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

func (g *group) startSnapshotSender(follower *follower) {
	g.host.lastSnapshotID++
	follower.snapshotSender = &snapshotSender{
		group:    g,
		follower: follower,
		next:     snapshotChunk{shard: g.shard, from: g.replica, to: follower.replica, term: g.term, transferID: g.host.lastSnapshotID},
	}
	g.host.snapshotSenders = append(g.host.snapshotSenders, follower.snapshotSender)
}

// closeSenders stops the transfer. The next tick releases its snapshot.
func (f *follower) closeSenders() {
	f.logSender = nil
	if f.snapshotSender != nil {
		f.snapshotSender.isClosed = true
		f.snapshotSender = nil
	}
}

func (g *group) finishCatchUp(follower *follower, status raft.SnapshotStatus) {
	follower.closeSenders()
	g.node.ReportSnapshot(uint64(follower.replica), status)
}

func (h *Host) tickSenders() {
	h.bulkBudgetBytes = bulkBytesPerTick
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
	for _, group := range h.groups {
		if group.leadership == nil {
			continue
		}
		for _, follower := range group.leadership.followers {
			if follower.logSender != nil {
				follower.logSender.tick()
			}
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
		s.group.finishCatchUp(s.follower, raft.SnapshotFailure)
		return
	} else if now-s.transmittedAt >= snapshotRetransmitDelay {
		for _, chunk := range s.unacknowledged {
			s.transmit(chunk)
		}
	}
	s.readNextChunk()
}

func (s *snapshotSender) transmit(chunk *snapshotChunk) {
	s.group.host.sendBulk(chunk.to.getNode(), len(chunk.records), chunk)
	s.transmittedAt = s.group.host.now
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
		s.group.finishCatchUp(s.follower, raft.SnapshotFinish)
		return
	}
	s.readNextChunk()
}

func (s *snapshotSender) readNextChunk() {
	host := s.group.host
	if s.isReading || s.next.isLast || len(s.unacknowledged) >= snapshotWindow || host.bulkBudgetBytes <= 0 {
		return
	}
	s.isReading = true
	host.bulkBudgetBytes -= host.config.Tuning.SnapshotChunkBytes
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
