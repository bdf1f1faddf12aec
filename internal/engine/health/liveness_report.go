package health

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// LivenessReport leads each frame that a node's event loop sends to a peer of its cell.
type LivenessReport struct {
	// FrameInterval is the longest time until the sender's next frame.
	FrameInterval time.Duration
	// HasWork means that the sender has lately had a call or a message.
	HasWork bool
	// WriteDuration is what a log write of the sender now takes.
	WriteDuration time.Duration
	// SuspectedNodes are the peers whose frames are overdue at the sender.
	SuspectedNodes []topology.NodeID
}

// Append appends the report's encoding to buffer.
func (r *LivenessReport) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarints(wire.AppendBool(buffer, r.HasWork),
		uint64(r.FrameInterval.Milliseconds()), uint64(r.WriteDuration.Milliseconds()), uint64(len(r.SuspectedNodes)))
	for _, node := range r.SuspectedNodes {
		buffer = binary.AppendUvarint(buffer, uint64(node))
	}
	return buffer
}

// Decode reads a value written by Append.
func (r *LivenessReport) Decode(decoder *wire.Decoder) {
	*r = LivenessReport{HasWork: decoder.ReadBool(), FrameInterval: readMilliseconds(decoder), WriteDuration: readMilliseconds(decoder)}
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		r.SuspectedNodes = append(r.SuspectedNodes, topology.NodeID(decoder.ReadUvarint()))
	}
}

func readMilliseconds(decoder *wire.Decoder) time.Duration {
	return time.Duration(min(decoder.ReadUvarint(), uint64(time.Hour.Milliseconds()))) * time.Millisecond
}
