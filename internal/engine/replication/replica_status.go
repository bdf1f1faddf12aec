package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// replicaStatus is what a leader and a follower tell each other beyond Raft. It carries
// the heartbeat or the heartbeat response, whose term and addresses apply to it too.
type replicaStatus struct {
	shard     topology.ShardID
	heartbeat *raftpb.Message
	// commitIndex is the sender's own. That of a heartbeat is capped at what the recipient has, so it does not reveal lag.
	commitIndex uint64
	// replicatedIndex is the least index that every replica has, according to a leader.
	replicatedIndex uint64
	// The remaining fields are a follower's.
	appliedIndex                                       uint64
	isEligibleLeader, mayLackHistory, isDiskNearlyFull bool
}

func (s replicaStatus) appendTo(buffer []byte) []byte {
	heartbeat := s.heartbeat
	buffer = wire.AppendUvarints(appendMessageHeader(buffer, kindReplicaStatus, s.shard), uint64(heartbeat.GetType()),
		heartbeat.GetFrom(), heartbeat.GetTo(), heartbeat.GetTerm(), heartbeat.GetCommit(), s.commitIndex, s.replicatedIndex, s.appliedIndex)
	for _, flag := range [...]bool{s.isEligibleLeader, s.mayLackHistory, s.isDiskNearlyFull} {
		buffer = wire.AppendBool(buffer, flag)
	}
	return wire.AppendBytes(buffer, heartbeat.GetContext())
}

func readReplicaStatus(decoder *wire.Decoder, shard topology.ShardID) replicaStatus {
	decoded := &decodedRaftMessage{messageType: raftpb.MessageType(decoder.ReadUvarint())}
	heartbeat := &decoded.message
	decoded.readNumbers(decoder, &heartbeat.From, &heartbeat.To, &heartbeat.Term, &heartbeat.Commit)
	status := replicaStatus{
		shard: shard, heartbeat: heartbeat, commitIndex: decoder.ReadUvarint(), replicatedIndex: decoder.ReadUvarint(), appliedIndex: decoder.ReadUvarint(),
		isEligibleLeader: decoder.ReadBool(), mayLackHistory: decoder.ReadBool(), isDiskNearlyFull: decoder.ReadBool(),
	}
	heartbeat.Type, heartbeat.Context = &decoded.messageType, decoder.ReadBytes()
	if !isValidPeerMessage(heartbeat) || decoded.messageType != raftpb.MsgHeartbeat && decoded.messageType != raftpb.MsgHeartbeatResp {
		decoder.Fail()
	}
	return status
}

func (s replicaStatus) deliver(host *Host, from *peer) {
	g, heartbeat := host.findRecipient(s.shard, s.heartbeat, from), s.heartbeat
	if g == nil {
		return
	}
	if heartbeat.GetType() == raftpb.MsgHeartbeat && heartbeat.GetTerm() >= g.term {
		g.log.replicatedIndex, g.log.uploadedIndex = s.replicatedIndex, s.replicatedIndex
		g.lag.recordLeaderCommit(s.commitIndex)
	} else if follower := g.findFollower(replicaID(heartbeat.GetFrom())); follower != nil && heartbeat.GetTerm() == g.term {
		follower.recordStatus(s)
	}
	g.receive(heartbeat)
}

// sendHeartbeatResponse lets the response wait for the next frame, unless a read waits for it.
func (g *group) sendHeartbeatResponse(response *raftpb.Message) {
	leader := g.getRecipient(response)
	g.sendSnapshotNotice(leader)
	leader.sendLater(g.host.protocol.encodeStatus(replicaStatus{
		shard: g.shard, heartbeat: response, commitIndex: g.commit, appliedIndex: g.data.Applied.Index,
		isEligibleLeader: g.isEligibleLeader(), isDiskNearlyFull: g.host.IsDiskNearlyFull(),
		// Until a reset is durable, a restart would use the previous generation.
		mayLackHistory: g.repair.LacksHistory() || g.logUsage.pendingResetCount > 0,
	}))
	leader.hasReadAcknowledgement = leader.hasReadAcknowledgement || len(response.GetContext()) > 0
}
