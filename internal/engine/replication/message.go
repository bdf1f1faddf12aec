package replication

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A frame is a frameHeader followed by messages, each led by its kind.
const (
	frameVersion         = 1
	frameHeaderSizeBytes = 42
	// messageOverheadBytes is an estimate of a message's size without its data.
	messageOverheadBytes = 48
	// readContextSizeBytes is the length of the context of Raft's heartbeats.
	readContextSizeBytes = 8
)

const (
	kindRaft uint8 = iota
	kindProbe
	kindReport
	kindSnapshotChunk
	kindSnapshotAcknowledgement
	kindDelayReport
	// kindConditionReport replaces kindDelayReport from format.Version2.
	kindConditionReport
	// The history messages exist from format.Version2.
	kindHistoryRequest
	kindHistoryChunk
	// Their partial forms exist from format.Version3.
	kindPartialHistoryRequest
	kindPartialHistoryChunk
	// So do their forms for a historyVerification.
	kindVerificationRequest
	kindVerificationChunk
)

// frameHeader carries the session handshake (see peer) and the sender's condition.
type frameHeader struct {
	senderIncarnation, receiverIncarnation uint64
	challenge, echoedChallenge             uint64
	wall                                   hlc.Timestamp
	avoidsLeading                          bool
}

func (f frameHeader) appendTo(buffer []byte) []byte {
	buffer = append(buffer, frameVersion)
	for _, value := range [...]uint64{f.senderIncarnation, f.receiverIncarnation, f.challenge, f.echoedChallenge, uint64(f.wall)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return wire.AppendBool(buffer, f.avoidsLeading)
}

// raiseFrameWall makes the wall time in an encoded frame's header at least minimum.
func raiseFrameWall(frame []byte, minimum hlc.Timestamp) {
	field := frame[frameHeaderSizeBytes-9:] // Only avoidsLeading follows it.
	binary.LittleEndian.PutUint64(field, uint64(max(hlc.Timestamp(binary.LittleEndian.Uint64(field)), minimum)))
}

// message is one unit of a frame.
type message interface {
	appendTo(buffer []byte) []byte
	deliver(host *Host, from *peer)
}

func decodeFrame(frame []byte) (frameHeader, []message, error) {
	decoder := wire.NewDecoder(frame)
	if version := decoder.ReadUint8(); version != frameVersion {
		return frameHeader{}, nil, fmt.Errorf("frame has version=%d, but this binary reads version=%d", version, frameVersion)
	}
	header := frameHeader{
		senderIncarnation:   decoder.ReadUint64(),
		receiverIncarnation: decoder.ReadUint64(),
		challenge:           decoder.ReadUint64(),
		echoedChallenge:     decoder.ReadUint64(),
		wall:                hlc.Timestamp(decoder.ReadUint64()),
		avoidsLeading:       decoder.ReadBool(),
	}
	var messages []message
	for decoder.Len() > 0 {
		kind, shard := decoder.ReadUint8(), topology.ShardID(decoder.ReadUvarint())
		switch kind {
		case kindRaft:
			messages = append(messages, readRaftMessage(&decoder, shard))
		case kindProbe:
			messages = append(messages, readProbe(&decoder, shard))
		case kindReport:
			messages = append(messages, readReport(&decoder, shard))
		case kindSnapshotChunk:
			messages = append(messages, readSnapshotChunk(&decoder, shard))
		case kindSnapshotAcknowledgement:
			messages = append(messages, readSnapshotAcknowledgement(&decoder, shard))
		case kindDelayReport, kindConditionReport:
			messages = append(messages, readDelayReport(&decoder, kind == kindConditionReport))
		case kindHistoryRequest, kindPartialHistoryRequest, kindVerificationRequest:
			messages = append(messages, readHistoryRequest(&decoder, shard, kind))
		case kindHistoryChunk, kindPartialHistoryChunk, kindVerificationChunk:
			messages = append(messages, readHistoryChunk(&decoder, shard, kind))
		default:
			decoder.Fail()
		}
	}
	return header, messages, decoder.Err()
}

func appendMessageHeader(buffer []byte, kind uint8, shard topology.ShardID) []byte {
	return appendUvarints(append(buffer, kind), uint64(shard))
}

// raftMessage is a message between two replicas. These uses go beyond Raft's:
//
//   - Index of MsgHeartbeat is the least index that every replica has.
//   - RejectHint of MsgHeartbeat is the leader's commit index. Commit is capped
//     at what the recipient has, so it does not reveal lag.
//   - Reject of MsgHeartbeatResp means that the sender should not lead.
//   - Index of MsgHeartbeatResp is the sender's applied index, from format.Version2.
//   - RejectHint of MsgHeartbeatResp is nonzero if the sender may lack history.
//   - LogTerm of MsgHeartbeatResp is nonzero if the sender's disk is nearly full, from format.Version3.
//   - MsgForgetLeader means that the sender has stopped leading.
type raftMessage struct {
	shard topology.ShardID
	*raftpb.Message
}

func (m raftMessage) appendTo(buffer []byte) []byte {
	buffer = appendUvarints(appendMessageHeader(buffer, kindRaft, m.shard), uint64(m.GetType()),
		m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())
	buffer = wire.AppendBytes(wire.AppendBool(buffer, m.GetReject()), m.GetContext())
	return appendEntries(buffer, m.GetEntries())
}

// decodedRaftMessage holds a message and the targets of its pointer fields in
// one allocation.
type decodedRaftMessage struct {
	message     raftpb.Message
	messageType raftpb.MessageType
	numbers     [7]uint64
	isRejection bool
}

func readRaftMessage(decoder *wire.Decoder, shard topology.ShardID) raftMessage {
	decoded := &decodedRaftMessage{messageType: raftpb.MessageType(decoder.ReadUvarint())}
	message := &decoded.message
	for index, field := range [...]**uint64{
		&message.From, &message.To, &message.Term, &message.LogTerm, &message.Index, &message.Commit, &message.RejectHint,
	} {
		decoded.numbers[index] = decoder.ReadUvarint()
		*field = &decoded.numbers[index]
	}
	decoded.isRejection = decoder.ReadBool()
	message.Type, message.Reject, message.Context = &decoded.messageType, &decoded.isRejection, decoder.ReadBytes()
	message.Entries = readEntries(decoder, message.GetIndex()+1)
	if !isValidPeerMessage(message) {
		decoder.Fail()
	}
	return raftMessage{shard, message}
}

func isValidPeerMessage(message *raftpb.Message) bool {
	// Raft takes a message without a term for a local command.
	if message.GetTerm() == 0 {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(message.GetContext()) == 0 || len(message.GetContext()) == readContextSizeBytes
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgTimeoutNow, raftpb.MsgForgetLeader:
		return true
	default:
		return false
	}
}

func (m raftMessage) deliver(host *Host, from *peer) {
	group := host.groupsByShard[m.shard]
	if group != nil && replicaID(m.GetTo()) == group.replica && replicaID(m.GetFrom()).getNode() == from.node {
		group.receive(m.Message)
	}
}
