package shard

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// Time returns the node's time, as of the current cycle.
func (e *Engine) Time() *celltime.Source { return e.node.Time }

// observeReplicaTimestamps keeps all shards of the cell at one timestamp, which
// the region's consistency tokens need, when only some hear from a faster cell.
func (e *Engine) observeReplicaTimestamps() {
	for _, replica := range e.replicas {
		e.node.Time.ObserveAppliedTimestamp(replica.Worker.GetProgress().GetTimestamp())
	}
}

// appendTimestamp tells another cell how far the logs have got. A consistent snapshot needs
// every shard to pass one timestamp, also one that no message reaches.
func (e *Engine) appendTimestamp(to *peer.Peer) {
	to.Live = binary.AppendUvarint(append(to.Live, byte(peer.RecordTimestamp)), uint64(e.node.Time.GetObservedTimestamp()))
}

func (e *Engine) receiveTimestamp(decoder *wire.Decoder) {
	if timestamp := hlc.Timestamp(decoder.ReadUvarint()); decoder.Err() == nil {
		e.node.Time.ObserveTimestamp(timestamp)
	}
}
