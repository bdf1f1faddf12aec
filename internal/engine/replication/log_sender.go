package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
)

// maxUnappliedPageCount bounds the memory of a follower that receives faster than it applies.
const maxUnappliedPageCount = 32

// logSender sends the archived log to a follower for which Raft has asked for a
// snapshot. Its messages are ordinary appends of committed entries, and Raft takes
// over again once the follower has acknowledged all that memory lacks. One page is
// in flight at a time, because a follower rejects a page that overtakes another.
type logSender struct {
	group    *group
	follower *follower
	// hasMatch is set by the follower's first acknowledgement.
	hasMatch              bool
	matchIndex, sentIndex uint64
	// gapEnd is the index before the last page that was sent. If it is above matchIndex,
	// the follower may have the entries in between without knowing that they are committed.
	gapEnd uint64
	// pageEnds has the last index of each page that was sent and is not applied yet.
	pageEnds      []uint64
	isReading     bool
	transmittedAt time.Duration
	// pageEnd is that of the last page that was sent, and isProbing is set once a probe has followed it.
	pageEnd    position
	isProbing  bool
	probeDelay time.Duration
}

// startCatchUp handles Raft's request to send a snapshot.
func (g *group) startCatchUp(to replicaID) {
	follower := g.findFollower(to)
	if follower == nil {
		return
	}
	if follower.closeSenders(); g.data.archive.sizeBytes == 0 {
		g.startSnapshotSender(follower)
		return
	}
	follower.logSender = &logSender{group: g, follower: follower}
}

func (s *logSender) tick() {
	if !s.group.hasRespondedWithin(s.follower.replica, snapshotTimeout) {
		s.group.finishCatchUp(s.follower, raft.SnapshotFailure)
		return
	}
	switch {
	case s.group.host.now-s.transmittedAt < s.probeDelay:
	case !s.hasMatch:
		// A follower answers an append before its commit index with that index.
		s.transmitProbe(position{})
	case s.sentIndex > s.matchIndex:
		// The page may only be queued. An empty append behind it is rejected if it is lost.
		s.transmitProbe(s.pageEnd)
	}
	s.readNextPage()
}

func (s *logSender) transmitProbe(previous position) {
	s.transmit(archivePage{previous: previous})
	s.isProbing, s.probeDelay = true, min(max(2*s.probeDelay, snapshotRetransmitDelay), maxRetransmitDelay)
}

func (s *logSender) transmit(page archivePage) {
	g := s.group
	g.host.sendBulk(s.follower.replica.getNode(), sumDataBytes(page.entries), raftMessage{g.shard, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(g.replica)), To: new(uint64(s.follower.replica)), Term: new(g.leadership.term),
		Index: &page.previous.index, LogTerm: &page.previous.term, Entries: page.entries, Commit: new(page.previous.index + uint64(len(page.entries))),
	}})
	s.transmittedAt = g.host.now
}

func (s *logSender) receiveResponse(response *raftpb.Message) {
	index := response.GetIndex()
	if response.GetReject() {
		if index == s.gapEnd && index > s.matchIndex {
			s.switchToSnapshot()
		} else if s.isProbing && index == s.sentIndex && index > s.matchIndex {
			s.sentIndex = s.matchIndex
			s.pageEnds = slices.DeleteFunc(s.pageEnds, func(end uint64) bool { return end > s.matchIndex })
			s.readNextPage()
		}
		return
	}
	if s.hasMatch = true; index > s.matchIndex {
		s.matchIndex, s.sentIndex, s.transmittedAt = index, max(s.sentIndex, index), s.group.host.now
	}
	if firstIndex, _ := s.group.log.FirstIndex(); s.matchIndex+1 >= firstIndex {
		// Raft ignores the status if the acknowledgement has made it resume.
		s.group.finishCatchUp(s.follower, raft.SnapshotFailure)
		return
	}
	s.readNextPage()
}

func (s *logSender) switchToSnapshot() {
	s.follower.closeSenders()
	s.group.startSnapshotSender(s.follower)
}

func (s *logSender) isWindowFull() bool {
	s.pageEnds = slices.DeleteFunc(s.pageEnds, func(end uint64) bool { return end <= s.follower.appliedIndex })
	return s.sentIndex > s.matchIndex || len(s.pageEnds) >= maxUnappliedPageCount
}

func (s *logSender) readNextPage() {
	g, host := s.group, s.group.host
	if s.isReading || !s.hasMatch || host.bulkBudgetBytes <= 0 || s.isWindowFull() {
		return
	}
	s.isReading = true
	previousIndex, prefix := s.sentIndex, g.data.reader.prefix
	var page archivePage
	// This queue orders the read after the writes of all pages that memory has dropped.
	host.runTask(executor.QueueStore, func() (err error) {
		page, err = readArchivePage(host.config.Store, prefix, previousIndex)
		return err
	}, func() {
		s.isReading = false
		switch {
		case s.follower.logSender != s:
		case previousIndex != s.sentIndex:
			s.readNextPage()
		case len(page.entries) > 0:
			s.gapEnd, s.sentIndex = page.previous.index, page.getLast().index
			s.pageEnds = append(s.pageEnds, s.sentIndex)
			s.pageEnd, s.isProbing, s.probeDelay = page.getLast(), false, snapshotRetransmitDelay
			host.bulkBudgetBytes -= sumDataBytes(page.entries)
			s.transmit(page)
		default:
			s.switchToSnapshot()
		}
	})
}
