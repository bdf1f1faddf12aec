package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/format"
)

// IsDiskNearlyFull reports whether the node should store no more than it must.
func (h *Host) IsDiskNearlyFull() bool {
	return h.config.IsDiskNearlyFull != nil && h.config.IsDiskNearlyFull()
}

// reportDiskSpace marks a heartbeat response if the disk is nearly full.
func (g *group) reportDiskSpace(response *raftpb.Message) {
	if g.host.IsDiskNearlyFull() && g.host.world.GetClusterVersion() >= format.Version3 {
		response.LogTerm = new(uint64(1))
	}
}

// needsNearlyFullFollower reports whether the replica leads, and every responsive quorum has a follower whose disk is nearly full.
func (g *group) needsNearlyFullFollower() bool {
	hasSpace := func(replica replicaID) bool {
		return replica == g.replica || g.isResponsive(replica) && !g.findFollower(replica).isDiskNearlyFull
	}
	return g.leadership != nil && slices.ContainsFunc(g.leadership.followers, func(member *follower) bool { return member.isDiskNearlyFull }) &&
		!g.data.configuration.hasQuorum(hasSpace)
}
