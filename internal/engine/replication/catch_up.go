package replication

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/engine/catchup"
)

// catchUp brings a follower for which Raft has asked for a snapshot to where the log in memory can
// serve it. It sends the archived log if that continues the follower's, and otherwise a snapshot.
type catchUp struct {
	follower *follower
	// At most one transfer is set.
	log      logTransfer
	snapshot *catchup.Sender
	// snapshotIndex is at most that of the follower's snapshot. It is set from
	// the start of the transfer until the follower has caught up or gone silent.
	snapshotIndex uint64
	// noticeReceivedAt is the time of the last snapshotNotice.
	noticeReceivedAt time.Duration
}

// logTransfer sends the archived log. It may call startSnapshot or returnToRaft.
type logTransfer interface {
	tick()
	receiveAppendResponse(*raftpb.Message)
	stop()
}

func (c *catchUp) getAddress() catchup.Address {
	return catchup.Address{From: c.follower.group.replica, To: c.follower.replica, Term: c.follower.leadership.term}
}

func (c *catchUp) start() {
	g := c.follower.group
	switch c.stop(); {
	case c.isAwaitingInheritedSnapshot():
		g.node.ReportSnapshot(uint64(c.follower.replica), raft.SnapshotFailure)
	case g.data.archive.SizeBytes == 0:
		c.startSnapshot()
	case c.follower.status.heartbeat == nil:
		// The follower's commit index is unknown. Its next heartbeat response makes Raft ask again.
		g.node.ReportSnapshot(uint64(c.follower.replica), raft.SnapshotFailure)
	default:
		c.log = g.host.protocol.startLogTransfer(c)
	}
}

func (c *catchUp) startSender(kind catchup.Kind, source catchup.Source, encoding catchup.Encoding, onEnd func(error)) *catchup.Sender {
	g := c.follower.group
	return g.host.transfers.StartSender(catchup.Transfer{
		Key: catchup.Key{Peer: c.follower.replica.GetNode(), Shard: g.shard, Kind: kind}, Address: c.getAddress(), Source: source, Encoding: encoding, OnEnd: onEnd,
	})
}

func (c *catchUp) startSnapshot() {
	c.stop()
	host := c.follower.group.host
	c.snapshot = c.startSender(catchup.KindSnapshot, host.transfers.NewSnapshotSource(c), host.protocol.snapshotEncoding, func(err error) {
		if err == nil {
			c.finish(raft.SnapshotFinish)
		} else {
			c.returnToRaft()
		}
	})
}

func (c *catchUp) stop() {
	if c.log != nil {
		c.log.stop()
	}
	if c.snapshot != nil {
		c.snapshot.Stop()
	}
	c.log, c.snapshot = nil, nil
}

func (c *catchUp) finish(status raft.SnapshotStatus) {
	if c.log != nil || c.snapshot != nil {
		c.stop()
		c.follower.group.node.ReportSnapshot(uint64(c.follower.replica), status)
	}
}

// returnToRaft ends any transfer. Raft then continues from what the follower has acknowledged, or asks again.
func (c *catchUp) returnToRaft() { c.finish(raft.SnapshotFailure) }

func (c *catchUp) tick() {
	if !c.follower.hasRespondedWithin(catchup.Timeout) || c.follower.match >= c.follower.group.data.checkpoint.Applied.Index {
		c.snapshotIndex = 0
	}
	if c.log != nil {
		c.log.tick()
	}
}

func (c *catchUp) receiveAppendResponse(response *raftpb.Message) {
	switch {
	case c.log == nil:
	case !response.GetReject() && response.GetIndex()+1 >= c.follower.group.log.getFirstIndex():
		c.returnToRaft()
	default:
		c.log.receiveAppendResponse(response)
	}
}

// BeginSnapshot implements catchup.SnapshotPolicy. Raft requires that a snapshot lists its recipient as a member.
func (c *catchUp) BeginSnapshot() []byte {
	g := c.follower.group
	if !g.data.checkpoint.Configuration.IsMember(c.follower.replica) {
		g.checkpointer.requestForPeer()
		return nil
	}
	c.snapshotIndex = g.data.checkpoint.Applied.Index
	return g.data.reader.Prefix
}

// RecordSnapshotIndex implements catchup.SnapshotPolicy.
func (c *catchUp) RecordSnapshotIndex(index uint64) {
	c.follower.leadership.historyIndex = max(c.follower.leadership.historyIndex, index)
}

// CanOmitHistory implements catchup.SnapshotPolicy: a majority of the voters must keep the whole history.
func (c *catchUp) CanOmitHistory() bool {
	g, recipient := c.follower.group, c.follower.replica
	current := g.data.Configuration
	// A change in progress may count on the recipient's history.
	return g.leadership == c.follower.leadership && g.log.lastChangeIndex <= g.data.Applied.Index && (!current.IsVoter(recipient) ||
		current.HasQuorum(func(voter replicaID) bool { return voter != recipient && c.follower.leadership.hasAllHistory(voter) }))
}

// archiveTransfer is a logTransfer whose Sender has its own timers and acknowledgements.
type archiveTransfer struct{ sender *catchup.Sender }

func startArchiveTransfer(c *catchUp) logTransfer {
	g := c.follower.group
	source := g.host.transfers.NewLogSource(g.data.reader.Prefix, c.follower.status.commitIndex, g.log.getFirstIndex)
	return archiveTransfer{c.startSender(catchup.KindLog, source, catchup.CurrentEncoding{}, func(err error) {
		if errors.Is(err, catchup.ErrRejected) || errors.Is(err, catchup.ErrNotArchived) {
			c.startSnapshot()
		} else {
			c.returnToRaft()
		}
	})}
}

func (archiveTransfer) tick()                                 {}
func (archiveTransfer) receiveAppendResponse(*raftpb.Message) {}
func (t archiveTransfer) stop()                               { t.sender.Stop() }
