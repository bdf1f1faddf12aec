package replication

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const historyConfirmationLifetime = time.Second

// confirmationKeys has no record and starts no missing range. A replica that lacks any history refuses an empty range.
var confirmationKeys = kv.Range{Lower: machineKeys.Lower, Upper: machineKeys.Lower}

// ConfirmPeerHistory reports whether, for each replica that is empty or lacks history, a peer
// has recently had all of it. It also asks the peers again, so the caller must poll.
func (h *Host) ConfirmPeerHistory() bool {
	isConfirmed := true
	for _, g := range h.groups {
		request := &historyRequest{shard: g.shard, keys: confirmationKeys}
		if g.lacksHistory() {
			request.minIndex = g.data.historyReceiver.index
		} else if !g.isEmpty() {
			continue
		}
		for _, node := range g.placement {
			if node != h.config.Node {
				h.getPeer(node).send(request)
			}
		}
		// Only a leader proves that the peers have the entries that a discarded replica had acknowledged.
		isConfirmed = isConfirmed && h.now < g.peerHistoryConfirmedUntil && (!g.isEmpty() || g.leader != 0)
	}
	return isConfirmed
}
