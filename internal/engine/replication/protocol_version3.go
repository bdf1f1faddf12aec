package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/repair"
)

const (
	kindVersion3SnapshotChunk           uint8 = 3
	kindVersion3SnapshotAcknowledgement uint8 = 4
)

// selectProtocol returns what the nodes of a world with version send. No earlier version than 3 serves.
func selectProtocol(version format.Version) protocol {
	if version >= format.Version5 {
		return newCurrentProtocol()
	} else if version == format.Version4 {
		return newVersion4Protocol()
	}
	return protocol{
		encodeStatus:     encodeVersion3Status,
		startLogTransfer: startVersion3LogTransfer,
		snapshotEncoding: catchup.Version3Encoding{},
		historyCopyMode:  repair.Version3CopyMode,
	}
}

// encodeVersion3Status puts a status into the fields that Raft does not use in a heartbeat or its response.
func encodeVersion3Status(status replicaStatus) message {
	encodeFlag := func(isSet bool) *uint64 {
		if isSet {
			return new(uint64(1))
		}
		return nil
	}
	heartbeat := status.heartbeat
	if heartbeat.GetType() == raftpb.MsgHeartbeat {
		heartbeat.Index, heartbeat.RejectHint = &status.replicatedIndex, &status.commitIndex
	} else {
		heartbeat.Index, heartbeat.Reject = &status.appliedIndex, new(!status.isEligibleLeader)
		heartbeat.RejectHint, heartbeat.LogTerm = encodeFlag(status.mayLackHistory), encodeFlag(status.isDiskNearlyFull)
	}
	return raftMessage{status.shard, heartbeat}
}

// decodeVersion3Status returns received itself unless it is a heartbeat or its response.
func decodeVersion3Status(received raftMessage) message {
	status := replicaStatus{shard: received.shard, heartbeat: received.Message}
	switch received.GetType() {
	case raftpb.MsgHeartbeat:
		status.replicatedIndex, status.commitIndex = received.GetIndex(), received.GetRejectHint()
	case raftpb.MsgHeartbeatResp:
		// The commit index is not sent, and the applied index is a lower bound of it.
		status.appliedIndex, status.commitIndex, status.isEligibleLeader = received.GetIndex(), received.GetIndex(), !received.GetReject()
		status.mayLackHistory, status.isDiskNearlyFull = received.GetRejectHint() != 0, received.GetLogTerm() != 0
	default:
		return received
	}
	return status
}

// readVersion3Message fails the decoder for an unknown kind.
func readVersion3Message(decoder *wire.Decoder, kind uint8, shard topology.ShardID) message {
	switch kind {
	case kindVersion3SnapshotChunk:
		return stateMessage{shard, catchup.ReadVersion3Chunk(decoder)}
	case kindVersion3SnapshotAcknowledgement:
		return stateMessage{shard, catchup.ReadVersion3Acknowledgement(decoder)}
	default:
		decoder.Fail()
		return nil
	}
}

func getVersion3Kind(body catchup.Message) uint8 {
	if _, isChunk := body.(catchup.Version3Chunk); isChunk {
		return kindVersion3SnapshotChunk
	}
	return kindVersion3SnapshotAcknowledgement
}

func (m stateMessage) deliverVersion3(host *Host, from *peer) {
	switch body := m.body.(type) {
	case catchup.Version3Chunk:
		host.receiveChunk(from.node, m.shard, body.Chunk, catchup.Version3Encoding{})
	case catchup.Version3Acknowledgement:
		host.transfers.ReceiveAcknowledgement(from.node, body.Acknowledgement)
	}
}
