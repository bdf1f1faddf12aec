package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/catchup"
)

// A snapshot is committed state, so it stays valid when its sender stops leading. The sender finishes it, and the
// recipient asks the next leader to send no other, and to keep the log that follows it.

// inheritedSnapshotTimeout is the silence of a former leader after which the next one sends its own snapshot.
const inheritedSnapshotTimeout = time.Second

// snapshotNotice precedes each heartbeat response of a replica that is receiving a former leader's snapshot.
type snapshotNotice struct {
	shard topology.ShardID
	index uint64
}

func (n snapshotNotice) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(appendMessageHeader(buffer, kindSnapshotNotice, n.shard), n.index)
}

// sendSnapshotNotice does nothing unless an inherited snapshot is arriving.
func (g *group) sendSnapshotNotice(leader *peer) {
	if s := g.incomingSnapshot; s != nil && s.index != 0 && s.isInherited() && !s.receiver.IsStalled(inheritedSnapshotTimeout) {
		leader.sendLater(snapshotNotice{g.shard, s.index})
	}
}

// deliver ignores a snapshot that this leader's log cannot continue.
func (n snapshotNotice) deliver(host *Host, from *peer) {
	g := host.groupsByShard[n.shard]
	if g == nil || g.leadership == nil || n.index+1 < g.log.getFirstIndex() && g.data.archive.SizeBytes == 0 {
		return
	}
	for _, follower := range g.leadership.followers {
		if c := &follower.catchUp; follower.replica.GetNode() == from.node && c.snapshot == nil {
			c.snapshotIndex, c.noticeReceivedAt = n.index, host.now
		}
	}
}

// isAwaitingInheritedSnapshot also holds until the follower's first heartbeat response, which a notice would precede.
func (c *catchUp) isAwaitingInheritedSnapshot() bool {
	h := c.follower.group.host
	return h.protocol.inheritsSnapshots && (c.follower.status.heartbeat == nil || h.now-c.noticeReceivedAt < leaderTimeout)
}

// endWithLeadership leaves running a snapshot that has begun to arrive. Its content is decided by then, and so needs no leader.
func (c *catchUp) endWithLeadership() {
	if c.snapshot != nil && c.snapshot.HasDeliveredChunk() && c.follower.group.host.protocol.inheritsSnapshots {
		c.snapshot = nil
	}
	c.stop()
}

// isInherited excludes a snapshot from before a forced membership, which may have discarded some of its entries.
func (s *incomingSnapshot) isInherited() bool {
	g := s.group
	return g.host.protocol.inheritsSnapshots && s.address.Term < g.term && g.term-s.address.Term < ForcedTermStep/2
}

func (g *group) isInheritedSnapshotChunk(chunk *catchup.Chunk) bool {
	s := g.incomingSnapshot
	return s != nil && chunk.Kind == catchup.KindSnapshot && chunk.Address == s.address && s.isInherited()
}

// stepInheritedSnapshot acknowledges the snapshot to the current leader, whose log has every entry that an earlier term has committed.
func (g *group) stepInheritedSnapshot(message *raftpb.Message) {
	switch {
	case g.leader == 0:
		g.stepWithoutLeader(message)
	case g.leadership == nil:
		message.From, message.Term = new(uint64(g.leader)), new(g.term)
		g.step(message)
	}
}
