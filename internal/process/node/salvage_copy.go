package node

import (
	"context"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const salvageCleanupInterval = time.Second

// startSalvageCleanup deletes the copies of a damaged store once the repair is complete.
func (n *Node) startSalvageCleanup(disk *storage.Disk) (stop func()) {
	names, err := disk.ListSalvageCopies()
	if err == nil && len(names) == 0 {
		return func() {}
	}
	isRemoved := false
	return startPolling(salvageCleanupInterval, func(ctx context.Context) {
		if isRemoved {
			return
		}
		if status, err := n.GetReadiness(ctx); err != nil || !isRepairComplete(status) {
			return
		}
		if err := disk.RemoveSalvageCopies(); err != nil {
			n.logger.Error("could not remove the copies of the damaged store", "error", err)
			return
		}
		isRemoved = true
		n.logger.Info("removed the copies of the damaged store", "names", names)
	})
}

// isRepairComplete requires a confirmed topology, because an outdated one may omit a discarded replica's shard.
func isRepairComplete(status *sunreachv1.NodeStatus) bool {
	return status.TopologyVersion != 0 && len(status.Replicas) > 0 &&
		!slices.ContainsFunc(status.Replicas, func(replica *sunreachv1.ReplicaStatus) bool { return !replica.Ready })
}
