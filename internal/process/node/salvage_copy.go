package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// salvageCleanupInterval is short, because peers refill the disk at up to 80 MiB/s each.
const salvageCleanupInterval = 100 * time.Millisecond

// startSalvageCleanup deletes the copies of a damaged store once the repair is complete,
// or once the repair needs their disk space and the peers have read all that is missing.
// It deletes a "corrupt-N" directory only in the second case.
func (n *Node) startSalvageCleanup(disk *storage.Disk) (stop func()) {
	names, err := disk.ListSalvageCopies()
	if n.hasSalvageCopy.Store(err != nil || len(names) > 0 || len(disk.ListCorruptStoreNames()) > 0); !n.hasSalvageCopy.Load() {
		return func() {}
	}
	fileSizes, corruptStoreBytes := disk.ListSalvagedFileSizes(), disk.SumCorruptStoreBytes()
	listReplicas := sync.OnceValues(func() ([]repair.CopiedReplica, error) {
		return n.listCopiedReplicas(disk.ListStoreCopies())
	})
	return startPolling(salvageCleanupInterval, func(ctx context.Context) {
		if !n.hasSalvageCopy.Load() {
			return
		}
		status, err := n.GetReadiness(ctx)
		if err != nil || status.TopologyVersion == 0 {
			return
		}
		isComplete := isRepairComplete(status) && !n.mayNeedSalvagedLogs(ctx)
		if isComplete {
			if err := disk.FinishRebuild(); err != nil {
				n.logger.Error("could not record the end of the rebuild", "error", err)
				return
			}
		} else {
			obsoleteBytes, err := disk.SumObsoleteBytes(fileSizes)
			if corruptStoreBytes > 0 {
				obsoleteBytes += corruptStoreBytes - min(corruptStoreBytes, disk.GetStoreSizeBytes())
			}
			if errors.Join(err, n.readDiskUsage(disk)) != nil || !lacksRepairSpace(n.diskUsage.Load().DiskUsage, obsoleteBytes) {
				return
			}
			if replicas, err := listReplicas(); err != nil || !n.confirmPeerCopies(ctx, replicas) {
				return
			}
		}
		if err := disk.RemoveSalvageCopies(); err != nil {
			n.logger.Error("could not remove the copies of the damaged store", "error", err)
			return
		}
		n.hasSalvageCopy.Store(false)
		if removed := slices.Concat(names, disk.ListCorruptStoreNames()); len(removed) > 0 {
			n.logger.Info("removed the copies of the damaged store", "names", removed, "is_repair_complete", isComplete)
		}
	})
}

// mayNeedSalvagedLogs is also true if the run ends.
func (n *Node) mayNeedSalvagedLogs(ctx context.Context) bool {
	var isNeeded bool
	return n.loop.execute(ctx, func() { isNeeded = n.loop.engine.Host().MayNeedSalvagedLogs() }) != nil || isNeeded
}

func (n *Node) listCopiedReplicas(copies []storage.StoreCopy) (replicas []repair.CopiedReplica, err error) {
	for _, source := range copies {
		copied, err := replication.ListCopiedReplicas(source, n.config.NodeID, n.GetWorld(), formatOwner(n.config, n.GetWorld()))
		if err != nil {
			n.logger.Error("keeping a copy of the damaged store whose replicas are unknown, although the repair may need its disk space", "error", err)
			return nil, err
		}
		replicas = append(replicas, copied...)
	}
	return replicas, nil
}

// confirmPeerCopies reports whether the node or a peer has every record of replicas.
func (n *Node) confirmPeerCopies(ctx context.Context, replicas []repair.CopiedReplica) bool {
	var isConfirmed bool
	return n.loop.execute(ctx, func() {
		host := n.loop.engine.Host()
		isConfirmed = host.CanVerifyReplicas(replicas) && host.ConfirmPeerHistory()
	}) == nil && isConfirmed
}

// isRepairComplete requires a confirmed topology, because an outdated one may omit a discarded replica's shard.
func isRepairComplete(status *sunreachv1.NodeStatus) bool {
	return status.TopologyVersion != 0 && len(status.Replicas) > 0 && len(status.UnconfirmedShards) == 0 &&
		!slices.ContainsFunc(status.Replicas, func(replica *sunreachv1.ReplicaStatus) bool { return !replica.Ready })
}

// lacksRepairSpace reports whether storing obsoleteBytes a second time would leave the disk nearly full.
func lacksRepairSpace(usage vfs.DiskUsage, obsoleteBytes uint64) bool {
	usage.AvailBytes -= min(usage.AvailBytes, obsoleteBytes)
	return isNearlyFull(&usage)
}
