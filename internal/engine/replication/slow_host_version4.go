package replication

import "github.com/sulvane/sunreach/internal/engine/health"

// mustDeclineShardsFrom reports whether frames to a faster peer must say that this node avoids leading. A binary of
// format.Version4 ranks no hosts, and would return each yielded shard after rebalanceDelay. A later one concludes the same from the rank.
func (h *Host) mustDeclineShardsFrom(to *peer) bool {
	return !h.protocol.hasPeersThatRankHosts && h.comparison.RankPeerHost(to.node, h.now) >= health.HostFaster
}
