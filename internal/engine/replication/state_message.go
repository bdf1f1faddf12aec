package replication

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/repair"
)

// stateMessage is a message of package catchup or repair.
type stateMessage struct {
	shard topology.ShardID
	body  catchup.Message
}

var (
	requestKinds = [...]uint8{
		repair.ModeTransfer: kindTransferRequest, repair.ModeSingle: kindRangeRequest, repair.ModePartial: kindPartialRequest, repair.ModeVerification: kindVerificationRequest,
		repair.ModeSalvaged: kindSalvagedRequest,
	}
	responseKinds = [...]uint8{
		repair.ModeSingle: kindRangeResponse, repair.ModePartial: kindPartialResponse, repair.ModeVerification: kindVerificationResponse, repair.ModeSalvaged: kindSalvagedResponse,
	}
)

func (m stateMessage) appendTo(buffer []byte) []byte {
	var kind uint8
	switch body := m.body.(type) {
	case *catchup.Chunk:
		kind = kindTransferChunk
	case *catchup.Acknowledgement:
		kind = kindTransferAcknowledgement
	case *repair.Request:
		kind = requestKinds[body.Mode]
	case *repair.Response:
		kind = responseKinds[body.Mode]
	default:
		kind = getVersion3Kind(body)
	}
	return m.body.AppendTo(appendMessageHeader(buffer, kind, m.shard))
}

// readStateMessage fails the decoder for an unknown kind. kind is not kindRaft.
func readStateMessage(decoder *wire.Decoder, kind uint8, shard topology.ShardID) message {
	for mode := range repair.Mode(len(requestKinds)) {
		switch kind {
		case requestKinds[mode]:
			return stateMessage{shard, repair.ReadRequest(decoder, mode)}
		case responseKinds[mode]:
			return stateMessage{shard, repair.ReadResponse(decoder, mode)}
		}
	}
	switch kind {
	case kindTransferChunk:
		return stateMessage{shard, catchup.ReadChunk(decoder)}
	case kindTransferAcknowledgement:
		return stateMessage{shard, catchup.ReadAcknowledgement(decoder)}
	default:
		return readVersion3Message(decoder, kind, shard)
	}
}

func (m stateMessage) deliver(host *Host, from *peer) {
	switch body := m.body.(type) {
	case *catchup.Chunk:
		host.receiveChunk(from.node, m.shard, body, catchup.CurrentEncoding{})
	case *catchup.Acknowledgement:
		host.transfers.ReceiveAcknowledgement(from.node, body)
	case *repair.Request:
		host.repair.ReceiveRequest(from.node, m.shard, body)
	case *repair.Response:
		host.repair.ReceiveResponse(from.node, m.shard, body)
	default:
		m.deliverVersion3(host, from)
	}
}

// receiveChunk drops a leader's chunk that the replica must not follow, or has no disk space for. Its sender repeats it.
func (h *Host) receiveChunk(from topology.NodeID, shard topology.ShardID, chunk *catchup.Chunk, encoding catchup.Encoding) {
	g, key, address := h.groupsByShard[shard], catchup.Key{Peer: from, Shard: shard, Kind: chunk.Kind}, chunk.Address
	if chunk.Kind != catchup.KindHistory && (g == nil || g.replica != address.To || address.From.GetNode() != from ||
		address.Term < max(g.term, 1) && !g.isInheritedSnapshotChunk(chunk) || !g.quarantine.admitLeader(from, address.Term) || g.isEmpty() && h.repair.IsAwaitingDiskSpace()) {
		return
	}
	h.transfers.ReceiveChunk(key, chunk, encoding, func(receiver *catchup.Receiver) catchup.Sink {
		switch chunk.Kind {
		case catchup.KindSnapshot:
			return g.openSnapshotSink(receiver, address)
		case catchup.KindLog:
			return catchup.NewLogSink(logFollower{g})
		default:
			return h.repair.OpenSink(key, receiver)
		}
	})
}
