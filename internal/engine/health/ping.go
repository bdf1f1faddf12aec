// Package health is a node's failure detector. Reachability finds from pings which
// peers and regions answer. Comparison finds from the delays of replication frames, and
// from Reachability, whether this node is less fit to lead than the others of its cell.
// StallDetector finds from overdue frames which node of the cell has stopped running.
//
// The results steer routing, leadership, feeds and clients. A wrong one costs time and
// never a right answer, because no safety rule reads them. All types are deterministic.
package health

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// Ping asks for an answer, answers the receiver's latest ping, or does both.
type Ping struct {
	// SentAt is the sender's monotonic time, or zero if it expects no answer.
	SentAt time.Duration
	// EchoedSentAt, if not zero, is the SentAt of a ping that arrived EchoDelay ago.
	EchoedSentAt, EchoDelay time.Duration
}

// Append appends the ping's encoding to buffer.
func (p *Ping) Append(buffer []byte) []byte {
	for _, field := range [...]time.Duration{p.SentAt, p.EchoedSentAt, p.EchoDelay} {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return buffer
}

// Decode reads a value written by Append.
func (p *Ping) Decode(decoder *wire.Decoder) {
	for _, field := range [...]*time.Duration{&p.SentAt, &p.EchoedSentAt, &p.EchoDelay} {
		*field = time.Duration(decoder.ReadUvarint())
	}
}
