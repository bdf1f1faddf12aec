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
	// omissionTimeout is how long a sender waits for canOmitHistory before it includes the history.
	omissionTimeout = time.Second
	// maxActiveSnapshotCount and bulkBytesPerTick (80 MiB/s) limit what one
	// node spends on sending snapshots, archived log and history.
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
	// sealed is what the snapshot may omit, and isComplete whether it has all of that.
	sealed     kv.Ranges
	isComplete bool
	// unread is empty until selectRanges has decided, and after the last chunk.
	unread       kv.Ranges
	omitsHistory bool

	isActive, isReading, isClosed              bool
	activatedAt, acknowledgedAt, transmittedAt time.Duration
	// The chunks from retransmittedCount on were sent once.
	retransmittedCount uint64
	timer              retransmitTimer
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
	s.isActive, s.activatedAt, s.acknowledgedAt, s.follower.snapshotIndex = true, g.host.now, g.host.now, g.data.checkpoint.applied.index
	prefix := g.data.reader.prefix
	s.runRead(func() error { return s.openSnapshot(prefix) }, func() {
		if g.host.hasVersion2() {
			g.leadership.historyIndex = max(g.leadership.historyIndex, s.metadata.applied.index)
		}
		s.readNextChunk()
	})
	return true
}

// runRead calls done unless the transfer has ended meanwhile.
func (s *snapshotSender) runRead(read func() error, done func()) {
	s.isReading = true
	var isDeleted bool
	s.group.host.runTask(executor.QueueBulk, func() error {
		err := read()
		if isDeleted = errors.Is(err, ErrNoReplica); isDeleted {
			return nil
		}
		return err
	}, func() {
		// The data is deleted only after the leadership has ended.
		if s.isReading = false; !s.isClosed && !isDeleted {
			done()
		}
	})
}

// openSnapshot runs off the event loop.
func (s *snapshotSender) openSnapshot(prefix []byte) (err error) {
	config := &s.group.host.config
	s.snapshot = newPrefixSnapshot(config.Store, prefix)
	if s.metadata, err = loadCheckpointMetadata(s.snapshot); err != nil {
		return err
	}
	missing, err := loadMissingHistory(s.snapshot)
	if err != nil {
		return err
	}
	s.isComplete = missing == nil
	s.sealed, err = config.History.ListSealedRanges(s.snapshot)
	return err
}

// canOmitHistory reports whether the snapshot may be the live state alone.
func (s *snapshotSender) canOmitHistory() bool {
	g := s.group
	return g.host.hasVersion2() && g.leadership.historyIndex >= s.metadata.applied.index && g.canOmitHistory(s.follower.replica)
}

// selectRanges reports whether it is decided what the snapshot includes.
func (s *snapshotSender) selectRanges() bool {
	host := s.group.host
	switch isOverdue := host.now-s.activatedAt >= omissionTimeout; {
	case len(s.unread) > 0:
	case s.canOmitHistory():
		s.unread, s.omitsHistory = kv.Ranges{machineKeys}.Subtract(s.sealed...), true
	case s.isComplete && (isOverdue || !host.hasVersion2()):
		s.unread = kv.Ranges{machineKeys}
	case isOverdue:
		s.group.finishCatchUp(s.follower, raft.SnapshotFailure)
	}
	return len(s.unread) > 0
}

func (s *snapshotSender) tick() {
	now := s.group.host.now
	// Starting again without the history is faster than finishing with it.
	if s.next.sequence > 0 && !s.next.isLast && !s.omitsHistory && s.canOmitHistory() {
		s.group.finishCatchUp(s.follower, raft.SnapshotFailure)
		return
	}
	if len(s.unacknowledged) == 0 {
		s.acknowledgedAt = now
	} else if now-s.acknowledgedAt >= snapshotTimeout {
		s.group.finishCatchUp(s.follower, raft.SnapshotFailure)
		return
	} else if now-s.transmittedAt >= s.timer.getDelay(snapshotRetransmitDelay) {
		s.timer.recordTimeout(snapshotRetransmitDelay)
		s.retransmittedCount = s.next.sequence
		s.transmit(s.unacknowledged[0])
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
		if firstSequence >= s.retransmittedCount {
			s.timer.recordAnswer(s.group.host.now - s.transmittedAt)
		}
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
	if s.isReading || s.next.isLast || len(s.unacknowledged) >= snapshotWindow || host.bulkBudgetBytes <= 0 || !s.selectRanges() {
		return
	}
	host.bulkBudgetBytes -= host.config.Tuning.SnapshotChunkBytes
	chunk := s.next
	s.runRead(func() error { return s.fillChunk(&chunk) }, func() {
		s.next.sequence, s.next.isLast = chunk.sequence+1, chunk.isLast
		s.unacknowledged = append(s.unacknowledged, &chunk)
		s.transmit(&chunk)
		s.readNextChunk()
	})
}

// fillChunk runs off the event loop.
func (s *snapshotSender) fillChunk(chunk *snapshotChunk) (err error) {
	limitBytes := s.group.host.config.Tuning.SnapshotChunkBytes
	for len(s.unread) > 0 && len(chunk.records) < limitBytes && err == nil {
		var covered kv.Range
		chunk.records, covered, err = appendRecords(chunk.records, s.snapshot, s.unread[0], limitBytes)
		s.unread = s.unread.Subtract(covered)
	}
	if chunk.metadata, chunk.isLast = s.metadata, len(s.unread) == 0; chunk.isLast && s.omitsHistory {
		missing := missingHistory{ranges: s.sealed, index: s.metadata.applied.index}
		chunk.records = wire.AppendBytes(wire.AppendBytes(chunk.records, missingHistoryKey), missing.encode())
	}
	return err
}
