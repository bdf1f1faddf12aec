package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// Revoked tokens spread by gossip, which needs no leader. A node that has any sends their digest with its pings.
// A receiver with another digest sends its set, which the first node answers with its own. Only a world of
// cluster version 4 or later has any, so no earlier binary gets these records.

// revocationGossip has the node's set, which the Engine does not interpret.
type revocationGossip struct {
	encoded []byte
	digest  uint64
	// offeredTick is the last tick in which the node began an exchange.
	offeredTick int
}

// SetRevocations replaces the encoding of the node's revoked tokens. It is empty if there are none.
func (e *Engine) SetRevocations(encoded []byte) {
	e.revocations.encoded, e.revocations.digest = encoded, xxhash.Sum64(encoded)
}

func (e *Engine) appendRevocationDigest(to *peer.Peer) {
	if len(e.revocations.encoded) > 0 {
		to.Live = binary.LittleEndian.AppendUint64(append(to.Live, byte(peer.RecordRevocationDigest)), e.revocations.digest)
	}
}

func (e *Engine) receiveRevocationDigest(from *peer.Peer, decoder *wire.Decoder) {
	if digest := decoder.ReadUint64(); decoder.Err() == nil && digest != e.revocations.digest && e.revocations.offeredTick != e.tickCount {
		e.revocations.offeredTick = e.tickCount
		e.sendRevocations(from, true)
	}
}

func (e *Engine) sendRevocations(to *peer.Peer, needsAnswer bool) {
	to.Bulk = wire.AppendBytes(wire.AppendBool(append(to.Bulk, byte(peer.RecordRevocations)), needsAnswer), e.revocations.encoded)
	e.peers.ScheduleFrame(to, e.node.Now)
}

func (e *Engine) receiveRevocations(from *peer.Peer, decoder *wire.Decoder) {
	needsAnswer, encoded := decoder.ReadBool(), decoder.ReadBytes()
	if decoder.Err() != nil || xxhash.Sum64(encoded) == e.revocations.digest {
		return
	}
	if needsAnswer {
		e.sendRevocations(from, false)
	}
	if e.config.OnRevocations != nil {
		e.config.OnRevocations(encoded)
	}
}
