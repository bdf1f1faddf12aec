package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// classRemoved, in an acceptor's hello, says that its topology has removed the dialer. The number and the IDs of the remaining nodes follow.
// Without it, a removed cell could not tell the refusal from a partition, during which it serves.
const classRemoved = classSpare + 1

// removalVersion is the first cluster version with classRemoved.
const removalVersion = format.Version5

var errRemoved = errors.New("the peer's topology has removed this node")

// writeRemoval answers the hello of an authenticated node that is not a peer.
func (t *Transport) writeRemoval(current *connection, request hello) error {
	t.mutex.Lock()
	isRemoved, remaining := request.From <= t.lastNodeID, slices.Collect(maps.Keys(*t.peers.Load()))
	t.mutex.Unlock()
	if !isRemoved || t.clusterVersion.Load() < uint32(removalVersion) {
		return nil
	}
	if err := t.writeHello(current.Conn, request.From, classRemoved, stripeAddress{}); err != nil {
		return err
	}
	return binary.Write(current.Conn, binary.LittleEndian, slices.Insert(remaining, 0, topology.NodeID(len(remaining))))
}

// readRemoval follows a hello of classRemoved, and always returns an error.
func (t *Transport) readRemoval(reader io.Reader) error {
	var count topology.NodeID
	err := binary.Read(reader, binary.LittleEndian, &count)
	remaining := make([]topology.NodeID, count)
	if err == nil {
		err = binary.Read(reader, binary.LittleEndian, remaining)
	}
	if err == nil && t.config.OnRemoval != nil {
		t.config.OnRemoval(remaining)
	}
	return errors.Join(fmt.Errorf("%w: %w", errIncompatiblePeer, errRemoved), err)
}
