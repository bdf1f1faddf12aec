package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// Revoked tokens spread by gossip, which needs no leader. A node that has any sends their digest with its pings.
// A receiver with another digest sends its set, which the first node answers with its own. Only a world of
// cluster version 4 or later has any, so no earlier binary gets these records.

// peerDigestLifetime bounds the wait for the set of a peer that has fallen silent.
const peerDigestLifetime = time.Second

// revocationGossip has the node's set, which the Engine does not interpret.
type revocationGossip struct {
	encoded []byte
	digest  uint64
	// offeredTick is the last tick in which the node began an exchange.
	offeredTick int
	// awaitsPing is set on an empty disk until the first ping from the node's cell.
	awaitsPing bool
	// peerDigest is the last digest from the node's cell, which counts until peerDigestExpiresAt.
	peerDigest          uint64
	peerDigestExpiresAt time.Duration
}

// SetRevocations replaces the encoding of the node's revoked tokens. It is empty if there are none.
func (e *Engine) SetRevocations(encoded []byte) {
	e.revocations.encoded, e.revocations.digest = encoded, xxhash.Sum64(encoded)
}

// BeginRevocationExchange precedes the first cycle. A node with an empty disk may have lost its revocations too, so it awaits a peer's digest.
func (e *Engine) BeginRevocationExchange() {
	hasLog := func(replica replication.ReplicaStatus) bool { return replica.LastIndex > 0 }
	e.revocations.awaitsPing = len(e.node.Cell.Nodes) > 1 && !slices.ContainsFunc(e.host.GetStatus().Replicas, hasLog)
}

// IsExchangingRevocations reports whether the last digest from the node's cell differs from its own, or the first is awaited.
func (e *Engine) IsExchangingRevocations() bool {
	return e.revocations.awaitsPing || e.node.Now < e.revocations.peerDigestExpiresAt && e.revocations.peerDigest != e.revocations.digest
}

func (e *Engine) appendRevocationDigest(to *peer.Peer) {
	if len(e.revocations.encoded) > 0 {
		to.Live = binary.LittleEndian.AppendUint64(append(to.Live, byte(peer.RecordRevocationDigest)), e.revocations.digest)
	}
}

func (e *Engine) receiveRevocationDigest(from *peer.Peer, decoder *wire.Decoder) {
	digest := decoder.ReadUint64()
	if decoder.Err() != nil {
		return
	}
	if from.Cell == e.node.Cell {
		e.revocations.peerDigest, e.revocations.peerDigestExpiresAt = digest, e.node.Now+peerDigestLifetime
	}
	if digest != e.revocations.digest && e.revocations.offeredTick != e.tickCount {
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
