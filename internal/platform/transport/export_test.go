package transport

import "github.com/sulvane/sunreach/internal/base/topology"

// HasSpareSessions reports whether both directions with node have a spare session.
func (t *Transport) HasSpareSessions(node topology.NodeID) bool {
	spares := &t.findPeer(node).spares
	return spares.dialed.Load() != nil && spares.accepted.Load() != nil
}
