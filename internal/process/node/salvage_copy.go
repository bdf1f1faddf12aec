package node

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// salvageCleanupInterval is short, because peers refill the disk at up to 80 MiB/s each.
const salvageCleanupInterval = 100 * time.Millisecond

// startSalvageCleanup deletes the copies of a damaged store once the repair is complete,
// or once the repair needs their disk space and the peers can supply all that is missing.
func (n *Node) startSalvageCleanup(disk *storage.Disk) (stop func()) {
	names, err := disk.ListSalvageCopies()
	if err == nil && len(names) == 0 {
		return func() {}
	}
	isRemoved, fileSizes := false, disk.ListSalvagedFileSizes()
	return startPolling(salvageCleanupInterval, func(ctx context.Context) {
		if isRemoved {
			return
		}
		canRemoveEarly := false
		if obsoleteBytes, err := disk.SumObsoleteBytes(fileSizes); err == nil && lacksRepairSpace(*n.diskUsage.Load(), obsoleteBytes) {
			if err := n.loop.execute(ctx, func() { canRemoveEarly = n.loop.engine.Host().ConfirmPeerHistory() }); err != nil {
				return
			}
		}
		status, err := n.GetReadiness(ctx)
		if err != nil || status.TopologyVersion == 0 || !canRemoveEarly && !isRepairComplete(status) {
			return
		}
		if err := disk.RemoveSalvageCopies(); err != nil {
			n.logger.Error("could not remove the copies of the damaged store", "error", err)
			return
		}
		isRemoved = true
		n.logger.Info("removed the copies of the damaged store", "names", names, "is_repair_complete", isRepairComplete(status))
	})
}

// isRepairComplete requires a confirmed topology, because an outdated one may omit a discarded replica's shard.
func isRepairComplete(status *sunreachv1.NodeStatus) bool {
	return status.TopologyVersion != 0 && len(status.Replicas) > 0 &&
		!slices.ContainsFunc(status.Replicas, func(replica *sunreachv1.ReplicaStatus) bool { return !replica.Ready })
}

// lacksRepairSpace reports whether storing obsoleteBytes a second time would leave the disk nearly full.
func lacksRepairSpace(usage vfs.DiskUsage, obsoleteBytes uint64) bool {
	usage.AvailBytes -= min(usage.AvailBytes, obsoleteBytes)
	return isNearlyFull(&usage)
}
